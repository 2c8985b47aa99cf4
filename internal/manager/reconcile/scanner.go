package reconcile

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	scanBatchSize   = 4096
	minScanInterval = 20 * time.Millisecond
	// retryInterval starts a scan although nothing has changed, which retries failed work.
	retryInterval = time.Second
	// Between scans, a scanner pauses for pauseFactor times the duration of the last.
	// If that found only work that nothing can be done about, it pauses for idleFactor times.
	pauseFactor = 4
	idleFactor  = 100
)

type scanFunc func(*snapshot, func(*extentState) error) error

// The indexes of the scanners.
const (
	unsettledScanner = iota
	affectedScanner
	scannerCount
)

var scanFuncs = [scannerCount]scanFunc{(*snapshot).scanUnsettled, (*snapshot).scanAffected}

// scanResult is what one scan found, and what it was based on.
type scanResult struct {
	conditions    depotConditions
	space         *spaceMap
	lastUnsettled catalog.Revision
	superseded    <-chan struct{}

	foundWork        bool // that can start
	hasEssentialWork bool // that can start, or that waits for space
	hasBlockedWork   bool
	// hasSavedExtentBelowK leaves out pending files, whose uploads replace missing replicas themselves.
	hasSavedExtentBelowK bool
	shortages            []shortage
	drainBlockers        drainBlockers
	backlog              siteBacklog
	overloadedSites      []exnode.Site
	repairBytes          int64
	taskCount            int
	// awaitedSpace is missing from space, although its depots may be back by now.
	awaitedSpace []directory.Entry
}

// runScanner repeats a scan whenever its result may have changed, until ctx ends.
func (d *dispatcher) runScanner(ctx context.Context, scanner int) {
	var reportedBytes int64
	for ctx.Err() == nil {
		startedAt := time.Now()
		result, err := d.queueWork(ctx, scanner, func(tasks []task, repairBytes int64, isLast bool) {
			if isLast || repairBytes > reportedBytes {
				d.backlogBytes.Add(repairBytes - reportedBytes)
				reportedBytes = repairBytes
			}
			if len(tasks) > 0 {
				d.postEvent(ctx, func() { d.queue.addTasks(tasks) })
			}
		})
		if err != nil && ctx.Err() == nil {
			d.config.Logger.Error("reconciler scan failed", "error", err)
			result.foundWork = true
		}
		d.shortages.publishResult(scanner, result)
		d.waitForNextScan(ctx, result, time.Since(startedAt))
	}
}

// queueWork runs one scan. It passes each batch of tasks to submit, with the repair backlog so far.
func (d *dispatcher) queueWork(ctx context.Context, scanner int, submit func(tasks []task, repairBytes int64, isLast bool)) (scanResult, error) {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	current := d.newSnapshot(view)
	defer current.Close()
	d.scans.Inc()
	result := scanResult{conditions: current.conditions, space: current.space, lastUnsettled: view.GetLastUnsettledRevision(), superseded: view.Superseded()}
	result.backlog, result.awaitedSpace = newSiteBacklog(), current.listAwaitedSpace()
	undrainedSiteCount := len(view.Depots().CountUndrainedBySite())
	var tasks []task
	var settled []*pb.ExtentReference
	shortages, budget := shortageSet{}, newLinkBudget(d.pacer.getSamples(), view.Settings().RepairWindow)
	err := scanFuncs[scanner](current, func(extent *extentState) error {
		work, isAffected := current.space.planWithinSpace(extent), extent.findAffectedReplica() >= 0
		result.recordPlan(work, extent.Length)
		result.hasSavedExtentBelowK = result.hasSavedExtentBelowK || work.isBelowK() && !extent.content.IsPending()
		if work.isEssential {
			result.drainBlockers.addExtent(extent, undrainedSiteCount)
		}
		if isAffected == (scanner == affectedScanner) { // both scanners may visit an extent
			if work.isBelowK() {
				result.backlog.addRepair(current, work, extent)
				work.targetSites = budget.selectSites(current.space, work.targetSites, extent.Length)
			}
			shortages.addCopies(current.space, work, extent)
		}
		if work.needsWork() {
			if work.canCopy() || !d.postponesRemoval(extent, work) {
				tasks, result.taskCount = append(tasks, newTask(extent, work.getPriority())), result.taskCount+1
			}
		} else if len(settled) < scanBatchSize && !isAffected && catalog.IsSettled(extent.Extent, extent.content.Policy, view.Depots()) {
			settled = append(settled, extent.EncodeReference())
		}
		if len(tasks) == scanBatchSize {
			submit(tasks, result.repairBytes, false)
			tasks = nil
		}
		return ctx.Err()
	})
	submit(tasks, result.repairBytes, true)
	result.shortages, result.overloadedSites = shortages.listShortages(current.space), budget.overloadedSites
	if err == nil && len(settled) > 0 {
		result.foundWork = true
		_, err = catalog.ProposeInBatches(ctx, d.config.Catalog, settled, scanBatchSize, newReassessCommand)
	}
	return result, err
}

func (r *scanResult) recordPlan(work plan, length int64) {
	r.foundWork, r.hasBlockedWork = r.foundWork || work.needsWork(), r.hasBlockedWork || work.isBlocked
	r.hasEssentialWork = r.hasEssentialWork || work.isEssential && len(work.targetSites) > 0
	if work.priority.isRepair() && len(work.targetSites) > 0 {
		r.repairBytes += length * int64(work.missingCount)
	}
}

// waitForNextScan pauses, and then waits for a change. The pause ends early if the depots
// change in a way that matters, or if the dispatcher has taken half of the work that the scan found.
func (d *dispatcher) waitForNextScan(ctx context.Context, last scanResult, scanDuration time.Duration) {
	finishedAt := time.Now()
	for wait.Sleep(ctx, minScanInterval) == nil {
		haveDepotsChanged, haveExtentsChanged := d.compareWithScan(last)
		switch elapsed := time.Since(finishedAt); {
		case haveDepotsChanged:
			return
		case elapsed < pauseFactor*scanDuration && (!last.foundWork || d.queueLength.Load() > int64(min(last.taskCount, maxQueuedTasks)/2)):
			_ = wait.Sleep(ctx, pollInterval) // the loop checks ctx
			continue
		case haveExtentsChanged, elapsed >= retryInterval && (last.foundWork || elapsed >= idleFactor*scanDuration):
			return
		}
		select {
		case <-last.superseded:
			if last.foundWork {
				return
			}
			last.superseded = d.getSuperseded()
		case <-time.After(pollInterval):
		}
	}
}

func (d *dispatcher) getSuperseded() <-chan struct{} {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	return view.Superseded()
}

// compareWithScan reports what has changed since a scan that could change its result.
func (d *dispatcher) compareWithScan(last scanResult) (haveDepotsChanged, haveExtentsChanged bool) {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	haveDepotsChanged = !maps.Equal(last.conditions, readConditions(view, d.config.Resolver))
	if last.hasBlockedWork && !haveDepotsChanged {
		space := readSpace(view, d.config.Resolver)
		haveDepotsChanged = !slices.Equal(space.sites, last.space.sites) || !slices.Equal(d.displacements.getReservedSites(), last.space.reservedSites) ||
			slices.ContainsFunc(last.shortages, func(next shortage) bool {
				return space.hasSpace(next.sites, next.length) && !last.space.hasSpace(next.sites, next.length)
			})
	}
	return haveDepotsChanged, view.GetLastUnsettledRevision() != last.lastUnsettled
}

// runReassessment carries a large file's policy change into the unsettled set, a batch at a time.
func (r *Reconciler) runReassessment(ctx context.Context) {
	for ctx.Err() == nil {
		view := r.config.Catalog.OpenLocalView()
		isNeeded, err := view.NeedsReassessment()
		view.Close()
		if isNeeded {
			_, err = r.config.Catalog.Propose(ctx, newReassessCommand(nil))
		}
		if (!isNeeded || err != nil) && wait.Sleep(ctx, pollInterval) == nil && err != nil {
			r.config.Logger.Warn("cannot apply a policy change to its extents", "error", err)
		}
	}
}

func newReassessCommand(extents []*pb.ExtentReference) *pb.Command {
	return &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{Extents: extents}}}
}
