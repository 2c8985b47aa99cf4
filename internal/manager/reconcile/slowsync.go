package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// A depot with slow syncs receives bytes quickly, so the windows give it many batches, and each then waits for its disk.
// Their repairs are repeated at another site, but only while another site stores copies much faster: if all disks are slow,
// that would only add load. The slow batches go on, and their site gets no penalty, because it may be the only one for other extents.

const maxRecentTransfers = 64

// completedTransfer is a batch that its target has received and synced.
type completedTransfer struct {
	target    exnode.Site
	startedAt time.Time
	duration  time.Duration
	byteCount int64
}

// syncTracker is the dispatcher's record of the batches that wait for their target's syncs.
type syncTracker struct {
	recentTransfers []completedTransfer
	// slowSites has the targets of an extent's overdue copies. Those copies are in copyCounts, but delay no other.
	slowSites map[catalog.ExtentID][]exnode.Site
}

func (t *syncTracker) recordTransfer(target exnode.Site, byteCount int64, duration time.Duration) {
	if byteCount > 0 {
		t.recentTransfers = append(t.recentTransfers, completedTransfer{target, time.Now().Add(-duration), duration, byteCount})
		t.recentTransfers = t.recentTransfers[max(0, len(t.recentTransfers)-maxRecentTransfers):]
	}
}

// hasFasterSite reports whether a transfer to another site began within syncDuration, and shows that batch would take much less there.
func (t *syncTracker) hasFasterSite(batch *copyBatch, syncDuration time.Duration) bool {
	return slices.ContainsFunc(t.recentTransfers, func(other completedTransfer) bool {
		expectedSeconds := other.duration.Seconds() * max(1, float64(batch.byteCount)/float64(other.byteCount))
		return other.target != batch.target.Site && time.Since(other.startedAt) <= syncDuration && minSpeedup*expectedSeconds <= syncDuration.Seconds()
	})
}

// checkSyncDuration queues the repairs of a batch again, once, if its bytes arrived progressTimeout ago and the target has not confirmed them.
// duration is the age of the batch, which must be in copyCounts.
func (d *dispatcher) checkSyncDuration(batch *copyBatch, duration time.Duration) {
	syncDuration := duration - time.Duration(batch.receiveDuration.Load())
	if batch.overdueTasks != nil || batch.isConfirmed.Load() || syncDuration < batch.progressTimeout || !d.syncs.hasFasterSite(batch, syncDuration) {
		return
	}
	for _, item := range batch.items {
		if id := item.task.ExtentID; item.task.priority < priorityDisplacement {
			d.syncs.slowSites[id] = append(d.syncs.slowSites[id], batch.target.Site)
			batch.overdueTasks = append(batch.overdueTasks, item.task)
		}
	}
	d.queue.addTasks(batch.overdueTasks)
}

// finishBatch removes from slowSites what checkSyncDuration has added for batch.
func (t *syncTracker) finishBatch(batch *copyBatch) {
	for _, overdue := range batch.overdueTasks {
		sites := t.slowSites[overdue.ExtentID]
		index := slices.Index(sites, batch.target.Site)
		if t.slowSites[overdue.ExtentID] = slices.Delete(sites, index, index+1); len(sites) == 1 {
			delete(t.slowSites, overdue.ExtentID)
		}
	}
}
