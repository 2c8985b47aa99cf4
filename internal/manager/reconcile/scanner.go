package reconcile

import (
	"context"
	"maps"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	scanBatchSize   = 4096
	minScanInterval = 20 * time.Millisecond
	// retryInterval starts a scan although nothing has changed, which retries failed work.
	retryInterval = time.Second
	restFactor    = 4
)

type scanFunc func(*snapshot, func(*extentState) error) error

// scanResult is what one scan found.
type scanResult struct {
	conditions  depotConditions
	superseded  <-chan struct{}
	foundWork   bool
	repairBytes int64
}

// runScanner repeats a scan whenever the catalog or a depot's condition changes, until ctx ends.
func (r *Reconciler) runScanner(ctx context.Context, d *dispatcher, scan scanFunc) {
	var reportedBytes int64
	for ctx.Err() == nil {
		startedAt := time.Now()
		result, err := r.queueWork(ctx, scan, func(tasks []task, repairBytes int64, isLast bool) {
			if isLast || repairBytes > reportedBytes {
				d.backlogBytes.Add(repairBytes - reportedBytes)
				reportedBytes = repairBytes
			}
			if len(tasks) > 0 {
				d.postEvent(ctx, func() { d.queue.addTasks(tasks) })
			}
		})
		if err != nil && ctx.Err() == nil {
			r.config.Logger.Error("reconciler scan failed", "error", err)
		}
		d.waitForNextScan(ctx, result, time.Since(startedAt))
	}
}

// queueWork runs one scan. It passes each batch of tasks to submit, with the repair backlog so far.
func (r *Reconciler) queueWork(ctx context.Context, scan scanFunc, submit func(tasks []task, repairBytes int64, isLast bool)) (scanResult, error) {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	current := newSnapshot(view, r.config.Resolver)
	defer current.Close()
	result := scanResult{conditions: current.conditions, superseded: view.Superseded()}
	var tasks []task
	var settled []*pb.ExtentReference
	err := scan(current, func(extent *extentState) error {
		if work := planExtent(extent); work.needsWork() {
			tasks = append(tasks, newTask(extent, work.priority))
			if result.foundWork = true; work.priority.isRepair() {
				result.repairBytes += extent.Length * int64(work.missingCount)
			}
		} else if len(settled) < scanBatchSize && extent.findAffectedReplica() < 0 && catalog.IsSettled(extent.Extent, extent.content.Policy, view.Depots()) {
			settled = append(settled, extent.EncodeReference())
		}
		if len(tasks) == scanBatchSize {
			submit(tasks, result.repairBytes, false)
			tasks = nil
		}
		return ctx.Err()
	})
	submit(tasks, result.repairBytes, true)
	if err == nil && len(settled) > 0 {
		err = r.reassessExtents(ctx, settled)
	}
	return result, err
}

// waitForNextScan rests for restFactor times as long as the last scan took, and
// then waits for a change. The rest ends early if a depot's condition changes,
// or if the dispatcher has taken the work that the scan found.
func (d *dispatcher) waitForNextScan(ctx context.Context, last scanResult, scanDuration time.Duration) {
	finishedAt := time.Now()
	for wait.Sleep(ctx, minScanInterval) == nil && !d.haveConditionsChanged(last.conditions) {
		if time.Since(finishedAt) < restFactor*scanDuration && (!last.foundWork || d.queueLength.Load() >= scanBatchSize) {
			_ = wait.Sleep(ctx, pollInterval) // the loop checks ctx
			continue
		}
		select {
		case <-last.superseded:
			return
		case <-time.After(retryInterval - time.Since(finishedAt)):
			return
		case <-time.After(pollInterval):
		}
	}
}

func (r *Reconciler) haveConditionsChanged(previous depotConditions) bool {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	return !maps.Equal(previous, readConditions(view, r.config.Resolver))
}

// runReassessment carries a large file's policy change into the unsettled set, a batch at a time.
func (r *Reconciler) runReassessment(ctx context.Context) {
	for ctx.Err() == nil {
		view := r.config.Catalog.OpenLocalView()
		isNeeded, err := view.NeedsReassessment()
		view.Close()
		if isNeeded {
			err = r.reassessExtents(ctx, nil)
		}
		if (!isNeeded || err != nil) && wait.Sleep(ctx, pollInterval) == nil && err != nil {
			r.config.Logger.Warn("cannot apply a policy change to its extents", "error", err)
		}
	}
}

func (r *Reconciler) reassessExtents(ctx context.Context, extents []*pb.ExtentReference) error {
	command := &pb.ReassessExtentsCommand{Extents: extents}
	_, err := r.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: command}})
	return err
}
