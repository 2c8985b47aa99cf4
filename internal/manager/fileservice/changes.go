package fileservice

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxChangeWait = time.Minute

// PollChanges waits for changes in a tree and describes them as they are now.
func (s *Service) PollChanges(ctx context.Context, request *pb.PollChangesRequest) (*pb.PollChangesResponse, error) {
	root, after := string(request.GetPath()), catalog.Revision(request.GetAfterRevision())
	if err := catalog.ValidatePath(root); err != nil {
		return nil, err
	}
	// Local views only move forward, so one read barrier at the start makes the
	// response linearizable, and none delays it once a change has arrived.
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	view.Close()
	if after != 0 {
		after = s.waitForChange(ctx, root, after, min(time.Duration(request.GetWaitNanos()), maxChangeWait))
	}

	if view, err = s.Catalog.OpenStaleView(ctx); err != nil {
		return nil, err
	}
	page := s.newPage(ctx, view)
	defer page.view.Close()
	response := &pb.PollChangesResponse{Revision: uint64(view.Revision())}
	feed := newChangeFeed(page, root, response)
	if err = feed.countUploads(); err == nil {
		err = feed.addChangesAfter(after)
	}
	if err != nil {
		return nil, err
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

// waitForChange waits for a change in a tree after a revision, or for the caller's
// revocation. It returns a revision, no earlier than after, up to which there was none.
func (s *Service) waitForChange(ctx context.Context, root string, after catalog.Revision, timeout time.Duration) catalog.Revision {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		view, err := s.Catalog.OpenStaleView(ctx)
		if err != nil {
			return after
		}
		changes, known := view.ListChanges(after)
		revision, superseded := view.Revision(), view.Superseded()
		view.Close()
		if !known || slices.ContainsFunc(changes, func(change catalog.Change) bool { return affectsTree(change, root) }) {
			return after
		}
		after = revision
		select {
		case <-superseded:
		case <-ctx.Done():
			return after
		case <-s.Stopping:
			return after
		}
	}
}

func affectsTree(change catalog.Change, root string) bool {
	if !change.AffectsDescendants() {
		return exnode.IsWithin(change.Path, root)
	}
	return areNested(change.Path, root)
}
