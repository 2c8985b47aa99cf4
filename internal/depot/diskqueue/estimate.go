package diskqueue

import "time"

// EstimateReadTime returns how long the disk needs for byteCount consecutive bytes at present, without the wait for a turn.
func (q *Queue) EstimateReadTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / q.meter.getCostRate() * float64(time.Second))
}
