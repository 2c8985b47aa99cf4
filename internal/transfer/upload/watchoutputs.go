package upload

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// This file closes the finished outputs of a watch, and passes their sources to the remove stage.

func (w *watch) finishSavedFile(ready localsource.Ready) {
	w.scanner.Finish(ready, true, 0)
	w.hasChanged = true
	delete(w.removing, w.outputs.FindOutput(ready.RelativePath))
	if w.options.Watch.ByAge {
		w.outputs.RecordFinished(ready.RelativePath)
	}
}

// retryKeptSource has a source that the remove stage has kept compared and saved again, after which it may go.
func (w *watch) retryKeptSource(entry *localsource.Entry, err error) {
	delay := w.chooseRetryDelay(entry, err)
	w.addResult(func() { w.scanner.Retry(entry.RelativePath, delay) })
}

func (w *watch) finishOutputs() error {
	if !w.hasChanged {
		return nil
	}
	w.hasChanged = false
	if err := w.closeFinishedFiles(); err != nil {
		return err
	}
	if err := w.closeFinishedDirectories(); err != nil || !w.options.RemoveSource || w.mustDeferRemovals() {
		return err
	}
	removable := slices.DeleteFunc(w.outputs.ListRemovable(), func(output string) bool {
		return w.removing[output] || w.marked[output] || !w.confirmUnchanged(output)
	})
	for _, output := range removable {
		if w.removing[output] = w.outputs.IsFinished(output); w.removing[output] { // a check may have found a late change in its series
			if directory, err := w.tree.Lookup(output); err == nil && directory.IsDir() {
				w.emptiedOutputs[output] = directory.ReadDirectoryIdentity()
			}
			// An argument stays until the end, so that a watch that is killed can be run again.
			w.remover.addItems(slices.DeleteFunc(w.listEntriesAt(output), func(entry *localsource.Entry) bool { return entry.IsDir() || entry.IsArgument() })...)
		}
	}
	return nil
}

// confirmUnchanged reports whether all that is at and below relativePath now has been saved. The scans alone may be late in a large tree.
func (w *watch) confirmUnchanged(relativePath string) bool {
	if !w.scanner.IsSaved(relativePath) {
		return false
	}
	w.scanner.Recheck(relativePath)
	return w.scanner.IsSaved(relativePath)
}

// listEntriesAt returns nil if any entry at or below relativePath cannot be read.
func (w *watch) listEntriesAt(relativePath string) (entries []*localsource.Entry) {
	for entry, err := range w.tree.EntriesAt(relativePath) {
		if err != nil && !localsource.IsAbsent(err) {
			return nil
		} else if err == nil && entry.IsSavable() {
			entries = append(entries, entry)
		}
	}
	return entries
}

// closeFinishedDirectories compares each finished output with the catalog once more, and closes it if all of it is still there.
func (w *watch) closeFinishedDirectories() error {
	byAge := w.options.Watch.ByAge
	findUnit := outputs.FindDirectoryOutput // that is closed at once
	if byAge {
		findUnit = func(relativePath string) string { return relativePath }
	}
	isWhole := map[string]bool{}
	w.finished = map[string]bool{}
	var entries []*localsource.Entry
	for directory := range w.marked {
		if found := w.listClosableEntries(directory); len(found) > 0 {
			entries, isWhole[directory] = append(entries, found...), true
		}
	}
	d := newDeclarations(w.marked)
	for t, err := range w.compareEntries(slices.Values(entries), func([]exnode.ContentID, int64) int64 { return 0 }) {
		if err != nil {
			return err
		} else if err := w.checkLaterFile(t); err != nil {
			return err
		}
		if w.addTask(d, t, !byAge); !t.IsDir() && t.saved == nil {
			unit := findUnit(localsource.GetParent(t.RelativePath))
			isWhole[unit] = isWhole[unit] && t.hasContent()
			w.scanner.Retry(t.RelativePath, 0)
		}
	}
	if err := w.redeclareRemovedFiles(func(output string) bool { return isWhole[output] }); err != nil {
		return err
	} else if err := w.closeWholeUnits(d, isWhole, findUnit); err != nil {
		return err
	}
	w.reportUnaccounted(func(output string) bool { return isWhole[output] })
	maps.DeleteFunc(w.marked, func(directory string, _ bool) bool { return isWhole[findUnit(directory)] })
	maps.DeleteFunc(w.openOutputs, func(directory string, _ *openOutput) bool { return isWhole[directory] })
	return nil
}

// closeWholeUnits sends d, and closes the directories of each unit that is whole, unless another host may add to it.
func (w *watch) closeWholeUnits(d *declarations, isWhole map[string]bool, findUnit func(relativePath string) string) (err error) {
	var hosts []*pb.UploadInfo
	if len(isWhole) > 0 {
		if hosts, err = w.listOtherHosts(); err != nil {
			return err
		}
	}
	w.keepUnknownNames(d, hosts)
	for directory := range w.marked {
		if isWhole[findUnit(directory)] && len(hosts) == 0 {
			d.getDirectory(directory).Expectation = pb.Expectation_EXPECTATION_CLOSED
		}
	}
	err = w.startDeclarations(d)(w.recordDirectory)
	for output := range isWhole {
		if err == nil && isWhole[output] && len(hosts) > 0 {
			err = w.holdOutput(output, w.selectAwaitedIDs(output, hosts))
		}
	}
	return err
}

// listClosableEntries returns what must be compared before a marked directory is closed, or nil if it stays open.
func (w *watch) listClosableEntries(directory string) []*localsource.Entry {
	byAge := w.options.Watch.ByAge
	switch w.finished[directory] = !byAge && w.outputs.IsFinished(directory); {
	case w.finished[directory] && w.mayBeInDeletion(directory):
		w.hasChanged = true
	case w.finished[directory] && w.confirmUnchanged(directory):
		return w.listEntriesAt(directory)
	case byAge && directory != "" && w.scanner.IsSaved(directory):
		// Its files were finished one by one. Comparing them all after each would take quadratic time.
		if entry, err := w.tree.Lookup(directory); err == nil {
			return []*localsource.Entry{entry}
		}
	}
	return nil
}

// mayBeInDeletion reports whether a file has vanished from an output so recently that the others may follow.
func (w *watch) mayBeInDeletion(output string) bool {
	return time.Since(w.getOpenOutput(output).lastDeletionAt) < max(w.options.Watch.MinAge, withdrawalDelay)
}
