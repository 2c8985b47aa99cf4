package upload

import (
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
)

// This file finds the moves and removals that end no upload, because it had no mark or no session at that time.

var errDisplaced = errors.New("was moved or removed during the upload")

// checkComparedDirectories waits until d has been applied, and fails if a directory with work has left its path
// since its comparison. The files that the comparison has found to be saved have left with it.
func (o *operation) checkComparedDirectories(d *declarations) error {
	compared := slices.DeleteFunc(slices.Clone(d.ordered), func(directory *declaredDirectory) bool {
		return !directory.hasWork || d.comparedVersions[directory.relativePath] == 0 || directory.relativePath == "" // the loss of the root ends the upload
	})
	for page := range slices.Chunk(compared, maxPageEntries) {
		var paths []string
		for _, directory := range page {
			_, _ = directory.Wait() // the caller gets the result from startDeclarations
			paths = append(paths, directory.relativePath)
		}
		remotes, err := o.statPaths(o.ctx, paths, false)
		if err != nil {
			return err
		}
		for index, remote := range remotes {
			if remote.Type == "" || remote.LinkRevision > d.comparedVersions[paths[index]] {
				return newDisplacedError(page[index].Path)
			}
		}
	}
	return nil
}

func newDisplacedError(remotePath string) error {
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%q %w", remotePath, errDisplaced))
}

// checkEarlierSessions keeps a new session from saving only the rest of a tree, whose other sources an earlier session has removed.
// It follows setRoot. A watch goes on after a removal below its root.
func (p *pipeline) checkEarlierSessions() error {
	if p.isCatalogRebuilt && p.tree.IsDirectory() {
		return nil // declareLostFiles leaves the tree unfinished
	}
	if len(p.removals.files) > 0 && p.isRootNew {
		return newDisplacedError(p.root)
	} else if p.watch != nil {
		return nil
	}
	for file, err := range p.listLostFiles() {
		if err != nil {
			return err
		}
		return newDisplacedError(p.getRemotePath(file.relativePath))
	}
	return nil
}
