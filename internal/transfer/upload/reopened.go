package upload

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// A host that has taken part in finishing an output does not mark it again. So a watch that only adds files to
// that output does not wait for it. After an overwrite it does: all hosts may be writing another version.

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

// recordEmptyPartHolder takes the marks of an output of which this watch declares an empty part. Among several uploads, one may have an empty part too.
func (w *watch) recordEmptyPartHolder(output string, marks []exnode.UnfinishedMark) {
	if len(marks) > 0 && !slices.ContainsFunc(marks, func(mark exnode.UnfinishedMark) bool { return mark.Upload != marks[0].Upload }) {
		w.participantIDs[output] = []uint64{uint64(marks[0].Upload)}
	}
}

// recordParticipants takes the uploads that finish output with this one.
func (w *watch) recordParticipants(output string, uploadIDs []uint64) {
	w.participantIDs[output] = slices.Concat(w.participantIDs[output], w.omitParticipants(output, uploadIDs))
}

func (w *watch) omitParticipants(output string, uploadIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(uploadIDs), func(id uint64) bool { return slices.Contains(w.participantIDs[output], id) })
}

// selectRequiredIDs returns those of awaitedIDs that must mark output before it is closed, as of the last checkExtension.
func (w *watch) selectRequiredIDs(output string, awaitedIDs []uint64) []uint64 {
	if w.reopenedOutputs[output] == nil {
		return awaitedIDs
	}
	return w.omitParticipants(output, awaitedIDs)
}

// checkExtension reports whether output still has each file that recordReopening has seen, and otherwise forgets those.
func (w *watch) checkExtension(output string) (isOnlyExtended bool, _ error) {
	if w.reopenedOutputs[output] == nil {
		return false, nil
	}
	files, err := w.listRemoteFiles(output)
	if ignoreInaccessible(err) != nil {
		return false, err
	}
	for relativePath, content := range w.reopenedOutputs[output] {
		if files[relativePath].Type == "" || files[relativePath].Content != content {
			delete(w.reopenedOutputs, output)
			return false, nil
		}
	}
	return true, nil
}
