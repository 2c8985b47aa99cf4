package listing

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// GuardWalk is [Options.FailOnMove] for a walk of the tree at path that is paged by another RPC than List.
// It calls walk, and returns a conflict in place of its success or its NotFound if entries were moved meanwhile.
func (r Reader) GuardWalk(ctx context.Context, path string, walk func() error) error {
	request := &pb.ListRequest{Path: []byte(path), Limit: 1, SkipLeaseWait: true}
	before, err := r.Files.List(ctx, request)
	if err != nil {
		return err
	}
	walkErr := walk()
	if !isDirectoryPage(before) || walkErr != nil && connect.CodeOf(walkErr) != connect.CodeNotFound {
		return walkErr
	}
	switch after, err := r.Files.List(ctx, request); {
	case connect.CodeOf(err) == connect.CodeNotFound || hasMoveBetween(before, after):
		return newMoveError(path)
	case err != nil:
		return err
	default:
		return walkErr
	}
}

// hasMoveBetween reports whether a walk that read the snapshots from first to last may have missed an entry.
func hasMoveBetween(first, last *pb.ListResponse) bool {
	return last.GetLastMoveRevision() > first.GetRevision()
}

func newMoveError(path string) error {
	return connect.NewError(connect.CodeAborted,
		fmt.Errorf("%q was moved or removed, wholly or in part, during the operation, so the result may be incomplete", path))
}

func isDirectoryPage(page *pb.ListResponse) bool {
	return page.GetRoot().GetAttributes().GetType() == pb.FileType_FILE_TYPE_DIRECTORY
}
