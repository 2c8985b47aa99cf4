package download

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/fetch"
)

const (
	// batchDelay is how long an incomplete batch waits for another piece.
	batchDelay         = time.Millisecond
	queuedSectionCount = 16
	// The running batches lack windowTime of the link's work, or minWindow bytes. More would
	// bind extents to depots whose rates are not known yet, or have changed by the time that they send.
	windowTime, minWindow = 4 * time.Second, 64 << 20
	// The window also opens while no batch ends.
	windowCheckInterval = 20 * time.Millisecond
	// The open sections hold openSectionsTime of the link's work, or are minOpenSections. Each keeps one depot
	// busy, but an interrupted download cannot resume from an incomplete extent.
	openSectionsTime = 8 * time.Second
	minOpenSections  = 16
)

// piece is a range whose buffer the batcher supplies.
type piece struct {
	fetch.Range
	length int64
	// onFinish is called exactly once. The range's buffer is valid only during the call.
	onFinish func(*fetch.Range)
}

// section has the pieces of up to [fetch.SectionBytes] of an extent, which come from one depot.
type section struct {
	unstarted    []*piece
	runningCount atomic.Int64
}

// batcher keeps as many batches in flight as the link needs, each with one buffer. It packs small
// pieces into one batch, so that they share requests, and interleaves the pieces of many sections.
type batcher struct {
	*Engine
	sections chan *section
	// overflow is the section that did not fit in the last batch.
	overflow *section
	// open has the sections that have both started and unstarted pieces, oldest first.
	open        []*section
	workers     sync.WaitGroup
	bufferBytes atomic.Int64 // in the buffers of running batches
	// outstandingBytes have yet to arrive there. A batch that waits for one slow request so takes little of the window.
	outstandingBytes atomic.Int64
}

func startBatcher(ctx context.Context, engine *Engine) *batcher {
	b := &batcher{Engine: engine, sections: make(chan *section, queuedSectionCount)}
	b.workers.Go(func() { b.dispatchBatches(ctx) })
	return b
}

// addSection takes at least one piece, and blocks while every stream is busy. Once the context ends, pieces fail at once.
func (b *batcher) addSection(pieces ...*piece) { b.sections <- &section{unstarted: pieces} }

func (b *batcher) stop() {
	close(b.sections)
	b.workers.Wait()
}

func (b *batcher) dispatchBatches(ctx context.Context) {
	finished := make(chan struct{}, 1)
	var runningCount atomic.Int64
	for {
		if limit, raised := b.flow.WatchLimit(); int(runningCount.Load()) >= limit || !b.hasRoomForBatch() {
			select {
			case <-finished:
			case <-raised:
			case <-time.After(windowCheckInterval):
			}
			continue
		}
		first := b.chooseSection()
		if first == nil {
			return
		}
		batch, size := b.collectBatch(first)
		runningCount.Add(1)
		first.runningCount.Add(1)
		capacity := getBufferCapacity(size)
		b.bufferBytes.Add(capacity)
		b.outstandingBytes.Add(size)
		budget.Get().Buffers.Charge(capacity)
		b.workers.Go(func() {
			b.fetchBatch(ctx, batch, size)
			budget.Get().Buffers.Release(capacity)
			b.bufferBytes.Add(-capacity)
			first.runningCount.Add(-1)
			runningCount.Add(-1)
			wait.Notify(finished)
		})
	}
}

// hasRoomForBatch is false only while a batch is running.
func (b *batcher) hasRoomForBatch() bool {
	b.resizeBuffers()
	bufferBytes := b.bufferBytes.Load()
	window := max(minWindow, int64(b.flow.GetGoodput()*max(windowTime, windowRoundTrips*b.flow.GetRoundTrip()).Seconds()))
	return bufferBytes == 0 || b.outstandingBytes.Load() < window && budget.Get().Buffers.GetAllowance(bufferBytes) >= fetch.MaxRequestBytes
}

// chooseSection returns the section with the fewest running pieces, which may be a new one. It returns nil only after stop.
func (b *batcher) chooseSection() *section {
	var chosen *section
	if len(b.open) > 0 {
		chosen = slices.MinFunc(b.open, func(x, y *section) int { return cmp.Compare(x.runningCount.Load(), y.runningCount.Load()) })
		maxOpenCount := max(minOpenSections, int(b.flow.GetGoodput()*openSectionsTime.Seconds()/fetch.SectionBytes))
		if chosen.runningCount.Load() == 0 || len(b.open) >= maxOpenCount || b.overflow == nil && len(b.sections) == 0 {
			return chosen
		}
	}
	if chosen, b.overflow = b.overflow, nil; chosen == nil {
		chosen = <-b.sections
	}
	if chosen != nil && len(chosen.unstarted) > 1 {
		b.open = append(b.open, chosen)
	}
	return chosen
}

// collectBatch takes the next piece of first. If that is its only one, the sections of one piece that follow it fill the batch.
func (b *batcher) collectBatch(first *section) (batch []*piece, size int64) {
	if index := slices.Index(b.open, first); index >= 0 {
		if batch, first.unstarted = first.unstarted[:1], first.unstarted[1:]; len(first.unstarted) == 0 {
			b.open = slices.Delete(b.open, index, index+1)
		}
		return batch, batch[0].length
	}
	next, timer := first, time.NewTimer(batchDelay)
	for next != nil && len(next.unstarted) == 1 && size+next.unstarted[0].length <= fetch.MaxRequestBytes &&
		len(batch) < fetch.MaxRequestRanges {
		batch, size = append(batch, next.unstarted[0]), size+next.unstarted[0].length
		select {
		case next = <-b.sections:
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
	var receivedBytes atomic.Int64
	recordProgress := func(byteCount int64) {
		receivedBytes.Add(byteCount)
		b.outstandingBytes.Add(-byteCount)
	}
	for index, piece := range batch {
		piece.Buffer, unused, piece.OnProgress = unused[:piece.length], unused[piece.length:], recordProgress
		ranges[index] = &piece.Range
	}
	b.fetcher.Fetch(ctx, ranges)
	recordProgress(size - receivedBytes.Load())
	for _, piece := range batch {
		piece.onFinish(&piece.Range)
	}
}

// windowRoundTrips is three times what a request on a new connection takes, so that the goodput can double meanwhile.
const windowRoundTrips = 32

// resizeBuffers makes the memory for buffers follow the bandwidth-delay product.
func (e *Engine) resizeBuffers() {
	e.buffers.SetDemand(int64(e.flow.GetGoodput() * e.flow.GetRoundTrip().Seconds() * windowRoundTrips))
}

// bufferPools holds buffers by the base 2 logarithm of their capacity. At
// gigabytes per second, clearing and collecting new buffers would cost as much as hashing.
// The pointers are weak, so that buffers of a size that is no longer in demand do not count as live heap.
var bufferPools [bits.UintSize]sync.Pool

// getBufferCapacity returns the memory that acquireBuffer takes for length > 0 bytes.
func getBufferCapacity(length int64) int64 { return 1 << bits.Len(uint(length-1)) }

// acquireBuffer returns a buffer of length > 0 bytes, with arbitrary content.
func acquireBuffer(length int64) []byte {
	sizeClass := bits.Len(uint(length - 1))
	for pooled := bufferPools[sizeClass].Get(); pooled != nil; pooled = bufferPools[sizeClass].Get() {
		if buffer := pooled.(weak.Pointer[[]byte]).Value(); buffer != nil {
			return (*buffer)[:length]
		}
	}
	return make([]byte, length, 1<<sizeClass)
}

func releaseBuffer(buffer []byte) {
	bufferPools[bits.Len(uint(cap(buffer)-1))].Put(weak.Make(&buffer)) //nolint:staticcheck // a weak.Pointer is pointer-shaped
}
