package upload

import (
	"path"
	"time"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file declares the unsaved files that a watch has seen outside outputs. If the watch is killed and their sources are lost,
// or if the job deletes a directory of which a part is saved, their names keep that directory unfinished after the run.

// unsavedNames has relative paths. Below the root a file is declared when it appears, once its directory is marked. In the root,
// which is no unit and has the logs that a job keeps open, a file is declared when it is first sent.
type unsavedNames struct {
	isSeen, isDeclared map[string]bool
	undeclared         map[string]map[string]bool // by directory
	deletions          []deletedName              // of declared files, oldest first
}

type deletedName struct {
	relativePath string
	deletedAt    time.Time
}

func newUnsavedNames() unsavedNames {
	return unsavedNames{isSeen: map[string]bool{}, isDeclared: map[string]bool{}, undeclared: map[string]map[string]bool{}}
}

// recordName takes a new or changed entry that is in no output. What the first scan finds may be saved already.
func (w *watch) recordName(entry *localsource.Entry) {
	relativePath, parentPath := entry.RelativePath, localsource.GetParent(entry.RelativePath)
	if entry.IsDir() || parentPath == "" || w.names.isSeen[relativePath] || w.isLeftToLaterStage(relativePath, nil) {
		return
	}
	if w.names.isSeen[relativePath] = true; w.outputs.hasScanned && !w.isLeftToOtherShards(entry, nil) {
		if w.names.undeclared[parentPath] == nil {
			w.names.undeclared[parentPath] = map[string]bool{}
		}
		w.names.undeclared[parentPath][relativePath] = true
	}
}

func (n *unsavedNames) recordDeletion(relativePath string) {
	if n.isDeclared[relativePath] {
		n.deletions = append(n.deletions, deletedName{relativePath, time.Now()})
	}
	delete(n.isSeen, relativePath)
	delete(n.isDeclared, relativePath)
	delete(n.undeclared[localsource.GetParent(relativePath)], relativePath)
	delete(n.undeclared, relativePath)
}

// declareUnsaved follows addTask for each of tasks.
func (w *watch) declareUnsaved(d *declarations, tasks []task) {
	declareFile := func(relativePath string) {
		w.names.isDeclared[relativePath] = true
		d.declareNames(localsource.GetParent(relativePath), path.Base(relativePath))
	}
	for _, t := range tasks {
		parentPath := localsource.GetParent(t.RelativePath)
		switch delete(w.names.undeclared[parentPath], t.RelativePath); {
		case t.IsDir() || t.output != nil || t.RelativePath == "" || w.isSending[w.getTaskPath(t)]:
		case t.hasContent():
			delete(w.names.isDeclared, t.RelativePath)
		case parentPath != "" || t.remote.entryCount == 0:
			declareFile(t.RelativePath)
		}
	}
	for parentPath, relativePaths := range w.names.undeclared {
		if w.marked[parentPath] || d.byPath[parentPath] != nil && d.byPath[parentPath].hasWork {
			for relativePath := range relativePaths {
				declareFile(relativePath)
			}
			delete(w.names.undeclared, parentPath)
		}
	}
}

// releaseDeletions adds to w.vanished the files that were deleted at least minAge ago.
func (w *watch) releaseDeletions(minAge time.Duration) {
	for ; len(w.names.deletions) > 0 && time.Since(w.names.deletions[0].deletedAt) >= minAge; w.names.deletions = w.names.deletions[1:] {
		w.vanished = append(w.vanished, w.names.deletions[0].relativePath)
	}
}

// withdrawDeleted waits for the minimum age, because the job may be deleting the directory too.
func (w *watch) withdrawDeleted() error {
	if w.releaseDeletions(w.outputs.minAge); len(w.vanished) == 0 {
		return nil
	}
	return w.withdrawVanished()
}
