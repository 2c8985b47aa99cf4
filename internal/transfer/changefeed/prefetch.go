package changefeed

import (
	"context"

	"connectrpc.com/connect"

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
	if e.unit != "" && len(e.FirstExtents) > 0 && (e.unit == e.Path || !f.isBeingDelivered(e.unit)) {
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
			err = f.offerFiles(ctx, page.GetFiles(), page.GetDepots())
		}
		if request.Cursor = page.GetNextCursor(); len(request.Cursor) == 0 {
			break
		}
	}
	return err
}

// prefetchStaged offers the files that were staged in trees after a revision.
func (f *Feed) prefetchStaged(ctx context.Context, trees [][]byte, after exnode.Version) error {
	for _, tree := range trees {
		request := &pb.ListRequest{Path: tree, ChangedAfter: uint64(after), Recursive: true, IncludeExtents: true, SkipLeaseWait: true}
		for page, err := range f.reader.ReadPages(ctx, request, listing.Options{Prefetch: true}) {
			if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
				break // the tree has been published, discarded or closed
			} else if err != nil {
				return err
			}
			if err := f.offerFiles(ctx, append([]*pb.File{page.GetRoot()}, page.GetFiles()...), page.GetDepots()); err != nil {
				return err
			}
		}
	}
	return nil
}

// offerFiles takes files that are pending or staged.
func (f *Feed) offerFiles(ctx context.Context, files []*pb.File, depots []*pb.Depot) error {
	entries, err := f.decodeEntries(files, depots)
	f.withLock(func() { entries = f.admitEntries(entries, nil, f.revision) })
	for _, e := range entries {
		f.dispatchEntry(ctx, e, true)
	}
	return err
}
