package download

import (
	"context"
	"errors"
	"io/fs"
	"iter"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// addTree downloads the remote root as it is now. It delivers all that it can, and then fails if
// something that the filter selects is unreadable, or is unfinished and allowsUnfinished is not set.
func (e *Engine) addTree(ctx context.Context, t *treeDownload, allowsUnfinished bool) error {
	var unfinished exnode.UnfinishedError
	err := t.addAll(ctx, func(yield func(exnode.ExNode, error) bool) {
		for node, err := range e.catalog.listTree(ctx, t.remoteRoot, t.GetPatterns(), true) {
			if len(node.Tree.Unfinished) > 0 && !allowsUnfinished && t.requiresFile(node.File) {
				unfinished.AddDirectory(node.File)
			}
			if node.Unreadable {
				if t.requiresFile(node.File) {
					t.results.addError(listing.NewUnreadableError(node.File))
				}
				continue
			}
			if !yield(node, err) {
				return
			}
		}
	})
	if err == nil {
		err = e.restartSuperseded(ctx, t)
	}
	return errors.Join(err, listing.WrapUnfinished(unfinished))
}

// listForExport ends with an error at an unreadable entry, because an export has no way to record one.
func (e *Engine) listForExport(ctx context.Context, root string, unfinished *exnode.UnfinishedError) iter.Seq2[exnode.ExNode, error] {
	return func(yield func(exnode.ExNode, error) bool) {
		e.catalog.listTree(ctx, root, listing.Options{}, true)(func(node exnode.ExNode, err error) bool {
			unfinished.AddDirectory(node.File)
			if node.Unreadable {
				err = listing.NewUnreadableError(node.File)
			}
			return yield(node, err)
		})
	}
}

// getLocalMode keeps a shared, sticky directory, such as an implicitly created parent, from being writable by every user of the reader's machine.
func getLocalMode(mode fs.FileMode) fs.FileMode {
	if mode&fs.ModeSticky != 0 {
		return mode.Perm() &^ 0o022
	}
	return mode
}
