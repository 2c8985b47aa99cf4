package upload

import (
	"fmt"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// isEmptiedOutput reports whether a directory is only what the removal of sources has left of one that is no longer in the cluster.
// Saving it would bring that back as empty and whole. Calls come in the order of a walk.
func (p *pass) isEmptiedOutput(t task) bool {
	if !p.options.RemoveSource || !t.IsDir() || t.saved != nil || t.RelativePath == "" || p.watch == nil {
		return false
	} else if p.emptied[localsource.GetParent(t.RelativePath)] {
		p.emptied[t.RelativePath] = true
		return true
	}
	var last *localsource.Entry // it has no subdirectory
	for entry, err := range p.tree.EntriesAt(t.RelativePath) {
		if last = entry; err != nil || !entry.IsDir() {
			return false
		}
	}
	// The log lacks the removals of an earlier job.
	if p.removals.hasFileBelow(t.RelativePath) || last != nil && outputs.FindDirectoryOutput(t.RelativePath) == t.RelativePath && last.IsModifiedSinceCreation() {
		p.emptied[t.RelativePath] = true
		p.sendNotice(fmt.Sprintf("skipped %s: its files were deleted, and %s does not exist", t.Path, p.getRemotePath(t.RelativePath)))
	}
	return p.emptied[t.RelativePath]
}
