package client

import (
	"context"
	"iter"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// TrashID identifies an item of the trash.
type TrashID uint64

// TrashItem is a file or tree that was removed or overwritten. Its owner, the user who removed it and admins can see it.
type TrashItem struct {
	ID TrashID
	// File has the path that the entry had, and is as brief as with [ListOptions.Brief].
	exnode.File
	RemovedBy      string
	WasOverwritten bool
	Age            time.Duration
	// Remaining is the time until the item is purged, unless its space is needed earlier.
	Remaining time.Duration
}

// TreeSize counts the entries of every type, and the bytes before replication, that a change covered.
type TreeSize struct {
	Entries int64 `json:"entries"`
	Bytes   int64 `json:"bytes"`
}

// ListTrash yields the items that were at or below remotePath, in order of path, oldest first. Before
// them come the entries that were at remotePath inside a removed tree. An error ends the sequence.
func (c *Client) ListTrash(ctx context.Context, remotePath string) iter.Seq2[TrashItem, error] {
	return func(yield func(TrashItem, error) bool) {
		root, err := cleanPath(remotePath)
		for request := (&pb.ListTrashRequest{Path: []byte(root)}); err == nil; {
			var page *pb.ListTrashResponse
			if page, err = c.files.ListTrash(ctx, request); err != nil {
				break
			}
			for _, item := range page.GetItems() {
				if !yield(decodeTrashItem(item), nil) {
					return
				}
			}
			if request.Cursor = page.GetNextCursor(); len(request.Cursor) == 0 {
				return
			}
		}
		yield(TrashItem{}, classifyError(err))
	}
}

func decodeTrashItem(item *pb.TrashItem) TrashItem {
	return TrashItem{
		ID: TrashID(item.GetId()), File: pbconv.DecodeFile(item.GetFile()), RemovedBy: item.GetRemovedBy(), WasOverwritten: item.GetOverwritten(),
		Age: time.Duration(item.GetAgeNanos()), Remaining: time.Duration(item.GetRemainingNanos()),
	}
}

// RestoreOptions selects what [Client.Restore] brings back, and where.
type RestoreOptions struct {
	// Destination, if set, replaces the path that the entry had.
	Destination string
	// ID, if set, selects that item instead of the latest.
	ID TrashID
}

// Restore atomically brings back the latest file or tree that was removed from, or overwritten at, remotePath, even
// from inside a removed tree. It creates missing parents, and fails with [ErrPrecondition] instead of overwriting.
func (c *Client) Restore(ctx context.Context, remotePath string, options RestoreOptions) (TreeSize, error) {
	remotePath, err := cleanPath(remotePath)
	if err == nil && options.Destination != "" {
		options.Destination, err = cleanPath(options.Destination)
	}
	if err != nil {
		return TreeSize{}, err
	}
	response, err := c.files.RestoreTrash(ctx, &pb.RestoreTrashRequest{
		RequestId: managerclient.NewRequestID(), Path: []byte(remotePath), Destination: []byte(options.Destination), Id: uint64(options.ID),
	})
	return TreeSize{Entries: response.GetEntries(), Bytes: response.GetBytes()}, classifyError(err)
}

// EmptyTrash purges the caller's items that were at or below remotePath. An admin purges everyone's.
func (c *Client) EmptyTrash(ctx context.Context, remotePath string) (purged TreeSize, err error) {
	if remotePath, err = cleanPath(remotePath); err != nil {
		return purged, err
	}
	for request := (&pb.EmptyTrashRequest{Path: []byte(remotePath)}); ; {
		request.RequestId = managerclient.NewRequestID()
		batch, err := c.files.EmptyTrash(ctx, request)
		purged.Entries += batch.GetEntries()
		purged.Bytes += batch.GetBytes()
		if request.Cursor = batch.GetNextCursor(); len(request.Cursor) == 0 {
			return purged, classifyError(err)
		}
	}
}
