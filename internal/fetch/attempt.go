package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

// errReplaced ends a late attempt whose remaining bytes come from other replicas.
var errReplaced = errors.New("another replica was faster")

// Loader is the part of [depotclient.Client] that a Fetcher uses.
type Loader interface {
	Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error)
}

type loadFunc func(context.Context, exnode.Depot, []depotclient.LoadItem, depotclient.DeliverFunc) ([]depotclient.LoadResult, error)

// attempt is one request to one depot. A late one runs on until its replacements have begun to
// deliver, and those continue from its last verified block. The job's mutex guards it.
type attempt struct {
	job      *job
	depot    exnode.Depot
	route    route
	requests []*replicaRequest
	stream   *link.Stream
	cancel   context.CancelCauseFunc

	lastBlockAt                  time.Time
	expectedBytes, receivedBytes int64
	// replacedCount is the highest among its tasks. Each replacement must be twice as late as the last.
	replacedCount                 int
	isLate, isSilent, isCancelled bool
	// wasLate stays set when a block ends the lateness, since the replacements that it caused may still cancel the attempt.
	wasLate bool
	// cacheResult is empty until a cache has answered.
	cacheResult wire.CacheResult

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
		items[index] = depotclient.LoadItem{
			Key: request.replica.ReadKey, Length: extent.Length, Digest: extent.Digest,
			FirstBlock: firstBlock, BlockCount: endBlock - firstBlock, Hashes: a.job.hashes.get(extent),
		}
		a.expectedBytes += min(int64(endBlock)*exnode.BlockSize, extent.Length) - int64(firstBlock)*exnode.BlockSize
		a.replacedCount = max(a.replacedCount, request.task.replacedCount)
	}
	a.stream, a.lastBlockAt = a.job.flow.StartStream([]exnode.Depot{a.depot}, a.expectedBytes), now
	a.job.flow.Charge(a.expectedBytes)
	ctx, a.cancel = context.WithCancelCause(ctx)
	load := loadFunc(a.job.config.Loader.Load)
	if a.route.isCached() {
		load = a.prepareCachedLoad(items)
	}
	go func() {
		a.results, a.err = load(ctx, a.depot, items, a.receiveBlock)
		a.job.finishedAttempts <- a
	}()
}

func (a *attempt) receiveBlock(itemIndex int, offset int64, block []byte) error {
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	if a.receivedBytes == 0 {
		a.job.timeouts.times.Delete(a.depot.ID)
	}
	a.receivedBytes, a.lastBlockAt, a.isSilent = a.receivedBytes+int64(len(block)), time.Now(), false
	a.stream.Advance(0, a.receivedBytes)
	if a.requests[itemIndex].task.acceptBlock(offset, block) {
		a.job.idleTime = 0
		a.job.operation.recordBytes()
	}
	return nil
}

// checkProgress decides whether a running attempt is late, and cancels it once it is no longer needed.
func (a *attempt) checkProgress() {
	delay := a.stream.AssessDelay(true)
	if a.route.isCached() {
		delay = a.assessCachedDelay(delay)
	}
	// Only a block ends a silence, or the lateness that it caused.
	a.isLate = a.isLate && a.isSilent || delay.Lateness >= float64(uint64(1)<<min(a.replacedCount, 32))
	a.isSilent, a.wasLate = a.isSilent || a.isLate && delay.IsSilent, a.wasLate || a.isLate
	// Cancelling closes the connection, so an attempt that has received everything is left to end.
	if !a.isCancelled && (a.receivedBytes < a.expectedBytes || a.isSilent) && !slices.ContainsFunc(a.requests, a.isNeededFor) {
		a.isCancelled = true
		a.cancel(errReplaced)
	}
}

func (a *attempt) isNeededFor(request *replicaRequest) bool {
	isSuccessor := func(other *replicaRequest) bool {
		return other.err == nil && !other.attempt.isCancelled && !other.attempt.isSilent && other.attempt.receivedBytes > 0
	}
	later := request.task.requests[slices.Index(request.task.requests, request)+1:]
	return !request.task.isFinished() && !slices.ContainsFunc(later, isSuccessor)
}

// applyResults applies the results of an attempt that has ended.
func (a *attempt) applyResults(ctx context.Context) {
	a.cancel(nil)
	if a.route.isCached() {
		a.applyCachedResults(ctx)
		return
	}
	a.stream.Finish(a.err == nil && a.receivedBytes == a.expectedBytes)
	switch health := a.job.health; {
	case ctx.Err() != nil:
	case a.err == nil:
		health.RecordSuccess(a.depot.ID, a.stream.IsPrompt())
	case errors.Is(a.err, depotclient.ErrUnreachable) || a.isSilent:
		health.RecordFailure(a.depot, link.FailureUnreachable)
	case a.isLate, a.wasLate && a.isCancelled:
		health.RecordLate(a.depot.ID)
	}
	for index, request := range a.requests {
		task, result := request.task, a.results[index]
		a.job.hashes.add(task.Extent, result.Hashes)
		request.err, request.filledAtFailure = result.Err, task.filled
		if a.isCancelled {
			task.replacedCount++
		}
		if catalog := a.job.config.Catalog; catalog != nil && (isDataLoss(result.Err) || errors.Is(result.Err, depotclient.ErrIO)) {
			catalog.ReportReplica(task.Content, task.Extent.Offset, request.replica.ReadKey.AllocationID())
		}
	}
}
