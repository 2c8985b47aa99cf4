package upload

import (
	"maps"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// An output that became whole during this watch has the part of each other host, or its statement that it has none. Those hosts do
// not mark it again. So a watch that only adds files waits for none of them. After an overwrite it does: all may be writing another version.

// recordReopening takes the remote files of an output that has no mark, before a write to it.
func (w *watch) recordReopening(output string, files map[string]listing.Entry) {
	delete(w.reopenedOutputs, output)
	contents := map[string]exnode.ContentID{}
	for relativePath, remote := range files {
		if remote.LinkRevision <= w.startVersion {
			return
		}
		contents[relativePath] = remote.Content
	}
	if len(contents) > 0 {
		w.reopenedOutputs[output] = contents
	}
}

// recordMergedPart is recordReopening for a directory that is renamed onto output. A first part may overwrite a file that all parts have.
func (w *watch) recordMergedPart(output string, files map[string]listing.Entry) {
	w.recordReopening(output, files)
	maps.DeleteFunc(w.reopenedOutputs[output], func(relativePath string, _ exnode.ContentID) bool {
		return w.hasLocalFile(relativePath) && !w.isFormerFile(relativePath)
	})
}

// isOnlyExtended reports whether output still has each file that recordReopening has seen.
func (w *watch) isOnlyExtended(output string) (bool, error) {
	if w.reopenedOutputs[output] == nil {
		return false, nil
	}
	files, err := w.listRemoteFiles(output)
	absent := maps.Clone(w.reopenedOutputs[output])
	maps.DeleteFunc(absent, func(relativePath string, content exnode.ContentID) bool {
		return files[relativePath].Type != "" && files[relativePath].Content == content
	})
	return len(absent) == 0, ignoreInaccessible(err)
}
