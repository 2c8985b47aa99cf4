package reconcile

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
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
func (r *round) findTrialSource(extent *extentState, sourceIndexes []int) (_ exnode.DepotID, isTrial bool) {
	isTrial = !slices.ContainsFunc(sourceIndexes, func(index int) bool {
		source := extent.resolved[index]
		return source.State == exnode.StateVerified || r.currentPenalties[source.Depot.ID] == 0
	})
	return extent.resolved[sourceIndexes[0]].Depot.ID, isTrial
}

func (d *dispatcher) admitsSourceTrial(source exnode.DepotID, next task) bool {
	trial, found := d.sourceTrials[source]
	if found && !trial.isRunning && compareTasks(next, trial.previous) <= 0 {
		d.sourceTrials[source] = sourceTrial{previous: trial.previous, hasSkipped: true}
		return false
	}
	return !trial.isRunning
}

// rewindSourceTrials starts again at the first extent of each source for which the last round found no later one.
func (d *dispatcher) rewindSourceTrials() {
	for source, trial := range d.sourceTrials {
		if trial.hasSkipped {
			delete(d.sourceTrials, source)
		}
	}
}

// startSourceTrial takes a batch of one item out of its target's window.
func (d *dispatcher) startSourceTrial(source exnode.DepotID, batch *copyBatch) {
	batch.trialSource, d.sourceTrials[source] = &source, sourceTrial{isRunning: true, previous: batch.items[0].task}
	d.pacer.getLink(batch.target.Site).queuedCost.Add(-batch.cost)
}

func (d *dispatcher) finishSourceTrial(batch *copyBatch) {
	if batch.trialSource != nil {
		d.sourceTrials[*batch.trialSource] = sourceTrial{previous: batch.items[0].task}
		d.pacer.getLink(batch.target.Site).queuedCost.Add(batch.cost)
	}
}
