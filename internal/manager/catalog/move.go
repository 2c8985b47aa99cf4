package catalog

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (t *transaction) moveTree(request *pb.MoveRequest) (*pb.MoveResponse, error) {
	root, err := t.RequireEntry(string(request.GetSource()))
	destination := string(request.GetDestination())
	if err := cmp.Or(err, ValidatePath(destination)); err != nil {
		return nil, err
	}
	if exnode.IsWithin(destination, root.Path) || root.IsDirectory() && exnode.IsWithin(root.Path, destination) {
		return nil, reject(connect.CodeInvalidArgument, "cannot move %q to %q: one contains the other", root.Path, destination)
	}
	batch, err := t.selectTreeBatch(root, string(request.GetCursor()))
	if err != nil {
		return nil, err
	}
	t.recordMove(batch.entries, root.Path, destination)
	for _, entry := range batch.entries {
		// A tree merges into an existing one, so that an interrupted move can be
		// repeated, but only a file that is moved by itself replaces another.
		if err := t.moveEntry(entry, destination+entry.Path[len(root.Path):], !root.IsDirectory()); err != nil {
			return nil, err
		}
	}
	return &pb.MoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, nil
}

func (t *transaction) moveEntry(entry Entry, destination string, overwrite bool) error {
	if err := ValidatePath(destination); err != nil {
		return err
	}
	t.unlinkEntry(entry)
	entry.Path = destination
	existing, err := t.getReplacedEntry(entry)
	if err != nil {
		return err
	}
	if existing != nil && !existing.IsDirectory() && !overwrite {
		return reject(connect.CodeFailedPrecondition, "%q already exists", destination)
	}
	if existing != nil && existing.IsDirectory() && existing.Owner == t.caller.GetName() {
		existing.Owner = entry.Owner // moving its children created it for the caller, who may be an admin
	}
	if entry.IsFile() {
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		content.Path, content.Version, content.PolicyVersion = destination, t.revision, t.revision
		t.writeContent(&content)
	}
	return t.replaceEntry(existing, entry)
}
