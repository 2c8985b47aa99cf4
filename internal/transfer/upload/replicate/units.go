package replicate

import (
	"context"

	"github.com/suvela/depotfs/exnode"
)

const (
	// An upload takes at least minRoundCount units per stream. What is in flight, which followers
	// cannot read yet and a crash loses, is then a small part of it.
	minRoundCount = 16
	// maxQueuedExtents keep the streams supplied while a caller of ChooseExtentSize cuts the next.
	maxQueuedExtents = 4
)

// ChooseExtentSize waits until the queue is nearly empty, and returns the size that suits the next extent
// then. It shrinks toward the end of the upload, so that all streams end together.
func (s *Scheduler) ChooseExtentSize(ctx context.Context) int64 {
	for {
		s.mutex.Lock()
		fresh, size := s.queue.byRoute[route{}], s.chooseUnit()
		isShort := fresh == nil || len(fresh.extents) < maxQueuedExtents
		s.mutex.Unlock()
		if isShort {
			return size
		}
		select {
		case <-s.dispatched:
		case <-ctx.Done():
			return size
		case <-s.ctx.Done():
			return size
		}
	}
}

// The methods below require s.mutex.

// divideWork returns the bytes that no transfer has started on, and how many of them the next unit of
// each stream should cover together. isEnding means that the end of the upload limits that part.
func (s *Scheduler) divideWork() (roundBytes, unstartedBytes int64, isEnding bool) {
	remainingBytes := s.config.GetRemainingBytes()
	unstartedBytes, roundBytes = remainingBytes-s.inFlightBytes, (s.storedBytes+remainingBytes)/minRoundCount
	return min(unstartedBytes*2/3, roundBytes), unstartedBytes, unstartedBytes < 2*roundBytes
}

// chooseUnit returns the bytes that the next transfer should have.
func (s *Scheduler) chooseUnit() int64 {
	roundBytes, unstartedBytes, _ := s.divideWork()
	return s.flow.ChooseUnitForPart(roundBytes, unstartedBytes)
}

// listSlowSites returns the sites that the next transfer should avoid.
func (s *Scheduler) listSlowSites() []exnode.Site {
	if _, _, isEnding := s.divideWork(); isEnding {
		return s.flow.ListTailSites()
	}
	return s.flow.ListSlowSites()
}
