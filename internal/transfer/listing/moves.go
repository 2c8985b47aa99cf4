package listing

import (
	"cmp"
	"context"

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
	request.ContinuesRevision = before.GetRevision()
	_, err = r.Files.List(ctx, request)
	return cmp.Or(err, walkErr)
}

func isDirectoryPage(page *pb.ListResponse) bool {
	return page.GetRoot().GetAttributes().GetType() == pb.FileType_FILE_TYPE_DIRECTORY
}
