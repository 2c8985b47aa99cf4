package download

import (
	"context"
	"errors"
	"io/fs"
	"iter"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// addTree downloads the entries of a listing or of a portable exNode. It delivers all that it can, and then
// fails if something that the filter selects is unreadable, or is unfinished without Options.Partial.
func (e *Engine) addTree(ctx context.Context, t *treeDownload, nodes iter.Seq2[exnode.ExNode, error]) error {
	for node, err := range t.separateFormerVersions(nodes) {
		if err = errors.Join(err, ctx.Err()); err == nil && !node.Unreadable {
			err = t.openDestination(node.File)
		}
		t.recordMarks(node.File)
		switch {
		case err != nil:
			return errors.Join(err, listing.WrapUnfinished(t.unfinished))
		case !node.Unreadable:
			t.addEntry(ctx, node)
		case t.requiresFile(node.File):
			t.results.addError(listing.NewUnreadableError(node.File))
		}
	}
	err := e.restartReplaced(ctx, t)
	return errors.Join(err, listing.WrapUnfinished(t.unfinished))
}

// recordMarks makes the download fail if file is an unfinished directory that it requires.
func (t *treeDownload) recordMarks(file exnode.File) {
	if len(file.Tree.Unfinished) > 0 && !t.options.Partial && t.requiresFile(file) {
		t.unfinished.AddDirectory(file)
	}
}

// getLocalMode keeps a shared, sticky directory, such as an implicitly created parent, from being writable by every user of the reader's machine.
func getLocalMode(mode fs.FileMode) fs.FileMode {
	if mode&fs.ModeSticky != 0 {
		return mode.Perm() &^ 0o022
	}
	return mode
}
