package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (t *transaction) removeTree(request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	root, err := t.RequireEntry(string(request.GetPath()))
	if connect.CodeOf(err) == connect.CodeNotFound {
		// An upload can hold space at a path that has no entry yet.
		if removedCount, err := t.abandonUploads(request); err != nil || removedCount > 0 {
			return &pb.RemoveResponse{}, err
		}
	}
	if err != nil {
		return nil, err
	}
	if err := t.checkRemoval(root, request); err != nil {
		return nil, err
	}
	batch, err := t.selectTreeBatch(root, string(request.GetCursor()))
	if err != nil {
		return nil, err
	}
	for _, entry := range batch.entries {
		if err := t.deleteEntry(entry); err != nil {
			return nil, err
		}
	}
	if !batch.more {
		_, err = t.abandonUploads(request)
	}
	return &pb.RemoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, err
}

func (t *transaction) checkRemoval(root Entry, request *pb.RemoveRequest) error {
	if root.Path == rootPath {
		return reject(connect.CodeInvalidArgument, "the root directory cannot be removed")
	}
	if expected, actual := request.GetExpectedType(), root.Attributes.GetType(); expected != pb.FileType_FILE_TYPE_UNSPECIFIED && expected != actual {
		return reject(connect.CodeNotFound, "%q has type %s, expected %s", root.Path, actual, expected)
	}
	if version := exnode.Version(request.GetIfVersion()); version != 0 {
		if err := t.checkUnchangedSince(root.Path, &root, version); err != nil {
			return err
		}
	}
	if request.GetRecursive() {
		return nil
	}
	_, hasChildren, err := Collect(t.ScanChildren(root, ""), 0)
	if hasChildren {
		return reject(connect.CodeFailedPrecondition, "directory %q is not empty, and the removal is not recursive", root.Path)
	}
	return err
}
