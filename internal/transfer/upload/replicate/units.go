package replicate

import "context"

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

// chooseUnit returns the bytes that the next transfer should have. It requires s.mutex.
func (s *Scheduler) chooseUnit() int64 {
	remainingBytes := s.config.GetRemainingBytes()
	unstartedBytes := remainingBytes - s.inFlightBytes
	return s.flow.ChooseUnitForPart(min(unstartedBytes*2/3, (s.storedBytes+remainingBytes)/minRoundCount), unstartedBytes)
}
