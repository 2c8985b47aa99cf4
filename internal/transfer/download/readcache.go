package download

import (
	"container/list"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// sweepInterval is also how long a fetched segment stays reserved while memory is scarce.
	sweepInterval = time.Second
	// idleTimeout ends a reservation, and a directory's read-ahead.
	idleTimeout = 10 * time.Second
	// retentionTime is how long the segments of a file are kept after its last read.
	retentionTime = 5 * time.Minute
	// maxEvictableBytes holds the largest region that is read ahead, with its records.
	maxEvictableBytes = maxCredit + maxCredit/4
)

// readCache holds the verified bytes that an Engine's Readers share. It is keyed by content, which
// never changes, so nothing is ever invalidated.
//
// A segment is charged to the process's memory budget while it is being fetched or read, or is
// reserved. Otherwise it counts as free memory, and is evicted as others take that.
//
// Except for close and sweep, the methods in this file require the mutex.
type readCache struct {
	engine *Engine
	ctx    context.Context // ends every fetch and listing
	cancel context.CancelFunc

	mutex          sync.Mutex // guards the fields below, and those of their files, segments and trees
	files          map[contentKey]*cachedFile
	trees          map[string]*treeReadAhead // by the directory's path
	evictable      list.List                 // of *segment, least recently used first
	evictableBytes int64
	queue          fetchQueue
	rate           linkRate
	isSweepDue     bool
}

// contentKey includes the size, so that a caller's entry with a wrong one cannot affect other Readers.
type contentKey struct {
	content exnode.ContentID
	size    int64
}

func getContentKey(entry *listing.Entry) contentKey { return contentKey{entry.Content, entry.Size} }

// cachedFile is the cached part of one content.
type cachedFile struct {
	contentKey
	// maxSegmentSize is about one request: fewer bytes when extents are tiny.
	maxSegmentSize int64
	extents        *extentIndex

	segments  []*segment // disjoint, in order of offset
	ledger    ledger
	hasMissed bool
	usedAt    time.Time
}

func newReadCache(engine *Engine) *readCache {
	c := &readCache{engine: engine, files: map[contentKey]*cachedFile{}, trees: map[string]*treeReadAhead{}, rate: initialRate}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *readCache) close() {
	c.cancel()
	c.sweep()
}

// useFile returns the record of an entry's content, which it creates if need be.
func (c *readCache) useFile(entry *listing.Entry) *cachedFile {
	file := c.files[getContentKey(entry)]
	if file == nil {
		meanExtentSize := min(max(entry.Size/max(entry.ExtentCount, 1), 1), fetch.MaxRequestBytes)
		file = &cachedFile{
			contentKey: getContentKey(entry), extents: newExtentIndex(c.engine.catalog, entry),
			maxSegmentSize: min(alignUp(meanExtentSize*fetch.MaxRequestRanges), fetch.MaxRequestBytes),
		}
		c.files[getContentKey(entry)] = file
		c.scheduleSweep()
	}
	file.usedAt = time.Now()
	return file
}

// findSegment returns the segment that contains offset, if any, and the index of the first that ends after offset.
func (f *cachedFile) findSegment(offset int64) (*segment, int) {
	index := sort.Search(len(f.segments), func(index int) bool { return f.segments[index].end > offset })
	if index < len(f.segments) && f.segments[index].offset <= offset {
		return f.segments[index], index
	}
	return nil, index
}

// findRunStart returns the offset of the first of the adjacent segments that end with last.
func (f *cachedFile) findRunStart(last *segment) int64 {
	_, index := f.findSegment(last.offset)
	for index > 0 && f.segments[index-1].end == f.segments[index].offset {
		index--
	}
	return f.segments[index].offset
}

// getGapEnd returns where the uncached range that contains offset ends.
func (f *cachedFile) getGapEnd(offset int64) int64 {
	if _, index := f.findSegment(offset); index < len(f.segments) {
		return f.segments[index].offset
	}
	return f.size
}

// fitToMemory shortens length to what a reader that holds bufferBytes may take. It returns zero if that is less than a block.
func (c *readCache) fitToMemory(length, bufferBytes int64) int64 {
	allowance := c.engine.buffers.GetAllowance(bufferBytes)
	if allowance < exnode.BlockSize {
		return 0
	}
	return min(length, units.RoundDownToPowerOfTwo(allowance))
}

// addSegment reserves an uncached range. The caller must start or queue its fetch.
func (c *readCache) addSegment(ctx context.Context, file *cachedFile, offset, end int64) *segment {
	s := &segment{file: file, offset: offset, end: end, ctx: ctx, isIndexed: true, isReserved: true, done: make(chan struct{})}
	_, index := file.findSegment(offset)
	file.segments = slices.Insert(file.segments, index, s)
	c.updateMemory(s)
	c.evictSegments()
	return s
}

// removeSegment hides a segment from later reads. Those that have it keep it.
func (c *readCache) removeSegment(s *segment) {
	if s.isIndexed {
		_, index := s.file.findSegment(s.offset)
		s.file.segments, s.isIndexed, s.isReserved = slices.Delete(s.file.segments, index, index+1), false, false
	}
	c.updateMemory(s)
}

// updateMemory must follow each change to the state of a segment.
func (c *readCache) updateMemory(s *segment) {
	if s.isCharged {
		c.engine.buffers.Release(s.getMemorySize())
	} else if s.lruElement != nil {
		c.evictable.Remove(s.lruElement)
		s.lruElement, c.evictableBytes = nil, c.evictableBytes-s.getMemorySize()
	}
	isRunning := s.cancel != nil && !s.isDone()
	switch s.isCharged = isRunning || s.isReserved || s.readerCount > 0; {
	case s.isCharged:
		c.engine.buffers.Charge(s.getMemorySize())
	case s.isIndexed:
		s.lruElement, c.evictableBytes = c.evictable.PushBack(s), c.evictableBytes+s.getMemorySize()
	case s.buffer != nil:
		releaseBuffer(s.buffer)
		s.buffer = nil
	}
}

func (c *readCache) evictSegments() {
	for c.evictableBytes > min(maxEvictableBytes, c.engine.buffers.GetAllowance(0)) {
		c.removeSegment(c.evictable.Front().Value.(*segment))
	}
}

func (c *readCache) scheduleSweep() {
	if !c.isSweepDue && c.ctx.Err() == nil && len(c.files)+len(c.trees) > 0 {
		c.isSweepDue = true
		time.AfterFunc(sweepInterval, c.sweep)
	}
}

// sweep gives up what has not been used for too long, or everything once the cache is closed.
func (c *readCache) sweep() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, isClosed := time.Now(), c.ctx.Err() != nil
	isOlder := func(at time.Time, age time.Duration) bool { return isClosed || now.Sub(at) >= age }
	for directory, tree := range c.trees {
		if isOlder(tree.usedAt, idleTimeout) {
			tree.stopWalk()
			delete(c.trees, directory)
		}
	}
	for key, file := range c.files {
		for _, s := range slices.Backward(file.segments) {
			switch {
			case isOlder(file.usedAt, retentionTime):
				c.removeSegment(s)
			case !s.isReserved || !s.isDone():
			case isOlder(s.finishedAt, idleTimeout) || isOlder(s.finishedAt, sweepInterval) && c.engine.buffers.IsScarce():
				s.isReserved = false
				c.updateMemory(s)
			}
		}
		if len(file.segments) == 0 && isOlder(file.usedAt, idleTimeout) {
			delete(c.files, key)
		}
	}
	c.evictSegments()
	c.isSweepDue = false
	c.scheduleSweep()
}

func alignDown(offset int64) int64 { return offset - offset%exnode.BlockSize }
func alignUp(offset int64) int64   { return alignDown(offset + exnode.BlockSize - 1) }
