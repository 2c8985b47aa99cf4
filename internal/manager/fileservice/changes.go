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
	isRelevant := func(change catalog.Change) bool {
		tree, isStaged := locateStagedChange(change, root)
		return tree != "" && request.GetIncludeStaged() || !isStaged && affectsTree(change, root)
	}
	view, err = s.waitForView(ctx, request.GetWaitNanos(), func(view *catalog.View) bool {
		changes, isKnown := view.ListChanges(after)
		if after == 0 || !isKnown || slices.ContainsFunc(changes, isRelevant) {
			return true
		}
		after = view.Revision()
		return false
	})
	if err != nil {
		return nil, err
	}
	page := s.newPage(ctx, view)
	defer page.view.Close()
	response := &pb.PollChangesResponse{Revision: uint64(view.Revision())}
	if age := time.Duration(request.GetAgeNanos()); age > 0 {
		revision, isExact := view.FindPastRevision(age)
		response.PastRevision, response.IsPastRevisionExact = uint64(revision), isExact
	}
	feed := newChangeFeed(page, root, response)
	feed.includesStaged = request.GetIncludeStaged()
	if err = feed.countUploads(); err == nil {
		err = feed.addChangesAfter(after)
	}
	if err != nil {
		return nil, err
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

// waitForView returns this manager's first view for which isReady holds, or else the one
// at the end of the wait. It fails once the caller is revoked. The caller must close the view.
func (s *Service) waitForView(ctx context.Context, waitNanos int64, isReady func(*catalog.View) bool) (*catalog.View, error) {
	for expired := time.After(min(time.Duration(waitNanos), maxChangeWait)); ; {
		view, err := s.Catalog.OpenStaleView(ctx)
		if err != nil || isReady(view) || waitNanos <= 0 {
			return view, err
		}
		view.Close()
		select {
		case <-view.Outdated():
			continue
		case <-expired:
		case <-ctx.Done():
		case <-s.Stopping:
		}
		waitNanos = 0
	}
}

func affectsTree(change catalog.Change, root string) bool {
	if !change.AffectsDescendants() {
		return exnode.IsWithin(change.Path, root)
	}
	return areNested(change.Path, root)
}
