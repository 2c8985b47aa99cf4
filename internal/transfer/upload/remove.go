package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// maxConcurrentRemovals is enough for their waits to cost little. Each takes a goroutine.
const maxConcurrentRemovals = 1 << 14

var errNoLongerSaved = errors.New("its saved copy has been removed, replaced or damaged")

// removal is a source that goes or stays as a whole: a published output, or else a saved file.
type removal struct {
	file   *localsource.Entry
	output *output
	marker *localsource.Entry
	// newestWrite is that of the published version of output. isSignaled is as in passesRemovalRules.
	newestWrite time.Time
	isSignaled  bool
	entryCount  int // of its last survey
}

// keepHandler is told of each removal that fails, and of the entry that has caused that.
type keepHandler func(r removal, entry *localsource.Entry, err error)

// newRemoval takes a published output.
func (p *pipeline) newRemoval(o *output) removal {
	r := removal{output: o, marker: p.readMarker(o), newestWrite: o.newestWrite}
	r.isSignaled = p.options.Atomic || o.rule.pattern != nil && (p.watch != nil || p.outputs.isComplete(o, runGoesOn))
	return r
}

// startRemover starts the remove stage.
func (p *pipeline) startRemover(onKept keepHandler) {
	p.remover.maxBatchSize = maxConcurrentRemovals
	p.remover.processBatch = func(removals []removal) {
		if err := p.removeSources(removals, onKept); err != nil {
			p.cancel(err)
		}
	}
}

// passesRemovalRules reports false, with a notice, if a saved source must stay whatever its content. isSignaled means that the job has
// said that the entry is complete. Age alone does not tell a writer that has ended from one that pauses.
func (p *pipeline) passesRemovalRules(entry *localsource.Entry, isSignaled bool) bool {
	const undetectable = "the files whose writers cannot be detected, as on a shared file system, on overlayfs or of another user"
	if err := entry.CheckNotBehindLink(); err != nil {
		p.sendNoticeOnce(err.Error(), "kept "+err.Error())
		return false
	} else if !isSignaled && !entry.CanDetectWriters() {
		p.sendNoticeOnce(undetectable, fmt.Sprintf(`kept %s, such as %s; once their writers have ended, `+
			`remove them with "--watch --until-file ." added to the same put`, undetectable, entry.Path))
		return false
	}
	return true
}

// removeRemainders goes on with the deletions that a kill has interrupted.
func (p *pipeline) removeRemainders() error {
	var removals []removal
	for _, source := range p.remainders {
		remainder := &output{source: source, name: localsource.GetRemovedName(source)}
		removals = append(removals, removal{output: remainder, isSignaled: true})
	}
	p.remainders = nil
	return p.removeSources(removals, func(_ removal, entry *localsource.Entry, err error) { p.reportKeptRemainder(entry.Path, err) })
}

// removeArgumentRemainders is removeRemainders for the arguments themselves, whose remainders lie outside the tree. It reports
// whether each argument had one, and all of those are gone.
func (e *Engine) removeArgumentRemainders(ctx context.Context, localPaths []string, destination Destination, options Options) (areAllRemoved bool) {
	if !options.RemoveSource || options.DryRun || options.Shard.IsDivided() { // another shard may be deleting them
		return false
	}
	areAllRemoved, destination.IsDirectory, options.Watch = true, destination.IsDirectory || len(localPaths) > 1, nil
	for index, remainders := range localsource.ListRemainders(localPaths) {
		areAllRemoved = areAllRemoved && len(remainders) > 0
		for _, remainder := range remainders {
			if err := e.removeTree(ctx, remainder, destination, localsource.GetOwnName(localPaths[index]), options); err != nil {
				(&reporter{options: options}).reportKeptRemainder(remainder, err)
			}
			_, err := os.Lstat(remainder)
			areAllRemoved = areAllRemoved && localsource.IsAbsent(err)
		}
	}
	return areAllRemoved
}

// removeTree removes the directory at localPath if the destination of a source with ownName has all of it.
func (e *Engine) removeTree(ctx context.Context, localPath string, destination Destination, ownName string, options Options) error {
	root, err := e.resolveRoot(ctx, destination, ownName, true, options)
	if err != nil {
		return err
	}
	tree, err := localsource.OpenTree([]string{localPath}, options.Include, options.Exclude)
	if err != nil {
		return err
	}
	p := &pipeline{put: &put{tree: tree, remainders: []string{""}}, operation: e.newOperation(ctx, options)}
	p.leavesRootOpen = true
	_, err = p.runOnce(root, session.Options{}, p.removeRemainders)
	return err
}

func (r *reporter) reportKeptRemainder(localPath string, err error) {
	r.sendNotice(fmt.Sprintf("kept %s, which an interrupted removal has left: %v", localPath, err))
}

// removeSources relies on nothing that an earlier stage has found. It reads each entry's status and bytes again,
// compares them with the catalog and the depots again, and gets a receipt for the content that has matched.
func (p *pipeline) removeSources(removals []removal, onKept keepHandler) error {
	end, _ := p.readEnd()
	if end == runFailed {
		return nil
	}
	var running sync.WaitGroup
	defer running.Wait()
	compared := make(chan struct{})
	defer close(compared)
	surveyed := make(chan removal, len(removals))
	var current removal
	var tasks []task
	for t, err := range p.compareTasks(p.listRemovalTasks(removals, p.watch != nil && end >= runSucceeded, surveyed, onKept), rereadReplicas) {
		if err != nil {
			return err
		} else if len(tasks) == 0 {
			current = <-surveyed
		}
		if tasks = append(tasks, t); len(tasks) < current.entryCount {
			continue
		}
		r, whole := current, tasks
		running.Go(func() {
			// The removal of a hard link changes the ctime, which would fail the comparison of another link.
			if slices.ContainsFunc(whole, func(t task) bool { return !t.IsDir() && t.IsHardLinked() }) {
				<-compared
			}
			if entry, err := p.removeSource(r, whole); err != nil && !localsource.IsAbsent(err) && p.session.Err() == nil {
				onKept(r, entry, err)
			}
		})
		tasks = nil
	}
	return nil
}

// listRemovalTasks yields the current entries of each removal that may go, after it has sent that to surveyed. The
// compare stage hashes them.
func (p *pipeline) listRemovalTasks(removals []removal, hasRunSucceeded bool, surveyed chan<- removal,
	onKept keepHandler) iter.Seq[task] {
	return func(yield func(task) bool) {
		for _, r := range removals {
			tasks := p.surveyRemoval(r, onKept)
			mustStay := func(t task) bool {
				return p.watch != nil && p.watch.untilFile.isEntry(t.Entry) || !p.passesRemovalRules(t.Entry, r.isSignaled || hasRunSucceeded)
			}
			if len(tasks) == 0 || slices.ContainsFunc(tasks, mustStay) {
				continue
			}
			r.entryCount = len(tasks)
			surveyed <- r
			for _, t := range tasks {
				if !t.IsDir() {
					p.removals.candidatePaths.Store(t.RelativePath, nil)
				}
				if !yield(t) {
					return
				}
			}
		}
	}
}

// surveyRemoval returns nil if the source has vanished, or has been written since it was saved.
func (p *pipeline) surveyRemoval(r removal, onKept keepHandler) (tasks []task) {
	if r.output == nil {
		entry, err := p.tree.Lookup(r.file.RelativePath)
		if err == nil && entry.GetIdentity() == r.file.GetIdentity() {
			return []task{{Entry: entry}}
		} else if !localsource.IsAbsent(err) {
			onKept(r, r.file, cmp.Or(err, localsource.ErrChanged))
		}
		return nil
	}
	for entry, err := range p.tree.EntriesAt(r.output.source) {
		switch {
		case err != nil:
			if len(tasks) > 0 {
				onKept(r, tasks[0].Entry, err)
			}
			return nil
		case !entry.IsDir() && !r.newestWrite.IsZero() && entry.WriteTime().After(r.newestWrite):
			onKept(r, entry, localsource.ErrChanged)
			return nil
		case entry.IsSavable():
			tasks = append(tasks, r.output.newTask(entry, p.getPublishedPath(r.output)))
		}
	}
	return tasks
}

// removeSource takes all entries of r. With an error, it returns the entry that has caused it, if that is known.
func (p *pipeline) removeSource(r removal, tasks []task) (*localsource.Entry, error) {
	for _, t := range tasks {
		switch isFile := t.Mode().IsRegular(); {
		case isFile && t.HasWriter():
			return t.Entry, localsource.ErrHasWriter
		case t.saved == nil && isFile && t.CheckUnchanged() != nil:
			return t.Entry, localsource.ErrChanged
		case t.saved == nil:
			return t.Entry, errNoLongerSaved
		}
	}
	files := slices.DeleteFunc(slices.Clone(tasks), func(t task) bool { return t.IsDir() })
	err := p.commitLastChanges(tasks)
	if err == nil {
		err = p.requestReceipts(files, true)
	}
	if err == nil {
		err = p.unlinkSource(r, tasks)
	}
	if errors.Is(err, localsource.ErrHasWriter) || errors.Is(err, errRunFailed) {
		// The source stays, so its next version may replace this one. If the request fails, both are kept.
		_ = p.requestReceipts(slices.DeleteFunc(files, func(t task) bool { return t.saved.isOnlyCopy }), false)
	}
	if err != nil {
		return tasks[0].Entry, err
	}
	for _, t := range files {
		if t.Mode().IsRegular() {
			relativePath := p.getRelativePath(p.getTaskPath(t))
			p.removals.addFile(removedFile{
				relativePath: relativePath, content: t.saved.Content, linkRevision: t.remote.linkRevision,
				size: t.Size(), isExpiring: !t.saved.isPermanent,
			})
		}
		p.removals.candidatePaths.Delete(t.RelativePath)
		p.reportAction(Action{Kind: ActionRemove, LocalPath: t.Path, RemotePath: p.getTaskPath(t), Size: t.Size()})
	}
	return nil, nil
}

// commitLastChanges gives the saved copies of tasks the modes of their sources, and the retention of the upload. A watch does
// not commit the entries of an output that equals the published one, and its last pass cannot once their sources are gone.
func (p *pipeline) commitLastChanges(tasks []task) error {
	if p.watch == nil || p.hasSucceeded() {
		return nil
	}
	attemptRevision := exnode.Version(p.session.GetRunStatus().GetAttemptRevision())
	return updateEach(selectItems(tasks, func(t task) bool {
		hasRetention := t.remote.linkRevision >= attemptRevision && t.replacedPolicy != nil && t.replacedPolicy.Retention == p.options.Retention
		return t.saved.hasOtherMode || !t.saved.isPermanent && !hasRetention
	}), func(t task) error {
		source, err := p.newSourceFile(t)
		if err == nil {
			_, err = p.queueFile(source)()
		}
		return err
	})
}

// requestReceipts tells the catalog whether the saved copies of files are about to be the only ones.
func (p *pipeline) requestReceipts(files []task, isRemoved bool) error {
	return updateEach(files, func(t task) error {
		attributes, err := readAttributes(t.Entry)
		if err != nil {
			return err
		} else if isRemoved {
			attributes.SourceFingerprint = fingerprint.MarkForRemoval(t.Fingerprint())
		}
		if err = p.session.RequestReceipt(p.ctx, p.getTaskPath(t), t.saved.Content, attributes); connect.CodeOf(err) == connect.CodeAborted {
			return errNoLongerSaved
		}
		return err
	})
}

func (p *pipeline) unlinkSource(r removal, tasks []task) error {
	if _, err := p.readEnd(); err != nil {
		return err
	} else if r.marker != nil && (p.watch == nil || !p.watch.untilFile.isEntry(r.marker)) {
		if err := r.marker.RemoveMarker(); err != nil {
			return err
		}
	}
	return localsource.Remove(mapItems(tasks, func(t task) *localsource.Entry { return t.Entry }), func(index int, data io.ReaderAt) error {
		t := tasks[index]
		return p.rereadFile(t.Path, data, p.listExtents(t.saved.Content, t.Size()))
	})
}

// recordKeptSource takes the reason why a source stays at the end of the upload.
func (p *pass) recordKeptSource(_ removal, entry *localsource.Entry, err error) {
	switch {
	case errors.Is(err, errRunFailed):
	case errors.Is(err, localsource.ErrHasWriter), errors.Is(err, localsource.ErrLeased):
		p.sendNotice(fmt.Sprintf("kept %s: it is still open for writing", entry.Path))
	case errors.Is(err, localsource.ErrChanged):
		p.sendNotice(fmt.Sprintf("kept %s: it is not the version that was saved", entry.Path))
	case errors.Is(err, errNoLongerSaved) && p.mayRepeat:
		p.hasLostCopy.Store(true)
	case errors.Is(err, errNoLongerSaved):
		p.recordError(fmt.Errorf("kept %s: %w", entry.Path, err))
	default:
		p.removals.addError(fmt.Errorf("%s is saved, but cannot be removed: %w", entry.Path, err))
	}
}
