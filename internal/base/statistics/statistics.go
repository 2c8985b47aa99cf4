// Package statistics summarizes series of samples.
package statistics

import (
	"cmp"
	"math"
	"slices"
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
