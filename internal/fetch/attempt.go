package fetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

// errReplaced ends a late attempt whose remaining bytes come from other sources.
var errReplaced = errors.New("another source was faster")

// attempt is one request to one depot. A late one runs on until its replacements have begun to
// deliver, and those continue from its last verified block. The job's mutex guards it.
type attempt struct {
	job      *job
	source   source // of its first request
	requests []*sourceRequest
	stream   *link.Stream
	cancel   context.CancelCauseFunc

	// isInOnBlock and onBlockTime are the receiver's waits, which are not the source's fault.
	isInOnBlock bool
	onBlockTime time.Duration

	startedAt, lastBlockAt       time.Time
	queuedAt                     time.Time // of the last report that it waits in a queue
	expectedBytes, receivedBytes int64
	// replacedCount is the highest among its tasks. Each replacement must be twice as late as the last.
	replacedCount                 int
	isLate, isSilent, isCancelled bool
	// wasLate stays set when a block ends the lateness, since the replacements that it caused may still cancel the attempt.
	wasLate bool

	// Set when the attempt is sent to job.finishedAttempts.
	results []depotclient.LoadResult
	err     error
}

func (a *attempt) start(ctx context.Context, now time.Time) {
	items := make([]depotclient.LoadItem, len(a.requests))
	for index, request := range a.requests {
		extent := request.task.Extent
		start, end := request.task.getRemainingRange()
		firstBlock, endBlock := int(start/exnode.BlockSize), exnode.CountBlocks(end)
		listKey := hashListKey{extent.Digest, extent.Length}
		request.hashes, _ = a.job.hashLists.Get(listKey)
		items[index] = depotclient.LoadItem{
			Key: request.source.ReadKey, Length: extent.Length, Digest: extent.Digest,
			FirstBlock: firstBlock, BlockCount: endBlock - firstBlock, Hashes: request.hashes, ReadsAhead: request.task.isBulk(),
			OnHashes: func(hashes exnode.BlockHashes) {
				if request.hashes = hashes; extent.Length >= minCachedExtentLength {
					a.job.hashLists.Add(listKey, hashes)
				}
			},
		}
		if a.source.kind == kindSiteCache {
			items[index].Sources = request.task.getCacheSources(a.job.config.Site)
		}
		a.expectedBytes += min(int64(endBlock)*exnode.BlockSize, extent.Length) - int64(firstBlock)*exnode.BlockSize
		a.replacedCount = max(a.replacedCount, request.task.replacedCount)
	}
	if replicas := a.requests[0].task.Extent.Replicas; a.source.kind == kindSiteCache {
		a.stream = a.job.flow.StartRelayedStream(a.source.Depot, replicas[rand.IntN(len(replicas))].Depot, a.expectedBytes)
	} else {
		a.stream = a.job.flow.StartStream(a.source.Depot, a.expectedBytes)
	}
	a.startedAt, a.lastBlockAt = now, now
	a.job.flow.Charge(a.expectedBytes)
	ctx = depotclient.WithReadTimeHandler(ctx, a.stream.RecordReadTime)
	ctx, a.cancel = context.WithCancelCause(depotclient.WithQueueHandler(ctx, a.recordQueued))
	go func() {
		if a.source.kind == kindReplica {
			a.results, a.err = a.job.config.Loader.Load(ctx, a.source.Depot, items, a.receiveBlock)
		} else {
			a.results, a.err = a.loadFromCache(ctx, items)
		}
		a.job.finishedAttempts <- a
	}()
}

// receiveBlock runs OnBlock without the job's mutex.
func (a *attempt) receiveBlock(itemIndex int, offset int64, block []byte) error {
	a.recordReply()
	request := a.requests[itemIndex]
	if !a.recordBlock(request.task, offset, block) || request.task.OnBlock == nil {
		return nil
	}
	if request.hashes == nil { // the only block of an extent arrives without a list
		request.hashes = request.hashes.AppendBlocks(block)
	}
	err := request.task.OnBlock(offset, block, request.hashes)
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	a.isInOnBlock, a.onBlockTime = false, a.onBlockTime+time.Since(a.lastBlockAt)
	if err != nil {
		a.job.failRange(request.task.origin, err)
	}
	return nil
}

func (a *attempt) isLimitedByReceiver() bool { return 2*a.onBlockTime > time.Since(a.startedAt) }

func (a *attempt) recordBlock(target *task, offset int64, block []byte) (isNew bool) {
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	if a.receivedBytes == 0 {
		a.job.timeouts.Remove(a.source.Depot)
	}
	a.receivedBytes, a.lastBlockAt, a.isSilent = a.receivedBytes+int64(len(block)), time.Now(), false
	a.stream.Advance(a.receivedBytes)
	if isNew = target.acceptBlock(offset, block); isNew {
		a.job.idleTime, a.job.hasReachedCatalog = 0, false
		a.job.operation.recordBytes(a.source.Depot, a.lastBlockAt)
		a.isInOnBlock = target.OnBlock != nil
	}
	return isNew
}

// checkProgress decides whether a running attempt is late, and cancels it once it is no longer needed.
func (a *attempt) checkProgress() {
	delay := a.assessDelay()
	// Only a block ends a silence, or the lateness that it caused.
	a.isLate = a.isLate && a.isSilent || delay.Lateness >= float64(uint64(1)<<min(a.replacedCount, 32))
	a.isSilent, a.wasLate = a.isSilent || a.isLate && delay.IsSilent, a.wasLate || a.isLate
	// Cancelling closes the connection, so an attempt that has received everything is left to end.
	if !a.isCancelled && (a.receivedBytes < a.expectedBytes || a.isSilent) && !slices.ContainsFunc(a.requests, a.isNeededFor) {
		a.isCancelled = true
		a.cancel(errReplaced)
	}
}

func (a *attempt) isNeededFor(request *sourceRequest) bool {
	isSuccessor := func(other *sourceRequest) bool {
		return other.err == nil && !other.attempt.isCancelled && !other.attempt.isSilent && other.attempt.receivedBytes > 0
	}
	later := request.task.requests[slices.Index(request.task.requests, request)+1:]
	return !request.task.isFinished() && !slices.ContainsFunc(later, isSuccessor)
}

// applyResults applies the results of an attempt that has ended.
func (a *attempt) applyResults(ctx context.Context) {
	a.cancel(nil)
	a.stream.Finish(a.err == nil && a.receivedBytes == a.expectedBytes)
	switch health := a.job.health; {
	case ctx.Err() != nil:
	case a.err == nil:
		health.RecordSuccess(a.source.Depot.ID, a.stream.IsOnTime())
	case errors.Is(a.err, depotclient.ErrUnreachable):
		health.RecordFailure(a.source.Depot, link.FailureUnreachable)
	case a.isLate, a.wasLate && a.isCancelled:
		if a.isSilent { // the depot may only have been waiting for its own source
			health.RequireProbe(a.source.Depot)
		}
		if a.source.kind != kindPeer { // a peer is late whenever its own source is
			health.RecordLate(a.source.Depot.ID)
		}
		if a.source.kind == kindReplica && a.receivedBytes == 0 && !a.queuedAt.IsZero() { // what it serves from memory is on time
			health.Avoid(a.source.Depot.ID, a.stream.GetAvoidanceTime())
		}
	}
	for index, request := range a.requests {
		task, result := request.task, a.results[index]
		request.err, request.filledAtFailure = result.Err, task.filled
		if a.isCancelled {
			task.replacedCount++
		}
		if a.source.kind == kindSiteCache && a.err == nil && task.isBulk() {
			a.job.config.Cache.setDeclining(a.source.Depot.ID, errors.Is(result.Err, depotclient.ErrNoSpace))
		}
		switch {
		case result.Err == nil, errors.Is(result.Err, errReplaced), ctx.Err() != nil && !IsReplicaFault(result.Err):
		case a.source.kind != kindReplica:
			a.applyCacheFailure(task, result.Err)
		default:
			task.origin.recordFailure(a.source.Depot.ID, result.Err)
			if IsReplicaFault(result.Err) {
				a.job.reportReplica(task, request.source.ReadKey.AllocationID())
			}
		}
	}
}

func (j *job) reportReplica(t *task, id exnode.AllocationID) {
	if j.config.Catalog != nil {
		j.config.Catalog.ReportReplica(t.Content, t.Extent.Offset, id)
	}
}
