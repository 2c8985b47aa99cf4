package upload

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file passes the complete outputs of a watch to the publish stage, and the published ones to the remove stage.

// maxMarkerChecks bounds the markers that one scan looks for.
const maxMarkerChecks = 1024

// outputProgress is what a watch remembers of an output. It only saves work, since each stage checks the output again.
type outputProgress struct {
	changeCount int
	// lastScan is the value of watch.scanCount at the last write.
	lastScan int
	retryAt  time.Time
	// awaitedSince is when the output was first found to lack only the shares of other shards.
	awaitedSince time.Time
	// mustStage means that the output is a new version, so that even its files that equal the published ones are staged.
	mustStage bool
	// needsReplicas means that the remove stage has found too few replicas of the published version. It holds until the next seal.
	needsReplicas bool
	// These hold until the next change.
	isExpedited, isCompared, isSealed bool
}

// reopenOutput takes an output that has changed.
func (w *watch) reopenOutput(o *output) {
	o.changeCount, o.isExpedited, o.isCompared, o.awaitedSince = o.changeCount+1, false, false, time.Time{}
	w.moveOutput(o, outputUnsealed)
}

func (w *watch) moveOutput(o *output, state outputState) {
	w.forgetOutput(o)
	o.isSealed = state != outputUnsealed
	if state != outputPublished || w.options.RemoveSource && !o.newestWrite.IsZero() {
		w.byState[state][o], w.hasNewPublication = true, w.hasNewPublication || state == outputPublished
	}
}

func (w *watch) forgetOutput(o *output) {
	for _, outputs := range w.byState {
		delete(outputs, o)
	}
}

// readSignals makes the files of each complete output ready, without the wait for the minimum age.
func (w *watch) readSignals() error {
	w.updateAttempt()
	checkCount := 0
	for o := range w.byState[outputUnsealed] {
		if o.rule.signal == signalMarker && checkCount < maxMarkerChecks {
			w.readMarker(o)
			checkCount++
		}
		if !o.isExpedited && (o.rule.signal == signalRename || o.rule.signal == signalMarker) && w.outputs.isComplete(o, runGoesOn) {
			o.isExpedited = true
			w.scanner.Expedite(o.source)
		}
	}
	return nil
}

// isDue reports whether the publish stage should get o. An incomplete output may still equal the published one.
func (w *watch) isDue(o *output) bool {
	return (w.outputs.isComplete(o, runGoesOn) && !w.isContested || !o.isCompared && !o.isTemporary && w.outputs.isUntouched(o)) &&
		w.sendCounts[o.name] == 0 && !w.isSealing[o.name] && time.Now().After(o.retryAt) && w.scanner.IsSaved(o.source)
}

func (w *watch) publishOutputs() error {
	var candidates []*candidate
	for _, o := range slices.Collect(maps.Keys(w.byState[outputUnsealed])) {
		if !w.isDue(o) {
			continue
		}
		changeCount := o.changeCount
		w.scanCount++
		entries, err := w.surveyOutput(o)
		if w.scanner.Recheck(o.source); err != nil && !localsource.IsAbsent(err) {
			w.reportOnce(err)
			o.retryAt = time.Now().Add(failedEntryDelay)
		} else if len(entries) > 0 && o.changeCount == changeCount {
			w.recordSurvey(o, entries)
			candidates = append(candidates, &candidate{output: o, entries: entries, surveyedChangeCount: changeCount})
		}
	}
	slices.SortFunc(candidates, func(a, b *candidate) int { return compareGroups(a.group, b.group) })
	for _, c := range candidates {
		w.readSignal(c, runGoesOn)
		w.isSealing[c.name] = true
	}
	w.publisher.addItems(candidates...)
	return nil
}

// sealQueued runs beside the scans.
func (w *watch) sealQueued(candidates []*candidate) {
	changed, err := w.findUnchanged(candidates)
	if err == nil {
		err = w.sealOutputs(slices.DeleteFunc(changed, func(c *candidate) bool { return !c.isComplete }))
	}
	if err == nil && w.isSharded() {
		err = w.excludePublished(candidates)
	}
	if err != nil {
		w.cancel(err)
	}
	w.addResult(func() {
		for _, c := range candidates {
			if delete(w.isSealing, c.name); err == nil && c.changeCount == c.surveyedChangeCount {
				w.recordSealResult(c)
			}
		}
	})
}

// excludePublished keeps a shard from staging an output again that its owner has published between the two comparisons.
func (w *watch) excludePublished(candidates []*candidate) error {
	candidates = selectItems(candidates, func(c *candidate) bool { return len(c.unstaged) > 0 })
	_, err := w.findUnchanged(candidates)
	for _, c := range candidates {
		if c.result == outputPublished {
			c.unstaged = nil
		}
	}
	return err
}

func (w *watch) recordSealResult(c *candidate) {
	switch c.isCompared = true; {
	case errors.Is(c.err, session.ErrContested):
		if !w.isContested {
			w.sendNotice(errors.Unwrap(w.explainContest(c.err)).Error())
		}
		w.isContested = true
	case c.err != nil:
		w.reportOnce(c.err)
		c.retryAt = time.Now().Add(failedEntryDelay)
	case c.result != outputUnsealed && (c.isComplete || w.outputs.isUntouched(c.output)):
		c.mustStage, c.needsReplicas, c.publishedWrite, w.partsUpdatedAt = false, false, c.newestWrite, time.Time{}
		w.moveOutput(c.output, c.result)
		w.recordSealed(c.output)
	case c.isWithheld:
		c.retryAt = time.Now().Add(refusalDelay)
	case c.awaitsShards && len(c.unstaged) == 0:
		c.retryAt = time.Now().Add(c.getShardPollDelay())
	}
	for _, entry := range c.unstaged {
		c.mustStage = true
		w.scanner.Retry(entry.RelativePath, 0)
	}
}

// pollParts finds the sealed outputs that other parts have published.
func (w *watch) pollParts() error {
	if time.Since(w.partsUpdatedAt) < partPollInterval {
		return nil
	} else if err := w.updateParts(); err != nil {
		return err
	}
	w.partsUpdatedAt = time.Now()
	for o := range w.byState[outputSealed] {
		if _, isStaged := w.sealedPaths[o.name]; !isStaged {
			w.moveOutput(o, outputPublished)
		}
	}
	return nil
}

// removePublished leaves an argument to the last pass, so that a watch that is killed can be run again.
func (w *watch) removePublished() error {
	const message = "keeping all sources until the run ends, because one argument contains another, or a directory has two paths"
	if !w.hasNewPublication {
		return nil
	} else if w.tree.HasOverlappingSources() { // a file may not be saved under its other path yet
		w.sendNoticeOnce(message, message)
		return nil
	}
	w.hasNewPublication = false
	var removals []removal
	for _, o := range dropNewest(slices.Collect(maps.Keys(w.byState[outputPublished])), w.keepCount) {
		if w.forgetOutput(o); !w.tree.IsArgument(o.source) && w.ownsOutput(o) {
			removals = append(removals, w.newRemoval(o))
		}
	}
	w.remover.addItems(removals...)
	return nil
}

// retryKeptOutput has an output that the remove stage has kept compared and saved again, after which it may go.
func (w *watch) retryKeptOutput(r removal, entry *localsource.Entry, err error) {
	delay := w.chooseRetryDelay(entry, err)
	w.addResult(func() {
		if o := r.output; w.outputs.bySource[o.source] == o {
			w.reopenOutput(o)
			o.retryAt = time.Now().Add(delay)
			if o.needsReplicas = errors.Is(err, errNoLongerSaved); o.needsReplicas {
				w.scanner.Retry(o.source, delay)
			} else {
				w.scanner.Retry(entry.RelativePath, delay)
			}
		}
	})
}

// hasAgingOutput reports whether an output of a run that has ended lacks only the minimum age: for the
// signal "next" after a failure, or after a success because the job may still be deleting it.
func (w *watch) hasAgingOutput(end runEnd) bool {
	for o := range w.byState[outputUnsealed] {
		isAging := w.outputs.hasSuccessor(o) || end == runSucceeded && o.hasLostFile
		if isAging && !o.isTemporary && !w.outputs.isComplete(o, end) {
			return true
		}
	}
	return false
}
