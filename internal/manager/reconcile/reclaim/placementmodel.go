package reclaim

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/placement"
)

// placementDemand is what a set of extents asks of the sites.
type placementDemand struct {
	// movable has the bytes that need each number of replicas, at any distinct sites.
	movable map[int]int64
	// fixed has the replicas of the extents that stay below k, which cannot be moved.
	fixed SiteBytes
	// blockingBytes can never leave a draining depot.
	blockingBytes int64
}

func newPlacementDemand() placementDemand {
	return placementDemand{movable: map[int]int64{}, fixed: SiteBytes{}}
}

// add returns the sum, and changes neither.
func (d placementDemand) add(other placementDemand) placementDemand {
	return placementDemand{
		addBytes(maps.Clone(d.movable), other.movable), addBytes(maps.Clone(d.fixed), other.fixed), d.blockingBytes + other.blockingBytes,
	}
}

// depotRoom is the space of a depot that counts. freeBytes is negative if it lists more than its capacity.
type depotRoom struct {
	site                   exnode.Site
	listedBytes, freeBytes int64
}

// placementModel says whether the repairs of live extents and the drains can finish, if replicas move but none is given up.
// Its inputs are capacities, listed bytes and lasting losses. An awaited depot counts with its space and its replicas, and
// bytes that the catalog does not list count as free, unless they belong to a direct user of the depot. So neither a restart nor a copy in flight changes the answer.
type placementModel struct {
	snapshot *plan.Snapshot
	// canPlaceLive is false if the live files would not fit at k even without the trash. canDrain also requires k sites for each.
	canPlaceLive, canDrain, isUnreadableLost bool
	undrainedSiteCount                       int

	depots     []depotRoom
	capacities SiteBytes // nil if the placement cannot be judged yet
	demand     placementDemand
	// missingBytes have yet to be copied to the sites, in extents of up to maxLength bytes.
	missingBytes, maxLength int64
	hasLiveBlocker          bool
}

// readPlacementModel takes the catalog's totals, and corrects them by each extent that differs from its policy. It passes those to visit.
func (r *Reclaimer) readPlacementModel(ctx context.Context, current *plan.Snapshot, visit func(*plan.Extent)) (*placementModel, error) {
	view := current.View
	stored, storedErr := view.ReadStoredDemand()
	isLagging, err := view.NeedsReassessment()
	if err = cmp.Or(storedErr, err); err != nil {
		return nil, err
	}
	m := &placementModel{
		snapshot: current, undrainedSiteCount: len(view.Depots().CountUndrainedBySite()),
		isUnreadableLost: r.getDamageAge(damageUnreadable) > view.Settings().RepairWindow/plan.GraceDivisor, demand: newPlacementDemand(),
	}
	m.readDepots(r)
	m.checkLiveFiles()
	for class, byteCount := range stored.Classes {
		m.demand.movable[class.TargetReplicas] += byteCount
	}
	for scanned := range plan.ScopeCount {
		err = cmp.Or(err, current.VisitExtents(scanned, func(extent *plan.Extent) error {
			if isAffected := extent.FindAffectedReplica() >= 0; isAffected == (scanned == plan.ScopeAffected) && !extent.IsPurged {
				m.addDamagedExtent(extent)
				visit(extent)
			}
			return ctx.Err()
		}))
	}
	if !isLagging { // otherwise the totals include replicas for a new policy that the scan has not subtracted
		m.capacities = m.sumCapacities(m.maxLength)
	}
	return m, err
}

func (m *placementModel) addDamagedExtent(extent *plan.Extent) {
	m.demand.movable[extent.File.Policy.TargetReplicas] -= extent.Length
	if copyCount := m.addExtent(&m.demand, extent); copyCount > 0 {
		m.missingBytes, m.maxLength = m.missingBytes+int64(copyCount)*extent.Length, max(m.maxLength, extent.Length)
	}
	m.hasLiveBlocker = m.hasLiveBlocker || !extent.IsRemoved && blocksDrain(extent, m.undrainedSiteCount, true)
}

// addExtent adds extent to demand, and returns how many copies room must be made for.
// A replica above k counts only if it exists, or one user's pins would take the trash of all others.
func (m *placementModel) addExtent(demand *placementDemand, extent *plan.Extent) (copyCount int) {
	policy, sites := extent.File.Policy, m.snapshot.ListSites(extent.Extent, plan.ConditionUsable, plan.ConditionAwaited)
	if len(sites) >= policy.MinReplicas {
		demand.movable[min(len(sites), policy.TargetReplicas)] += extent.Length
		return 0
	}
	m.snapshot.EnsureResolved(extent)
	if extent.IsRemoved && m.canDrain && blocksDrain(extent, m.undrainedSiteCount, m.isUnreadableLost) {
		demand.blockingBytes += extent.Length
	}
	isDamaged := len(m.snapshot.ListSites(extent.Extent, plan.ConditionUsable, plan.ConditionAwaited, plan.ConditionDraining)) < policy.MinReplicas
	if (isDamaged && !extent.IsRemoved || m.canDrain && extent.FindDrainingReplica() >= 0) && len(plan.DecideWork(extent).Sources) > 0 {
		demand.movable[policy.MinReplicas] += extent.Length
		return policy.MinReplicas - len(sites)
	}
	for _, site := range sites {
		demand.fixed[site] += extent.Length
	}
	return 0
}

// blocksDrain reports whether extent can never give up its replica on a draining depot. A drain is admitted without regard to the trash.
// If isUnreadableLost is set, a replica whose last read failed is given up too.
func blocksDrain(extent *plan.Extent, undrainedSiteCount int, isUnreadableLost bool) bool {
	isVerified := func(replica catalog.Replica) bool { return replica.State == exnode.StateVerified }
	return extent.FindDrainingReplica() >= 0 &&
		(extent.File.Policy.MinReplicas > undrainedSiteCount || extent.IsLost() || isUnreadableLost && !slices.ContainsFunc(extent.Replicas, isVerified))
}

func (m *placementModel) readDepots(r *Reclaimer) {
	view, resolver, runningBytes := m.snapshot.View, m.snapshot.Resolver, r.config.SumRunningCopies()
	for _, depot := range view.Depots().List() {
		entry, listedBytes := resolver.Directory.Get(depot.ID), view.GetDepotUsage(depot.Number).Bytes
		if depot.Draining || entry.IsOffline() && plan.ClassifyOfflineDepot(entry, depot.ID, view, resolver) == plan.ConditionFailed {
			continue
		}
		// Some of the direct allocations may have ended since the search.
		directBytes := max(0, min(r.getDirectBytes(depot.ID, view.Settings().RepairWindow), entry.UsedBytes-listedBytes-runningBytes[depot.Number]))
		unlistedBytes := max(0, entry.UsedBytes-listedBytes) - directBytes + entry.ReclaimableBytes
		roomBytes := min(entry.CapacityBytes-listedBytes, entry.FreeBytes+max(0, unlistedBytes-entry.DeficitBytes))
		switch {
		case entry.HeartbeatCount == 0:
			roomBytes = unknownFreeBytes
		case roomBytes < 0: // its lender has lowered the capacity
			m.missingBytes, m.maxLength = m.missingBytes-roomBytes, max(m.maxLength, placement.GetExtentLimit(entry.CapacityBytes))
		case entry.CanStoreNothing() || !placement.IsLeaseSufficient(depot.MaxLease, view.Settings().MinLease):
			roomBytes = 0
		}
		m.depots = append(m.depots, depotRoom{depot.Site, listedBytes, roomBytes})
	}
}

// sumCapacities counts each depot's free space in whole extents of length bytes, because an extent cannot be split.
func (m *placementModel) sumCapacities(length int64) SiteBytes {
	capacities := SiteBytes{}
	for _, depot := range m.depots {
		capacities[depot.site] += depot.listedBytes + depot.freeBytes - max(0, depot.freeBytes)%max(1, length)
	}
	return capacities
}

// checkLiveFiles sets canPlaceLive and canDrain.
func (m *placementModel) checkLiveFiles() {
	live, hasEnoughSites := map[int]int64{}, true
	for class, byteCount := range m.snapshot.View.Ledger.Live.Classes {
		live[class.MinReplicas] += byteCount
		hasEnoughSites = hasEnoughSites && class.MinReplicas <= m.undrainedSiteCount
	}
	m.canPlaceLive = admission.CountUnplacedBytes(m.sumCapacities(1), live) == 0
	m.canDrain = m.canPlaceLive && hasEnoughSites
}

// countUnplacedBytes returns the bytes of replicas that no placement has room for, once selected is purged.
func (m *placementModel) countUnplacedBytes(selected *purgeEffect) int64 {
	capacities, movable := maps.Clone(m.capacities), maps.Clone(m.demand.movable)
	for site := range capacities {
		capacities[site] += selected.demand.fixed[site] - m.demand.fixed[site] - selected.wasted[site]
	}
	for replicaCount, byteCount := range selected.demand.movable {
		movable[replicaCount] -= byteCount
	}
	return admission.CountUnplacedBytes(capacities, movable)
}

// listNeeds returns the need of the drains that trash blocks, and that of the placement. It leaves out those that are met.
// If no purge can make a placement possible, lost sites have to return anyway, so a partial repair counts only once it isOverdue.
func (m *placementModel) listNeeds(isOverdue bool) (needs []spaceNeed) {
	if m.demand.blockingBytes > 0 && !m.hasLiveBlocker {
		needs = append(needs, func(selected *purgeEffect) int64 { return m.demand.blockingBytes - selected.demand.blockingBytes })
	}
	if m.capacities == nil || !m.canPlaceLive && !isOverdue {
		return needs
	}
	// The listed replicas have a place, so any more than missingBytes is an error of the totals.
	if unplacedBytes := m.countUnplacedBytes(newPurgeEffect()); min(unplacedBytes, m.missingBytes) > 0 {
		needs = append(needs, func(selected *purgeEffect) int64 {
			return m.countUnplacedBytes(selected) - max(0, unplacedBytes-m.missingBytes)
		})
	}
	return needs
}

// addItem adds the extents of a trash item to demand. It does nothing if m is nil.
func (m *placementModel) addItem(demand *placementDemand, item catalog.TrashSpace) error {
	if m == nil {
		return nil
	}
	for _, content := range item.Contents {
		for stored, err := range m.snapshot.View.ScanExtents(content, 0) {
			extent, readErr := m.snapshot.ReadUnresolvedExtent(stored.ExtentID)
			if extent == nil {
				return cmp.Or(err, readErr)
			}
			m.addExtent(demand, extent)
		}
	}
	return nil
}
