package upload

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file takes the outputs that a pass finds through staging, publication and the removal of their sources.

// foundOutputs has the outputs of one walk.
type foundOutputs struct {
	bySource map[string]*candidate
	ordered  []*candidate
	// hasUndeclared means that one of them is published, but named by no flag.
	hasUndeclared bool
}

// findAncestor returns the output that is at or above relativePath, or nil.
func (f *foundOutputs) findAncestor(relativePath string) *output {
	for ; f.bySource[relativePath] == nil; relativePath = localsource.GetParent(relativePath) {
		if relativePath == "" {
			return nil
		}
	}
	return f.bySource[relativePath].output
}

// listTasks yields the tasks that compare entries with the paths at which readers find them. Markers are not saved.
func (p *pipeline) listTasks(entries iter.Seq[*localsource.Entry]) iter.Seq[task] {
	return func(yield func(task) bool) {
		for entry := range entries {
			t := task{Entry: entry}
			o, isMarker := p.outputs.findOutput(entry.RelativePath, entry.IsDir())
			if o != nil {
				t = o.newTask(entry, p.getPublishedPath(o))
			}
			if !isMarker && !yield(t) {
				return
			}
		}
	}
}

// collectOutput takes the results of the compare stage in the order of the walk, and reports false for one that is in no output.
// A published output is replaced as a whole, even if no flag names it.
func (p *pipeline) collectOutput(found *foundOutputs, t task) bool {
	o := t.output
	if found.hasUndeclared {
		o = cmp.Or(found.findAncestor(t.RelativePath), o)
	}
	if source, isPublished := p.findPublishedSource(t); isPublished && o == nil {
		o, found.hasUndeclared = &output{source: source, name: source, rule: endRule, group: &outputGroup{}}, true
	} else if o == nil {
		return false
	}
	c := found.bySource[o.source]
	if c == nil {
		c = &candidate{output: o}
		found.bySource[o.source], found.ordered = c, append(found.ordered, c)
	}
	t.output = c.output
	c.entries, c.compared = append(c.entries, t.Entry), append(c.compared, t)
	return true
}

// findChangedOutputs follows the walk. It reads the signals, and returns the outputs that must be staged.
func (p *pipeline) findChangedOutputs(found *foundOutputs, end runEnd) ([]*candidate, error) {
	for _, c := range found.ordered {
		p.recordSurvey(c.output, c.entries)
		p.readMarker(c.output)
	}
	for _, c := range found.ordered {
		p.readSignal(c, end)
	}
	changed, err := p.findUnchanged(found.ordered)
	for _, c := range found.ordered {
		if c.result == outputPublished && c.published.entryCount > c.sharedCount && !p.outputs.hasParts && !p.options.hasPatterns() {
			remotePath := p.getPublishedPath(c.output)
			p.sendNoticeOnce(remotePath, fmt.Sprintf("%s stays as it is, although its source lacks %d of its entries", remotePath,
				c.published.entryCount-c.sharedCount))
		}
	}
	return changed, err
}

// planOutputs is planTask for the entries of outputs.
func (p *pass) planOutputs() error {
	changed, err := p.findChangedOutputs(&p.found, p.end)
	if err != nil {
		return err
	}
	for _, c := range p.found.ordered {
		for _, t := range c.compared {
			if c.result == outputPublished && c.source == c.name && (p.options.PartCount < 2 || t.saved == nil || t.saved.hasOtherMode || !t.saved.isPermanent) {
				p.planTask(t) // for its attributes and replicas
			} else if c.result != outputUnsealed {
				p.recordUnchanged(t)
			}
		}
		c.compared = nil
	}
	if changed, err = p.dropKeptLeftovers(changed); err != nil {
		return err
	}
	p.selectStaged(changed)
	if err = p.compareOutputs(p.staged, p.getStagedPath, p.chooseReplicaCheck()); err == nil && p.share.IsDivided() {
		err = p.excludePublished()
	}
	for _, c := range p.staged {
		for _, t := range c.compared {
			err = cmp.Or(err, p.discardOtherType(t))
			p.planTask(t)
		}
		c.compared = nil
	}
	return err
}

// dropKeptLeftovers returns changed without the leftovers that the close of an earlier run has set aside as they are.
func (p *pass) dropKeptLeftovers(changed []*candidate) (remaining []*candidate, _ error) {
	for _, c := range changed {
		isKept := false
		for number := 1; !isKept && !c.isComplete && c.isInherited && p.outputs.isLeftover(c.output); number++ {
			keptPath := formatKeptPath(p.getPublishedPath(c.output), number)
			if len(path.Base(c.name)) > exnode.MaxNameLength/2 { // its kept name may be shortened
				break
			} else if err := p.compareOutputs([]*candidate{c}, func(*candidate) string { return keptPath }, rereadReplicas); err != nil {
				return nil, err
			} else if c.compared[0].remote.entryCount == 0 {
				break
			}
			isKept = !slices.ContainsFunc(c.compared, func(t task) bool { return t.saved == nil })
		}
		if !isKept {
			remaining = append(remaining, c)
			continue
		}
		p.history.edit(func() { p.history.unsealed[c.name] = c.group.key }) // this part is not empty
		for _, t := range c.compared {
			p.recordUnchanged(t)
		}
	}
	return remaining, nil
}

// excludePublished leaves to the next pass each output that another shard has published between the two comparisons.
func (p *pass) excludePublished() error {
	remotes, err := statItems(p.operation, p.staged, func(c *candidate) string { return p.getPublishedPath(c.output) })
	for index, remote := range slices.Backward(remotes) {
		if remote.LinkRevision != p.staged[index].published.linkRevision {
			p.staged = slices.Delete(p.staged, index, index+1)
			p.needsRepeat.Store(true)
		}
	}
	return err
}

// selectStaged sets p.staged. NAME and NAME.tmp are staged at one path, so the latter waits for the next pass.
// The catalog takes the order of staging for that of writing.
func (p *pass) selectStaged(changed []*candidate) {
	slices.SortStableFunc(changed, func(a, b *candidate) int {
		return cmp.Or((len(a.source)-len(a.name))-(len(b.source)-len(b.name)), compareGroups(a.group, b.group))
	})
	isStaged := map[string]bool{}
	for _, c := range changed {
		reportSkipped := func(reason string) { p.sendNotice(fmt.Sprintf("skipped %s: %s", c.entries[0].Path, reason)) }
		switch err := p.predictRefusal(c); {
		case p.hasSucceeded() && (!c.isComplete || c.isInherited): // the pass before the success has staged it
		case p.hasSucceeded() && !c.sealedWrite.IsZero() && c.sealedWrite.Equal(c.newestWrite):
			p.sendNotice(fmt.Sprintf("kept %s: this part is complete, but the run has closed without publishing it; "+
				"another host may have an incomplete part, or one of an earlier attempt", c.entries[0].Path))
		case p.outputs.hasParts && c.published.entryCount == 0 && c.isSealed && c.publishedWrite.Equal(c.newestWrite):
			reportSkipped("it was published, and has since been removed or has expired") // the other parts may have no source left
		case err != nil:
			p.recordError(err)
		case c.isTemporary && p.session.GetRunStatus() == nil:
			reportSkipped("an output with a temporary name is never published")
		case isStaged[c.name] && p.mayRepeat:
			p.needsRepeat.Store(true)
		case isStaged[c.name]:
			reportSkipped("another incomplete version of it is staged")
		default:
			if isStaged[c.name], p.staged = true, append(p.staged, c); c.published.entryCount == 0 && !p.hasRun() {
				p.declarations.addFile(c.name, c.entries[0].Size(), c.entries[0].ModTime(), false) // so that only its publication finishes the tree
			}
		}
	}
}

// predictRefusal spares a plain Put the staging of an output that the catalog would refuse to publish.
func (p *pipeline) predictRefusal(c *candidate) error {
	remotePath := p.getPublishedPath(c.output)
	if p.options.Atomic && c.published.outputPath == "" {
		outputPath, err := p.findPublishedEntry(c, func(remote listing.Entry) bool { return remote.OutputPath != "" })
		if outputPath == "" || err != nil {
			return err
		}
		return connect.NewError(connect.CodeAborted, fmt.Errorf("%s holds published outputs, such as %s, so it is a run and no earlier version; "+
			"to save into it, end the destination with a slash", remotePath, outputPath))
	} else if p.options.Atomic || p.watch != nil || p.outputs.hasParts || c.published.outputPath == "" || c.sharedCount >= c.published.entryCount {
		return nil
	}
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%s is a published output, and stays, because its changed source lacks or leaves out %d of its entries; "+
		"if the source is whole, save it with put --atomic", remotePath, c.published.entryCount-c.sharedCount))
}

// sealStaged follows the commits. It surveys each staged output again, and seals those that are complete.
func (p *pass) sealStaged() error {
	var surveyed, complete []*candidate
	end, _ := p.readEnd() // a success may have been withdrawn
	for _, c := range p.staged {
		entries, err := p.surveyOutput(c.output)
		if len(entries) > 0 {
			if !slices.EqualFunc(entries, c.entries, func(a, b *localsource.Entry) bool { return a.RelativePath == b.RelativePath }) {
				c.sharedCount = 0
			}
			c.entries, surveyed = entries, append(surveyed, c)
			p.recordSurvey(c.output, entries)
		} else if err == nil || localsource.IsAbsent(err) {
			p.vanished = append(p.vanished, c.name)
			p.needsRepeat.Store(true)
		} // otherwise the walk has reported the same error
	}
	for _, c := range surveyed {
		if p.readSignal(c, end); c.isComplete {
			complete = append(complete, c)
		}
	}
	return p.sealOutputs(complete)
}

// publishEarly is sealStaged before all files are sent. It leaves the other outputs, and their errors, to publishOutputs.
func (p *pass) publishEarly() error {
	if p.share.IsDivided() {
		return nil
	}
	err := p.sealStaged()
	p.staged = slices.DeleteFunc(p.staged, func(c *candidate) bool {
		c.unstaged, c.err = nil, nil
		return c.result != outputUnsealed
	})
	return err
}

func (p *pass) publishOutputs() error {
	if err := p.sealStaged(); err != nil {
		return err
	}
	for _, c := range p.found.ordered {
		switch {
		case c.result != outputUnsealed:
			if p.recordSealed(c.output); c.result == outputSealed {
				c.sealedWrite = c.newestWrite
			}
		case errors.Is(c.err, session.ErrContested): // endRun reports it
		case c.err != nil:
			p.recordError(c.err)
		case len(c.unstaged) > 0:
			p.retryOutput(c)
		}
	}
	err := p.updateParts()
	for name, failure := range p.failedOutputs {
		if c := p.found.bySource[name]; c == nil || c.err == nil {
			p.recordError(connect.NewError(connect.CodeAborted, fmt.Errorf("publishing %s: %s", p.getRemotePath(name), failure)))
		}
	}
	return err
}

// retryOutput takes an output whose staged version is not that of its source.
func (p *pass) retryOutput(c *candidate) {
	if p.needsRepeat.Store(true); !p.mayRepeat {
		p.recordError(fmt.Errorf("%s is not published: %w", p.getPublishedPath(c.output), localsource.ErrChanged))
	}
}

// listRemovableOutputs returns the outputs whose sources may go. Unless isRunClosed, those of each flag's newest ones stay.
func (p *pipeline) listRemovableOutputs(found *foundOutputs, isRunClosed bool) (removals []removal) {
	var published []*output
	for _, c := range found.ordered {
		_, awaitsParts := p.sealedPaths[c.name]
		isPublished := c.result == outputPublished || c.result == outputSealed && !awaitsParts || p.options.DryRun && c.isComplete
		if isPublished && !c.isTemporary && !c.newestWrite.IsZero() && (c.isComplete || p.watch != nil && p.outputs.isUntouched(c.output)) {
			published = append(published, c.output)
		}
	}
	if !isRunClosed {
		published = dropNewest(published, p.keepCount)
	}
	for _, o := range published {
		removals = append(removals, p.newRemoval(o))
	}
	return removals
}

// reportPlan reports what saveTree would do, and changes nothing.
func (p *pipeline) reportPlan() (result Result, _ error) {
	var walkErrs []error
	found, removed := foundOutputs{bySource: map[string]*candidate{}}, []*localsource.Entry{}
	planFile := func(t task, isSent, isRemoved, isSignaled bool) {
		if t.Mode().IsRegular() && isSent {
			result.Files, result.Bytes = result.Files+1, result.Bytes+t.Size()
			p.reportAction(Action{Kind: ActionSave, LocalPath: t.Path, RemotePath: p.getTaskPath(t), Size: t.Size()})
		}
		if p.options.RemoveSource && isRemoved && !t.IsDir() && (!t.Mode().IsRegular() || !t.HasWriter()) &&
			p.passesRemovalRules(t.Entry, isSignaled) {
			removed = append(removed, t.Entry)
		}
	}
	for t, err := range p.compareTasks(p.listTasks(p.walkTree(&walkErrs)), rereadReplicas) {
		if err != nil {
			return result, err
		} else if !p.collectOutput(&found, t) {
			planFile(t, t.saved == nil, !p.isPartial, false)
		}
	}
	end, _ := p.readEnd()
	changed, err := p.findChangedOutputs(&found, end)
	if err != nil {
		return result, err
	}
	for _, c := range changed {
		if err := p.predictRefusal(c); err != nil {
			walkErrs, c.compared, c.isComplete = append(walkErrs, err), nil, false
		}
	}
	removals := map[*output]removal{}
	for _, r := range p.listRemovableOutputs(&found, !p.isPartial) {
		removals[r.output] = r
	}
	for _, c := range found.ordered {
		for _, t := range c.compared {
			planFile(t, t.saved == nil || c.result == outputUnsealed, removals[c.output].output != nil, removals[c.output].isSignaled)
		}
	}
	for _, entry := range removed {
		p.reportAction(Action{Kind: ActionRemove, LocalPath: entry.Path, RemotePath: p.getRemotePath(entry.RelativePath), Size: entry.Size()})
	}
	return result, errors.Join(append(walkErrs, p.tree.CheckMatches())...)
}
