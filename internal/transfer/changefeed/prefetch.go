package changefeed

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// Offer is data that a later delivery will probably need. A staged file has the path at which it will be published.
type Offer struct {
	listing.Entry
	// Unit is the path of the file itself, or of a directory that is not being delivered.
	Unit string
	// IsPending means that the file is not saved yet, and that FirstExtents are any of its extents.
	IsPending bool
}

// offerEntry passes on a file that is pending, staged, or saved in an unfinished directory unit.
func (f *Feed) offerEntry(ctx context.Context, e entry) {
	// A prefetch would overwrite files that a running delivery has verified.
	var isBeingDelivered bool
	f.withLock(func() { isBeingDelivered = f.backlog[e.unit] != nil && f.backlog[e.unit].isRunning })
	if e.unit != "" && len(e.FirstExtents) > 0 && (e.unit == e.Path || !isBeingDelivered) {
		f.consumer.Prefetch(ctx, Offer{Entry: e.Entry, Unit: e.unit, IsPending: e.isPending})
	}
}

// prefetchExisting offers what was staged or registered before the changes that the feed knows.
func (f *Feed) prefetchExisting(ctx context.Context) error {
	trees, err := f.reader.ListStagedTrees(ctx, f.resolvedRoot)
	if err == nil {
		err = f.prefetchStaged(ctx, trees, 0)
	}
	for request := (&pb.ListPendingRequest{Path: []byte(f.resolvedRoot), IncludeStaged: true}); err == nil; {
		var page *pb.ListPendingResponse
		if page, err = f.reader.Files.ListPending(ctx, request); err == nil {
			var entries []entry
			entries, err = f.decodeEntries(page.GetFiles(), page.GetDepots())
			f.offerEntries(ctx, entries)
		}
		if request.Cursor = page.GetNextCursor(); len(request.Cursor) == 0 {
			break
		}
	}
	return err
}

// prefetchStaged offers the files that were staged in trees after a revision. It skips a tree that has been published, discarded or closed.
func (f *Feed) prefetchStaged(ctx context.Context, trees [][]byte, after exnode.Version) (err error) {
	for index := 0; index < len(trees) && err == nil; index++ {
		request := &pb.ListRequest{Path: trees[index], ChangedAfter: uint64(after), Recursive: true, IncludeExtents: true, SkipLeaseWait: true}
		err = ignoreUnlistable(f.visitPages(ctx, request, func(_ listing.Page, entries []entry) error {
			f.offerEntries(ctx, entries)
			return nil
		}))
	}
	return err
}

// offerEntries takes files that are pending or staged.
func (f *Feed) offerEntries(ctx context.Context, entries []entry) {
	f.withLock(func() { entries = f.admitEntries(entries, nil, f.revision) })
	for _, e := range entries {
		f.dispatchEntry(ctx, e, true)
	}
}
