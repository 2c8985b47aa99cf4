package reconcile

import (
	"cmp"
	"math"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// sourceChoice is the replicas from which one copy is read. It has no indexes if the copy must wait.
type sourceChoice struct {
	indexes   []int
	hasOthers bool // that would have been as good
}

// selectSources chooses among the replicas at indexes. A copy reads the one that should deliver first: a second disk would have to seek
// and read too, and on a slow link the target would ask both for the same blocks. After a failure
// or a useless hedge, the target chooses among all.
//
// A copy waits for a source without a penalty if there is one:
// a source that is cut off always has an idle link, and each attempt costs a timeout.
func (r *round) selectSources(extent *plan.Extent, indexes []int, pace urgency) sourceChoice {
	omit := func(isOmitted func(exnode.Depot) bool) []int {
		return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return isOmitted(extent.Resolved[index].Depot) })
	}
	hasFailed := func(depot exnode.Depot) bool {
		return r.currentPenalties[depot.ID] > 0 || r.peers.get(depot.ID).asSource.doublings > 0
	}
	hasFailure := len(omit(hasFailed)) < len(indexes)
	if preferred := omit(func(depot exnode.Depot) bool { return r.currentPenalties[depot.ID] > 0 }); len(preferred) > 0 {
		indexes = preferred
	}
	ready := omit(func(depot exnode.Depot) bool {
		return !r.peers.get(depot.ID).asSource.isReady(r.pacer.now) || !r.pacer.admitsSource(depot.Site, pace) ||
			!pace.isOverdue && !r.pacer.hasSourceRoom(depot, pace)
	})
	rivals := r.batchesByExtent[extent.ExtentID]
	if pace.priority.IsRepair() && !hasFailure && !pace.isHedge && len(indexes) > 1 {
		ready = r.balanceSources(extent, indexes, ready)
	}
	if hasFailure || len(ready) == 0 || slices.ContainsFunc(rivals, func(rival *copyBatch) bool { return rival.hedgePause > 0 }) {
		return sourceChoice{indexes: ready[:min(len(ready), wire.MaxSourceCount)]} // a depot refuses more sources
	}
	estimateRate := func(index int) float64 {
		source := extent.Resolved[index].Depot
		outbound := &r.pacer.getDepotLoad(source).outbound
		if slices.ContainsFunc(rivals, func(rival *copyBatch) bool { return rival.charges[outbound] > 0 }) {
			return 0 // it may be why they are slow
		}
		return r.pacer.getLink(source.Site).outbound.estimateBatchRate() / float64(1+outbound.receivingCount)
	}
	best := slices.MaxFunc(ready, func(a, b int) int { return cmp.Compare(estimateRate(a), estimateRate(b)) })
	return sourceChoice{indexes: []int{best}, hasOthers: len(indexes) > 1}
}

// estimateBatchRate returns what a new batch would get. The mean would not tell, since it includes the batches that their other end slows.
func (m *meter) estimateBatchRate() float64 {
	if m.queuedCost+m.peakRate == 0 {
		return math.MaxFloat32 // it is tried
	}
	return max(m.bestBatchRate, m.peakRate/float64(1+m.receivingCount-m.freshCount), 1) / float64(1+m.freshCount)
}
