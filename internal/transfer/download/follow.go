package download

import (
	"context"
	"fmt"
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

// follower feeds a transfer from the catalog's change feed.
type follower struct {
	catalog         *catalog
	transfer        *transfer
	mirror          *mirror
	timeout, linger time.Duration
	revision        uint64
}

func newFollower(engine *Engine, t *transfer, linger time.Duration) *follower {
	return &follower{catalog: engine.catalog, transfer: t, mirror: newMirror(t), timeout: engine.timeout, linger: linger}
}

func (f *follower) run(ctx context.Context) (err error) {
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
		if isActive || haveUploadsChanged || f.mirror.changeCount != changeCount {
			quietSince, isDrained = time.Now(), false
		}
		if previous = uploads; isActive {
			wait = maxPollWait
			continue
		}
		quietPeriod, outcome := f.predictOutcome(uploads.GetInterruptedUploads())
		if wait = min(maxPollWait, max(0, quietPeriod-time.Since(quietSince))); wait > 0 {
			continue
		}
		if isDrained {
			return outcome
		}
		// An upload may open while the last files arrive, so one more poll follows.
		f.transfer.jobs.Wait()
		isDrained = true
	}
}

// predictOutcome returns how the download ends if no upload is active for quietPeriod.
func (f *follower) predictOutcome(interruptedCount uint32) (quietPeriod time.Duration, outcome error) {
	switch root := f.transfer.remoteRoot; {
	case interruptedCount > 0:
		return f.timeout, fmt.Errorf("an upload to %q was interrupted and has not resumed within the timeout of %v", root, f.timeout)
	case f.mirror.changeCount == 0:
		quietPeriod = max(f.timeout, f.linger)
		return quietPeriod, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q did not appear within the timeout of %v", root, quietPeriod))
	default:
		return f.linger, nil
	}
}

func (f *follower) pollChanges(ctx context.Context, wait time.Duration) (*pb.ListChangesResponse, error) {
	response, err := f.catalog.Files.ListChanges(managerclient.WithServerTime(ctx, wait), &pb.ListChangesRequest{
		Path: []byte(f.transfer.remoteRoot), AfterRevision: f.revision, WaitNanos: int64(wait),
	})
	if err != nil {
		return nil, err
	}
	f.revision = response.GetRevision()
	f.mirror.writerSites = pbconv.ConvertStrings[exnode.Site](response.GetWriterSites())
	if response.GetResyncRequired() {
		return response, f.resyncTree(ctx)
	}
	return response, f.applyFiles(ctx, response.GetFiles(), response.GetDepots())
}

// resyncTree lists the current state. What changes during the listing is in the next poll.
func (f *follower) resyncTree(ctx context.Context) error {
	for node, err := range f.catalog.listTree(ctx, f.transfer.remoteRoot, true) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			break
		}
		if err == nil {
			err = f.mirror.addSaved(ctx, node)
		}
		if err != nil {
			return err
		}
	}
	for request := (&pb.ListPendingRequest{Path: []byte(f.transfer.remoteRoot)}); ; {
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
		case !exnode.IsWithin(entry.Path, f.transfer.remoteRoot):
		case file.GetPending():
			err = f.mirror.addPending(ctx, entry)
		default:
			err = f.mirror.addSaved(ctx, f.catalog.newExNode(ctx, entry))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
