package reconcile

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
)

// roundDelay collects events before a round, which keeps its batches large.
const roundDelay = 10 * time.Millisecond

// dispatcher turns queued tasks into running batches. Only the goroutine of
// run touches the state from queue on; others send it functions with postEvent.
type dispatcher struct {
	*Reconciler
	events        chan func()
	backlogBytes  atomic.Int64 // of repair, as last scanned
	jobs          sync.WaitGroup
	shortages     shortageTable
	displacements displacementTable
	// targetPenalties has the sites at which a copy or a re-read failed to reach an online depot. A firewall cuts off a whole site.
	targetPenalties penaltyTable[exnode.Site]

	queue            taskQueue
	copyCounts       map[catalog.ExtentID]int  // running copy batches that include the extent
	hasRemoval       map[catalog.ExtentID]bool // whether a running removal batch does
	removalJobCounts [removalClassCount]int
	pool             *placement.Pool
	charges          chargeTable
	pacer            *pacer
	sources          backoffTable
	targets          backoffTable
	readPenalties    penaltyTable[exnode.DepotID]
	copyRates        *simplelru.LRU[string, copyRate]
	sourceTrials     map[exnode.DepotID]sourceTrial
	syncs            syncTracker
}

func newDispatcher(r *Reconciler) *dispatcher {
	return &dispatcher{
		Reconciler: r,
		events:     make(chan func()),
		hasRemoval: map[catalog.ExtentID]bool{},
		copyCounts: map[catalog.ExtentID]int{},
		pool:       placement.NewPool(nil, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		charges:    chargeTable{},
		pacer:      newPacer(),
		sources:    backoffTable{},
		targets:    backoffTable{},
		copyRates:  newCopyRateTable(),

		sourceTrials: map[exnode.DepotID]sourceTrial{},
		syncs:        syncTracker{slowSites: map[catalog.ExtentID][]exnode.Site{}},
	}
}

func (d *dispatcher) postEvent(ctx context.Context, event func()) {
	select {
	case d.events <- event:
	case <-ctx.Done():
	}
}

func (d *dispatcher) run(ctx context.Context) {
	defer d.queueLength.Store(0)
	defer d.jobs.Wait()
	var afterEvent, afterPoll <-chan time.Time
	for {
		d.queueLength.Store(int64(len(d.queue.tasks)))
		select {
		case event := <-d.events:
			event()
			if afterEvent == nil && len(d.queue.tasks) > 0 {
				afterEvent = time.After(roundDelay)
			}
			continue
		case <-afterEvent:
		case <-afterPoll:
		case <-ctx.Done():
			return
		}
		d.runRound(ctx)
		afterEvent, afterPoll = nil, nil
		if len(d.queue.tasks) > 0 {
			afterPoll = time.After(pollInterval)
		}
	}
}

// newSnapshot adds to a snapshot what only the leader knows about the sites.
func (d *dispatcher) newSnapshot(view *catalog.View) *snapshot {
	current := newSnapshot(view, d.config.Resolver)
	current.space.reservedSites, current.space.penalizedSites = d.displacements.getReservedSites(), d.targetPenalties.listPenalized(time.Now())
	current.overloadedSites = d.shortages.listOverloadedSites()
	current.silentSites = d.config.ListSilentSites()
	current.space.penalizedSites = slices.Concat(exnode.SubtractSites(current.space.penalizedSites, current.silentSites), current.silentSites)
	return current
}

// runRound starts as many queued tasks as the limits allow.
func (d *dispatcher) runRound(ctx context.Context) {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	current := d.planRound(view)
	for _, batch := range current.copies {
		d.startCopyJob(ctx, batch)
	}
	for _, batch := range current.removals {
		d.startRemovalJob(ctx, batch, view.Depots())
	}
}

// planRound moves tasks from the queue into batches, and charges the limits with them.
func (d *dispatcher) planRound(view *catalog.View) *round {
	directory := d.config.Resolver.ListDepots(view)
	userTransfers := map[exnode.Site]int{}
	for _, info := range directory {
		if info.GetOnline() {
			userTransfers[exnode.Site(info.GetDepot().GetSite())] += int(info.GetActiveTransfers())
		}
	}
	candidates := listCandidates(view, directory)
	for index, candidate := range candidates {
		entry := d.config.Resolver.Directory.Get(candidate.ID)
		candidates[index].FreeBytes = min(candidate.FreeBytes, entry.FreeBytes-d.charges.sumUnreportedBytes(candidate.ID, entry.LastHealthyAt))
	}
	d.pool.Update(candidates)
	d.pacer.update(time.Now(), d.backlogBytes.Load(), userTransfers)
	d.pacer.backlog = d.shortages.sumBacklogs()

	current := newRound(d, d.newSnapshot(view), userTransfers)
	defer current.snapshot.Close()
	d.rewindSourceTrials()
	d.queue.offerTasks(current.acceptTask)
	d.queue.addTasks(current.requeued)
	return current
}

func (d *dispatcher) startCopyJob(ctx context.Context, batch *copyBatch) {
	// A depot that failed may have been merely slow.
	doublings := d.targets[batch.target.ID].doublings
	for _, item := range batch.items {
		doublings = max(doublings, d.sources[item.sources[0].Depot.ID].doublings)
	}
	charge, link := d.charges.addCharge(batch.target.ID, batch.byteCount), d.pacer.getLink(batch.target.Site)
	var countedBytes atomic.Int64
	queue, startedAt := d.pacer.getBatchQueue(batch), time.Now()
	recordProgress := func(receivedBytes int64) {
		if receivedBytes >= batch.byteCount {
			batch.receiveDuration.CompareAndSwap(0, int64(time.Since(startedAt)))
		}
		cost := receivedBytes - countedBytes.Swap(receivedBytes)
		link.recordReceived(cost)
		queue.queuedCost.Add(-cost)
		queue.newCost.Add(cost)
	}
	options := depotclient.CallOptions{Background: batch.isBackground, StallTimeout: depotclient.DefaultStallTimeout * time.Duration(1+2*doublings), OnProgress: recordProgress}
	finishUrgentBatch := d.pacer.startUrgentBatch(batch)
	d.runningBatches.Store(batch, nil)
	d.jobs.Go(func() {
		defer d.runningBatches.Delete(batch)
		transfer := d.transferWithChecks(ctx, batch, options, &countedBytes)
		if len(transfer.copied) == len(batch.items) {
			recordProgress(batch.cost)
		}
		d.postEvent(ctx, func() {
			link.queuedCost.Add(countedBytes.Load() - batch.cost)
			queue.queuedCost.Add(countedBytes.Load() - batch.cost)
			finishUrgentBatch()
			d.finishSourceTrial(batch)
			d.pool.FinishTransfer(batch.target.ID, 0)
			if batch.isTrial {
				for _, item := range batch.items {
					d.copyCounts[item.task.ExtentID]++
				}
			}
			charge.byteCount, charge.finishedAt = transfer.copiedBytes, time.Now()
			d.recordPenalties(batch.target.Depot, transfer, time.Now())
			d.recordCopyRate(batch.target.Site, transfer, time.Since(startedAt))
		})
		outcome := d.completeWithChecks(ctx, batch, transfer, startedAt)
		d.postEvent(ctx, func() {
			for source, err := range outcome.sourceErrs {
				d.sources.recordResult(source, err, time.Now())
			}
			if errors.Is(outcome.targetErr, depotclient.ErrNoSpace) {
				delete(d.targets, batch.target.ID) // the delay must not grow, because room is being made for the next copy
			}
			d.targets.recordResult(batch.target.ID, outcome.targetErr, time.Now())
			d.syncs.finishBatch(batch)
			tasks := make([]task, len(batch.items))
			for index, item := range batch.items {
				d.releaseCopy(item.task.ExtentID)
				tasks[index] = item.task
			}
			d.queue.addTasks(tasks) // to be retried, or to remove what the copies replace
		})
	})
}

// transferWithChecks is transferBatch with a periodic check of the rate of receivedBytes, which may cancel it.
func (d *dispatcher) transferWithChecks(ctx context.Context, batch *copyBatch, options depotclient.CallOptions, receivedBytes *atomic.Int64) copyOutcome {
	startedAt := time.Now()
	transferCtx, cancelTransfer := context.WithCancel(ctx)
	defer cancelTransfer()
	defer wait.RunPeriodically(windowTime, func() {
		d.postEvent(ctx, func() {
			if d.pacer.checkYieldingBatch(batch, receivedBytes.Load(), time.Since(startedAt)) {
				cancelTransfer()
			} else {
				d.checkCopyRate(batch, receivedBytes.Load(), time.Since(startedAt))
			}
		})
	})()
	outcome := d.transferBatch(transferCtx, batch, options)
	if transferCtx.Err() != nil { // no depot is at fault
		return copyOutcome{copied: outcome.copied, copiedBytes: outcome.copiedBytes}
	}
	return outcome
}

// completeWithChecks is completeBatch with a periodic checkSyncDuration, because the confirmation also waits for the target's syncs.
func (d *dispatcher) completeWithChecks(ctx context.Context, batch *copyBatch, transfer copyOutcome, startedAt time.Time) copyOutcome {
	if len(transfer.copied) > 0 {
		batch.receiveDuration.CompareAndSwap(0, int64(time.Since(startedAt))) // some items have failed
		defer wait.RunPeriodically(time.Second, func() {
			d.postEvent(ctx, func() { d.checkSyncDuration(batch, time.Since(startedAt)) })
		})()
	}
	return d.completeBatch(ctx, batch, transfer)
}

func (d *dispatcher) startRemovalJob(ctx context.Context, batch *removalBatch, depots *catalog.DepotTable) {
	d.jobs.Go(func() {
		survivors := d.rereadSurvivors(ctx, batch, depots)
		if err := d.removeSurplus(ctx, batch, survivors); err != nil && ctx.Err() == nil {
			d.config.Logger.Warn("cannot remove surplus replicas", "error", err)
		}
		unreachable := findUnreachableDepots(survivors)
		d.postEvent(ctx, func() {
			d.removalJobCounts[batch.class]--
			for depot := range unreachable {
				d.readPenalties.addPenalty(depot, time.Now())
				if entry := d.config.Resolver.Directory.Get(depot); entry.Online {
					d.targetPenalties.addPenalty(entry.Site, time.Now())
				}
			}
			for index, item := range batch.items {
				if item.isDisplaced && !item.hasAllSurvivors(survivors[index]) {
					d.displacements.abandonDisplacement(item.survivors.ExtentID)
				}
				delete(d.hasRemoval, item.survivors.ExtentID)
			}
		})
	})
}

func (d *dispatcher) releaseCopy(id catalog.ExtentID) {
	d.copyCounts[id]--
	if d.copyCounts[id] == 0 {
		delete(d.copyCounts, id)
	}
}
