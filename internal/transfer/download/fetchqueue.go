package download

import (
	"context"
	"time"

	"github.com/suvela/depotfs/internal/fetch"
)

// dispatchDelay lets small files gather for one request.
const dispatchDelay = 2 * time.Millisecond

// fetchQueue holds the segments that no read waits for yet. They start in order, as the link has room.
// The methods in this file require the cache's mutex.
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
