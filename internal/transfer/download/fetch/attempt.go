package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// maxDuplicateBytes is how much an attempt may repeat of another before it is cancelled.
const maxDuplicateBytes = 8 * exnode.BlockSize

// minCatchUpRatio is how many times faster than the leading attempt another must be to repeat more.
const minCatchUpRatio = 1.5

// errRedundant ends an attempt whose bytes are not needed any more.
var errRedundant = errors.New("another replica was faster")

// Loader is the part of [depotclient.Client] that a Fetcher uses.
type Loader interface {
	Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error)
}

// attempt is one request to one depot. The job's mutex guards it.
type attempt struct {
	job      *job
	depot    exnode.Depot
	requests []*replicaRequest
	cancel   context.CancelCauseFunc

	startedAt, firstBlockAt, lastBlockAt time.Time
	longestSilence                       time.Duration
	expectedBlocks, receivedBlocks       int
	receivedBytes                        int64
	duplicateBytes                       int

	pace          pace
	needsHedge    bool
	isCancelled   bool
	hasHedgeToken bool // from scoreboard.slowHedges

	// Set when the attempt is sent to job.finishedAttempts.
	results []depotclient.LoadResult
	err     error
}

// start requires the depot to have been acquired from the scoreboard.
func (a *attempt) start(ctx context.Context, now time.Time) {
	items := make([]depotclient.LoadItem, len(a.requests))
	for index, request := range a.requests {
		extent := request.task.Extent
		start, end := request.task.getRemainingRange()
		firstBlock := int(start / exnode.BlockSize)
		items[index] = depotclient.LoadItem{
			Key: request.replica.ReadKey, Length: extent.Length, Digest: extent.Digest,
			FirstBlock: firstBlock, BlockCount: exnode.CountBlocks(end) - firstBlock, Hashes: a.job.hashes.get(extent),
		}
		a.expectedBlocks += items[index].BlockCount
	}
	a.startedAt, a.lastBlockAt = now, now
	ctx, a.cancel = context.WithCancelCause(ctx)
	go func() {
		a.results, a.err = a.job.config.Loader.Load(ctx, a.depot, items, a.receiveBlock)
		a.job.finishedAttempts <- a
	}()
}

func (a *attempt) receiveBlock(itemIndex int, offset int64, block []byte) error {
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	now := time.Now()
	if a.receivedBytes == 0 {
		a.firstBlockAt = now
		a.job.scores.recordFirstBlock(a.depot, now.Sub(a.startedAt))
	}
	if a.pace == paceStalled {
		a.pace = paceSlow
		a.job.scores.recordFalseStall(a.depot, now.Sub(a.lastBlockAt))
	}
	a.longestSilence, a.lastBlockAt = max(a.longestSilence, now.Sub(a.lastBlockAt)), now
	a.receivedBytes += int64(len(block))
	a.receivedBlocks++
	if a.requests[itemIndex].task.acceptBlock(offset, block) {
		a.duplicateBytes, a.job.idleTime = 0, 0
		a.job.operation.recordBytes()
	} else {
		a.duplicateBytes += len(block)
	}
	return nil
}

// checkProgress decides whether a running attempt needs a hedge, and cancels it if it is redundant.
func (a *attempt) checkProgress(now time.Time) {
	scores := a.job.scores
	if a.pace != paceStalled { // only a block ends a stall
		a.pace = scores.getBaseline(a.depot).classifyPace(now.Sub(a.startedAt), now.Sub(a.lastBlockAt), a.receivedBlocks, a.expectedBlocks)
	}
	if a.pace == paceSlow && !a.hasHedgeToken {
		a.hasHedgeToken = scores.slowHedges.TryAcquire(1)
	}
	// Once a hedge has beaten one request to a depot, its other slow requests need no token.
	a.needsHedge = a.pace == paceStalled || a.pace == paceSlow && (a.hasHedgeToken || scores.hasFailedRecently(a.depot, now))

	// Cancelling closes the connection, so an attempt that has received everything is left to end.
	if (a.receivedBlocks < a.expectedBlocks || a.pace == paceStalled) && !slices.ContainsFunc(a.requests, a.isNeededFor) {
		a.isCancelled = true
		a.cancel(errRedundant)
	}
}

// getRate returns the bytes per second since the first block, which leaves out the handshakes.
func (a *attempt) getRate() float64 {
	return statistics.ComputeRate(a.receivedBytes, time.Since(a.firstBlockAt))
}

// isNeededFor keeps an attempt that is behind another but faster. A hedge starts behind by what the
// slow request delivers during the hedge's handshakes.
func (a *attempt) isNeededFor(request *replicaRequest) bool {
	isLeading := func(other *attempt) bool {
		return other != a && !other.isCancelled && other.pace != paceStalled &&
			other.duplicateBytes <= a.duplicateBytes && other.getRate()*minCatchUpRatio > a.getRate()
	}
	return !request.task.isFinished() && (a.duplicateBytes <= maxDuplicateBytes || !request.task.hasRunningAttempt(isLeading))
}

// applyResults applies the results of an attempt that has ended.
func (a *attempt) applyResults(ctx context.Context, now time.Time) {
	a.cancel(nil)
	scores := a.job.scores
	switch {
	case ctx.Err() != nil:
	case a.err == nil:
		scores.recordSuccess(a.depot, a.receivedBytes, now.Sub(a.startedAt), a.longestSilence)
	case errors.Is(a.err, depotclient.ErrUnreachable) || a.needsHedge:
		scores.recordFailure(a.depot, now)
	}
	scores.releaseDepot(a.depot)
	if a.hasHedgeToken {
		scores.slowHedges.Release(1)
	}
	for index, request := range a.requests {
		task, result := request.task, a.results[index]
		a.job.hashes.add(task.Extent, result.Hashes)
		request.err, request.filledAtFailure = result.Err, task.filled
		if catalog := a.job.config.Catalog; catalog != nil && (isDataLoss(result.Err) || errors.Is(result.Err, depotclient.ErrIO)) {
			catalog.ReportReplica(task.Content, task.Extent.Offset, request.replica.ReadKey.AllocationID())
		}
	}
}
