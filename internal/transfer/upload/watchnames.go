package upload

import (
	"cmp"
	"path"
	"time"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file declares the unsaved files that a watch has seen outside outputs. If the watch is killed and their sources are lost,
// or if the job deletes a directory of which a part is saved, their names keep that directory unfinished after the run.

// maxDeletionPause is the longest pause between two deletions in a directory that a job is deleting.
const maxDeletionPause = time.Second

// unsavedNames has relative paths. Below the root a file is declared when it appears, once its directory is marked. In the root,
// which is no unit and has the logs that a job keeps open, a file is declared when it is first sent.
type unsavedNames struct {
	isSeen, isDeclared map[string]bool
	undeclared         map[string]map[string]bool // by directory
	// isInherited has the files of the first scan, which an earlier attempt may have declared.
	isInherited map[string]bool
	// deletions has the declared and inherited files that have vanished, by directory.
	deletions map[string]*deletedNames
	// versions has the last version of each file below the root, and directories the directory of each such version.
	versions        map[string]fileVersion
	directories     map[fileVersion]string
	directoryInodes map[string]uint64
	// isMoved has the former paths of the directories that have moved.
	isMoved map[string]bool
}

// fileVersion survives a rename. An inode alone would not tell that from its reuse.
type fileVersion struct {
	inode     uint64
	writeTime int64
}

type deletedNames struct {
	declared, inherited []string
	deletedAt           time.Time // of any entry in or below the directory
}

func newUnsavedNames() unsavedNames {
	return unsavedNames{
		isSeen: map[string]bool{}, isDeclared: map[string]bool{}, undeclared: map[string]map[string]bool{},
		isInherited: map[string]bool{}, deletions: map[string]*deletedNames{},
		versions: map[string]fileVersion{}, directories: map[fileVersion]string{}, isMoved: map[string]bool{},
		directoryInodes: map[string]uint64{},
	}
}

// recordMove takes a new or changed entry. If that is a known file whose directory has its inode under another path, that directory has moved.
func (w *watch) recordMove(entry *localsource.Entry, isInOutput bool) {
	version, parentPath := fileVersion{entry.GetIdentity().Inode, entry.WriteTime().UnixNano()}, localsource.GetParent(entry.RelativePath)
	if entry.IsDir() {
		delete(w.names.isMoved, entry.RelativePath)
		w.names.directoryInodes[entry.RelativePath] = version.inode
		return
	}
	former, current := w.names.directories[version], parentPath
	for former != "" && former != current && w.names.directoryInodes[former] == w.names.directoryInodes[current] {
		w.names.isMoved[former] = true
		former, current = localsource.GetParent(former), localsource.GetParent(current)
	}
	if delete(w.names.directories, version); !isInOutput && parentPath != "" {
		delete(w.names.directories, w.names.versions[entry.RelativePath])
		w.names.directories[version], w.names.versions[entry.RelativePath] = parentPath, version
	}
}

// recordName takes a new or changed entry that is in no output. What the first scan finds may be saved already.
func (w *watch) recordName(entry *localsource.Entry) {
	relativePath, parentPath := entry.RelativePath, localsource.GetParent(entry.RelativePath)
	if entry.IsDir() || parentPath == "" || w.names.isSeen[relativePath] || w.isLeftToLaterStage(relativePath, nil) {
		return
	}
	if w.names.isSeen[relativePath] = true; w.isLeftToOtherShards(entry, nil) {
		return
	} else if !w.outputs.hasScanned {
		w.names.isInherited[relativePath] = true
	} else {
		if w.names.undeclared[parentPath] == nil {
			w.names.undeclared[parentPath] = map[string]bool{}
		}
		w.names.undeclared[parentPath][relativePath] = true
	}
}

func (n *unsavedNames) recordDeletion(relativePath string) {
	parentPath := localsource.GetParent(relativePath)
	deleted := cmp.Or(n.deletions[parentPath], &deletedNames{})
	if deleted.deletedAt, n.deletions[parentPath] = time.Now(), deleted; n.isDeclared[relativePath] {
		deleted.declared = append(deleted.declared, relativePath)
	} else if n.isInherited[relativePath] {
		deleted.inherited = append(deleted.inherited, relativePath)
	}
	for ancestor := localsource.GetParent(parentPath); ancestor != ""; ancestor = localsource.GetParent(ancestor) {
		if pending := n.deletions[ancestor]; pending != nil {
			pending.deletedAt = deleted.deletedAt
		}
	}
	delete(n.isInherited, relativePath)
	delete(n.isSeen, relativePath)
	delete(n.isDeclared, relativePath)
	delete(n.undeclared[parentPath], relativePath)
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

// releaseDeletions adds to w.vanished the deleted files of each directory that has had no deletion for minPause.
func (w *watch) releaseDeletions(minPause time.Duration) {
	for parentPath, deleted := range w.names.deletions {
		if time.Since(deleted.deletedAt) < minPause {
			continue
		}
		delete(w.names.deletions, parentPath)
		w.vanished = append(w.vanished, deleted.declared...)
		if len(deleted.inherited) > 0 {
			if _, err := w.tree.Lookup(parentPath); err == nil { // otherwise they stay as the earlier attempt has left them
				w.vanished = append(w.vanished, deleted.inherited...)
			}
		}
	}
}

// withdrawDeleted waits briefly, because the job may be deleting the directory too. A kill meanwhile leaves the run unfinished.
func (w *watch) withdrawDeleted() error {
	if w.releaseDeletions(maxDeletionPause); len(w.vanished) == 0 {
		return nil
	}
	return w.withdrawVanished()
}
