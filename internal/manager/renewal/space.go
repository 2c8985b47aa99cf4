package renewal

import (
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// EstimateSpace describes the sites that accept new replicas, for the admission rule. It leaves out omittedDepots.
func (r *Resolver) EstimateSpace(view *catalog.View, omittedDepots ...catalog.Depot) *pb.ClusterSpace {
	space, sites, siteBytes := &pb.ClusterSpace{}, map[exnode.Site]*pb.ClusterSpace_Site{}, view.SumBytesBySite()
	depotCounts := view.Depots().CountUndrainedBySite(omittedDepots...)
	var uncountedBytes int64
	for _, byteCount := range siteBytes {
		uncountedBytes += byteCount
	}
	for _, depot := range r.listCountedDepots(view, omittedDepots) {
		uncountedBytes -= view.GetDepotUsage(depot.Number).Bytes
		// A depot that a new manager has not heard from adds its site, but no
		// space. Without the site, the rule would keep room for too few losses.
		site := sites[depot.Site]
		if site == nil {
			site = &pb.ClusterSpace_Site{Site: string(depot.Site), ListedBytes: siteBytes[depot.Site], DepotCount: uint32(depotCounts[depot.Site])}
			sites[depot.Site], space.Sites = site, append(space.Sites, site)
		}
		// The catalog knows of new replicas before the next heartbeat does.
		entry := r.Directory.Get(depot.ID)
		listedBytes := min(view.GetDepotUsage(depot.Number).Bytes, entry.CapacityBytes)
		freeBytes := min(entry.FreeBytes, entry.CapacityBytes-listedBytes)
		site.FreeBytes += freeBytes
		site.UnlistedBytes += max(0, min(entry.UsedBytes, entry.CapacityBytes-freeBytes)-listedBytes-entry.DeficitBytes)
		site.CapacityBytes += listedBytes + freeBytes
		site.SlackBytes += min(placement.GetExtentLimit(entry.CapacityBytes), listedBytes+freeBytes)
		site.DeficitBytes += min(entry.DeficitBytes, listedBytes)
		site.MaxDepotFreeBytes, site.MaxDepotCapacityBytes = max(site.MaxDepotFreeBytes, freeBytes), max(site.MaxDepotCapacityBytes, listedBytes+freeBytes)
	}
	space.NeedsRepair = uncountedBytes > 0
	return space
}

// listCountedDepots treats a site whose depots are all over a quota like an offline one while k sites have free space, because it
// would be a tiny site that limits all others. Otherwise such a depot counts, since purging its trash returns quota and inodes.
func (r *Resolver) listCountedDepots(view *catalog.View, omittedDepots []catalog.Depot) []catalog.Depot {
	var depots []catalog.Depot
	openSites, sitesWithinQuota := map[exnode.Site]bool{}, map[exnode.Site]bool{}
	for _, depot := range view.Depots().List() {
		if !r.AddsSpace(view, depot) || slices.Contains(omittedDepots, depot) {
			continue
		}
		entry := r.Directory.Get(depot.ID)
		if depots = append(depots, depot); !entry.IsOverQuota() {
			sitesWithinQuota[depot.Site] = true
		}
		if entry.FreeBytes > 0 {
			openSites[depot.Site] = true
		}
	}
	if len(openSites) >= view.Settings().DefaultReplicas {
		return slices.DeleteFunc(depots, func(depot catalog.Depot) bool { return !sitesWithinQuota[depot.Site] })
	}
	return depots
}

// CheckDirectoryKnown fails while a depot is neither online nor offline, so that the client retries.
// EstimateSpace understates the space until then.
func (r *Resolver) CheckDirectoryKnown(view *catalog.View) error {
	for _, depot := range view.Depots().List() {
		if entry := r.Directory.Get(depot.ID); !entry.Online && !entry.IsOffline() {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the manager has just started and has no heartbeat from %s", depot.Address))
		}
	}
	return nil
}

// AddsSpace reports whether EstimateSpace may count a depot.
func (r *Resolver) AddsSpace(view *catalog.View, depot catalog.Depot) bool {
	// A depot that could store nothing even if it were emptied, as with a failing disk, would be a site of size zero.
	entry := r.Directory.Get(depot.ID)
	return !entry.IsOffline() && !entry.CanStoreNothing() && !depot.Draining &&
		placement.IsLeaseSufficient(depot.MaxLease, view.Settings().MinLease)
}
