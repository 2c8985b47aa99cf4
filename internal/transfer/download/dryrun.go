package download

import (
	"context"
	"fmt"
	"os"

	"github.com/suvela/depotfs/exnode"
)

// previewEntry reports a selected file or symlink that the destination lacks. It reads local files, but no depot.
func (t *treeDownload) previewEntry(ctx context.Context, node exnode.ExNode) {
	localPath := t.directory + "/" + t.getLocalName(node.Path)
	if node.Type == exnode.TypeSymlink {
		if target, err := os.Readlink(localPath); t.tree == nil || err != nil || target != node.LinkTarget {
			t.options.OnDryRun(node.Path, 0)
		}
		return
	}
	isIdentical, err := false, error(nil)
	if t.tree != nil {
		isIdentical, err = t.tree.IsIdentical(ctx, t.getLocalName(node.Path), node)
	}
	switch {
	case err != nil:
		t.recordError(node.Path, fmt.Errorf("%q: %w", node.Path, err))
		return
	case isIdentical:
		t.results.addLocalBytes(node.Size)
	default:
		t.options.OnDryRun(node.Path, node.Size)
		t.results.addTransferredBytes(node.Size)
	}
	t.results.addDeliveredFiles(1, node.Size)
}
