package download

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/fetch"
)

const (
	// batchDelay is how long an incomplete batch waits for another piece.
	batchDelay       = time.Millisecond
	queuedPieceCount = 16
)

// piece is a range whose buffer the batcher supplies.
type piece struct {
	fetch.Range
	length int64
	// onFinish is called exactly once. The range's buffer is valid only during the call.
	onFinish func(*fetch.Range)
}

// batcher packs pieces into batches of one buffer, so that small files share
// requests, and keeps as many batches in flight as the link needs.
type batcher struct {
	*Engine
	pieces chan *piece
	// overflow is the piece that did not fit in the last batch.
	overflow  *piece
	workers   sync.WaitGroup
	heldBytes atomic.Int64 // in the buffers of running batches
}

func startBatcher(ctx context.Context, engine *Engine) *batcher {
	b := &batcher{Engine: engine, pieces: make(chan *piece, queuedPieceCount)}
	b.workers.Go(func() { b.dispatchBatches(ctx) })
	return b
}

// addPiece blocks while every stream is busy. Once the context ends, pieces fail at once.
func (b *batcher) addPiece(piece *piece) { b.pieces <- piece }

func (b *batcher) stop() {
	close(b.pieces)
	b.workers.Wait()
}

func (b *batcher) dispatchBatches(ctx context.Context) {
	finished := make(chan struct{}, 1)
	var runningCount atomic.Int64
	for {
		if limit, raised := b.flow.WatchLimit(); int(runningCount.Load()) >= limit || !b.hasMemoryForBatch() {
			select {
			case <-finished:
			case <-raised:
			}
			continue
		}
		batch, size := b.collectBatch()
		if len(batch) == 0 {
			return
		}
		runningCount.Add(1)
		capacity := getBufferCapacity(size)
		b.heldBytes.Add(capacity)
		budget.Get().Buffers.Charge(capacity)
		b.workers.Go(func() {
			b.fetchBatch(ctx, batch, size)
			budget.Get().Buffers.Release(capacity)
			b.heldBytes.Add(-capacity)
			runningCount.Add(-1)
			wait.Notify(finished)
		})
	}
}

// hasMemoryForBatch is false only while a batch is running.
func (b *batcher) hasMemoryForBatch() bool {
	heldBytes := b.heldBytes.Load()
	return heldBytes == 0 || budget.Get().Buffers.GetAllowance(heldBytes) >= fetch.MaxRequestBytes
}

// collectBatch returns an empty batch only after stop.
func (b *batcher) collectBatch() (batch []*piece, size int64) {
	next := b.overflow
	if next == nil {
		next = <-b.pieces
	}
	timer := time.NewTimer(batchDelay)
	for next != nil && size+next.length <= fetch.MaxRequestBytes && len(batch) < fetch.MaxRequestRanges {
		batch, size = append(batch, next), size+next.length
		select {
		case next = <-b.pieces:
			timer.Reset(batchDelay)
		case <-timer.C:
			next = nil
		}
	}
	b.overflow = next
	return batch, size
}

func (b *batcher) fetchBatch(ctx context.Context, batch []*piece, size int64) {
	buffer := acquireBuffer(size)
	defer releaseBuffer(buffer)
	ranges, unused := make([]*fetch.Range, len(batch)), buffer
	for index, piece := range batch {
		piece.Buffer, unused = unused[:piece.length], unused[piece.length:]
		ranges[index] = &piece.Range
	}
	b.fetcher.Fetch(ctx, ranges)
	for _, piece := range batch {
		piece.onFinish(&piece.Range)
	}
}
