package reconcile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
	"github.com/suvela/depotfs/internal/placement"
)

// roundDelay collects events before a round, which keeps its batches large.
const roundDelay = 10 * time.Millisecond

// dispatcher turns queued tasks into running batches. Only the goroutine of
// run touches the state from queue on; others send it functions with postEvent.
type dispatcher struct {
	*Reconciler
	events       chan func()
	backlogBytes atomic.Int64 // of repair, as last scanned
	jobs         sync.WaitGroup
	backlogs     [plan.ScopeCount]atomic.Pointer[siteBacklog] // of the last scans
	reclaimer    *reclaim.Reclaimer
	peers        *peerTable
	// slowSites have only overdue depots; see isSlowSite.
	slowSites atomic.Pointer[[]exnode.Site]

	queue            *fairQueue
	batches          []*copyBatch // running, oldest first
	batchesByExtent  map[catalog.ExtentID][]*copyBatch
	hasRemoval       map[catalog.ExtentID]bool // whether a running removal batch includes the extent
	removalJobCounts [removalClassCount]int
	pool             *placement.Pool
	charges          chargeTable
	pacer            *pacer
	userLimits       map[linkDirection]*userLimit
	controlledAt     time.Time // see controlUsers
}

func newDispatcher(r *Reconciler) *dispatcher {
	d := &dispatcher{
		Reconciler:      r,
		events:          make(chan func()),
		peers:           newPeerTable(),
		queue:           newFairQueue(),
		hasRemoval:      map[catalog.ExtentID]bool{},
		batchesByExtent: map[catalog.ExtentID][]*copyBatch{},
		pool:            placement.NewPool(nil, r.config.Random),
		charges:         chargeTable{},
		pacer:           newPacer(),
		userLimits:      map[linkDirection]*userLimit{},
	}
	d.slowSites.Store(new([]exnode.Site))
	for index := range d.backlogs {
		d.backlogs[index].Store(&siteBacklog{})
	}
	d.reclaimer = reclaim.New(reclaim.Config{
		Catalog: r.config.Catalog, Resolver: r.config.Resolver, Depots: r.config.Depots, Logger: r.config.Logger,
		DisplacedReplicas: r.displacedReplicas, NewSnapshot: d.newSnapshot, ListRunningCopies: r.listRunningCopies,
		QueueExtents: d.queueDisplaced, SumRunningCopies: r.sumRunningCopies,
	})
	return d
}

func (d *dispatcher) postEvent(ctx context.Context, event func()) {
	select {
	case d.events <- event:
	case <-ctx.Done():
	}
}

// queueDisplaced queues the work of extents that have their displacements applied.
func (d *dispatcher) queueDisplaced(ctx context.Context, extents []*plan.Extent) {
	tasks := make([]task, len(extents))
	for index, extent := range extents {
		tasks[index] = newTask(extent, plan.DecideWork(extent).Priority)
	}
	d.postEvent(ctx, func() { d.queue.addTasks(tasks) })
}

func (d *dispatcher) run(ctx context.Context) {
	defer d.queueLength.Store(0)
	defer d.jobs.Wait()
	var afterEvent, afterPoll <-chan time.Time
	for {
		d.queueLength.Store(int64(d.queue.countTasks()))
		select {
		case event := <-d.events:
			event()
			if afterEvent == nil && d.queue.countTasks() > 0 {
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
		if d.queue.countTasks()+len(d.batches)+len(d.userLimits) > 0 {
			afterPoll = time.After(pollInterval)
		}
	}
}

// newSnapshot adds to a snapshot what only the leader knows about the sites.
func (d *dispatcher) newSnapshot(view *catalog.View) *plan.Snapshot {
	current := plan.NewSnapshot(view, d.config.Resolver)
	d.reclaimer.ApplyReservations(current.Space)
	for index := range d.backlogs {
		current.OverloadedSites = append(current.OverloadedSites, d.backlogs[index].Load().overloadedSites...)
	}
	current.SilentSites = d.config.ListSilentSites()
	failedSites := exnode.SubtractSites(d.peers.listPenalizedSites(time.Now()), current.SilentSites)
	current.UnansweredSites = slices.Concat(failedSites, current.SilentSites)
	current.Space.PenalizedSites = slices.Concat(*d.slowSites.Load(), current.UnansweredSites)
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
	candidates := plan.ListCandidates(view, directory)
	for index, candidate := range candidates {
		entry := d.config.Resolver.Directory.Get(candidate.ID)
		candidates[index].FreeBytes = min(candidate.FreeBytes, entry.FreeBytes-d.charges.sumUnreportedBytes(candidate.ID, entry.LastHealthyAt))
	}
	d.pool.Update(candidates)
	d.pacer.repairWindow = view.Settings().RepairWindow
	d.pacer.update(time.Now(), d.backlogBytes.Load(), userTransfers, d.batches)
	d.pacer.backlog = d.sumBacklogs()

	current := newRound(d, d.newSnapshot(view), userTransfers)
	defer current.snapshot.Close()
	for site, depots := range current.snapshot.Space.Depots {
		d.pacer.getLink(site).depotCount = len(depots)
	}
	d.peers.rewindTrials()
	d.peers.dropExpired(time.Now())
	current.reviewBatches()
	current.controlUsers()
	d.queue.offerTasks(current.offerTask)
	current.offerSkippedTasks()
	d.queue.addTasks(current.requeued)
	if slices.ContainsFunc(d.batches, (*copyBatch).isAdvancingRepair) {
		d.repairedAt.Store(time.Now().UnixNano())
	}
	return current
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
				stalled := d.peers.get(depot)
				stalled.asSource.unansweredAt, stalled.rereadTimeout = time.Now(), min(2*batch.stallTimeout, maxRereadStallTimeout)
				if entry := d.config.Resolver.Directory.Get(depot); entry.Online {
					d.peers.setSiteUnanswered(entry.Site, time.Now())
				}
			}
			for index, item := range batch.items {
				if item.isDisplaced && !item.hasAllSurvivors(survivors[index]) {
					d.reclaimer.AbandonDisplacement(item.survivors.ExtentID)
				}
				delete(d.hasRemoval, item.survivors.ExtentID)
			}
		})
	})
}
