package download

import (
	"context"
	"errors"
	"io/fs"
	"iter"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// isRequired reports whether the download is incomplete without the content of file, or the listing of a directory.
func (t *treeDownload) isRequired(file exnode.File) bool {
	if file.Type == exnode.TypeDirectory {
		return file.Path == t.remoteRoot || t.filter.MayContainSelected(t.getLocalName(file.Path))
	}
	return t.isSelected(file)
}

// addTree downloads the remote root as it is now. It delivers all that it can, and then fails if
// something that the filter selects is unreadable, or is unfinished and allowsUnfinished is not set.
func (e *Engine) addTree(ctx context.Context, t *treeDownload, allowsUnfinished bool) error {
	var unfinished exnode.UnfinishedError
	err := t.addAll(ctx, func(yield func(exnode.ExNode, error) bool) {
		for node, err := range e.catalog.listTree(ctx, t.remoteRoot, t.selectListing(true)) {
			if len(node.Tree.Unfinished) > 0 && !allowsUnfinished && t.isRequired(node.File) {
				unfinished.AddDirectory(node.File)
			}
			switch {
			case node.Unreadable && node.Path == t.remoteRoot:
				err = listing.NewUnreadableError(node.File)
			case node.Unreadable:
				if t.isRequired(node.File) {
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
		e.catalog.listTree(ctx, root, listing.Options{IncludeExtents: true})(func(node exnode.ExNode, err error) bool {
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

// selectListing has the manager leave out what the filter cannot select. Beside includes it sends
// no excludes, because the filter must also see an include's matches that are then excluded.
func (t *treeDownload) selectListing(includeExtents bool) listing.Options {
	arguments := t.filter.Arguments
	selection := listing.Options{IncludeExtents: includeExtents, Include: arguments.Includes, PatternRoots: arguments.RootPaths}
	if len(selection.Include) == 0 {
		selection.Exclude = arguments.Excludes
	}
	return selection
}
