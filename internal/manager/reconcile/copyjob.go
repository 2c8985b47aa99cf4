package reconcile

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
)

// Batches that share a slow link wait long for each block. Their timeout grows by that time, up to
// maxBlockTime, for each of the firstStreamCount streams that may be receiving a first block together.
const maxBlockTime, firstStreamCount = 5 * time.Second, 4

// copyBatch is the copies that one depot makes for one request.
type copyBatch struct {
	target       placement.Candidate
	link         *siteLink
	load         *depotLoad
	isBackground bool // yield to user transfers on every depot
	isHedge      bool
	// hasOtherSources means that an extent has a source that is not named, so a failure says nothing about the target.
	hasOtherSources bool
	sourceSites     []exnode.Site // that could send one of the extents
	// isTrial means that the target's site has not answered. The transfer will probably stall,
	// so its extents may be copied elsewhere meanwhile.
	isTrial     bool
	trialSource *exnode.DepotID // see sourceTrial
	// lease is short, so that a copy that is never confirmed does not hold its space for longer than a repair may take.
	lease, repairWindow        time.Duration
	taggedLease                time.Duration // replaces lease in the tag, unless it is zero
	items                      []copyItem
	cost, byteCount, maxLength int64
	startedAt                  time.Time

	// The job sets these. progressAge is the age of the batch when receivedBytes last rose.
	receivedBytes, progressAge atomic.Int64
	isConfirmed                atomic.Bool

	// These belong to the dispatcher's goroutine.
	cancel        context.CancelFunc
	charges       map[*meter]float64 // the part of cost that crosses each meter
	creditedCost  int64              // see creditMeters
	isTransferred bool
	isRepair      bool
	batchReview
}

func (b *copyBatch) isReceiving() bool { return b.receivedBytes.Load() < b.byteCount }

func (b *copyBatch) isAdvancingRepair() bool {
	return b.isRepair && b.receivedBytes.Load() > 0 && b.remainingTime < never
}

// recordProgress takes the cost that the target has received so far.
func (b *copyBatch) recordProgress(receivedCost int64) {
	if receivedCost > b.receivedBytes.Load() {
		b.receivedBytes.Store(receivedCost)
		b.progressAge.Store(int64(time.Since(b.startedAt)))
	}
}

func (d *dispatcher) startCopyJob(ctx context.Context, batch *copyBatch) {
	// A depot that failed may have been merely slow.
	doublings := d.peers.get(batch.target.ID).asTarget.doublings
	for _, item := range batch.items {
		doublings = max(doublings, d.peers.get(item.sources[0].Depot.ID).asSource.doublings)
	}
	options := depotclient.CallOptions{
		Background: batch.isBackground, StallTimeout: depotclient.DefaultStallTimeout * time.Duration(1+2*doublings),
		WaitsForDisk: true, OnProgress: batch.recordProgress,
	}
	if inbound := &batch.link.inbound; inbound.peakRate > 0 {
		blockTime := scaleDuration(time.Second, float64(inbound.receivingCount*exnode.BlockSize)/inbound.peakRate)
		options.StallTimeout += min(blockTime, maxBlockTime) * firstStreamCount
	}
	charge := d.charges.addCharge(batch.target.ID, batch.byteCount)
	jobCtx, cancel := context.WithCancel(ctx)
	batch.cancel = cancel
	d.runningBatches.Store(batch, nil)
	d.jobs.Go(func() {
		defer d.runningBatches.Delete(batch)
		defer cancel()
		transfer := d.transferBatch(jobCtx, batch, options)
		if len(transfer.copied) == len(batch.items) {
			batch.recordProgress(batch.cost)
		} else if jobCtx.Err() != nil { // no depot is at fault
			transfer = copyOutcome{copied: transfer.copied, copiedBytes: transfer.copiedBytes}
		}
		d.postEvent(ctx, func() {
			charge.byteCount, charge.finishedAt = transfer.copiedBytes, time.Now()
			d.finishTransfer(batch, transfer)
		})
		outcome := d.completeBatch(ctx, jobCtx, batch, transfer)
		d.postEvent(ctx, func() { d.finishBatch(batch, outcome) })
	})
}

func (d *dispatcher) finishTransfer(batch *copyBatch, outcome copyOutcome) {
	batch.creditMeters()
	batch.isTransferred = true
	if batch.trialSource != nil {
		d.peers.get(*batch.trialSource).trial.isRunning = false
	}
	d.pool.FinishTransfer(batch.target.ID, 0)
	batch.isTrial = false
	d.recordPenalties(batch.target.Depot, outcome, batch.hasOtherSources, time.Now())
	if outcome.copiedBytes > 0 {
		batch.load.lastCopy = copySample{outcome.copiedBytes, time.Since(batch.startedAt), time.Now()}
	}
}

func (d *dispatcher) finishBatch(batch *copyBatch, outcome copyOutcome) {
	d.peers.recordBackoffs(batch.target.ID, outcome, time.Now())
	isFinished := func(other *copyBatch) bool { return other == batch }
	d.batches = slices.DeleteFunc(d.batches, isFinished)
	batch.load.batchCount, batch.load.overdueLength = batch.load.batchCount-1, 0 // the next review counts its other batches
	tasks := make([]task, len(batch.items))
	for index, item := range batch.items {
		id := item.task.ExtentID
		if d.batchesByExtent[id] = slices.DeleteFunc(d.batchesByExtent[id], isFinished); len(d.batchesByExtent[id]) == 0 {
			delete(d.batchesByExtent, id)
		}
		for _, rival := range d.batchesByExtent[id] {
			rival.reviewedAt, rival.isHedged = time.Time{}, true // it may have become needless
		}
		tasks[index] = item.task
	}
	d.queue.addTasks(tasks) // to be retried, or to remove what the copies replace
}

func (r *Reconciler) sumRunningCopies() map[catalog.DepotNumber]int64 {
	byteCounts := map[catalog.DepotNumber]int64{}
	for key := range r.runningBatches.Range {
		batch := key.(*copyBatch)
		byteCounts[catalog.DepotNumber(batch.target.Number)] += batch.byteCount
	}
	return byteCounts
}

func (r *Reconciler) listRunningCopies(depot exnode.DepotID) map[exnode.AllocationID]bool {
	isRunning := map[exnode.AllocationID]bool{}
	for key := range r.runningBatches.Range {
		if batch := key.(*copyBatch); batch.target.ID == depot {
			for _, item := range batch.items {
				isRunning[item.targetKey.AllocationID()] = true
			}
		}
	}
	return isRunning
}
