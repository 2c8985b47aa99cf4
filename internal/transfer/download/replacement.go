package download

import (
	"context"
	"fmt"
	"path"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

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
