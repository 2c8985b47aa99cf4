// Package statistics summarizes the samples of the benchmarks and the fault run.
package statistics

import (
	"cmp"
	"math"
	"slices"
)

// Percentile returns the nearest-rank percentile of values, which must not be empty.
func Percentile[T cmp.Ordered](values []T, percent float64) T {
	rank := int(math.Ceil(percent / 100 * float64(len(values))))
	return slices.Sorted(slices.Values(values))[max(rank, 1)-1]
}
