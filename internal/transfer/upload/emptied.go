package upload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// isEmptiedOutput reports whether a directory is only what the removal of sources has left of one that is no longer in the cluster.
// Saving it would bring that back as empty and whole. Calls come in the order of a walk.
func (p *pass) isEmptiedOutput(t task) (bool, error) {
	if !p.options.RemoveSource || !t.IsDir() || t.saved != nil || t.RelativePath == "" || p.watch == nil {
		return false, nil
	} else if p.emptied[localsource.GetParent(t.RelativePath)] {
		p.emptied[t.RelativePath] = true
		return true, nil
	}
	var last *localsource.Entry // it has no subdirectory
	for entry, err := range p.tree.EntriesAt(t.RelativePath) {
		if last = entry; err != nil || !entry.IsDir() {
			return false, nil //nolint:nilerr // the walk reports it
		}
	}
	if !p.removals.hasFileBelow(t.RelativePath) && !p.watch.goneIdentities[t.ReadDirectoryIdentity()] { // the log lacks the removals of an earlier job
		if last == nil || outputs.FindDirectoryOutput(t.RelativePath) != t.RelativePath || !last.IsModifiedSinceCreation() {
			return false, nil
		}
		page, err := p.reader.Files.StatBatch(p.ctx, &pb.StatBatchRequest{Paths: [][]byte{[]byte(p.getRemotePath(t.RelativePath))}, IncludeTombstones: true})
		if len(page.GetTombstonePaths()) == 0 {
			return false, ignoreInaccessible(err)
		}
	}
	p.emptied[t.RelativePath] = true
	p.sendNotice(fmt.Sprintf("skipped %s: its files were deleted, and %s does not exist", t.Path, p.getRemotePath(t.RelativePath)))
	return true, nil
}

// repeatMovesOfEmptiedOutputs precedes the last pass. The scans infer a rename from files, of which such an output has none left.
func (w *watch) repeatMovesOfEmptiedOutputs() error {
	oldPaths := map[localsource.DirectoryIdentity]string{}
	for output, identity := range w.goneEmptiedOutputs {
		if identity.IsUnique() && !w.hasDirectoryIdentity(output, identity) {
			oldPaths[identity] = output
		}
	}
	if len(oldPaths) == 0 {
		return nil
	}
	newPaths := map[string]string{} // by old path
	for entry, err := range w.tree.Entries() {
		if err != nil || !entry.IsDir() {
			continue
		} else if oldPath, isMoved := oldPaths[entry.ReadDirectoryIdentity()]; isMoved {
			newPaths[oldPath] = entry.RelativePath
		}
	}
	for removedContents := w.removals.getLastContents(); len(newPaths) > 0; {
		if err := w.repeatLateMove(slices.Min(slices.Collect(maps.Keys(newPaths))), newPaths, removedContents); err != nil {
			return err
		}
	}
	clear(w.goneEmptiedOutputs)
	return nil
}

// repeatLateMove takes oldPath out of newPaths, and first repeats the move that has vacated its new path.
// It skips a move onto remote files, which may have been saved after the local move, and one of files that this watch has not removed.
func (w *watch) repeatLateMove(oldPath string, newPaths map[string]string, removedContents map[string]exnode.ContentID) error {
	newPath, isPending := newPaths[oldPath]
	if !isPending {
		return nil
	}
	delete(newPaths, oldPath)
	if err := w.repeatLateMove(newPath, newPaths, removedContents); err != nil {
		return err
	}
	oldFiles, oldErr := w.listRemoteFiles(oldPath)
	newFiles, newErr := w.listRemoteFiles(newPath)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return ignoreInaccessible(err)
	} else if len(newFiles) > 0 || containsPath(oldFiles, func(relativePath string) bool {
		return oldFiles[relativePath].Content != removedContents[relativePath] && !numberedNamePattern.MatchString(relativePath)
	}) {
		w.sendNotice(fmt.Sprintf("%s stays, although its source was renamed: it or %s has other files", w.getRemotePath(oldPath), w.getRemotePath(newPath)))
		return nil
	}
	w.emptiedOutputs[newPath] = w.goneEmptiedOutputs[oldPath]
	return w.repeatRename(localsource.Rename{OldPath: oldPath, NewPath: newPath}, false)
}
