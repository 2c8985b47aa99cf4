package download

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// maxPollWait bounds one long poll of the change feed.
const maxPollWait = 5 * time.Second

// follower feeds a transfer from the catalog's change feed. It succeeds only if it has delivered
// everything that was saved at its root, so whatever it could not read is an error at the end.
type follower struct {
	catalog         *catalog
	transfer        *treeDownload
	mirror          *mirror
	timeout, linger time.Duration
	isPartial       bool

	// feedRoot is what the transfer's root resolved to at the start.
	feedRoot string
	revision uint64
	// needsResync is set until a listing has covered the whole tree.
	needsResync bool
	// hasJustListed means that the listing may have missed what was removed since the last poll.
	hasJustListed bool
	// unreadable holds the errors of the entries that the caller may not read at present, by path.
	unreadable map[string]error
}

func newFollower(engine *Engine, t *treeDownload, options Options) *follower {
	return &follower{
		catalog: engine.catalog, transfer: t, mirror: newMirror(t), timeout: engine.timeout, linger: options.Linger, isPartial: options.Partial,
		unreadable: map[string]error{},
	}
}

func (f *follower) run(ctx context.Context) (err error) {
	if f.feedRoot, err = f.catalog.ResolvePath(ctx, f.transfer.remoteRoot, true); err != nil {
		return err
	}
	defer func() { f.mirror.close(err != nil) }()
	var previous *pb.ListChangesResponse
	quietSince, isDrained := time.Now(), false
	for wait := time.Duration(0); ; {
		changeCount := f.mirror.changeCount
		uploads, err := f.pollChanges(ctx, wait)
		if err != nil {
			return err
		}
		isActive := uploads.GetActiveUploads() > 0
		haveUploadsChanged := previous.GetActiveUploads() > 0 || previous.GetInterruptedUploads() != uploads.GetInterruptedUploads()
		if isActive || haveUploadsChanged || f.mirror.changeCount != changeCount || f.needsResync {
			quietSince, isDrained = time.Now(), false
		}
		previous = uploads
		quietPeriod, outcome := f.predictOutcome(uploads)
		wait = min(maxPollWait, max(0, quietPeriod-time.Since(quietSince)))
		switch {
		case f.hasJustListed:
			wait = 0
		case isActive:
			wait = maxPollWait
		case wait > 0:
		case isDrained:
			return cmp.Or(f.reportOmissions(ctx), outcome)
		default:
			// An upload may open while the last files arrive, so one more poll follows.
			f.transfer.jobs.Wait()
			isDrained = true
		}
	}
}

// predictOutcome returns how the download ends if no upload is active for quietPeriod.
func (f *follower) predictOutcome(uploads *pb.ListChangesResponse) (quietPeriod time.Duration, outcome error) {
	switch root := f.transfer.remoteRoot; {
	case uploads.GetInterruptedUploads() > 0 && !f.isPartial:
		return f.timeout, fmt.Errorf("an upload to %q was interrupted and has not resumed within the timeout of %v: %v",
			root, f.timeout, pbconv.DecodeMarks(uploads.GetUnfinished()))
	case f.mirror.changeCount == 0 && len(f.unreadable) == 0:
		quietPeriod = max(f.timeout, f.linger)
		return quietPeriod, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q did not appear within the timeout of %v", root, quietPeriod))
	default:
		return f.linger, nil
	}
}

// reportOmissions records an error for each entry that is known but was not delivered. No job may be running.
func (f *follower) reportOmissions(ctx context.Context) error {
	for _, remotePath := range slices.Sorted(maps.Keys(f.unreadable)) {
		f.transfer.results.addError(f.unreadable[remotePath])
	}
	// A content that was freed before it was read is no loss if a later one has replaced it, because the feed has brought that one.
	for _, remotePath := range slices.Compact(slices.Sorted(slices.Values(f.transfer.results.takeSuperseded()))) {
		_, err := f.catalog.Stat(ctx, listing.ReplaceRoot(remotePath, f.transfer.remoteRoot, f.feedRoot), false)
		if connect.CodeOf(err) == connect.CodeNotFound {
			f.reportRemoval(remotePath)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) reportRemoval(remotePath string) {
	f.transfer.results.addError(connect.NewError(connect.CodeAborted,
		fmt.Errorf("%q was moved, removed or expired before all of it was downloaded", remotePath)))
}

func (f *follower) pollChanges(ctx context.Context, wait time.Duration) (*pb.ListChangesResponse, error) {
	response, err := f.catalog.Files.ListChanges(managerclient.WithServerTime(ctx, wait), &pb.ListChangesRequest{
		Path: []byte(f.feedRoot), AfterRevision: f.revision, WaitNanos: int64(wait), ReportAllRemovals: f.hasJustListed,
	})
	if err != nil {
		return nil, err
	}
	f.revision = response.GetRevision()
	f.mirror.writerSites = pbconv.ConvertStrings[exnode.Site](response.GetWriterSites())
	for _, removed := range response.GetRemovedPaths() {
		// The type of the entry is unknown, so it counts if the filter requires it as either.
		asFile := exnode.File{Path: f.toTransferPath(string(removed))}
		asDirectory := exnode.File{Path: asFile.Path, Attributes: exnode.Attributes{Type: exnode.TypeDirectory}}
		if f.transfer.isRequired(asDirectory) || f.transfer.isRequired(asFile) {
			f.reportRemoval(asFile.Path)
		}
	}
	err = f.applyFiles(ctx, response.GetFiles(), response.GetDepots())
	f.needsResync = f.needsResync || response.GetResyncRequired()
	f.hasJustListed = f.needsResync
	if f.needsResync && err == nil {
		err = f.resyncTree(ctx)
	}
	return response, err
}

// resyncTree lists the current state. What changes during the listing is in the next poll.
func (f *follower) resyncTree(ctx context.Context) error {
	for node, err := range f.catalog.listTree(ctx, f.feedRoot, listing.Options{IncludeExtents: true}) {
		switch connect.CodeOf(err) {
		case connect.CodeAborted: // a move may have hidden entries, so the listing is repeated
			return nil
		case connect.CodeNotFound:
			continue
		case connect.CodePermissionDenied: // the feed asks for another listing if the mode changes
			f.unreadable[f.transfer.remoteRoot], f.needsResync = err, false
			return nil
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := f.addSaved(ctx, node); err != nil {
			return err
		}
	}
	f.needsResync = false
	for request := (&pb.ListPendingRequest{Path: []byte(f.feedRoot)}); ; {
		page, err := f.catalog.Files.ListPending(ctx, request)
		if err == nil {
			err = f.applyFiles(ctx, page.GetFiles(), page.GetDepots())
		}
		if request.Cursor = page.GetNextCursor(); err != nil || len(request.Cursor) == 0 {
			return err
		}
	}
}

func (f *follower) applyFiles(ctx context.Context, files []*pb.File, depots []*pb.Depot) error {
	depotTable := pbconv.NewDepotTable(depots)
	for _, file := range files {
		entry, err := listing.DecodeEntry(file, depotTable, time.Now())
		switch {
		case err != nil:
		case !exnode.IsWithin(entry.Path, f.feedRoot):
		case file.GetPending():
			entry.Path = f.toTransferPath(entry.Path)
			err = f.mirror.addPending(ctx, entry)
		default:
			err = f.addSaved(ctx, f.catalog.newExNode(ctx, entry))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addSaved defers the verdict on an unreadable entry, because an upload keeps a new directory private until its mode arrives.
func (f *follower) addSaved(ctx context.Context, node exnode.ExNode) error {
	node.Path = f.toTransferPath(node.Path)
	if node.Unreadable {
		if f.transfer.isRequired(node.File) {
			f.unreadable[node.Path] = listing.NewUnreadableError(node.File)
		}
		return nil
	}
	delete(f.unreadable, node.Path)
	return f.mirror.addSaved(ctx, node)
}

func (f *follower) toTransferPath(feedPath string) string {
	return listing.ReplaceRoot(feedPath, f.feedRoot, f.transfer.remoteRoot)
}
