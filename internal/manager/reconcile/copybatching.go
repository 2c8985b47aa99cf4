package reconcile

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	// The size of a batch is measured in cost: an extent's length, but at least minCopyCost.
	minCopyCost  = 4 << 10
	maxBatchCost = 16 << 20
	// maxBatchItems bounds the time for which one commit occupies the catalog.
	maxBatchItems = 1024
)

func getCopyCost(length int64) int64 { return max(length, minCopyCost) }

// getMaxCost returns about what the target receives in a second.
// A depot syncs a batch as a whole, so a larger one would leave its link idle.
func (b *copyBatch) getMaxCost() int64 {
	return min(max(int64(b.load.inbound.peakRate), initialWindowCost), maxBatchCost)
}

// targetSet is the depots among which a copy's target is chosen.
type targetSet struct {
	sites    []exnode.Site
	isUsable func(exnode.Depot) bool
}

// addCopy adds one copy of an extent to one of sites.
func (r *round) addCopy(extent *plan.Extent, sourceIndexes []int, sites []exnode.Site, pace urgency) (exnode.Site, attempt) {
	sources := r.selectSources(extent, sourceIndexes, pace)
	targets, isPossible := r.selectTargets(extent, sources.indexes, sites, pace)
	if !isPossible {
		return "", attemptImpossible
	} else if len(sources.indexes) == 0 {
		return "", attemptDeferred
	}
	source, isSourceTrial := r.findTrialSource(extent, sources.indexes)
	if isSourceTrial && !r.peers.get(source).trial.admits(newTask(extent, pace.priority)) {
		return "", attemptDeferred
	}
	batch := r.findOpenBatch(extent.Length, extent.Resolved[sources.indexes[0]].Depot.Site, targets, pace)
	if batch == nil || isSourceTrial {
		if batch = r.openBatch(extent.Length, targets, pace); batch == nil {
			return "", attemptDeferred
		}
	}
	if isSourceTrial {
		batch.trialSource = &source
		r.peers.get(source).trial = sourceTrial{isRunning: true, previous: newTask(extent, pace.priority)}
	}
	r.addItem(batch, extent, sources.indexes, pace)
	batch.hasOtherSources = batch.hasOtherSources || sources.hasOthers
	for _, index := range sourceIndexes {
		if site := extent.Resolved[index].Depot.Site; !slices.Contains(batch.sourceSites, site) {
			batch.sourceSites = append(batch.sourceSites, site)
		}
	}
	return batch.target.Site, attemptStarted
}

func (r *round) addItem(batch *copyBatch, extent *plan.Extent, sourceIndexes []int, pace urgency) {
	item := copyItem{task: newTask(extent, pace.priority), extent: extent.SelectReplicas(sourceIndexes...), targetKey: exnode.NewManageKey()}
	item.isDroppedByTrim = !pace.priority.IsRepair() && !extent.IsDisplaced() && !slices.Contains(extent.File.Policy.ExcludedSites, batch.target.Site)
	for _, index := range sourceIndexes {
		item.sources = append(item.sources, exnode.Replica{Depot: extent.Resolved[index].Depot, ReadKey: extent.Replicas[index].Key.ReadKey()})
	}
	batch.items, batch.cost, batch.byteCount = append(batch.items, item), batch.cost+getCopyCost(extent.Length), batch.byteCount+extent.Length
	batch.maxLength, batch.isRepair = max(batch.maxLength, extent.Length), batch.isRepair || pace.priority.IsRepair()
	r.batchesByExtent[extent.ExtentID] = append(r.batchesByExtent[extent.ExtentID], batch)
	r.unlistedCount++
	r.pool.ChargeSpace(batch.target.ID, extent.Length)
	r.pacer.chargeRates(item.sources, batch.target.Site, extent.Length, pace)
	cost := float64(getCopyCost(extent.Length))
	r.queue.chargeCopy(item.task, cost)
	batch.chargeMeter(&batch.link.inbound, cost)
	batch.chargeMeter(&batch.load.inbound, cost)
	for _, source := range item.sources {
		batch.chargeMeter(&r.pacer.getLink(source.Depot.Site).outbound, cost/float64(len(item.sources)))
		batch.chargeMeter(&r.pacer.getDepotLoad(source.Depot).outbound, cost/float64(len(item.sources)))
	}
}

// selectTargets returns the first of these sets that has a depot with space: the depots that are expected to be in time, at sites
// that have answered; the other allowed depots at those sites; and the one site that failed to answer longest ago.
// Such a site gets one copy at a time, because each may stall.
func (r *round) selectTargets(extent *plan.Extent, sourceIndexes []int, sites []exnode.Site, pace urgency) (_ targetSet, isPossible bool) {
	isTimely, isAllowed := r.newTargetTests(extent, sourceIndexes, pace)
	answering := exnode.SubtractSites(sites, r.snapshot.UnansweredSites)
	choices := []targetSet{{answering, isTimely}, {answering, isAllowed}}
	for _, site := range r.snapshot.UnansweredSites {
		if r.pacer.getLink(site).inbound.queuedCost == 0 && slices.Contains(sites, site) {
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

func (r *round) newPlacementRequest(length int64, targets targetSet) placement.Request {
	return placement.Request{
		Count:         1,
		Length:        length,
		ExcludedSites: exnode.SubtractSites(r.onlineSites, targets.sites),
		IsUsable: func(id exnode.DepotID) bool {
			depot, _ := r.snapshot.View.Depots().GetByID(id)
			return r.peers.get(id).asTarget.isReady(r.pacer.now) && targets.isUsable(depot.Depot)
		},
	}
}

// findOpenBatch returns a batch of this round that has room for an extent of length bytes, or nil.
// A batch is listed as a whole, so it does not mix source sites, of which one may be slow.
func (r *round) findOpenBatch(length int64, sourceSite exnode.Site, targets targetSet, pace urgency) *copyBatch {
	for _, batch := range r.copies {
		site := batch.target.Site
		if batch.trialSource == nil && batch.cost+getCopyCost(length) <= batch.getMaxCost() && len(batch.items) < maxBatchItems &&
			batch.items[0].sources[0].Depot.Site == sourceSite &&
			batch.isBackground == pace.isBackground() && batch.isHedge == pace.isHedge &&
			r.hasDepotRoom(batch.target.Depot, 1, pace) && r.pacer.admitsTarget(site, pace) &&
			(pace.priority.IsRepair() || r.pacer.hasSiteRoom(site, 1, pace)) &&
			slices.Contains(targets.sites, site) && r.pool.HasSpace(batch.target.ID, length) && targets.isUsable(batch.target.Depot) {
			return batch
		}
	}
	return nil
}

// depotClass is the depots of one site that admit a new batch on the same conditions.
type depotClass struct {
	site                   exnode.Site
	isRepair, isBackground bool
	mustBeIdle             bool
}

func (r *round) admitsBatch(target exnode.Depot, class depotClass, pace urgency) bool {
	load := r.pacer.getDepotLoad(target)
	return load.batchCount < maxDepotBatches && r.hasDepotRoom(target, openingShare, pace) &&
		(!class.mustBeIdle || load.inbound.queuedCost == 0)
}

// isClassFull reports whether no depot of class admits a new batch.
// That lasts for the round, so its deferred tasks do not visit every depot.
func (r *round) isClassFull(class depotClass, pace urgency) bool {
	r.isFull[class] = r.isFull[class] || !slices.ContainsFunc(r.snapshot.Space.Depots[class.site], func(space *plan.DepotSpace) bool {
		depot, _ := r.snapshot.View.Depots().Get(space.Number)
		return r.admitsBatch(depot.Depot, class, pace)
	})
	return r.isFull[class]
}

// listOpenClasses returns, for each of sites that admits a new batch for an extent of length bytes, the depots that do.
func (r *round) listOpenClasses(length int64, sites []exnode.Site, pace urgency) map[exnode.Site]depotClass {
	var totalRate float64
	for _, site := range sites {
		totalRate += r.pacer.getLink(site).inbound.getRate()
	}
	classes := map[exnode.Site]depotClass{}
	for _, site := range sites {
		class := depotClass{site, pace.priority.IsRepair(), pace.isBackground(), !r.pacer.hasSiteRoom(site, openingShare, pace)}
		if r.pacer.admitsTarget(site, pace) && !r.isClassFull(class, pace) &&
			(!class.mustBeIdle || pace.isOverdue || pace.isHedge && r.pacer.getLink(site).inbound.hasRateForBatch() ||
				class.isRepair && r.pacer.admitsIdleDepots(site, getCopyCost(length), totalRate)) {
			classes[site] = class
		}
	}
	return classes
}

// openBatch adds an empty batch to this round. It returns nil if none of targets has room in its windows.
func (r *round) openBatch(length int64, targets targetSet, pace urgency) *copyBatch {
	classes := r.listOpenClasses(length, targets.sites, pace)
	if len(classes) == 0 {
		return nil
	}
	chosen, err := r.pool.Choose(r.newPlacementRequest(length, targetSet{slices.Collect(maps.Keys(classes)), func(depot exnode.Depot) bool {
		return r.admitsBatch(depot, classes[depot.Site], pace) && targets.isUsable(depot)
	}}))
	if err != nil {
		return nil
	}
	target, settings := chosen[0], r.snapshot.View.Settings()
	batch := &copyBatch{
		target: target, link: r.pacer.getLink(target.Site), load: r.pacer.getDepotLoad(target.Depot), charges: map[*meter]float64{},
		isBackground: pace.isBackground(), isHedge: pace.isHedge, isTrial: slices.Contains(r.snapshot.UnansweredSites, target.Site),
		lease: settings.GetUnlistedLease(), repairWindow: settings.RepairWindow, startedAt: r.pacer.now, cancel: func() {},
	}
	r.copies, r.batches = append(r.copies, batch), append(r.batches, batch)
	r.pool.StartTransfer(target.ID, 0)
	batch.load.batchCount++
	return batch
}
