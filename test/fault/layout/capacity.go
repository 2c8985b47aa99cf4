package layout

import "slices"

// These functions deliberately do not use the product's admission rule, which is under test.

// ComputeStorableBytes returns how many bytes sites with the given capacities can hold at k distinct sites.
// The j largest sites hold at most one replica of a byte each, so the others must hold k-j, for each j below k.
func ComputeStorableBytes(capacities []int64) int64 {
	if len(capacities) < MinReplicas {
		return 0
	}
	ascending := slices.Sorted(slices.Values(capacities))
	var bounds []int64
	for largeSiteCount := range MinReplicas {
		var total int64
		for _, capacity := range ascending[:len(ascending)-largeSiteCount] {
			total += capacity
		}
		bounds = append(bounds, total/int64(MinReplicas-largeSiteCount))
	}
	return slices.Min(bounds)
}

// CountToleratedLosses returns how many of siteCount sites can be lost with all admitted data returning to k.
func CountToleratedLosses(siteCount int) int {
	return max(0, min(MinReplicas-1, siteCount-MinReplicas))
}

// ComputeAdmissibleBytes returns how many bytes remain storable after any tolerated loss of sites.
func ComputeAdmissibleBytes(capacities []int64) int64 {
	return ComputeStorableBytes(slices.Sorted(slices.Values(capacities))[:len(capacities)-CountToleratedLosses(len(capacities))])
}
