package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	// The size of a batch is measured in cost: an extent's length, but at least minCopyCost.
	minCopyCost  = 4 << 10
	maxBatchCost = 16 << 20
	// A batch is opened only while less than openingShare of its site's window is in use, so that it can be large.
	openingShare = 0.75
)

func getCopyCost(length int64) int64 { return max(length, minCopyCost) }

// addCopy adds one copy of an extent to one of sites.
func (r *round) addCopy(extent *extentState, sourceIndexes []int, sites []exnode.Site, pace urgency) (exnode.Site, attempt) {
	if sites = r.selectLeastPenalized(sites, extent.Length); len(sites) == 0 {
		return "", attemptImpossible
	}
	// Users' traffic may have caused the penalty. The site's one copy must not yield to it while all others wait.
	pace.isBehind = pace.priority.isRepair() && slices.Contains(r.snapshot.space.penalizedSites, sites[0]) && r.pacer.isBusy(sites[0])
	if pace.priority.isRepair() && pace.isBackground() && r.pacer.isRestarted(extent.ExtentID) {
		pace.isBehind, pace.deadline = true, time.Time{} // not paced, because the cancelled copy has been charged to the rates
	}
	if sourceIndexes = r.selectSources(extent, sourceIndexes, pace); len(sourceIndexes) == 0 {
		return "", attemptDeferred
	}
	source, isSourceTrial := r.findTrialSource(extent, sourceIndexes)
	if isSourceTrial && !r.admitsSourceTrial(source, newTask(extent, pace.priority)) {
		return "", attemptDeferred
	}
	batch := r.chooseBatchOrOvertake(extent, sourceIndexes, sites, pace, !isSourceTrial)
	if batch == nil {
		return "", attemptDeferred
	}
	item := copyItem{task: newTask(extent, pace.priority), deadline: pace.deadline, extent: extent.selectReplicas(sourceIndexes...), targetKey: exnode.NewManageKey()}
	item.isDroppedByTrim = !pace.priority.isRepair() && !extent.isDisplaced() && !slices.Contains(extent.content.Policy.ExcludedSites, batch.target.Site)
	for _, index := range sourceIndexes {
		item.sources = append(item.sources, exnode.Replica{Depot: extent.resolved[index].Depot, ReadKey: extent.Replicas[index].Key.ReadKey()})
	}
	batch.items, batch.cost, batch.byteCount = append(batch.items, item), batch.cost+getCopyCost(extent.Length), batch.byteCount+extent.Length
	if !batch.isTrial {
		r.copyCounts[extent.ExtentID]++
	}
	r.pool.ChargeSpace(batch.target.ID, extent.Length)
	r.pacer.startCopy(item.sources, batch.target.Site, extent.Length, pace)
	if isSourceTrial {
		r.startSourceTrial(source, batch)
	}
	r.pacer.getBatchQueue(batch).queuedCost.Add(getCopyCost(extent.Length))
	return batch.target.Site, attemptStarted
}

// selectLeastPenalized returns those of sites without a penalty if one of them can take a
// copy, and otherwise the one that can and that failed longest ago, if any. A penalized site gets
// one copy at a time, because each may stall.
func (r *round) selectLeastPenalized(sites []exnode.Site, length int64) []exnode.Site {
	penalizedSites := r.snapshot.space.penalizedSites
	if preferred := exnode.SubtractSites(sites, penalizedSites); r.pool.CanChoose(r.newPlacementRequest(length, preferred)) {
		return preferred
	}
	for _, site := range penalizedSites {
		isIdle := r.pacer.getLink(site).queuedCost.Load() == 0
		if single := []exnode.Site{site}; isIdle && slices.Contains(sites, site) && r.pool.CanChoose(r.newPlacementRequest(length, single)) {
			return single
		}
	}
	return nil
}

// selectSources returns those of indexes that the target may read now. A copy waits for a source without
// a penalty if there is one: a source that is cut off always has an idle link, and each attempt costs a timeout.
func (r *round) selectSources(extent *extentState, indexes []int, pace urgency) []int {
	omit := func(isOmitted func(exnode.Depot) bool) []int {
		return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return isOmitted(extent.resolved[index].Depot) })
	}
	if preferred := omit(func(depot exnode.Depot) bool { return r.currentPenalties[depot.ID] > 0 }); len(preferred) > 0 {
		indexes = preferred
	}
	ready := omit(func(depot exnode.Depot) bool {
		return !r.sources.isReady(depot.ID, r.pacer.now) || !r.pacer.admitsSource(depot.Site, pace)
	})
	return ready[:min(len(ready), wire.MaxChainLength)] // a depot refuses more sources
}

func (r *round) newPlacementRequest(length int64, sites []exnode.Site) placement.Request {
	return placement.Request{
		Count:         1,
		Length:        length,
		ExcludedSites: exnode.SubtractSites(r.onlineSites, sites),
		IsUsable:      func(depot exnode.DepotID) bool { return r.targets.isReady(depot, r.pacer.now) },
	}
}

// chooseBatchOrOvertake is chooseBatch, but lets a repair stop yielding to users if the windows are full, its deadline has passed, or the site is behind.
func (r *round) chooseBatchOrOvertake(extent *extentState, sourceIndexes []int, sites []exnode.Site, pace urgency, mayShare bool) *copyBatch {
	hasBusySource := slices.ContainsFunc(sourceIndexes, func(index int) bool { return r.pacer.isBusy(extent.resolved[index].Depot.Site) })
	contestedSites := slices.DeleteFunc(slices.Clone(sites), func(site exnode.Site) bool { return !r.pacer.mayOvertakeUsers(site, hasBusySource, pace) })
	sites = slices.DeleteFunc(slices.Clone(sites), func(site exnode.Site) bool {
		return slices.Contains(contestedSites, site) && (r.pacer.now.After(pace.deadline) || r.pacer.now.Before(r.pacer.getLink(site).behindUntil))
	})
	batch := r.chooseBatch(sites, extent.Length, pace, mayShare)
	if batch == nil && len(contestedSites) > 0 {
		pace.isBehind = true
		batch = r.chooseBatch(contestedSites, extent.Length, pace, mayShare)
	}
	return batch
}

// chooseBatch returns a batch of this round to one of sites, which it may add. It returns nil if none of their links has room.
func (r *round) chooseBatch(sites []exnode.Site, length int64, pace urgency, mayShare bool) *copyBatch {
	for _, batch := range r.copies {
		if mayShare && batch.trialSource == nil && batch.cost+getCopyCost(length) <= maxBatchCost && batch.isBackground == pace.isBackground() &&
			slices.Contains(sites, batch.target.Site) && r.pool.HasSpace(batch.target.ID, length) &&
			r.pacer.admitsTarget(batch.target.Site, pace, 1) && r.pacer.admitsDepot(batch.target.Depot, pace, 1) {
			return batch
		}
	}
	sites = slices.DeleteFunc(slices.Clone(sites), func(site exnode.Site) bool { return !r.pacer.admitsTarget(site, pace, openingShare) })
	request := r.newPlacementRequest(length, sites)
	isReady := request.IsUsable
	request.IsUsable = func(id exnode.DepotID) bool {
		depot, _ := r.snapshot.view.Depots().GetByID(id)
		return isReady(id) && r.pacer.admitsDepot(depot.Depot, pace, openingShare)
	}
	targets, err := r.pool.Choose(request)
	if err != nil {
		return nil
	}
	batch := &copyBatch{target: targets[0], isBackground: pace.isBackground(), isBehind: pace.isBehind, lease: r.snapshot.view.Settings().GetUnlistedLease()}
	batch.progressTimeout = r.snapshot.view.Settings().RepairWindow / graceDivisor
	batch.isTrial = slices.Contains(r.snapshot.space.penalizedSites, batch.target.Site)
	r.copies = append(r.copies, batch)
	r.pool.StartTransfer(batch.target.ID, 0)
	return batch
}
