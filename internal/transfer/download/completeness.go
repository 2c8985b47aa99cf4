package download

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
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

// restartReplaced downloads the new content of files that were replaced after they were listed.
func (e *Engine) restartReplaced(ctx context.Context, t *treeDownload) error {
	for restartCount := 0; ; restartCount++ {
		t.jobs.Wait()
		paths := t.results.takeReplaced()
		if len(paths) == 0 {
			return nil
		}
		for _, path := range paths {
			switch entry, err := t.findReplacement(ctx, path); {
			case connect.CodeOf(err) == connect.CodeNotFound:
				t.results.addError(fmt.Errorf("a file was removed during the download: %w", err))
			case connect.CodeOf(err) == connect.CodeAborted:
				t.results.addError(err)
			case err != nil:
				return err
			case entry.Unreadable:
				t.results.addError(listing.NewUnreadableError(entry.File))
			case restartCount == maxRestarts:
				t.results.addError(fmt.Errorf("%q: %w", path, fetch.ErrContentReplaced))
			default:
				t.addEntry(ctx, e.catalog.newExNode(ctx, entry))
			}
		}
	}
}

// findReplacement returns the file that has replaced the listed one at remotePath, and records the marks of the directories above it.
// The error is NotFound if there is none, and Aborted if the file belongs to another directory than the one that was listed.
func (t *treeDownload) findReplacement(ctx context.Context, remotePath string) (listing.Entry, error) {
	root := t.listedRoot
	paths := []string{listing.ReplaceRoot(remotePath, t.remoteRoot, root.Path)}
	for paths[len(paths)-1] != root.Path {
		paths = append(paths, path.Dir(paths[len(paths)-1]))
	}
	entries, err := t.catalog.StatPaths(ctx, paths, true)
	if err != nil {
		return listing.Entry{}, err
	}
	file := entries[0]
	if file.Path == "" || file.Type == exnode.TypeDirectory || file.Type == exnode.TypeSymlink && file.Path == root.Path {
		return listing.Entry{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("the file %q does not exist", remotePath))
	}
	for _, directory := range entries[1:] {
		if directory.Path == "" || directory.LinkRevision > max(root.LinkRevision, root.Tree.Version) {
			return listing.Entry{}, connect.NewError(connect.CodeAborted, fmt.Errorf("the directory of %q was replaced during the download", remotePath))
		}
		directory.Path = listing.ReplaceRoot(directory.Path, root.Path, t.remoteRoot)
		t.recordMarks(directory.File)
	}
	file.Path = remotePath
	return file, nil
}
