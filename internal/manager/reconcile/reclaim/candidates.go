package reclaim

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

const (
	// maxOptionalRows bounds what one pass reads for copies that are not essential.
	maxOptionalRows = 1 << 20
	// lookaheadRows is divided among the depots, and bounds what a pass reads only to choose better candidates.
	lookaheadRows = 1 << 16
	// evictionWeight is how many evictions are preferred to one move. An eviction adds free space, and a move only relocates it.
	evictionWeight = 8
)

// candidateReader supplies one pass of a [displacementPlanner] with the replicas that it could displace.
type candidateReader struct {
	ctx      context.Context
	snapshot *plan.Snapshot
	// isPreempted ends the scans for copies that are not essential, so that they cannot delay a repair.
	isPreempted func() bool
	// cache has extents that were read, since each appears in the index of several depots.
	cache            map[catalog.ExtentID]*plan.Extent
	optionalRowCount int
	err              error // the first, which ends all scans
}

// candidate is an unresolved extent. Those with the highest weight need the fewest displacements.
type candidate struct {
	extent *plan.Extent
	weight int64
}

// scanDepot iterates over the extents with a replica on depot. For an essential copy, it sorts each page of them by weight.
func (r *candidateReader) scanDepot(depot catalog.DepotNumber, isEssential bool) iter.Seq[*plan.Extent] {
	return func(yield func(*plan.Extent) bool) {
		var page []candidate
		flushPage := func() bool {
			slices.SortStableFunc(page, func(a, b candidate) int { return cmp.Compare(b.weight, a.weight) })
			return !slices.ContainsFunc(page, func(next candidate) bool {
				r.snapshot.EnsureResolved(next.extent)
				return !yield(next.extent)
			})
		}
		pageSize := lookaheadRows / len(r.snapshot.View.Depots().List())
		for extent := range r.readExtents(depot, isEssential) {
			page = append(page, candidate{extent, weighCandidate(extent)})
			if len(page) >= pageSize || !isEssential {
				if !flushPage() {
					return
				}
				page = page[:0]
			}
		}
		flushPage()
	}
}

func weighCandidate(extent *plan.Extent) int64 {
	usableCount := 0
	for _, replica := range extent.Replicas {
		if replica.State == exnode.StateVerified && extent.Conditions[replica.Depot] == plan.ConditionUsable {
			usableCount++
		}
	}
	if usableCount > extent.File.Policy.MinReplicas {
		return extent.Length * evictionWeight
	}
	return extent.Length
}

func (r *candidateReader) readExtents(depot catalog.DepotNumber, isEssential bool) iter.Seq[*plan.Extent] {
	return func(yield func(*plan.Extent) bool) {
		for row, err := range r.snapshot.View.ScanDepotIndex(depot, catalog.IndexRow{}) {
			if !isEssential {
				r.optionalRowCount++
				if r.optionalRowCount > maxOptionalRows || r.isPreempted() {
					return
				}
			}
			extent, isCached := r.cache[row.ExtentID]
			if err == nil && !isCached {
				extent, err = r.snapshot.ReadUnresolvedExtent(row.ExtentID)
				if len(r.cache) < lookaheadRows {
					r.cache[row.ExtentID] = extent
				}
			}
			if r.err = cmp.Or(r.err, err, r.ctx.Err()); r.err != nil || extent != nil && !yield(extent) {
				return
			}
		}
	}
}
