// Package statistics summarizes series of samples.
package statistics

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Percentile returns the nearest-rank percentile of values, which must not be empty.
func Percentile[T cmp.Ordered](values []T, percent float64) T {
	rank := int(math.Ceil(percent / 100 * float64(len(values))))
	return slices.Sorted(slices.Values(values))[max(rank, 1)-1]
}

// UpdateMovingAverage returns an exponentially weighted moving average in which sample has a weight
// of 1/8. An average of zero has no samples yet.
func UpdateMovingAverage[T ~int64 | ~float64](average, sample T) T {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/8
}

// ComputeRate returns bytes per second, which are finite even for a duration of zero.
func ComputeRate(byteCount int64, duration time.Duration) float64 {
	return float64(byteCount) / max(duration, time.Microsecond).Seconds()
}

// BusyTimer sums the time in which at least one operation runs. The zero value is ready to use, and is safe for concurrent use.
type BusyTimer struct {
	mutex        sync.Mutex
	runningCount int
	total        time.Duration
	updatedAt    time.Time
}

// AddOperations takes operations that have started or, if negative, ended. It returns the sum so far.
func (t *BusyTimer) AddOperations(operationCount int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if t.runningCount > 0 {
		t.total += now.Sub(t.updatedAt)
	}
	t.runningCount, t.updatedAt = t.runningCount+operationCount, now
	return t.total
}

// GetTotal returns the sum so far.
func (t *BusyTimer) GetTotal() time.Duration { return t.AddOperations(0) }
