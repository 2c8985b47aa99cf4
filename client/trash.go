package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// TrashID identifies an item of the trash.
type TrashID uint64

// TrashItem is a file or tree that was removed or overwritten. Admins can see it, and so can
// its owner and the user who removed it, if they may search the directories that were above it.
type TrashItem struct {
	ID TrashID
	// File has the path that the entry had, and is as brief as with [ListOptions.Brief].
	exnode.File
	RemovedBy      string
	WasOverwritten bool
	Age            time.Duration
	// Remaining is the time until the item is purged, unless its space is needed earlier.
	Remaining time.Duration

	// The entry got its path at savedRevision, which is zero if that is unknown.
	savedRevision, removedRevision uint64
	begunRemoval                   *pb.RemovalInterval // as in pb.TrashItem
}

// TreeSize counts the entries of every type, and the bytes before replication, that a change covered.
type TreeSize struct {
	Entries int64 `json:"entries"`
	Bytes   int64 `json:"bytes"`
	// RestrictedEntries got a stricter mode, because they came from a private directory.
	RestrictedEntries int64 `json:"restricted_entries,omitempty"`
	// KeptItems stay in the trash: after a restore those of earlier removals, and after
	// emptying it the trees that hold entries which the caller may not remove.
	KeptItems int64 `json:"kept_items,omitempty"`
}

// ListTrash yields the items that were at or below remotePath, in order of path, oldest first. Before
// them come the entries that were at remotePath inside a removed tree. An error ends the sequence.
func (c *Client) ListTrash(ctx context.Context, remotePath string) iter.Seq2[TrashItem, error] {
	return c.listTrash(ctx, remotePath, nil)
}

// trashHistory is what a listing reports besides its items.
type trashHistory struct {
	lastRemovedRevision uint64 // of the items; findLastRemoval sets it
	lastOmittedRevision uint64 // the highest of the last_omitted_removals
	openRestores        []*pb.OpenRestore
}

// listTrash also fills in history, unless that is nil.
func (c *Client) listTrash(ctx context.Context, remotePath string, history *trashHistory) iter.Seq2[TrashItem, error] {
	return func(yield func(TrashItem, error) bool) {
		root, err := cleanPath(remotePath)
		for request := (&pb.ListTrashRequest{Path: []byte(root), IncludePurged: history != nil}); err == nil; {
			var page *pb.ListTrashResponse
			if page, err = c.files.ListTrash(ctx, request); err != nil {
				break
			}
			if history != nil {
				history.openRestores = page.GetOpenRestores()
				for _, revision := range page.GetLastOmittedRemovals() {
					history.lastOmittedRevision = max(history.lastOmittedRevision, revision)
				}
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
		savedRevision: item.GetSavedRevision(), removedRevision: item.GetRemovedRevision(), begunRemoval: item.GetBegunRemoval(),
	}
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
		purged.KeptItems += batch.GetKeptItems()
		if request.Cursor = batch.GetNextCursor(); len(request.Cursor) == 0 {
			return purged, classifyError(err)
		}
	}
}

// ReleasePaths lets other users take the paths at or below remotePath that are reserved for the caller's former
// directories, and returns their number. An admin releases everyone's. It fails with [ErrPermission] if remotePath stays reserved.
func (c *Client) ReleasePaths(ctx context.Context, remotePath string) (releasedCount int64, err error) {
	if remotePath, err = cleanPath(remotePath); err != nil {
		return 0, err
	}
	for request := (&pb.ReleasePathsRequest{Path: []byte(remotePath)}); ; {
		request.RequestId = managerclient.NewRequestID()
		batch, batchErr := c.files.ReleasePaths(ctx, request)
		if releasedCount += batch.GetReleasedCount(); batch.GetIsRefused() {
			err = fmt.Errorf("%w: %q is reserved for another user, who or an admin can release it", ErrPermission, remotePath)
		}
		if request.Cursor = batch.GetNextCursor(); len(request.Cursor) == 0 {
			return releasedCount, cmp.Or(classifyError(batchErr), err)
		}
	}
}
