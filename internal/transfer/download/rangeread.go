package download

import (
	"context"
	"errors"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// A read's own bytes need no credit. At first it requests minWindowBytes of them, and one round
	// trip's worth at windowRate bytes per second. That window then grows as read-ahead does.
	minWindowBytes = 4 << 20
	windowRate     = 4 << 30
	// firstSegmentSize starts a long read, because a segment is delivered only once it is whole.
	firstSegmentSize = 256 << 10
	// A run of adjacent reads may be one read that the kernel has divided. Whatever its credit, it is
	// read ahead only by its own length, or by minRunReadAheadBytes.
	minRunReadAheadBytes = 1 << 20
	// A read of more than maxRetainedReadBytes would only flush the cache, so it leaves nothing in it.
	maxRetainedReadBytes = 128 << 20
)

// rangeRead is one call that reads [start, end) through the cache. Except for run,
// acquireSegment, releaseSegment and abandon, its methods require the cache's mutex.
type rangeRead struct {
	ctx        context.Context
	cache      *readCache
	entry      *listing.Entry
	start, end int64

	file   *cachedFile
	offset int64 // of the next byte to deliver
	window int64 // how far beyond offset its bytes are requested
	// missCredit is deposited at the end, so that a read by itself never causes read-ahead.
	missCredit int64
}

// run calls deliver with the bytes in order. They are valid only during that call.
func (r *rangeRead) run(deliver func([]byte) error) error {
	r.offset, r.window = r.start, minWindowBytes
	if r.end-r.start > minWindowBytes {
		r.window += int64(r.cache.engine.flow.GetRoundTrip().Seconds() * windowRate)
	}
	for r.offset < r.end {
		err := r.ctx.Err()
		if err == nil {
			err = r.deliverSegment(deliver)
		}
		if err != nil {
			r.abandon()
			return err
		}
	}
	return nil
}

func (r *rangeRead) deliverSegment(deliver func([]byte) error) error {
	s, isMiss := r.acquireSegment()
	defer r.releaseSegment(s, isMiss)
	data, err := s.waitForBytes(r.ctx, r.entry.Path, r.offset, r.end)
	if len(data) > 0 {
		if err := deliver(data); err != nil {
			return err
		}
	}
	r.offset += int64(len(data))
	if errors.Is(err, context.Canceled) && r.cache.ctx.Err() == nil {
		return r.ctx.Err() // if only the segment's batch was cancelled, the read continues with a miss
	}
	return err
}

// acquireSegment returns the running or finished segment at r.offset, and queues those that should follow it.
func (r *rangeRead) acquireSegment() (s *segment, isMiss bool) {
	c := r.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.file = c.useFile(r.entry)
	if s, _ = r.file.findSegment(r.offset); s == nil {
		s, isMiss = r.addMissedSegment(), true
	}
	if s.cancel == nil {
		c.startFetch(s)
	}
	s.readerCount, s.isReserved = s.readerCount+1, false
	c.updateMemory(s)

	factor, isClaim := int64(1), s.refund != nil
	if s.isLate() && !isMiss {
		factor = growthFactor
	}
	r.window += (factor - 1) * s.getLength()
	if isClaim {
		s.refund(factor, r.end)
		s.refund = nil
	}
	windowEnd := r.offset + r.window
	r.queueSegments(s.end, min(windowEnd, r.end), alignUp(r.end), nil)
	if windowEnd >= r.end && (isMiss || isClaim || r.offset > r.start) {
		r.readAhead(s)
	}
	c.dispatchQueue()
	return s, isMiss
}

// addMissedSegment takes a block of memory even if none is free.
func (r *rangeRead) addMissedSegment() *segment {
	if !r.file.hasMissed {
		r.cache.readAheadOfFile(r.entry)
	}
	offset := alignDown(r.offset)
	length := alignUp(r.end) - offset
	if length > r.file.maxSegmentSize {
		length = min(firstSegmentSize, r.file.maxSegmentSize)
	}
	length = max(r.cache.fitToMemory(length, 0), exnode.BlockSize)
	return r.cache.addSegment(r.ctx, r.file, offset, min(offset+length, r.file.getGapEnd(offset)))
}

// readAhead spends the credit that earlier reads near this one have earned.
func (r *rangeRead) readAhead(current *segment) {
	credit, isDescending := r.file.ledger.withdraw(r.start, r.end)
	next, distance := alignUp(r.end), int64(maxCredit)
	if runStart := r.file.findRunStart(current); runStart < current.offset {
		distance = max(minRunReadAheadBytes, min(r.end-runStart, maxCredit))
	} else if isDescending {
		next = alignDown(max(0, r.start-credit/2))
	}
	r.queueSegments(next, min(next+distance, r.file.size), r.file.size, &credit)
	r.file.ledger.deposit(r.end, credit)
}

// queueSegments covers the uncached parts of [next, end) with segments that end by maxEnd, as far as
// memory allows. If credit is not nil, they are read-ahead, and are paid from it.
func (r *rangeRead) queueSegments(next, end, maxEnd int64, credit *int64) {
	c := r.cache
	for next < end {
		if s, _ := r.file.findSegment(next); s != nil {
			next = s.end
			continue
		}
		// A near segment is short, so that it arrives soon. An aligned one lies within one extent, and so takes one request.
		distance := max(next-r.offset, r.offset-next)
		size := min(units.RoundDownToPowerOfTwo(max(distance/2, exnode.BlockSize)), r.file.maxSegmentSize)
		length := min(next-next%size+size, maxEnd, r.file.getGapEnd(next)) - next
		if c.fitToMemory(length, distance) < length || credit != nil && *credit < length {
			return
		}
		s := c.addSegment(r.ctx, r.file, next, next+length)
		if credit != nil {
			*credit -= length
			s.refund = func(factor, position int64) { s.file.ledger.deposit(position, factor*length) }
		}
		c.queue.segments, next = append(c.queue.segments, s), s.end
	}
}

func (r *rangeRead) releaseSegment(s *segment, isMiss bool) {
	c := r.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isMiss && s.isDone() && s.isIndexed && r.missCredit == 0 {
		r.missCredit = c.rate.getMissCredit(s.getLength(), s.finishedAt.Sub(s.startedAt))
		c.creditAncestors(r.entry.Path, r.missCredit, !r.file.hasMissed)
		r.file.hasMissed = true
		if c.queue.runningCount > c.engine.flow.GetLimit() { // it waited behind other misses, so the link had no time to spare
			r.missCredit = s.getLength()
		}
	}
	if r.offset == r.end && r.missCredit > 0 {
		r.file.ledger.deposit(r.end, r.missCredit)
	}
	if s.readerCount--; s.readerCount == 0 && s.isDone() && r.end-r.start > maxRetainedReadBytes {
		c.removeSegment(s)
	} else {
		c.updateMemory(s)
	}
}

// abandon stops the fetches of the rest of the range that no other read is waiting for.
func (r *rangeRead) abandon() {
	c := r.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range slices.Backward(c.useFile(r.entry).segments) {
		if s.end > r.offset && s.offset < r.end && s.readerCount == 0 && !s.isDone() {
			c.removeSegment(s)
			if s.cancel != nil {
				s.cancel()
			}
		}
	}
}
