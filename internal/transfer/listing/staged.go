package listing

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListStagedTrees returns the staged paths whose trees hold what will be published at or below path.
func (r Reader) ListStagedTrees(ctx context.Context, path string) (trees [][]byte, _ error) {
	for request := (&pb.ListStagedTreesRequest{Path: []byte(path)}); ; {
		page, err := r.Files.ListStagedTrees(ctx, request)
		trees = append(trees, page.GetPaths()...)
		if request.Cursor = page.GetNextCursor(); err != nil || len(request.Cursor) == 0 {
			return trees, err
		}
	}
}
