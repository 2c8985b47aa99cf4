package upload

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// maxPassCount bounds the passes over a tree in which sources or saved copies keep vanishing.
const maxPassCount = 3

// pass takes every entry of one walk through the stages. It relies on nothing that a watch has seen, and reports every failure.
type pass struct {
	*pipeline
	mayRepeat    bool
	end          runEnd // at the start of the pass
	declarations *declarations
	tasks        []task // the files and symbolic links that need a commit
	unchanged    Progress
	found        foundOutputs
	staged       []*candidate
	// refusal is set if a file of a watch can never fit. It ends the upload once the complete outputs are published.
	refusal error
	// needsRepeat means that an entry has vanished, and so may have been renamed, or that an output has changed.
	needsRepeat atomic.Bool
	// hasLostCopy means that a saved copy has failed before the removal of its source, as it does with its site.
	hasLostCopy atomic.Bool
	// followsLostCopy is hasLostCopy of the previous pass.
	followsLostCopy bool

	entryMutex sync.Mutex // guards vanished and savedSources
	// savedSources are in no output, and wait for the end of the pass, which shows whether they may be removed.
	savedSources []removal
}

// saveTree saves all that the tree has now, makes the result count exactly that, and removes the sources that may go.
func (p *pipeline) saveTree() error {
	if err := p.runPasses(); err != nil || p.watch == nil && p.passCount == 1 { // that pass has counted each file before its removal
		return err
	}
	return p.checkRemovedFiles()
}

func (p *pipeline) runPasses() error {
	p.passCount = 0
	for needsRepeat, hasLostCopy := true, false; needsRepeat; {
		p.passCount++
		p.resetResults(p.removals.getTotals())
		current := &pass{pipeline: p, mayRepeat: p.passCount < maxPassCount, declarations: newDeclarations(p.marked)}
		current.end, _ = p.readEnd()
		current.found.bySource, current.followsLostCopy = map[string]*candidate{}, hasLostCopy
		var err error
		if needsRepeat, err = current.runStages(); err != nil {
			return err
		} else if _, err := p.readEnd(); err != nil && !p.hasFinishedRun && !p.isSharded() {
			p.recordError(err)
		}
		hasLostCopy = current.hasLostCopy.Load()
	}
	return nil
}

func (p *pass) runStages() (needsRepeat bool, err error) {
	p.startRemover(p.recordKeptSource)
	if err = p.planTree(); err == nil && p.awaitsShards() {
		return false, nil
	} else if err == nil {
		err = p.sendPlan()
	}
	if p.waitForStages(); err == nil && !p.share.IsDivided() {
		err = p.publishOutputs()
	}
	err = cmp.Or(err, p.refusal)
	if err == nil && p.needsRepeat.Load() {
		err = p.tree.CheckSources()
	}
	if err != nil || p.needsRepeat.Load() && p.mayRepeat && p.getOutcome() == session.Completed {
		return true, err
	} else if err := p.withdrawVanished(); err != nil {
		return false, err
	}
	return p.endRun()
}

// endRun removes the sources that may go, and closes the run if it has succeeded. A catalog that knows of the success
// accepts no new file, so it is told last, unless the publication of outputs waits for the other parts.
func (p *pass) endRun() (needsRepeat bool, err error) {
	if err := p.checkUncontested(); err != nil {
		p.recordError(err)
	}
	if p.share.IsDivided() {
		return false, nil
	} else if p.end == runFailed && p.options.PartCount > 1 && p.getOutcome() == session.Completed && !p.needsRepeat.Load() {
		return false, p.failPart()
	}
	isWhole := func() bool {
		end, _ := p.readEnd()
		return end >= runSucceeded && p.getOutcome() == session.Completed
	}
	mayFinish := func() bool { return isWhole() && !p.hasLostFiles }
	isClosed := !p.isPartial && (mayFinish() || !p.hasRun())
	if mayFinish() && p.options.PartCount > 1 {
		if err = p.finishRun(); err == nil && p.options.RemoveSource && isClosed {
			err = p.waitForOtherParts()
		}
		if err != nil {
			return false, err
		} else if isClosed && p.isRunOpen() && p.options.RemoveSource {
			isClosed = false
			p.sendNotice("kept the sources that wait for the other parts; once those have succeeded, run this command again")
		}
	}
	if p.options.RemoveSource && (p.watch == nil || isWhole()) {
		if isClosed {
			p.remover.addItems(p.savedSources...)
		}
		p.remover.addItems(p.listRemovableOutputs(&p.found, isClosed)...)
		p.remover.waitUntilIdle()
	}
	if p.hasLostCopy.Load() || !mayFinish() || p.hasFinishedRun {
		return p.hasLostCopy.Load(), nil
	}
	return false, p.finishRun()
}

// hasRun reports whether the source may still be written when the Put begins, or is only a part.
func (p *put) hasRun() bool { return p.watch != nil || p.upload.Run != nil }

// waitForStages returns once no file is being committed or removed.
func (p *pipeline) waitForStages() {
	_ = p.commits.Wait() // the commits record their own errors
	p.remover.waitUntilIdle()
}

// addTask passes one result of the compare stage to the declare stage. isWalked is as in addDirectory.
func (p *pipeline) addTask(d *declarations, t task, isWalked bool) {
	var source *sourceFile
	if t.IsDir() || exnode.IsStagedPath(t.remotePath) {
		source, _ = p.newSourceFile(t) // the send stage reports a symbolic link that fails
	}
	switch {
	case exnode.IsStagedPath(t.remotePath):
		d.addStaged(t.output.name, source)
		return
	case t.IsDir():
		d.addDirectory(t.RelativePath, source, isWalked)
	case isWalked || t.hasContent():
		d.addFile(t.RelativePath, t.Size(), t.ModTime(), t.hasContent())
	case t.RelativePath != "": // a watch may never save a name that it has seen
		d.addWork(localsource.GetParent(t.RelativePath))
	}
	if isWalked {
		d.confirmListed(t.Entry)
	}
}

// addImplicitRoot declares the root of several sources, which no local directory stands for.
func (p *pipeline) addImplicitRoot(d *declarations) {
	if p.tree.HasRootEntry() {
		return
	}
	d.marked[""] = d.marked[""] || p.wasUnfinished
	if p.isRootNew {
		d.addNewRoot(p.root)
	} else if d.marked[""] {
		d.getDirectory("").IsComplete = true
	}
}

// declareDirectories returns the declarations of the root and of directories, each of which follows its parent.
func (p *pipeline) declareDirectories(directories []task) (*declarations, error) {
	d := newDeclarations(p.marked)
	p.addImplicitRoot(d)
	if root, err := p.tree.Lookup(""); err == nil {
		directories = slices.Insert(directories, 0, task{Entry: root})
	}
	compared, err := p.compareAll(directories, skipReplicas)
	for _, t := range compared {
		p.addTask(d, t, false)
	}
	return d, err
}

// walkTree yields the savable entries, and adds the errors to walkErrs.
func (p *pipeline) walkTree(walkErrs *[]error) iter.Seq[*localsource.Entry] {
	entries := p.tree.Entries()
	if p.firstWalk != nil {
		entries, p.firstWalk = withoutErrors(slices.Values(p.firstWalk)), nil
	}
	return func(yield func(*localsource.Entry) bool) {
		for entry, err := range entries {
			switch {
			case err != nil:
				*walkErrs = append(*walkErrs, err)
			case !entry.IsSavable():
				p.sendNotice(fmt.Sprintf("skipped %s: not a regular file, directory or symbolic link", entry.Path))
			case !yield(entry):
				return
			}
		}
	}
}

// planTree scans and compares the whole tree. It fails if the include patterns match no file.
func (p *pass) planTree() error {
	p.addImplicitRoot(p.declarations)
	var walkErrs []error
	hasFiles := len(p.removals.files) > 0
	if err := p.updateParts(); err != nil {
		return err
	}
	p.updateAttempt()
	for t, err := range p.omitEmptiedDirectories(p.compareTasks(p.listTasks(p.walkTree(&walkErrs)), p.chooseReplicaCheck())) {
		if err != nil {
			return err
		} else if !p.collectOutput(&p.found, t) {
			p.planTask(t)
		}
		hasFiles = hasFiles || !t.IsDir()
	}
	for _, err := range walkErrs {
		if walkErr, _ := errors.AsType[*localsource.WalkError](err); localsource.IsAbsent(err) {
			p.reportVanished(err)
		} else if p.recordError(err); p.tree.IsDirectory() && p.found.findAncestor(walkErr.Directory) == nil {
			p.declareUnlisted(walkErr.Directory)
		}
	}
	if err := p.planOutputs(); err != nil {
		return err
	} else if p.upload.Run != nil {
		p.declarations.addWork("")
	}
	if p.upload.Run != nil || p.isSharded() {
		p.declarations.openDirectories()
	}
	if hasFiles {
		return nil // Put reports the patterns that match nothing, after these files are saved
	}
	return p.tree.CheckMatches()
}

// chooseReplicaCheck leaves it to each shard to have the replicas of its share re-read, until a removal has found damage.
func (p *pass) chooseReplicaCheck() replicaCheck {
	if p.shardStatus != nil && !p.followsLostCopy {
		return skipReplicas
	}
	return rereadReplicas
}

// planTask takes one result of the compare stage.
func (p *pass) planTask(t task) {
	if p.addTask(p.declarations, t, true); !t.IsDir() && p.end != runFailed && !exnode.IsStagedPath(t.remotePath) {
		p.declarations.confirmReleasedNames(t.RelativePath)
	}
	if t.isUnchanged() || t.saved != nil && p.hasSucceeded() || !t.IsDir() && !p.assignShare(&t) {
		p.recordUnchanged(t)
	} else if !t.IsDir() {
		p.tasks = append(p.tasks, t)
	}
}

func (p *pass) recordUnchanged(t task) {
	piece, hasShare := p.findPiece(t)
	if !hasShare {
		return
	}
	source := &sourceFile{path: p.getTaskPath(t), size: piece.GetLength(), comparison: t.comparison}
	if t.Mode().IsRegular() {
		source.attributes = exnode.Attributes{Type: exnode.TypeFile, Mode: t.Mode().Perm()}
		p.unchanged.Add(Progress{Files: 1, TotalFiles: 1, Bytes: source.size, TotalBytes: source.size})
		if t.MayHaveWriter() {
			p.warnOfWriter(t.Entry)
		}
	}
	p.countEntry(source, cmp.Or(t.saved, &savedEntry{}).Saved)
	if !t.IsDir() && t.output == nil {
		p.queueRemoval(t.Entry)
	}
}

// queueRemoval takes a saved source that is in no output.
func (p *pass) queueRemoval(entry *localsource.Entry) {
	switch {
	case !p.options.RemoveSource:
	case !p.hasRun() && !p.isSharded() && !p.tree.HasOverlappingSources():
		p.remover.addItems(removal{file: entry})
	default:
		p.entryMutex.Lock()
		defer p.entryMutex.Unlock()
		p.savedSources = append(p.savedSources, removal{file: entry})
	}
}

func (p *pass) warnOfWriter(entry *localsource.Entry) {
	if entry.HasWriter() {
		p.sendNotice(fmt.Sprintf("%s is still open for writing, so the saved version may be incomplete", entry.Path))
	}
}

// sendPlan reserves space for all tasks, so that an upload that cannot fit leaves no trace. It then declares and sends them.
// A watch that is refused saves what it can before its job ends, so it reserves for one file at a time, the smallest first.
func (p *pass) sendPlan() error {
	reserve := p.session.Reserve
	if p.watch != nil {
		reserve = p.session.TryReserve
	}
	for index := range p.tasks {
		if err := p.resumePiece(&p.tasks[index]); err != nil {
			return err
		}
	}
	err := p.reserveTasks(p.tasks, p.unchanged, reserve)
	isRefused := p.watch != nil && connect.CodeOf(err) == connect.CodeResourceExhausted
	if isRefused {
		p.addProgress(p.unchanged)
		slices.SortStableFunc(p.tasks, func(a, b task) int { return cmp.Compare(a.Size(), b.Size()) })
	} else if err != nil {
		return err
	}
	if p.hasSucceeded() { // it may only send files again, and the catalog names any other
		p.declarations = newDeclarations(p.marked)
	}
	waitForDeclarations, hasLaterDeclarations := p.startDeclarations(p.declarations), len(p.vanished)+len(p.staged) > 0
	if err := p.checkComparedDirectories(p.declarations); err != nil {
		return err
	}
	for index, t := range p.tasks {
		if err := p.session.Err(); err != nil {
			return err
		} else if isRefused {
			if err := p.reserveTask(t); transport.IsPermanentRefusal(err) {
				p.refusal = fmt.Errorf("%s: %w", t.Path, err)
				break
			} else if err != nil {
				return fmt.Errorf("%s: %w", t.Path, err)
			}
		}
		o := t.output
		t.declaration = p.declarations.last
		p.sendTask(t, func(version sentVersion, err error) { p.recordSent(version, o, err) })
		p.tasks[index] = task{}
	}
	if !p.hasRun() && !p.isSharded() && !p.options.RemoveSource && !hasLaterDeclarations && !p.needsRepeat.Load() {
		p.expectCompletion()
	}
	_ = p.commits.Wait() // the commits record their own errors
	return waitForDeclarations(p.recordFile)
}

// reserveTask waits for space only once the earlier files are saved, so that a refusal is about this one alone, and the complete
// outputs are published, since the wait may outlast the job's time limit.
func (p *pass) reserveTask(t task) error {
	if p.reserveTasks([]task{t}, Progress{}, p.session.TryReserve) == nil {
		return nil
	}
	_ = p.commits.Wait() // the commits record their own errors
	if err := p.publishEarly(); err != nil {
		return err
	}
	return p.reserveTasks([]task{t}, Progress{}, p.session.Reserve)
}

// recordSent takes an entry of o, which may be nil.
func (p *pass) recordSent(version sentVersion, o *output, err error) {
	entry, source := version.entry, version.source
	if localsource.IsAbsent(err) {
		p.session.ReleaseReservation(source.getUnqueuedBytes())
		p.reportVanished(err)
		p.entryMutex.Lock()
		defer p.entryMutex.Unlock()
		if o == nil {
			p.vanished = append(p.vanished, entry.RelativePath)
		}
		return
	}
	if p.watch != nil && p.mayRepeat && connect.CodeOf(err) == connect.CodeNotFound { // its directory has been moved
		p.needsRepeat.Store(true)
		return
	}
	// A piece that this shard has resumed stays open to a join by a late shard, which takes its extents and commits the file.
	isTakenOver := p.isSharded() && p.mayRepeat && source.isResumed &&
		(connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodeFailedPrecondition)
	if isTakenOver || source.joinPiece != nil && isSourceConflict(err) { // a snapshot would have each shard send the whole file
		p.session.ReleaseReservation(source.getUnqueuedBytes())
		if p.needsRepeat.Store(true); !p.mayRepeat {
			p.sendNotice(fmt.Sprintf("%v; left to the last shard", err))
		}
		if err = p.session.DiscardPendingFile(p.ctx, source.path); err == nil {
			return
		}
	}
	if p.recordFile(source, version.Saved, err); err != nil {
		return
	}
	if p.recordLateChange(version); entry.Mode().IsRegular() {
		p.warnOfWriter(entry)
	}
	if o == nil {
		p.queueRemoval(entry)
	}
}

// reportVanished reports that a local entry no longer exists, which is no failure.
func (p *pass) reportVanished(err error) {
	if pathErr, hasPath := errors.AsType[*os.PathError](err); hasPath {
		p.sendNotice(fmt.Sprintf("skipped %s: it was removed or renamed during the upload", pathErr.Path))
	}
	p.needsRepeat.Store(true)
}
