package reconcile

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// depotSpace is the space of a depot that accepts new replicas.
type depotSpace struct {
	number catalog.DepotNumber
	site   exnode.Site
	// freeBytes is negative if the depot lists more than its capacity, which its lender has lowered.
	freeBytes int64
	// vacatedBytes will be free once the depot's displacements have finished.
	vacatedBytes int64
	// unlistedBytes were in use at the last heartbeat, beyond what the catalog lists now.
	unlistedBytes int64
	// reclaimableBytes were freed before the last heartbeat, and still took disk space.
	reclaimableBytes int64
}

// spaceMap says where copies can go.
type spaceMap struct {
	readAt   time.Time
	revision catalog.Revision
	sites    []exnode.Site // in order
	depots   map[exnode.Site][]*depotSpace
	// reservedSites are short of space for essential copies, and take no others.
	reservedSites []exnode.Site
	// penalizedSites have recently been unreachable as targets, or have only depots whose copies are overdue.
	penalizedSites []exnode.Site
}

func newSpaceMap(depots []*depotSpace) *spaceMap {
	space := &spaceMap{depots: map[exnode.Site][]*depotSpace{}}
	for _, depot := range depots {
		space.depots[depot.site] = append(space.depots[depot.site], depot)
	}
	space.sites = slices.Sorted(maps.Keys(space.depots))
	return space
}

func readSpace(view *catalog.View, resolver *renewal.Resolver) *spaceMap {
	var depots []*depotSpace
	readAt := time.Now()
	infos := resolver.ListDepots(view) // one heartbeat must supply all figures of a depot
	for _, candidate := range listCandidates(view, infos) {
		for infos[0].GetDepot().GetNumber() != candidate.Number { // both are in order of number
			infos = infos[1:]
		}
		number, info := catalog.DepotNumber(candidate.Number), infos[0]
		depots = append(depots, &depotSpace{
			number: number, site: candidate.Site, freeBytes: candidate.FreeBytes,
			unlistedBytes: max(0, info.GetUsedBytes()-view.GetDepotUsage(number).Bytes), reclaimableBytes: info.GetReclaimableBytes(),
		})
	}
	space := newSpaceMap(depots)
	space.readAt, space.revision = readAt, view.Revision()
	return space
}

// listCandidates corrects the free space of each depot by the replicas that were listed after its last heartbeat.
func listCandidates(view *catalog.View, directory []*pb.DepotInfo) []placement.Candidate {
	candidates := placement.ListCandidates(directory, view.Settings().MinLease)
	for index, candidate := range candidates {
		candidates[index].FreeBytes = min(candidate.FreeBytes, candidate.CapacityBytes-view.GetDepotUsage(catalog.DepotNumber(candidate.Number)).Bytes)
	}
	return candidates
}

func (m *spaceMap) listDepots(sites []exnode.Site) (depots []*depotSpace) {
	for _, site := range sites {
		depots = append(depots, m.depots[site]...)
	}
	return depots
}

// findEmptiestDepot returns the depot at sites with the most free space, or nil if none has length bytes free.
func (m *spaceMap) findEmptiestDepot(sites []exnode.Site, length int64) (emptiest *depotSpace) {
	for _, site := range sites {
		for _, depot := range m.depots[site] {
			if depot.freeBytes >= length {
				emptiest, length = depot, depot.freeBytes+1
			}
		}
	}
	return emptiest
}

func (m *spaceMap) hasSpace(sites []exnode.Site, length int64) bool {
	return slices.ContainsFunc(sites, func(site exnode.Site) bool {
		return slices.ContainsFunc(m.depots[site], func(depot *depotSpace) bool { return depot.freeBytes >= length })
	})
}

// listTargetSites returns the sites at which a copy would advance a plan.
func (m *spaceMap) listTargetSites(extent *extentState, work plan) []exnode.Site {
	return slices.DeleteFunc(slices.Clone(m.sites), func(site exnode.Site) bool {
		switch {
		case work.isEssential:
			return slices.Contains(work.lastingSites, site)
		case slices.Contains(m.reservedSites, site) && !extent.isDisplaced():
			return true
		default:
			isAllowed := !slices.Contains(work.heldSites, site) && !slices.Contains(extent.content.Policy.ExcludedSites, site)
			return !slices.Contains(work.missingPins, site) && (work.missingCount == 0 || !isAllowed)
		}
	})
}

// planWithinSpace is planExtent, and also finds out whether any depot can take a copy.
func (m *spaceMap) planWithinSpace(extent *extentState) plan {
	work := planExtent(extent)
	if !work.needsCopy() {
		return work
	}
	work.targetSites = m.listTargetSites(extent, work)
	if work.isBlocked = !m.hasSpace(work.targetSites, extent.Length); !work.isBlocked {
		return work
	}
	if work.isEssential {
		// A corrupt replica otherwise stays until k is met, but it must not hold the space that this needs.
		for index, replica := range extent.Replicas {
			if replica.State == exnode.StateCorrupt && slices.Contains(work.targetSites, extent.resolved[index].Depot.Site) && !slices.Contains(work.surplus, index) {
				work.surplus = append(work.surplus, index)
			}
		}
		return work
	}
	// A drain does not wait for a replica above k that has nowhere to go.
	if index := slices.IndexFunc(extent.Replicas, func(replica catalog.Replica) bool { return extent.conditions[replica.Depot] == conditionDraining }); index >= 0 {
		eviction := planExtent(extent.applyDisplacement(displacement{depot: extent.Replicas[index].Depot, siteCount: len(work.lastingSites)}))
		work.survivors, work.surplus = eviction.survivors, eviction.surplus
	}
	return work
}
