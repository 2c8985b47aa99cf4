package replicate

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/units"
)

// Few batches are open at a time: followers cannot read them yet, and an interrupt loses them.
const (
	// The open batches have windowTime of work left for the writer's link, which allows for the wait in other sites' queues.
	windowTime                       = 2500 * time.Millisecond
	minWindowBytes, minWindowBatches = 32 << 20, 2
	// Until the link has a rate, the window is a share of the upload, or the bytes that the client's streams move in slow start.
	initialWindowShare, initialStreamBytes, maxInitialWindowBytes = 1.0 / 6, 3 << 20, 128 << 20
	// The later hops may lag by maxLagFactor windows.
	maxLagFactor = 4
	// maxIdleBatches bounds the batches, and so the connections, that wait for depots while they use no stream.
	maxIdleBatches = 64
	// A batch that is not full waits batchingDelay for each open batch after the first, so that extents that arrive one by one share requests.
	batchingDelay = time.Millisecond
	// These units let one extent use many connections, each of which is slow on a long or lossy path.
	minWideAreaUnit, maxWideAreaUnit = 256 << 10, 1 << 20
	// maxHashingBatches bounds the concurrent reads of whole extents.
	maxHashingBatches    = 8
	minWideAreaRoundTrip = 2 * time.Millisecond
)

// The methods in this file require s.mutex.

// chooseUnit returns the most bytes that one request of this client should carry.
func (s *Scheduler) chooseUnit() int64 {
	unit := min(s.flow.ChooseUnit(s.config.GetRemainingBytes()), MaxBatchBytes)
	if s.flow.GetRoundTrip() >= minWideAreaRoundTrip {
		streamShare := units.RoundDownToPowerOfTwo(max(s.computeWindowBytes()/int64(s.flow.GetLimit()), minWideAreaUnit))
		return min(unit, streamShare, maxWideAreaUnit)
	}
	return unit
}

// openBatch takes the next batch from the queue. It returns nil if there is none, or no room for one.
func (s *Scheduler) openBatch(now time.Time, unit int64) *batch {
	for len(s.queue) > 0 && s.queue[0].hasEnded() {
		s.queue = s.queue[1:]
	}
	if len(s.queue) == 0 || !s.hasRoomInWindow() {
		return nil
	}
	extentCount, byteCount := measureBatch(s.queue, min(unit, s.batchLimit))
	if byteCount <= unit && !s.hasFreeStream() {
		return nil // the batch may be larger if it is formed later
	}
	isFull := extentCount < len(s.queue) || extentCount == MaxBatchExtents || 2*byteCount > unit
	if dueAt := s.openedAt.Add(time.Duration(len(s.batches)-1) * batchingDelay); !isFull && now.Before(dueAt) {
		s.dispatchAt(dueAt)
		return nil
	}
	b := &batch{
		extents: slices.Clone(s.queue[:extentCount]), byteCount: byteCount, isRanged: byteCount > unit,
		idleTime: min(s.idleTime, now.Sub(s.queue[extentCount-1].job.submittedAt)),
	}
	clear(s.queue[:extentCount])
	s.queue, s.batches, s.openedAt = s.queue[extentCount:], append(s.batches, b), now
	s.goodput.Record(now, 0, 1)
	return b
}

func (s *Scheduler) computeWindowBytes() int64 {
	initialBytes := max(initialWindowShare*float64(s.config.GetRemainingBytes()), float64(s.flow.GetLimit())*initialStreamBytes)
	return int64(max(cmp.Or(s.getLinkRate()*windowTime.Seconds(), min(initialBytes, maxInitialWindowBytes)), minWindowBytes))
}

// hasRoomInWindow reports whether the open batches may soon leave the writer's link idle.
func (s *Scheduler) hasRoomInWindow() bool {
	windowBytes := s.computeWindowBytes()
	var unsentBytes, unstoredBytes int64
	var unsentCount, hashingCount int
	for _, b := range s.batches {
		unstoredBytes += b.byteCount - b.storedBytes/int64(s.config.Policy.MinReplicas)
		if b.sentBytes < b.byteCount {
			unsentBytes, unsentCount = unsentBytes+b.byteCount-b.sentBytes, unsentCount+1
		}
		if b.isHashing {
			hashingCount++
		}
	}
	return hashingCount < maxHashingBatches && len(s.batches) < s.flow.GetLimit()+maxIdleBatches &&
		(unsentBytes < windowBytes || unsentCount < minWindowBatches) &&
		(unstoredBytes < maxLagFactor*windowBytes || len(s.batches) < maxLagFactor*minWindowBatches)
}

// getLinkRate returns the bytes per second that the writer's link is known to carry, or zero.
func (s *Scheduler) getLinkRate() float64 {
	return max(s.goodput.GetRate(), s.pool.GetLinkRate(s.config.WriterSite))
}
