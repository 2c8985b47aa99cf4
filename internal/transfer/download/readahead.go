package download

import (
	"context"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

const (
	// maxCachedReadSegments is the longest read that goes through the cache. A longer one is parallel by itself.
	maxCachedReadSegments = 4
	// maxCachedSegments holds a full read-ahead window, and some blocks for small random reads.
	maxCachedSegments = maxWindowSegments + 16
	// maxDemandedBytes is what a Reader keeps of the segments that were not read ahead.
	maxDemandedBytes = 3 * fetch.MaxRequestBytes
	// idleTimeout is how long an unused Reader keeps its segments while memory is scarce.
	idleTimeout = time.Second
	// maxPartlyReadBytes keeps a reader that skips some bytes of every segment from using up the budget.
	maxPartlyReadBytes = 10 * fetch.MaxRequestBytes
	// minRunBytes is how much must be read in sequence, after a first read, before read-ahead starts.
	minRunBytes = 2 * exnode.BlockSize
)

// segmentCache serves ReadAt from recently used segments, and reads ahead of sequential runs.
type segmentCache struct {
	ctx    context.Context // of the fetches, which outlive the read that starts them
	reader *Reader

	mutex    sync.Mutex
	entries  []*cacheEntry // disjoint, least recently used first
	isClosed bool
	// idleTimer is nil before the first read. It runs while no read is in progress.
	idleTimer       *time.Timer
	activeReadCount int
}

type cacheEntry struct {
	*segment
	run           *sequentialRun
	consumedBytes int64
}

// sequentialRun is shared by adjacent segments. It counts bytes instead of
// comparing offsets, because the kernel issues the reads of a mount out of order.
type sequentialRun struct {
	start         int64 // the end of the run's first read
	consumedBytes int64 // since then
	// readAheadEnd is where read-ahead continues, so that a late read does not fetch
	// again what reads further ahead have consumed. A cache miss resets it.
	readAheadEnd int64
}

// getReadAheadDistance returns the bytes consumed before offset less the bytes
// skipped. The window thus doubles each round trip, wastes no more than was
// used, and stays zero for a strided reader.
func (r *sequentialRun) getReadAheadDistance(offset int64) int64 {
	span := offset - r.start
	if distance := 2*min(r.consumedBytes, span) - span; distance >= minRunBytes {
		return distance
	}
	return 0
}

func newSegmentCache(ctx context.Context, reader *Reader) *segmentCache {
	return &segmentCache{ctx: ctx, reader: reader}
}

// readAt fills buffer, which must lie within the file.
func (c *segmentCache) readAt(ctx context.Context, buffer []byte, offset int64) error {
	end := offset + int64(len(buffer))
	segments, err := c.acquireSegments(offset, end)
	defer c.finishRead(segments)
	for _, segment := range segments {
		data, err := segment.waitForBytes(ctx, offset, end)
		if err != nil {
			if ctx.Err() == nil {
				c.clear() // the failure is not cached, so the next read tries again
			}
			return err
		}
		buffer = buffer[copy(buffer, data):]
	}
	return err
}

func (c *segmentCache) finishRead(segments []*segment) {
	releaseSegments(segments)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeReadCount--
	switch {
	case c.isClosed:
	case c.idleTimer == nil:
		c.idleTimer = time.AfterFunc(idleTimeout, c.releaseIfIdle)
	default:
		c.idleTimer.Reset(idleTimeout)
	}
}

// releaseIfIdle keeps files that are open but unused from holding the memory that others need.
func (c *segmentCache) releaseIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.activeReadCount > 0 || len(c.entries) == 0:
	case c.reader.engine.buffers.IsScarce():
		c.releaseEntries()
	default:
		c.idleTimer.Reset(idleTimeout)
	}
}

// acquireSegments returns a reference to each segment that covers [offset, end). The caller must call finishRead.
func (c *segmentCache) acquireSegments(offset, end int64) ([]*segment, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeReadCount++
	if c.isClosed {
		return nil, fs.ErrClosed
	}
	run := &sequentialRun{start: end}
	if index := slices.IndexFunc(c.entries, func(e *cacheEntry) bool { return e.offset <= offset && offset <= e.end }); index >= 0 {
		run = c.entries[index].run
		run.consumedBytes += end - offset
	}
	var segments []*segment
	entryCount := len(c.entries)
	for offset < end {
		entry := c.ensureEntry(alignDown(offset), alignUp(end), run, false)
		entry.consumedBytes += min(end, entry.end) - offset
		entry.retain()
		c.entries = append(slices.DeleteFunc(c.entries, func(e *cacheEntry) bool { return e == entry }), entry)
		segments, offset = append(segments, entry.segment), entry.end
	}
	if len(c.entries) > entryCount {
		run.readAheadEnd = 0
	}
	c.evictEntries()
	c.readAhead(run, end, max(offset, run.readAheadEnd))
	return segments, nil
}

// readAhead starts the whole segments that fit between next and the run's distance past readEnd.
func (c *segmentCache) readAhead(run *sequentialRun, readEnd, next int64) {
	segmentSize := c.reader.segmentSize
	distance := min(run.getReadAheadDistance(readEnd), int64(c.reader.engine.flow.GetLimit())*segmentSize)
	step := min(alignUp(distance/4), segmentSize)
	for distance > 0 && next < c.reader.file.Size && next+step <= readEnd+distance {
		entry := c.ensureEntry(next, next+step, run, true)
		if entry == nil {
			return
		}
		next, run.readAheadEnd = entry.end, entry.end
	}
}

// ensureEntry returns the entry that contains the aligned offset, or starts one there.
func (c *segmentCache) ensureEntry(offset, maxEnd int64, run *sequentialRun, isOptional bool) *cacheEntry {
	maxEnd = min(maxEnd, c.reader.file.Size)
	for _, entry := range c.entries {
		if entry.offset > offset {
			maxEnd = min(maxEnd, entry.offset)
		} else if entry.end > offset {
			return entry
		}
	}
	segment := c.reader.startSegment(c.ctx, offset, maxEnd, isOptional)
	if segment == nil {
		return nil
	}
	entry := &cacheEntry{segment: segment, run: run}
	c.entries = append(c.entries, entry)
	return entry
}

// evictEntries keeps the most recently used entries that are within the limits.
// Of those that were read to their end, it keeps one per run, which links the next read to the run.
func (c *segmentCache) evictEntries() {
	var keptRuns []*sequentialRun
	var demandedBytes, partlyReadBytes int64
	isOverShare := c.reader.engine.buffers.GetAllowance(c.reader.heldBytes.Load()) == 0
	for index, entry := range slices.Backward(c.entries) {
		length := entry.end - entry.offset
		isEvicted := len(c.entries)-index > maxCachedSegments
		if entry.consumedBytes >= length {
			isEvicted = isEvicted || slices.Contains(keptRuns, entry.run)
			keptRuns = append(keptRuns, entry.run)
		} else if entry.consumedBytes > 0 {
			partlyReadBytes += length
			isEvicted = isEvicted || partlyReadBytes > maxPartlyReadBytes
		}
		if !isEvicted && !entry.isOptional {
			demandedBytes += length
			isEvicted = demandedBytes > maxDemandedBytes || isOverShare && index < len(c.entries)-1
		}
		if isEvicted {
			entry.release()
			c.entries = slices.Delete(c.entries, index, index+1)
		}
	}
}

func (c *segmentCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseEntries()
}

func (c *segmentCache) releaseEntries() {
	for _, entry := range c.entries {
		entry.release()
	}
	c.entries = nil
}

func (c *segmentCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.idleTimer != nil {
		c.idleTimer.Stop()
	}
	c.releaseEntries()
}
