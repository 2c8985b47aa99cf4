package download

import (
	"context"
	"path"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

// declareParents looks up the directories above an output whose attributes the tree lacks, as after a restart, so that
// none is created more open than it is in the cluster. It returns [fetch.ErrContentReplaced] if one is absent or hidden.
func (f *outputFollower) declareParents(ctx context.Context, output string) error {
	if err := f.restrictRootMode(ctx); err != nil {
		return err
	}
	var paths []string
	for parent := path.Dir(output); len(parent) > len(f.remoteRoot); parent = path.Dir(parent) {
		if !f.tree.IsDeclared(f.getLocalName(parent)) {
			paths = append(paths, parent)
		}
	}
	entries, err := f.feed.StatPaths(ctx, paths, false)
	for index, entry := range entries {
		if entry.Path == "" || entry.Type != exnode.TypeDirectory {
			err = fetch.ErrContentReplaced
			continue
		}
		entry.Path = paths[index]
		f.AddDirectory(ctx, entry)
	}
	return err
}
