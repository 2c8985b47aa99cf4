package upload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file takes the files that a watch finds quiet through the compare, declare and send stages.

const (
	// failedEntryDelay is the wait before an unchanged entry that could not be saved is tried again.
	failedEntryDelay = 30 * time.Second
	// refusalDelay is the wait before the cluster is asked again for as much space as it has refused.
	refusalDelay = 2 * time.Second
	// maxQueuedFiles bounds the files that wait for the send stage. The scan goes on meanwhile.
	maxQueuedFiles = 1 << 15
)

// queuedFile is a declared file that waits for the send stage.
type queuedFile struct {
	task
	ready localsource.Ready
}

// openRootDirectory declares that more is to come.
func (w *watch) openRootDirectory() error {
	if !w.tree.IsDirectory() || w.hasSucceeded() {
		return nil
	}
	d, err := w.declareDirectories(nil)
	if err != nil {
		return err
	}
	d.addWork("")
	d.openDirectories()
	return w.startDeclarations(d)(w.recordDirectory)
}

// recordDirectory takes a result of the declare stage. Only the end of a watch can fail it.
func (w *watch) recordDirectory(source *sourceFile, saved session.Saved, err error) {
	if err != nil {
		w.reportOnce(fmt.Errorf("%s: %w", source.path, err))
	} else {
		w.recordFile(source, saved, nil)
	}
}

func (w *watch) saveReadyFiles() error {
	readyByEntry, batch := map[*localsource.Entry]localsource.Ready{}, newAncestorBatch(w.tree)
	readyFiles := w.scanner.TakeReady(maxQueuedFiles - w.sender.countQueued())
	if w.outputs.hasParts { // the catalog takes the order of staging for that of writing
		slices.SortStableFunc(readyFiles, func(a, b localsource.Ready) int { return a.WriteTime().Compare(b.WriteTime()) })
	}
	for _, ready := range readyFiles {
		if o, isMarker := w.outputs.findOutput(ready.RelativePath, false); isMarker || w.isLeftToLaterStage(ready.RelativePath, o) ||
			w.isLeftToOtherShards(ready.Entry, o) {
			w.scanner.Finish(ready, true, 0)
		} else if w.isBlocked(o) || !batch.addAncestors(ready.RelativePath) {
			w.scanner.Finish(ready, false, 0)
		} else {
			readyByEntry[ready.Entry], batch.tasks = ready, append(batch.tasks, task{Entry: ready.Entry})
		}
	}
	tasks, err := w.compareBatch(batch.tasks)
	d := newDeclarations(w.marked)
	for _, t := range tasks {
		if w.addTask(d, t, false); t.output != nil {
			err = cmp.Or(err, w.discardOtherType(t))
		}
	}
	if err == nil { // the bytes travel while the declarations are applied
		w.declareUnsaved(d, tasks)
		d.openDirectories()
		waitForDeclarations := w.startDeclarations(d)
		var files []queuedFile
		for _, t := range tasks {
			if ready, isFile := readyByEntry[t.Entry]; isFile && !t.isUnchanged() && w.assignShare(&t) {
				delete(readyByEntry, t.Entry)
				t.declaration, t.requiresStableSource = d.last, true
				files = append(files, queuedFile{t, ready})
			}
		}
		w.sender.addItems(slices.DeleteFunc(files, func(file queuedFile) bool { return !w.beginFile(file) })...)
		err = waitForDeclarations(w.recordDirectory)
	}
	for _, ready := range readyByEntry {
		w.scanner.Finish(ready, err == nil, 0)
	}
	return err
}

// isLeftToLaterStage takes a file of o, which may be nil. The last pass saves a temporary name that has no final one and a leftover
// part, if they still exist. The publish stage compares the files of a part that is sealed.
func (w *watch) isLeftToLaterStage(relativePath string, o *output) bool {
	if o == nil {
		return relativePath != "" && temporaryPattern.MatchString(relativePath)
	}
	_, isSealed := w.sealedPaths[o.name]
	return hasTemporaryName(o.name) || hasTemporaryParent(o.name) || (isSealed || w.outputs.isLeftover(o)) && !o.mustStage && !o.needsReplicas
}

// isLeftToOtherShards takes a file of o, which may be nil.
func (w *watch) isLeftToOtherShards(entry *localsource.Entry, o *output) bool {
	if o == nil {
		return !w.hasShare(task{Entry: entry})
	}
	return !w.hasShare(o.newTask(entry, w.getPublishedPath(o)))
}

// isBlocked reports whether the staged path of o is in use. A temporary name leaves it to an unpublished output with the final name.
func (w *watch) isBlocked(o *output) bool {
	if o == nil {
		return false
	}
	final := w.outputs.bySource[o.name]
	return w.isSealing[o.name] || final != o && w.byState[outputUnsealed][final] &&
		(!final.isCompared || w.outputs.isComplete(final, runGoesOn))
}

// compareBatch omits the files of outputs that equal the published ones, since those may need no new version. Those that
// lack replicas are sent again at their published paths.
func (w *watch) compareBatch(batch []task) ([]task, error) {
	var ordinary, published, staged []task
	for _, t := range batch {
		if o, _ := w.outputs.findOutput(t.RelativePath, t.IsDir()); o == nil {
			ordinary = append(ordinary, t)
		} else {
			published = append(published, o.newTask(t.Entry, w.getPublishedPath(o)))
			staged = append(staged, o.newTask(t.Entry, w.session.GetStagedPath(w.getPublishedPath(o))))
		}
	}
	var comparisons errgroup.Group
	if w.isSharded() { // in this order, an output that its owner publishes meanwhile is found at one of its two paths
		comparisons.SetLimit(1)
	}
	for index, tasks := range []*[]task{&ordinary, &staged, &published} {
		comparisons.Go(func() (err error) {
			*tasks, err = w.compareAll(*tasks, []replicaCheck{rereadReplicas, skipReplicas, skipReplicas}[index])
			return err
		})
	}
	if err := comparisons.Wait(); err != nil {
		return nil, err
	}
	for _, t := range ordinary {
		if source, isPublished := w.findPublishedSource(t); isPublished && w.outputs.bySource[source] == nil {
			w.outputs.addOutput(source, source, endRule, "")
			return w.compareBatch(batch)
		}
	}
	damaged, err := w.compareAll(selectItems(published, func(t task) bool { return t.output.needsReplicas && !t.IsDir() }), rereadReplicas)
	if err != nil {
		return nil, err
	}
	ordinary = append(ordinary, selectItems(damaged, func(t task) bool { return t.sameContent != 0 && !t.output.mustStage })...)
	var changed []task
	hasNewFile := map[*output]bool{}
	for index, t := range published {
		if t.IsDir() || !t.hasContent() || t.output.mustStage {
			changed = append(changed, staged[index])
			hasNewFile[t.output] = hasNewFile[t.output] || !t.IsDir()
		}
	}
	return append(ordinary, slices.DeleteFunc(changed, func(t task) bool { return !hasNewFile[t.output] })...), nil
}

// ancestorBatch is a list of tasks in which each directory precedes its contents.
type ancestorBatch struct {
	tree     *localsource.Tree
	tasks    []task
	isListed map[string]bool // by the relative path of a directory
}

func newAncestorBatch(tree *localsource.Tree) *ancestorBatch {
	return &ancestorBatch{tree: tree, isListed: map[string]bool{"": true}}
}

// addAncestors reports false if one of them has just vanished, which the next scan finds too.
func (b *ancestorBatch) addAncestors(relativePath string) bool {
	parentPath := localsource.GetParent(relativePath)
	if !b.isListed[parentPath] && b.addAncestors(parentPath) {
		if parent, err := b.tree.Lookup(parentPath); err == nil && parent.IsDir() {
			b.tasks, b.isListed[parentPath] = append(b.tasks, task{Entry: parent}), true
		}
	}
	return b.isListed[parentPath]
}

// beginFile reports whether to pass a file to the send stage, which may still have an earlier version of it.
func (w *watch) beginFile(file queuedFile) bool {
	remotePath := w.getTaskPath(file.task)
	if w.isSending[remotePath] {
		w.scanner.Finish(file.ready, false, 0)
		return false
	} else if w.isSending[remotePath] = true; file.output != nil {
		w.sendCounts[file.output.name]++
	}
	return true
}

// finishFile takes the result of the send stage. delay is that of the next attempt.
func (w *watch) finishFile(file queuedFile, isSaved bool, delay time.Duration) {
	remotePath := w.getTaskPath(file.task)
	w.addResult(func() {
		if w.scanner.Finish(file.ready, isSaved, delay); isSaved {
			delete(w.names.isDeclared, file.RelativePath)
		}
		if delete(w.isSending, remotePath); file.output != nil {
			if w.sendCounts[file.output.name]--; w.sendCounts[file.output.name] == 0 {
				delete(w.sendCounts, file.output.name)
			}
		}
	})
}

// sendQueued runs beside the scans, because queueing a large file takes as long as sending it. A file that is refused space holds up no smaller one.
func (w *watch) sendQueued(files []queuedFile) {
	var byteCount int64
	for _, file := range files {
		byteCount += file.getSentSize()
	}
	// One request then serves all files, which would otherwise each wait for their own at the start of a run.
	if time.Since(w.refusedAt) > refusalDelay && !w.isDraining.Load() && w.session.TryReserve(w.ctx, byteCount) == nil {
		w.session.ReleaseReservation(byteCount)
	}
	for _, file := range files {
		if !w.isDraining.Load() && (file.Size() < w.refusedSize || time.Since(w.refusedAt) > refusalDelay) {
			err := w.resumePiece(&file.task)
			if err == nil {
				err = w.reserveTasks([]task{file.task}, Progress{}, w.session.TryReserve)
			}
			if err == nil {
				w.sendTask(file.task, func(version sentVersion, err error) { w.recordSent(file, version, err) })
				continue
			}
			if connect.CodeOf(err) != connect.CodeResourceExhausted {
				w.cancel(err)
			} else {
				w.refusedSize, w.refusedAt = file.Size(), time.Now()
				w.reportRetry(file.Path, fmt.Errorf("%s: %w", file.Path, err))
			}
		}
		w.finishFile(file, false, refusalDelay)
	}
}

func (w *watch) recordSent(file queuedFile, version sentVersion, err error) {
	ready, source := file.ready, version.source
	if err == nil {
		w.recordFile(source, version.Saved, nil)
		if version.entry.GetIdentity() == ready.GetIdentity() {
			w.finishFile(file, true, 0)
			return
		}
		err = localsource.ErrChanged // a resumed version was saved
	} else if ready.Mode().IsRegular() {
		w.addProgress(Progress{TotalFiles: -1, TotalBytes: -source.size, Bytes: -source.countedBytes.Load()})
		w.session.ReleaseReservation(source.getUnqueuedBytes())
		if isOutage(err) {
			w.cancel(err) // the next session resumes the file
		} else if discardErr := w.session.DiscardPendingFile(w.ctx, source.path); discardErr != nil {
			w.cancel(discardErr)
		}
	}
	delay := w.chooseRetryDelay(ready.Entry, err)
	if file.output != nil && isSourceConflict(err) { // its signal may have been given, and the scanner restarts the age of a changed file
		delay = 0
	}
	w.finishFile(file, false, delay)
}

// chooseRetryDelay reports err unless it is part of a normal run.
func (w *watch) chooseRetryDelay(entry *localsource.Entry, err error) time.Duration {
	if errors.Is(err, errNoLongerSaved) {
		w.reportOnce(fmt.Errorf("%s: %w", entry.Path, err))
		return refusalDelay
	} else if isSourceConflict(err) || localsource.IsAbsent(err) || localsource.IsAbsent(entry.CheckUnchanged()) || errors.Is(err, errRunFailed) ||
		connect.CodeOf(err) == connect.CodeNotFound || w.session.Err() != nil {
		return w.options.Watch.MinAge
	}
	w.reportOnce(fmt.Errorf("%s: %w", entry.Path, err))
	return failedEntryDelay
}
