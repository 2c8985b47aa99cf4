package reconcile

import (
	"slices"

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

// targetSet is the depots among which a copy's target is chosen.
type targetSet struct {
	sites    []exnode.Site
	isUsable func(exnode.Depot) bool
}

// addCopy adds one copy of an extent to one of sites.
func (r *round) addCopy(extent *extentState, sourceIndexes []int, sites []exnode.Site, pace urgency) (exnode.Site, attempt) {
	targets, isPossible := r.selectTargets(extent, sites, pace)
	if !isPossible {
		return "", attemptImpossible
	}
	if sourceIndexes = r.selectSources(extent, sourceIndexes, pace); len(sourceIndexes) == 0 {
		return "", attemptDeferred
	}
	source, isSourceTrial := r.findTrialSource(extent, sourceIndexes)
	if isSourceTrial && !r.peers.get(source).trial.admits(newTask(extent, pace.priority)) {
		return "", attemptDeferred
	}
	batch := r.findOpenBatch(extent, sourceIndexes, targets, pace)
	if batch == nil || isSourceTrial {
		if pace.isHedge {
			sourceIndexes = slices.DeleteFunc(sourceIndexes, func(index int) bool {
				return r.hedgeBySource[extent.resolved[index].Depot.Site] != nil
			})
		}
		if len(sourceIndexes) == 0 {
			return "", attemptDeferred
		} else if batch = r.openBatch(extent.Length, targets, pace); batch == nil {
			return "", attemptDeferred
		}
	}
	if isSourceTrial {
		batch.trialSource = &source
		r.peers.get(source).trial = sourceTrial{isRunning: true, previous: newTask(extent, pace.priority)}
	}
	r.addItem(batch, extent, sourceIndexes, pace)
	return batch.target.Site, attemptStarted
}

func (r *round) addItem(batch *copyBatch, extent *extentState, sourceIndexes []int, pace urgency) {
	item := copyItem{task: newTask(extent, pace.priority), extent: extent.selectReplicas(sourceIndexes...), targetKey: exnode.NewManageKey()}
	item.isDroppedByTrim = !pace.priority.isRepair() && !extent.isDisplaced() && !slices.Contains(extent.content.Policy.ExcludedSites, batch.target.Site)
	for _, index := range sourceIndexes {
		item.sources = append(item.sources, exnode.Replica{Depot: extent.resolved[index].Depot, ReadKey: extent.Replicas[index].Key.ReadKey()})
	}
	batch.items, batch.cost, batch.byteCount = append(batch.items, item), batch.cost+getCopyCost(extent.Length), batch.byteCount+extent.Length
	batch.maxLength, batch.isRepair = max(batch.maxLength, extent.Length), batch.isRepair || pace.priority.isRepair()
	r.batchesByExtent[extent.ExtentID] = append(r.batchesByExtent[extent.ExtentID], batch)
	r.pool.ChargeSpace(batch.target.ID, extent.Length)
	r.pacer.chargeRates(item.sources, batch.target.Site, extent.Length, pace)
	batch.addQueuedCost(getCopyCost(extent.Length))
	if pace.isHedge {
		r.addHedgeSources(batch, item)
	}
}

// selectTargets returns the first of these sets that has a depot with space: the depots that are expected to be in time, at sites
// that have answered; the other allowed depots at those sites; and the one site that failed to answer longest ago.
// Such a site gets one copy at a time, because each may stall.
func (r *round) selectTargets(extent *extentState, sites []exnode.Site, pace urgency) (_ targetSet, isPossible bool) {
	isTimely, isAllowed := r.newTargetTests(extent, pace)
	answering := exnode.SubtractSites(sites, r.snapshot.unansweredSites)
	choices := []targetSet{{answering, isTimely}, {answering, isAllowed}}
	for _, site := range r.snapshot.unansweredSites {
		if r.pacer.getLink(site).queuedCost.Load() == 0 && slices.Contains(sites, site) {
			choices = append(choices, targetSet{[]exnode.Site{site}, isAllowed})
		}
	}
	for _, targets := range choices {
		if r.pool.CanChoose(r.newPlacementRequest(extent.Length, targets)) {
			return targets, true
		}
	}
	return targetSet{}, false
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
		return !r.peers.get(depot.ID).asSource.isReady(r.pacer.now) || !r.pacer.admitsSource(depot.Site, pace)
	})
	return ready[:min(len(ready), wire.MaxChainLength)] // a depot refuses more sources
}

func (r *round) newPlacementRequest(length int64, targets targetSet) placement.Request {
	return placement.Request{
		Count:         1,
		Length:        length,
		ExcludedSites: exnode.SubtractSites(r.onlineSites, targets.sites),
		IsUsable: func(id exnode.DepotID) bool {
			depot, _ := r.snapshot.view.Depots().GetByID(id)
			return r.peers.get(id).asTarget.isReady(r.pacer.now) && targets.isUsable(depot.Depot)
		},
	}
}

// findOpenBatch returns a batch of this round that has room for extent, or nil. A hedge joins only the one that its sources serve.
func (r *round) findOpenBatch(extent *extentState, sourceIndexes []int, targets targetSet, pace urgency) *copyBatch {
	for _, batch := range r.copies {
		isServed := func(index int) bool { return r.hedgeBySource[extent.resolved[index].Depot.Site] == batch }
		if batch.trialSource == nil && batch.cost+getCopyCost(extent.Length) <= maxBatchCost && batch.isBackground == pace.isBackground() &&
			batch.isHedge == pace.isHedge && (!pace.isHedge || slices.ContainsFunc(sourceIndexes, isServed)) &&
			slices.Contains(targets.sites, batch.target.Site) && r.pool.HasSpace(batch.target.ID, extent.Length) &&
			targets.isUsable(batch.target.Depot) && r.pacer.admitsTarget(batch.target.Depot, pace, false) {
			return batch
		}
	}
	return nil
}

// siteClass is the copies to one site that have the same windows.
type siteClass struct {
	site                            exnode.Site
	isRepair, isBackground, isPaced bool
}

// isSiteFull reports whether no depot at site admits a new batch. That lasts for the round, so its deferred tasks do not visit every depot.
func (r *round) isSiteFull(site exnode.Site, pace urgency) bool {
	class := siteClass{site, pace.priority.isRepair(), pace.isBackground(), r.pacer.isPaced(site, pace)}
	r.isFull[class] = r.isFull[class] || !slices.ContainsFunc(r.snapshot.space.depots[site], func(space *depotSpace) bool {
		depot, _ := r.snapshot.view.Depots().Get(space.number)
		return r.pacer.admitsTarget(depot.Depot, pace, true)
	})
	return r.isFull[class]
}

// openBatch adds an empty batch to this round. It returns nil if none of targets has room in its windows.
func (r *round) openBatch(length int64, targets targetSet, pace urgency) *copyBatch {
	sites := slices.DeleteFunc(slices.Clone(targets.sites), func(site exnode.Site) bool { return r.isSiteFull(site, pace) })
	if len(sites) == 0 {
		return nil
	}
	chosen, err := r.pool.Choose(r.newPlacementRequest(length, targetSet{sites, func(depot exnode.Depot) bool {
		return r.pacer.getDepotQueue(depot).batchCount < maxDepotBatches &&
			targets.isUsable(depot) && r.pacer.admitsTarget(depot, pace, true)
	}}))
	if err != nil {
		return nil
	}
	target, settings := chosen[0], r.snapshot.view.Settings()
	batch := &copyBatch{
		target: target, link: r.pacer.getLink(target.Site), queue: r.pacer.getDepotQueue(target.Depot),
		isBackground: pace.isBackground(), isHedge: pace.isHedge, isTrial: slices.Contains(r.snapshot.unansweredSites, target.Site),
		lease: settings.GetUnlistedLease(), repairWindow: settings.RepairWindow, startedAt: r.pacer.now, cancel: func() {},
	}
	r.copies, r.batches = append(r.copies, batch), append(r.batches, batch)
	r.pool.StartTransfer(target.ID, 0)
	batch.queue.batchCount++
	return batch
}
