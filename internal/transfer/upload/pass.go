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
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// maxPassCount bounds the passes over a tree in which sources or saved copies keep vanishing.
const maxPassCount = 3

// pass takes every entry of one walk through the stages. It relies on nothing that a watch has seen, and reports every failure.
type pass struct {
	*pipeline
	mayRepeat    bool
	hasRunFailed bool             // at the start of the pass
	otherHosts   []*pb.UploadInfo // of a watch
	declarations *declarations
	emptied      map[string]bool // the directories that isEmptiedOutput has accepted
	tasks        []task          // the files and symbolic links that need a commit
	unchanged    Progress
	// hasLostCopy means that a saved copy has failed before the removal of its source, as it does with its site.
	hasLostCopy atomic.Bool
	// hasVanished means that an entry may have been renamed, as a checkpoint is once it is complete.
	hasVanished atomic.Bool

	entryMutex sync.Mutex // guards vanished, replacedOpenFiles and savedSources
	// replacedOpenFiles has the relative paths of the half-written files that this pass replaces, and whether it has committed each.
	replacedOpenFiles map[string]bool
	// savedSources wait for the end of the pass, which shows whether they may be removed.
	savedSources []*localsource.Entry
}

// saveTree saves all that the tree has now, makes the result count exactly that, and removes the sources that may go.
func (p *pipeline) saveTree() error {
	passCount := 0
	for needsRepeat := true; needsRepeat; {
		if passCount++; p.wasUnfinished || passCount > 1 {
			if err := p.repeatEarlierRenames(); err != nil {
				return err
			}
		}
		p.resetResults(p.removals.getTotals())
		current := &pass{pipeline: p, mayRepeat: passCount < maxPassCount, hasRunFailed: p.checkRunStatus() != nil, declarations: newDeclarations(p.marked)}
		current.emptied, current.replacedOpenFiles = map[string]bool{}, map[string]bool{}
		var err error
		if needsRepeat, err = current.runStages(); err != nil {
			return err
		} else if err := p.checkRunStatus(); err != nil {
			p.recordError(err)
			needsRepeat = needsRepeat || !current.hasRunFailed
		}
	}
	if p.watch == nil && passCount == 1 {
		return nil // this pass has counted each file before its removal
	}
	return p.checkRemovedFiles()
}

func (p *pass) runStages() (needsRepeat bool, err error) {
	p.startRemover(p.recordKeptSource)
	if err = p.planTree(); err == nil {
		err = p.sendPlan()
	}
	if p.waitForStages(); err == nil && p.hasVanished.Load() {
		err = p.tree.CheckSources()
	}
	isComplete := p.getOutcome() == session.Completed
	if err != nil || p.hasVanished.Load() && p.mayRepeat && isComplete {
		return true, err
	}
	if p.watch != nil {
		p.watch.recheckDeclared()
		if err := p.watch.redeclareRemovedFiles(func(string) bool { return true }); err != nil {
			return false, err
		}
	}
	if err = p.withdrawVanished(time.Now()); err == nil && p.watch != nil {
		err = p.watch.holdLastOutputs(p.otherHosts)
	}
	if err != nil {
		return false, err
	}
	if p.watch == nil || isComplete && p.checkRunStatus() == nil {
		p.remover.addItems(p.selectRemovable(p.savedSources)...)
		p.remover.waitUntilIdle()
	}
	return p.hasLostCopy.Load(), nil
}

// waitForStages returns once no file is being committed or removed.
func (p *pipeline) waitForStages() {
	_ = p.commits.Wait() // the commits record their own errors
	p.remover.waitUntilIdle()
}

// addTask passes one result of the compare stage to the declare stage. isWalked is as in addDirectory.
func (p *pipeline) addTask(d *declarations, t task, isWalked bool) {
	if isWalked {
		d.confirmListedCopy(t.Entry)
	}
	if !t.IsDir() {
		if d.addFile(t.RelativePath, t.hasContent()); isWalked {
			d.confirmSiblings(t.RelativePath)
			if !t.replacesOpenFile() {
				d.confirmOpenFile(t.RelativePath)
			}
			if oldPath, isRenamed := p.formerPaths[t.RelativePath]; isRenamed {
				d.confirmSiblings(oldPath)
				d.confirmOpenFile(oldPath)
			}
		}
		return
	}
	if p.watch != nil {
		p.watch.recordComparedDirectory(t)
		p.watch.repeatChmod(t)
	}
	source, _ := p.newSourceFile(t) // only a symbolic link can fail
	if d.addDirectory(t.RelativePath, source, isWalked); isWalked {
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
		d.addDirectory("", &sourceFile{path: p.root, attributes: exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o755, ModTime: time.Now()}}, true)
	} else if d.marked[""] {
		d.getDirectory("").IsComplete = true
	}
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
	for t, err := range p.compareEntries(p.walkTree(&walkErrs), rereadAllBytes) {
		if err == nil {
			err = p.planTask(t)
		}
		if err != nil {
			return err
		}
		hasFiles = hasFiles || !t.IsDir()
	}
	for _, err := range walkErrs {
		if walkErr, _ := errors.AsType[*localsource.WalkError](err); localsource.IsAbsent(err) {
			p.reportVanished(err)
		} else if p.recordError(err); p.tree.IsDirectory() {
			p.declareUnlisted(walkErr.Directory)
		}
	}
	if err := p.setExpectations(); err != nil {
		return err
	}
	if hasFiles {
		return nil // Put reports the patterns that match nothing, after these files are saved
	}
	return p.tree.CheckMatches()
}

// planTask takes one result of the compare stage.
func (p *pass) planTask(t task) error {
	if isEmptied, err := p.isEmptiedOutput(t); err != nil || isEmptied {
		return err
	} else if err := p.checkLaterFile(t); err != nil {
		return err
	}
	p.addTask(p.declarations, t, true)
	if t.isUnchanged() {
		p.recordUnchanged(t)
	} else if !t.IsDir() {
		p.tasks = append(p.tasks, t)
	}
	if p.watch != nil && p.hasRunFailed && p.watch.isUnfinishedFile(t.Entry) {
		p.declarations.addOpenFile(t.RelativePath)
	} else if t.replacesOpenFile() {
		p.replacedOpenFiles[t.RelativePath] = false
	}
	if p.watch == nil {
		return nil
	}
	return p.watch.checkRewrite(t)
}

func (p *pass) setExpectations() (err error) {
	if p.watch != nil {
		p.otherHosts, err = p.watch.listOtherHosts()
		err = cmp.Or(err, p.watch.confirmRemovedFiles(p.declarations))
		p.watch.keepUnknownNames(p.declarations, p.otherHosts)
		p.watch.setLastExpectations(p.declarations, p.hasRunFailed, len(p.otherHosts) > 0)
	}
	if p.options.Partial {
		p.declarations.addWork("").Expectation = pb.Expectation_EXPECTATION_OPEN
	}
	return err
}

func (p *pass) recordUnchanged(t task) {
	source := &sourceFile{path: p.getRemotePath(t.RelativePath), size: t.Size(), comparison: t.comparison}
	if t.Mode().IsRegular() {
		source.attributes.Type = exnode.TypeFile
		p.unchanged.add(Progress{Files: 1, TotalFiles: 1, Bytes: t.Size(), TotalBytes: t.Size()})
		if t.MayHaveWriter() {
			p.warnOfWriter(t.Entry)
		}
	}
	p.countEntry(source, t.saved.Saved)
	if !t.IsDir() {
		p.queueRemoval(t.Entry)
	}
}

// queueRemoval takes a saved source. Without a watch or a later job the run has ended, so every output is finished.
// A source that has replaced a half-written file stays until the mark is cleared: after an interruption, only a put that finds it can clear that.
func (p *pass) queueRemoval(entry *localsource.Entry) {
	switch {
	case !p.options.RemoveSource:
	case p.watch == nil && !p.options.Partial && !p.tree.HasOverlappingSources() && !p.hasReplacedOpenFile(entry.RelativePath):
		p.remover.addItems(entry)
	default:
		p.entryMutex.Lock()
		defer p.entryMutex.Unlock()
		p.savedSources = append(p.savedSources, entry)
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
	err := p.reserveTasks(p.tasks, p.unchanged, reserve)
	isRefused := p.watch != nil && connect.CodeOf(err) == connect.CodeResourceExhausted
	if isRefused {
		p.addProgress(p.unchanged)
		slices.SortStableFunc(p.tasks, func(a, b task) int { return cmp.Compare(a.Size(), b.Size()) })
	} else if err != nil {
		return err
	}
	waitForDeclarations, hasLaterDeclarations := p.startDeclarations(p.declarations), len(p.vanished)+len(p.vanishedDirectories)+len(p.replacedOpenFiles) > 0
	if err := p.checkComparedDirectories(p.declarations); err != nil {
		return err
	}
	for index, t := range p.tasks {
		if err := p.session.Err(); err != nil {
			return err
		} else if isRefused {
			if err := p.reserveTask(t); err != nil {
				return fmt.Errorf("%s: %w", t.Path, err)
			}
		}
		p.sendTask(sendRequest{task: t, parent: p.declarations.findParent(t.RelativePath)}, p.recordSent)
		p.tasks[index] = task{}
	}
	if p.watch == nil && !p.options.RemoveSource && !p.options.Partial && !hasLaterDeclarations && !p.hasVanished.Load() {
		p.expectCompletion()
	}
	_ = p.commits.Wait() // the commits record their own errors
	if err := waitForDeclarations(p.recordFile); err != nil {
		return err
	}
	return p.confirmReplacedOpenFiles()
}

// reserveTask waits for space only once the earlier files are saved, so that a refusal is about this one alone.
func (p *pass) reserveTask(t task) error {
	if p.reserveTasks([]task{t}, Progress{}, p.session.TryReserve) == nil {
		return nil
	}
	_ = p.commits.Wait() // the commits record their own errors
	return p.reserveTasks([]task{t}, Progress{}, p.session.Reserve)
}

func (p *pass) recordSent(version sentVersion, err error) {
	entry, source := version.entry, version.source
	if localsource.IsAbsent(err) {
		p.session.ReleaseReservation(source.getUnqueuedBytes())
		p.reportVanished(err)
		p.entryMutex.Lock()
		defer p.entryMutex.Unlock()
		p.vanished[entry.RelativePath] = vanishedFile{identity: entry.GetIdentity()}
		return
	}
	if p.watch != nil && p.mayRepeat && connect.CodeOf(err) == connect.CodeNotFound { // another host has renamed its directory
		p.hasVanished.Store(true)
		return
	}
	if p.recordFile(source, version.Saved, err); err != nil {
		return
	}
	if entry.Mode().IsRegular() {
		p.warnOfWriter(entry)
	}
	p.recordCommit(entry.RelativePath)
	p.queueRemoval(entry)
}

// reportVanished reports that a local entry no longer exists, which is no failure.
func (p *pass) reportVanished(err error) {
	if pathErr, hasPath := errors.AsType[*os.PathError](err); hasPath {
		p.sendNotice(fmt.Sprintf("skipped %s: it was removed or renamed during the upload", pathErr.Path))
	}
	p.hasVanished.Store(true)
}

// reportPlan reports what saveTree would do, and changes nothing.
func (p *pipeline) reportPlan() (result Result, _ error) {
	var walkErrs []error
	var sources []*localsource.Entry
	for t, err := range p.compareEntries(p.walkTree(&walkErrs), nil) {
		if err != nil {
			return result, err
		}
		if t.Mode().IsRegular() && t.saved == nil {
			result.Files, result.Bytes = result.Files+1, result.Bytes+t.Size()
			p.reportEntry(ActionSave, t.Entry, t.Size())
		}
		if p.options.RemoveSource && !t.IsDir() && (!t.Mode().IsRegular() || !t.HasWriter()) && p.passesRemovalRules(t.Entry, false) {
			sources = append(sources, t.Entry)
		}
	}
	for _, entry := range p.selectRemovable(sources) {
		p.reportEntry(ActionRemove, entry, entry.Size())
	}
	return result, errors.Join(append(walkErrs, p.tree.CheckMatches())...)
}

func (p *pipeline) reportEntry(kind string, entry *localsource.Entry, size int64) {
	p.reportAction(Action{Kind: kind, LocalPath: entry.Path, RemotePath: p.getRemotePath(entry.RelativePath), Size: size})
}
