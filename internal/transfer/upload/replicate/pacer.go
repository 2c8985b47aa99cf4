package replicate

import "time"

// Small extents that arrive one by one, as from an S3 gateway, would each take a transfer, whose
// fixed cost at three depots far exceeds that of their bytes (journal/s3-gateway.md).
const (
	maxUnpacedTransfers = 2
	smallBatchBytes     = 1 << 20
	smallBatchExtents   = 32
	smallBatchInterval  = 2 * time.Millisecond
)

// pacer spaces out the transfers of small batches.
type pacer struct {
	lastStartTime time.Time
	isTimerSet    bool
}

// deferSmallBatch reports whether group should collect more extents, for at most
// smallBatchInterval, and if so schedules its dispatch. It requires s.mutex.
func (s *Scheduler) deferSmallBatch(group *group) bool {
	delay := smallBatchInterval - time.Since(s.pacer.lastStartTime)
	if delay <= 0 || len(s.transfers) < maxUnpacedTransfers || len(group.extents) >= smallBatchExtents {
		return false
	}
	if extentCount, byteCount := group.measureBatch(smallBatchExtents, MaxBatchBytes); extentCount < len(group.extents) || byteCount >= smallBatchBytes {
		return false
	}
	if !s.pacer.isTimerSet {
		s.pacer.isTimerSet = true
		time.AfterFunc(delay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.pacer.isTimerSet = false
			s.dispatchTransfers()
		})
	}
	return true
}
