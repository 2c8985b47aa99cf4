package reconcile

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// sourceTrial limits the copies from a source of last resort that has stopped answering. They have the
// highest priority and will probably stall, so all of them at once would take every site's window.
type sourceTrial struct {
	isRunning bool
	// previous is the last extent that was tried. The next trial takes a later one, since only some reads may hang.
	previous task
	// hasSkipped means that a round has passed over an extent for that reason.
	hasSkipped bool
}

// findTrialSource returns the depot on whose trial a copy depends, if it has only silent sources of last resort.
func (r *round) findTrialSource(extent *plan.Extent, sourceIndexes []int) (_ exnode.DepotID, isTrial bool) {
	isTrial = !slices.ContainsFunc(sourceIndexes, func(index int) bool {
		source := extent.Resolved[index]
		return source.State == exnode.StateVerified || r.currentPenalties[source.Depot.ID] == 0
	})
	return extent.Resolved[sourceIndexes[0]].Depot.ID, isTrial
}

func (t *sourceTrial) admits(next task) bool {
	if !t.isRunning && compareTasks(next, t.previous) <= 0 {
		t.hasSkipped = true
		return false
	}
	return !t.isRunning
}

// rewindTrials starts again at the first extent of each source for which the last round found no later one.
func (t *peerTable) rewindTrials() {
	for _, known := range t.depots {
		if known.trial.hasSkipped {
			known.trial = sourceTrial{}
		}
	}
}
