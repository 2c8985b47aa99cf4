package reconcile

import (
	"context"
	"maps"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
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

// scanResult is what one scan found, and what it was based on.
type scanResult struct {
	conditions    plan.Conditions
	lastUnsettled catalog.Revision
	viewReplaced  <-chan struct{}

	foundWork      bool // that can start
	hasBlockedWork bool
	findings       *reclaim.Findings
	backlog        siteBacklog
	repairBytes    int64
	taskCount      int
}

// runScanner repeats a scan whenever its result may have changed, until ctx ends.
func (d *dispatcher) runScanner(ctx context.Context, scanned plan.Scope) {
	var reportedBytes int64
	for ctx.Err() == nil {
		startedAt := time.Now()
		result, err := d.queueWork(ctx, scanned, func(tasks []task, repairBytes int64, isLast bool) {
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
		d.publishResult(scanned, result)
		d.waitForNextScan(ctx, result, time.Since(startedAt))
	}
}

func (d *dispatcher) publishResult(scanned plan.Scope, result scanResult) {
	d.backlogs[scanned].Store(&result.backlog)
	d.reclaimer.PublishFindings(scanned, result.findings)
}

// queueWork runs one scan. It passes each batch of tasks to submit, with the repair backlog so far.
func (d *dispatcher) queueWork(ctx context.Context, scanned plan.Scope, submit func(tasks []task, repairBytes int64, isLast bool)) (scanResult, error) {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	current := d.newSnapshot(view)
	defer current.Close()
	d.scans.Inc()
	result := scanResult{
		conditions: current.Conditions, lastUnsettled: view.GetLastUnsettledRevision(), viewReplaced: view.Outdated(),
		findings: reclaim.NewFindings(current), backlog: newSiteBacklog(),
	}
	var tasks []task
	var settled []*pb.ExtentReference
	budget := newLinkBudget(d.pacer.getSamples(), view.Settings().RepairWindow)
	err := current.VisitExtents(scanned, func(extent *plan.Extent) error {
		work, isAffected := current.Space.DecideWork(extent), extent.FindAffectedReplica() >= 0
		result.recordPlan(work, extent.Length)
		if isAffected == (scanned == plan.ScopeAffected) { // both scanners may visit an extent
			if work.IsBelowK() {
				result.backlog.addRepair(current, work, extent)
				if !extent.IsRemoved { // the trash is repaired last
					work.TargetSites = budget.selectSites(current.Space, work.TargetSites, extent.Length)
				}
			}
			result.findings.AddExtent(extent, work)
		}
		if work.CanStart() {
			if work.CanCopy() || !d.postponesRemoval(extent, work) {
				tasks, result.taskCount = append(tasks, newTask(extent, work.GetPriority())), result.taskCount+1
			}
		} else if len(settled) < scanBatchSize && !isAffected && catalog.IsSettled(extent.Extent, extent.File.Policy, view.Depots()) {
			settled = append(settled, extent.EncodeReference())
		}
		if len(tasks) == scanBatchSize {
			submit(tasks, result.repairBytes, false)
			tasks = nil
		}
		return ctx.Err()
	})
	submit(tasks, result.repairBytes, true)
	result.findings.ComputeShortages()
	result.backlog.overloadedSites = budget.overloadedSites
	if err == nil && len(settled) > 0 {
		result.foundWork = true
		_, err = catalog.ProposeInBatches(ctx, d.config.Catalog, settled, scanBatchSize, newReassessCommand)
	}
	return result, err
}

func (r *scanResult) recordPlan(work plan.Work, length int64) {
	r.foundWork, r.hasBlockedWork = r.foundWork || work.CanStart(), r.hasBlockedWork || work.IsBlocked
	if work.Priority.IsRepair() && len(work.TargetSites) > 0 {
		r.repairBytes += length * int64(work.MissingCount)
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
		case <-last.viewReplaced:
			if last.foundWork {
				return
			}
			view := d.config.Catalog.OpenLocalView()
			last.viewReplaced = view.Outdated()
			view.Close()
		case <-time.After(pollInterval):
		}
	}
}

// compareWithScan reports what has changed since a scan that could change its result.
func (d *dispatcher) compareWithScan(last scanResult) (haveDepotsChanged, haveExtentsChanged bool) {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	haveDepotsChanged = !maps.Equal(last.conditions, plan.ReadConditions(view, d.config.Resolver))
	if last.hasBlockedWork && !haveDepotsChanged {
		space := plan.ReadSpace(view, d.config.Resolver)
		d.reclaimer.ApplyReservations(space)
		haveDepotsChanged = last.findings.IsOutdatedBy(space)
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
