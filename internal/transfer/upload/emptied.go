package upload

import (
	"fmt"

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
	if !p.removals.hasFileBelow(t.RelativePath) { // the log lacks the removals of an earlier job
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
		if _, err := w.tree.Lookup(output); localsource.IsAbsent(err) && identity.IsUnique() {
			oldPaths[identity] = output
		}
	}
	if len(oldPaths) == 0 {
		return nil
	}
	for entry, err := range w.tree.Entries() {
		if err != nil || !entry.IsDir() {
			continue
		} else if oldPath, isMoved := oldPaths[entry.ReadDirectoryIdentity()]; isMoved {
			w.renames = append(w.renames, localsource.Rename{OldPath: oldPath, NewPath: entry.RelativePath})
		}
	}
	clear(w.goneEmptiedOutputs)
	return w.repeatRenames()
}
