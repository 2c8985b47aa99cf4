package plan

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// DepotSpace is the space of a depot that accepts new replicas.
type DepotSpace struct {
	Number catalog.DepotNumber
	Site   exnode.Site
	// FreeBytes is negative if the depot lists more than its capacity, which its lender has lowered.
	FreeBytes int64
	// VacatedBytes will be free once the depot's displacements have finished.
	VacatedBytes int64
	// UnlistedBytes were in use at the last heartbeat, beyond what the catalog lists now.
	UnlistedBytes int64
	// ReclaimableBytes were freed before the last heartbeat, and still took disk space.
	ReclaimableBytes int64
}

// SpaceMap says where copies can go.
type SpaceMap struct {
	ReadAt   time.Time
	Revision catalog.Revision
	Sites    []exnode.Site // in order
	Depots   map[exnode.Site][]*DepotSpace
	// ReservedSites are short of space for essential copies, and take no others.
	ReservedSites []exnode.Site
	// IsTrashPaused means that copies of the trash could take space that an essential copy or its moves will need.
	IsTrashPaused bool
	// PenalizedSites have recently been unreachable as targets, or have only depots whose copies are overdue.
	PenalizedSites []exnode.Site
}

// NewSpaceMap groups depots by site.
func NewSpaceMap(depots []*DepotSpace) *SpaceMap {
	space := &SpaceMap{Depots: map[exnode.Site][]*DepotSpace{}}
	for _, depot := range depots {
		space.Depots[depot.Site] = append(space.Depots[depot.Site], depot)
	}
	space.Sites = slices.Sorted(maps.Keys(space.Depots))
	return space
}

// ReadSpace returns the space of the depots that accept new replicas.
func ReadSpace(view *catalog.View, resolver *renewal.Resolver) *SpaceMap {
	var depots []*DepotSpace
	readAt := time.Now()
	infos := resolver.ListDepots(view) // one heartbeat must supply all figures of a depot
	for _, candidate := range ListCandidates(view, infos) {
		for infos[0].GetDepot().GetNumber() != candidate.Number { // both are in order of number
			infos = infos[1:]
		}
		number, info := catalog.DepotNumber(candidate.Number), infos[0]
		depots = append(depots, &DepotSpace{
			Number: number, Site: candidate.Site, FreeBytes: candidate.FreeBytes,
			UnlistedBytes: max(0, info.GetUsedBytes()-view.GetDepotUsage(number).Bytes), ReclaimableBytes: info.GetReclaimableBytes(),
		})
	}
	space := NewSpaceMap(depots)
	space.ReadAt, space.Revision = readAt, view.Revision()
	return space
}

// ListCandidates corrects the free space of each depot by the replicas that were listed after its last heartbeat.
func ListCandidates(view *catalog.View, directory []*pb.DepotInfo) []placement.Candidate {
	candidates := placement.ListCandidates(directory, view.Settings().MinLease)
	for index, candidate := range candidates {
		candidates[index].FreeBytes = min(candidate.FreeBytes, candidate.CapacityBytes-view.GetDepotUsage(catalog.DepotNumber(candidate.Number)).Bytes)
	}
	return candidates
}

// ListDepots returns the depots at sites.
func (m *SpaceMap) ListDepots(sites []exnode.Site) (depots []*DepotSpace) {
	for _, site := range sites {
		depots = append(depots, m.Depots[site]...)
	}
	return depots
}

// FindEmptiestDepot returns the depot at sites with the most free space, or nil if none has length bytes free.
func (m *SpaceMap) FindEmptiestDepot(sites []exnode.Site, length int64) (emptiest *DepotSpace) {
	for _, site := range sites {
		for _, depot := range m.Depots[site] {
			if depot.FreeBytes >= length {
				emptiest, length = depot, depot.FreeBytes+1
			}
		}
	}
	return emptiest
}

// HasSpace reports whether a depot at sites has length bytes free.
func (m *SpaceMap) HasSpace(sites []exnode.Site, length int64) bool {
	return slices.ContainsFunc(sites, func(site exnode.Site) bool {
		return slices.ContainsFunc(m.Depots[site], func(depot *DepotSpace) bool { return depot.FreeBytes >= length })
	})
}

// listTargetSites returns the sites at which a copy would advance a plan.
func (m *SpaceMap) listTargetSites(extent *Extent, work Work) []exnode.Site {
	return slices.DeleteFunc(slices.Clone(m.Sites), func(site exnode.Site) bool {
		switch {
		case m.IsTrashPaused && !extent.MayClaimSpace() && !extent.IsDisplaced():
			return true
		case slices.Contains(m.ReservedSites, site) && !extent.IsDisplaced() && (!work.IsEssential || !extent.MayClaimSpace()):
			return true
		case work.IsEssential:
			return slices.Contains(work.LastingSites, site)
		default:
			isAllowed := !slices.Contains(work.CoveredSites, site) && !slices.Contains(extent.File.Policy.ExcludedSites, site)
			return !slices.Contains(work.MissingPins, site) && (work.MissingCount == 0 || !isAllowed)
		}
	})
}

// DecideWork is like the function of that name, and also finds out whether any depot can take a copy.
func (m *SpaceMap) DecideWork(extent *Extent) Work {
	work := DecideWork(extent)
	if !work.needsCopy() {
		return work
	}
	work.TargetSites = m.listTargetSites(extent, work)
	if work.IsBlocked = !m.HasSpace(work.TargetSites, extent.Length); !work.IsBlocked {
		return work
	}
	if work.IsEssential {
		// A corrupt replica otherwise stays until k is met, but it must not hold the space that this needs.
		for index, replica := range extent.Replicas {
			if replica.State == exnode.StateCorrupt && slices.Contains(work.TargetSites, extent.Resolved[index].Depot.Site) && !slices.Contains(work.Surplus, index) {
				work.Surplus = append(work.Surplus, index)
			}
		}
		return work
	}
	// A drain does not wait for a replica above k that has nowhere to go.
	if index := extent.FindDrainingReplica(); index >= 0 {
		eviction := DecideWork(extent.ApplyDisplacement(Displacement{Depot: extent.Replicas[index].Depot, SiteCount: len(work.LastingSites)}))
		work.Survivors, work.Surplus = eviction.Survivors, eviction.Surplus
	}
	return work
}

// FormatSiteKey returns a map key for an ordered list of sites.
func FormatSiteKey(sites []exnode.Site) string {
	return strings.Join(pbconv.ConvertStrings[string](sites), "/")
}
