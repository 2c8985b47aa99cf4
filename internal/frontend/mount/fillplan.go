package mount

import (
	"sync"
	"time"
)

// The kernel reads ahead by 128 KiB, in the reader's own thread, which limits a
// sequential read. The mount therefore fills the page cache ahead of such a
// reader itself, on other cores (journal/mount.md).
const (
	// windowSize is the aligned range that one goroutine fills.
	windowSize = 8 << 20
	// chunkSize is the length of one store. A window is filled backwards, to within one chunk
	// of the kernel's reads. Its reads of that gap are the only sign of the reader's progress.
	chunkSize = 256 << 10
	// Each window of a run beyond unfilledRunLength adds one to the windows filled ahead, up to
	// maxFillDepth. The fills thus stay within what client.File has already read ahead.
	unfilledRunLength = 2
	maxFillDepth      = 3
	// maxWindowTime excludes a reader that is limited by itself or by the network.
	maxWindowTime = 32 * time.Millisecond
	// maxTrackedWindows bounds the windows that random reads leave incomplete.
	maxTrackedWindows = 256
)

// fillPlan decides which ranges of one file to store in the page cache. It is safe for concurrent use.
type fillPlan struct {
	fileSize int64

	mutex   sync.Mutex        // also guards the contents of windows
	windows map[int64]*window // by index; only incomplete ones
}

type window struct {
	end     int64 // constant
	readEnd int64 // of the kernel's furthest read
	// remainingBytes have been neither read by the kernel nor stored.
	remainingBytes int64
	isPlanned      bool
	// runLength counts the complete windows directly before this one, the last of which ended at reachedAt.
	runLength int64
	reachedAt time.Time
}

// recordRead takes a read request of the kernel, and returns the windows to start filling.
func (p *fillPlan) recordRead(offset, end int64, now time.Time) (planned []*window) {
	if p.fileSize <= unfilledRunLength*windowSize {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.windows == nil || len(p.windows) >= maxTrackedWindows {
		p.windows = map[int64]*window{}
	}
	for offset < end {
		index := offset / windowSize
		current := p.getWindow(index)
		partEnd := min(end, current.end)
		current.readEnd = max(current.readEnd, partEnd)
		current.remainingBytes -= partEnd - offset
		if current.remainingBytes <= 0 {
			planned = append(planned, p.completeWindow(index, now)...)
		}
		offset = partEnd
	}
	return planned
}

// completeWindow passes the run on to the next window, and plans whole windows after that one.
func (p *fillPlan) completeWindow(index int64, now time.Time) (planned []*window) {
	completed, next := p.windows[index], p.getWindow(index+1)
	delete(p.windows, index)
	next.runLength, next.reachedAt = completed.runLength+1, now
	if now.Sub(completed.reachedAt) > maxWindowTime {
		return nil
	}
	for distance := range min(next.runLength-unfilledRunLength, maxFillDepth) {
		if ahead := p.getWindow(index + 2 + distance); !ahead.isPlanned && ahead.end <= p.fileSize {
			ahead.isPlanned = true
			planned = append(planned, ahead)
		}
	}
	return planned
}

func (p *fillPlan) getWindow(index int64) *window {
	if p.windows[index] == nil {
		p.windows[index] = &window{readEnd: index * windowSize, end: (index + 1) * windowSize, remainingBytes: windowSize}
	}
	return p.windows[index]
}

// fillWindow loads and stores the chunks of a planned window, until it meets the reader or either call fails.
func (p *fillPlan) fillWindow(planned *window, loadChunk, storeChunk func(offset int64) (ok bool)) {
	for offset := planned.end - chunkSize; p.isAheadOfReads(planned, offset); offset -= chunkSize {
		if !loadChunk(offset) || !p.isAheadOfReads(planned, offset) {
			return
		}
		p.mutex.Lock()
		planned.remainingBytes -= chunkSize // before the store, so that it is a read that completes the window
		p.mutex.Unlock()
		if !storeChunk(offset) {
			return
		}
	}
}

// isAheadOfReads keeps a store clear of the kernel's reads, for whose locked pages it would wait uninterruptibly.
func (p *fillPlan) isAheadOfReads(planned *window, offset int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return offset >= planned.readEnd+chunkSize
}
