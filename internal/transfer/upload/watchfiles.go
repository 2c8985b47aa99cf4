package upload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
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
	if !w.tree.IsDirectory() {
		return nil
	}
	d := newDeclarations(w.marked)
	w.addImplicitRoot(d)
	if root, err := w.tree.Lookup(""); err == nil {
		if _, err := w.compareBatch(d, []*localsource.Entry{root}); err != nil {
			return err
		}
	}
	d.addWork("")
	return w.declareAndOpen(d)
}

func (w *watch) declareAndOpen(d *declarations) error {
	d.openDirectories()
	for _, directory := range d.ordered {
		directory.expectMore(w.options.Watch.ByAge)
	}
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
	readyByEntry := map[*localsource.Entry]localsource.Ready{}
	batch := ancestorBatch{tree: w.tree, isListed: map[string]bool{"": true}}
	for _, ready := range w.scanner.TakeReady(maxQueuedFiles - w.sender.countQueued()) {
		if batch.addAncestors(ready.RelativePath) {
			readyByEntry[ready.Entry], batch.entries = ready, append(batch.entries, ready.Entry)
		} else {
			w.scanner.Finish(ready, false, 0)
		}
	}
	tasks, err := w.compareAndDeclare(&batch)
	if err != nil {
		for _, ready := range readyByEntry {
			w.scanner.Finish(ready, false, 0)
		}
		return err
	}
	for _, t := range tasks {
		if ready, isFile := readyByEntry[t.Entry]; isFile && t.isUnchanged() {
			w.finishSavedFile(ready)
		} else if isFile {
			w.sender.addItems(queuedFile{t, ready})
		}
	}
	return nil
}

// compareAndDeclare also declares the files that are not ready yet, in each output that has a mark. If
// the watch is killed, the catalog thus knows what such an output lacks.
func (w *watch) compareAndDeclare(batch *ancestorBatch) ([]task, error) {
	d := newDeclarations(w.marked)
	tasks, err := w.compareBatch(d, batch.entries)
	if err != nil {
		return nil, err
	}
	var waitingPaths []string
	for relativePath := range w.undeclared {
		waitingPaths = append(waitingPaths, w.scanner.ListWaiting(relativePath)...)
	}
	batch.entries = nil
	waitingPaths = slices.DeleteFunc(waitingPaths, func(relativePath string) bool { return !batch.addAncestors(relativePath) })
	if _, err := w.compareBatch(d, batch.entries); err != nil {
		return nil, err
	}
	for _, relativePath := range waitingPaths {
		d.addFile(relativePath, false)
	}
	if err := w.declareAndOpen(d); err != nil {
		return nil, err
	}
	clear(w.undeclared)
	return tasks, nil
}

// compareBatch compares entries, and adds them to d.
func (w *watch) compareBatch(d *declarations, entries []*localsource.Entry) (tasks []task, _ error) {
	for t, err := range w.compareEntries(slices.Values(entries), rereadAllBytes) {
		if err == nil {
			err = w.checkLaterFile(t)
		}
		if err == nil {
			err = w.checkRewrite(t)
		}
		if err != nil {
			return nil, err
		}
		output := outputs.FindDirectoryOutput(t.RelativePath)
		if output != "" && !w.marked[output] && (!t.hasContent() || t.isMarked) {
			w.undeclared[output] = true
			w.getOpenOutput(output).isInherited = t.isMarked && w.outputs.IsInherited(output)
		}
		w.addTask(d, t, false)
		w.addReadyFile(d, t.Entry)
		tasks = append(tasks, t)
	}
	return tasks, nil
}

// ancestorBatch is a list of entries in which each directory precedes its contents.
type ancestorBatch struct {
	tree     *localsource.Tree
	entries  []*localsource.Entry
	isListed map[string]bool // by the relative path of a directory
}

// addAncestors reports false if one of them has just vanished, which the next scan finds too.
func (b *ancestorBatch) addAncestors(relativePath string) bool {
	parentPath := localsource.GetParent(relativePath)
	if !b.isListed[parentPath] && b.addAncestors(parentPath) {
		if parent, err := b.tree.Lookup(parentPath); err == nil && parent.IsDir() {
			b.entries, b.isListed[parentPath] = append(b.entries, parent), true
		}
	}
	return b.isListed[parentPath]
}

// sendQueued runs beside the scans, because queueing a large file takes as long as sending it. A file that is refused space holds up no smaller one.
func (w *watch) sendQueued(files []queuedFile) {
	for _, file := range files {
		if !w.isDraining.Load() && (file.Size() < w.refusedSize || time.Since(w.refusedAt) > refusalDelay) {
			err := w.reserveTasks([]task{file.task}, Progress{}, w.session.TryReserve)
			if err == nil {
				w.sendTask(sendRequest{task: file.task, requiresStableSource: true}, func(version sentVersion, err error) { w.recordSent(file.ready, version, err) })
				continue
			} else if connect.CodeOf(err) != connect.CodeResourceExhausted {
				w.cancel(err)
			} else if w.refusedSize, w.refusedAt = file.Size(), time.Now(); w.markReported(file.Path) && w.session.Err() == nil {
				w.sendNotice(fmt.Sprintf("%s: %v; trying again later", file.Path, err))
			}
		}
		w.addResult(func() { w.scanner.Finish(file.ready, false, refusalDelay) })
	}
}

func (w *watch) recordSent(ready localsource.Ready, version sentVersion, err error) {
	source := version.source
	if err == nil {
		w.recordFile(source, version.Saved, nil)
		if version.entry.GetIdentity() == ready.GetIdentity() {
			w.addResult(func() { w.finishSavedFile(ready) })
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
	w.addResult(func() { w.scanner.Finish(ready, false, delay) })
}

// chooseRetryDelay reports err unless it is part of a normal run.
func (w *watch) chooseRetryDelay(entry *localsource.Entry, err error) time.Duration {
	if errors.Is(err, errNoLongerSaved) {
		w.reportOnce(fmt.Errorf("%s: %w", entry.Path, err))
		return 0
	} else if isSourceConflict(err) || localsource.IsAbsent(err) || localsource.IsAbsent(entry.CheckUnchanged()) || errors.Is(err, errRunFailed) ||
		connect.CodeOf(err) == connect.CodeNotFound || w.session.Err() != nil {
		return w.options.Watch.MinAge
	}
	w.reportOnce(fmt.Errorf("%s: %w", entry.Path, err))
	return failedEntryDelay
}
