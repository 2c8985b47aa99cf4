package upload

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// maxPassCount bounds the passes over a tree in which entries keep vanishing.
const maxPassCount = 3

// passOptions adapt the passes over a whole tree to their caller.
type passOptions struct {
	marked map[string]bool // as in declarations
	// withdrawnPaths are relative paths that the upload has declared, and that may no longer exist.
	withdrawnPaths []string
	// setExpectations, if set, says in which directories more is to come.
	setExpectations func(*declarations)
	// onSaved, if set, receives each file and symbolic link that is saved, from any goroutine.
	onSaved func(*localsource.Entry)
	// isLast means that the upload completes if the pass succeeds, and sends nothing afterwards.
	isLast bool
}

// pass takes every entry of one walk through the stages.
type pass struct {
	*pipeline
	passOptions
	declarations *declarations
	tasks        []task // the files and symbolic links that need a commit
	unchanged    Progress

	vanishedMutex sync.Mutex
	hasVanished   bool
	vanishedPaths []string
}

// saveTree saves all that the tree has now, and makes the result count exactly that.
func (p *pipeline) saveTree(options passOptions) error {
	// An entry that has vanished may have been renamed, as a checkpoint is once it is complete.
	for passCount := 1; ; passCount++ {
		p.remover.waitUntilIdle()
		p.resetResults(p.removals.getTotals())
		current := &pass{pipeline: p, passOptions: options, declarations: newDeclarations(options.marked)}
		if err := current.planTree(); err != nil {
			return err
		} else if err := current.sendPlan(); err != nil || !current.hasVanished {
			return err
		} else if err := p.tree.CheckSources(); err != nil {
			return err
		}
		if options.withdrawnPaths = current.vanishedPaths; passCount == maxPassCount || p.getOutcome() != session.Completed {
			return p.withdrawFiles(options.marked, options.withdrawnPaths)
		} else if err := p.repeatEarlierRenames(); err != nil {
			return err
		}
	}
}

func (p *pipeline) withdrawFiles(marked map[string]bool, relativePaths []string) error {
	withdrawals := newDeclarations(marked)
	for _, relativePath := range relativePaths {
		withdrawals.withdrawFile(relativePath)
	}
	return p.startDeclarations(withdrawals)(p.recordFile)
}

// addTask passes one result of the compare stage to the declare stage. isWalked is as in addDirectory.
func (p *pipeline) addTask(d *declarations, t task, isWalked bool) {
	if !t.IsDir() {
		d.addFile(t.RelativePath, t.saved != nil)
		return
	}
	source, _ := p.newSourceFile(t) // only a symbolic link can fail
	d.addDirectory(t.RelativePath, source, isWalked)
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

// planTree scans and compares the whole tree. It fails if an include pattern matches nothing.
func (p *pass) planTree() error {
	p.addImplicitRoot(p.declarations)
	var walkErrs []error
	for t, err := range p.compareEntries(p.walkTree(&walkErrs), p.takeRereadBytes) {
		if err != nil {
			return err
		}
		p.addTask(p.declarations, t, true)
		if t.isUnchanged() {
			p.recordUnchanged(t)
		} else if !t.IsDir() {
			p.tasks = append(p.tasks, t)
		}
	}
	for _, err := range walkErrs {
		if walkErr, _ := errors.AsType[*localsource.WalkError](err); localsource.IsAbsent(err) {
			p.recordVanished("", err)
		} else if p.recordError(err); p.tree.IsDirectory() {
			p.declarations.addWork(walkErr.Directory).HasUnknownNames = true
		}
	}
	for _, relativePath := range p.withdrawnPaths {
		p.declarations.withdrawFile(relativePath)
	}
	if p.setExpectations != nil {
		p.setExpectations(p.declarations)
	}
	if p.options.Partial {
		p.declarations.addWork("").Expectation = pb.Expectation_EXPECTATION_OPEN
	}
	return p.tree.CheckMatches()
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
	if p.onSaved != nil && !t.IsDir() {
		p.onSaved(t.Entry)
	}
}

func (p *pass) warnOfWriter(entry *localsource.Entry) {
	if entry.HasWriter() {
		p.sendNotice(fmt.Sprintf("%s is still open for writing, so the saved version may be incomplete", entry.Path))
	}
}

// sendPlan reserves space for all tasks, so that an upload that cannot fit leaves no trace. It then declares and sends them.
func (p *pass) sendPlan() error {
	if err := p.reserveTasks(p.tasks, p.unchanged); err != nil {
		return err
	}
	waitForDeclarations := p.startDeclarations(p.declarations)
	for index, t := range p.tasks {
		if err := p.session.Err(); err != nil {
			return err
		}
		p.sendTask(sendRequest{task: t, parent: p.declarations.findParent(t.RelativePath)}, p.recordSent)
		p.tasks[index] = task{}
	}
	p.vanishedMutex.Lock()
	if p.isLast && !p.hasVanished {
		p.expectCompletion()
	}
	p.vanishedMutex.Unlock()
	_ = p.commits.Wait() // the commits record their own errors
	return waitForDeclarations(p.recordFile)
}

func (p *pass) recordSent(version sentVersion, err error) {
	entry, source := version.entry, version.source
	if localsource.IsAbsent(err) {
		p.session.ReleaseReservation(source.getUnqueuedBytes())
		p.recordVanished(entry.RelativePath, err)
		return
	}
	if p.recordFile(source, version.Saved, err); err != nil {
		return
	}
	if entry.Mode().IsRegular() {
		p.warnOfWriter(entry)
	}
	if p.onSaved != nil {
		p.onSaved(entry)
	}
}

// recordVanished records that a local entry no longer exists, which is no failure. relativePath is empty unless it has been declared.
func (p *pass) recordVanished(relativePath string, err error) {
	if pathErr, hasPath := errors.AsType[*os.PathError](err); hasPath {
		p.sendNotice(fmt.Sprintf("skipped %s: it was removed or renamed during the upload", pathErr.Path))
	}
	p.vanishedMutex.Lock()
	defer p.vanishedMutex.Unlock()
	p.hasVanished, p.vanishedPaths = true, append(p.vanishedPaths, relativePath)
}

// reportPlan reports what saveAndRemoveTree would do, and changes nothing.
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
		if p.options.RemoveSource && !t.IsDir() && (!t.Mode().IsRegular() || !t.HasWriter()) {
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
