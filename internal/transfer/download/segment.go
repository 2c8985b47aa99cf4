package download

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/fetch"
)

// segmentOverhead is about the memory of a segment's and its file's records, and the length of an entry in a listing.
const segmentOverhead = 1 << 10

// segment is a range of a file that is fetched as a whole, and is the unit of the read cache.
type segment struct {
	file        *cachedFile
	offset, end int64
	// ctx has the values of the read that added the segment. Its end does not concern the fetch, which others may need.
	ctx context.Context

	// The cache's mutex guards these fields.
	refund      func(factor, position int64) // if the segment was read ahead: repays factor times its price, to a read that ends at position
	isIndexed   bool                         // it is in file.segments
	isReserved  bool                         // it may not be evicted, because its first read is expected soon
	isCharged   bool
	readerCount int
	lruElement  *list.Element
	cancel      context.CancelFunc // set once the fetch has started
	startedAt   time.Time
	finishedAt  time.Time

	done   chan struct{} // closed once the fields below are final
	buffer []byte
	failed []*fetch.Range
	err    error // applies to the whole segment
}

func (s *segment) getLength() int64     { return s.end - s.offset }
func (s *segment) getMemorySize() int64 { return getBufferCapacity(s.getLength()) + segmentOverhead }
func (s *segment) isDone() bool         { return !s.finishedAt.IsZero() }

// isLate reports whether a reader that reaches the segment now is limited by the read-ahead.
// A wait would not show that, because of segments that arrive together only the first is waited for.
func (s *segment) isLate() bool {
	return !s.isDone() || time.Since(s.finishedAt) < s.finishedAt.Sub(s.startedAt)
}

// fetchSegments fills the buffers of segments, whose requests it combines.
func (e *Engine) fetchSegments(ctx context.Context, segments []*segment) {
	var ranges []*fetch.Range
	for _, s := range segments {
		s.buffer = acquireBuffer(s.getLength())
		s.failed, s.err = s.listRanges(ctx)
		ranges = append(ranges, s.failed...)
	}
	err := e.readerFetches.Acquire(ctx, 1)
	if err == nil {
		e.fetcher.Fetch(ctx, ranges)
		e.readerFetches.Release(1)
	}
	for _, s := range segments {
		s.err = cmp.Or(s.err, err)
		for _, fetched := range s.failed {
			if fetched.WasRefreshed {
				s.file.extents.invalidatePages(fetched.Offset)
			}
		}
		s.failed = slices.DeleteFunc(s.failed, func(fetched *fetch.Range) bool { return fetched.Err == nil })
	}
}

// listRanges divides the buffer among the extents.
func (s *segment) listRanges(ctx context.Context) (ranges []*fetch.Range, _ error) {
	for offset := s.offset; offset < s.end; {
		extent, err := s.file.extents.findExtent(ctx, offset)
		if err != nil {
			return nil, err
		}
		end := min(s.end, extent.End())
		ranges = append(ranges, &fetch.Range{Content: s.file.content, Extent: extent, Offset: offset, Buffer: s.buffer[offset-s.offset : end-s.offset]})
		offset = end
	}
	return ranges, nil
}

// waitForBytes returns the segment's part of [offset, end). A failure elsewhere in the segment
// does not matter. With an error, which names remotePath, it returns the verified prefix.
func (s *segment) waitForBytes(ctx context.Context, remotePath string, offset, end int64) ([]byte, error) {
	select {
	case <-s.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.err != nil {
		return nil, fmt.Errorf("%q: %w", remotePath, s.err)
	}
	end = min(end, s.end)
	verifiedEnd, missing := end, new(missingSet)
	var err error
	for _, failed := range s.failed {
		if failed.Offset < end && offset < failed.Offset+int64(len(failed.Buffer)) {
			verifiedEnd = min(verifiedEnd, max(offset, failed.Offset))
			err = cmp.Or(err, missing.addFailure(remotePath, failed))
		}
	}
	return s.buffer[offset-s.offset : verifiedEnd-s.offset], cmp.Or(err, missing.toError())
}

// dispatchDelay lets small files gather for one request.
const dispatchDelay = 2 * time.Millisecond

// fetchQueue holds the segments that no read waits for yet. They start in order, as the link has room.
// Its methods, and those of the cache below, require the cache's mutex.
type fetchQueue struct {
	segments      []*segment
	runningCount  int
	fetchedBytes  int64
	isDispatchDue bool
}

// takeBatch returns the next segment. Whole files that follow each other share a batch.
func (q *fetchQueue) takeBatch() (batch []*segment) {
	isWholeFile := func(s *segment) bool { return s.getLength() == s.file.size }
	for byteCount := int64(0); len(q.segments) > 0; q.segments[0], q.segments = nil, q.segments[1:] {
		s := q.segments[0]
		if s.cancel != nil || !s.isIndexed { // a read has started or abandoned it
			continue
		}
		byteCount += s.getLength()
		if len(batch) > 0 && (!isWholeFile(batch[0]) || !isWholeFile(s) || byteCount > fetch.MaxRequestBytes || len(batch) == fetch.MaxRequestRanges) {
			break
		}
		batch = append(batch, s)
	}
	return batch
}

func (c *readCache) dispatchQueue() {
	for len(c.queue.segments) > 0 && c.queue.runningCount < c.engine.flow.GetLimit() {
		if batch := c.queue.takeBatch(); len(batch) > 0 {
			c.startFetch(batch...)
		}
	}
	c.scheduleDispatch()
}

func (c *readCache) scheduleDispatch() {
	if c.queue.isDispatchDue || len(c.queue.segments) == 0 {
		return
	}
	c.queue.isDispatchDue = true
	_, limitRaised := c.engine.flow.WatchLimit()
	go func() {
		select {
		case <-limitRaised:
		case <-time.After(dispatchDelay):
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queue.isDispatchDue = false
		c.dispatchQueue()
	}()
}

func (c *readCache) startFetch(batch ...*segment) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(batch[0].ctx))
	startedAt, fetchedBefore, byteCount := time.Now(), c.queue.fetchedBytes, int64(0)
	for _, s := range batch {
		s.ctx, s.cancel, s.startedAt, byteCount = nil, func() {}, startedAt, byteCount+s.getLength()
	}
	if len(batch) == 1 { // otherwise the other segments still need the fetch
		batch[0].cancel = cancel
	} else { // the files that have arrived must not wait for one that is unreachable
		ctx = fetch.WithWaitHandler(ctx, func(error) { cancel() })
	}
	c.queue.runningCount++
	go func() {
		defer cancel()
		defer context.AfterFunc(c.ctx, cancel)()
		c.engine.fetchSegments(ctx, batch)

		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, s := range batch {
			s.finishedAt = time.Now()
			close(s.done)
			if s.err != nil || len(s.failed) > 0 {
				c.removeSegment(s) // a failure is not cached, so the next read tries again
				byteCount -= s.getLength()
			} else {
				c.updateMemory(s)
			}
		}
		c.engine.resizeBuffers()
		c.queue.runningCount--
		c.queue.fetchedBytes += byteCount
		c.rate.addSample(byteCount, c.queue.fetchedBytes-fetchedBefore, time.Since(startedAt))
		c.dispatchQueue()
	}()
}
