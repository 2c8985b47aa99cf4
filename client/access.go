package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// AccessChange is the argument of [Client.ChangeAccess]. A zero field keeps what the entry has.
type AccessChange struct {
	// Mode has the syntax of chmod, such as "640" or "g+rX,o-rwx". Symlinks keep their mode.
	Mode string
	// Owner can be set only by an admin.
	Owner string
	// Group must be one of which the entry's owner is a member, unless an admin sets it. An empty name removes the group.
	Group *string
	// Recursive also changes everything below a directory, in batches.
	Recursive bool
}

// ChangeAccess changes the mode, owner or group of the caller's entries, and returns their number. If a tree also
// holds entries that the caller may not change, it changes the others and then fails with [ErrPermission].
func (c *Client) ChangeAccess(ctx context.Context, remotePath string, change AccessChange) (entryCount int64, err error) {
	request := &pb.ChangeAccessRequest{Recursive: change.Recursive, Owner: change.Owner, Group: change.Group}
	if change.Mode != "" {
		clauses, err := filemode.Parse(change.Mode)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		for _, clause := range clauses {
			request.ModeChanges = append(request.ModeChanges, &pb.ModeChange{ClearBits: clause.Clear, SetBits: clause.Set, SearchBits: clause.Search})
		}
	}
	submitAt := func(root string) (int64, error) {
		request.Path = []byte(root)
		return c.submitAccessBatches(ctx, request)
	}
	if change.Recursive {
		return walkTree(ctx, c, remotePath, submitAt)
	}
	// One entry changes atomically, so a move at about the same time is no conflict.
	root, err := c.ResolvePath(ctx, remotePath)
	if err == nil {
		entryCount, err = submitAt(root)
	}
	return entryCount, classifyError(err)
}

func (c *Client) submitAccessBatches(ctx context.Context, request *pb.ChangeAccessRequest) (entryCount int64, _ error) {
	var refusedCount int64
	var firstRefused string
	for {
		request.RequestId = managerclient.NewRequestID()
		batch, err := c.files.ChangeAccess(ctx, request)
		if err != nil {
			return entryCount, err
		}
		entryCount, refusedCount = entryCount+batch.GetEntries(), refusedCount+batch.GetRefusedEntries()
		firstRefused = cmp.Or(firstRefused, string(batch.GetFirstRefusedPath()))
		if request.Cursor = batch.GetNextCursor(); len(request.Cursor) == 0 {
			break
		}
	}
	if refusedCount > 0 {
		return entryCount, fmt.Errorf("%q: %w (entries changed: %d, refused: %d)", firstRefused, ErrPermission, entryCount, refusedCount)
	}
	return entryCount, nil
}
