package fileservice

import (
	"context"
	"path"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/readlease"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxOutdatedScopes bounds a response. Beyond it, the whole tree is reported as outdated.
const maxOutdatedScopes = 1024

// Revalidate grants and acknowledges read leases, and says which cached directories are out of date.
func (s *Service) Revalidate(ctx context.Context, request *pb.RevalidateRequest) (*pb.RevalidateResponse, error) {
	root, after := string(request.GetPath()), catalog.Revision(request.GetAfterRevision())
	if err := catalog.ValidatePath(root); err != nil {
		return nil, err
	}
	if err := s.submitLeaseRequest(ctx, request); err != nil {
		return nil, err
	}
	view, err := s.waitForView(ctx, request.GetWaitNanos(), func(view *catalog.View) bool {
		recall := s.Catalog.GetOldestRecall(ctx, request.GetCacheId())
		return recall != 0 && recall <= view.Revision()
	})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	response := &pb.RevalidateResponse{Revision: uint64(view.Revision()), LeaseNanos: int64(readlease.Duration)}
	changes, isKnown := view.ListChanges(after)
	if isKnown = isKnown && after != 0; isKnown {
		response.Outdated = listOutdatedScopes(view.NewAccess(catalog.GetCaller(ctx)), root, changes)
	}
	if !isKnown || len(response.GetOutdated()) > maxOutdatedScopes {
		response.Outdated = []*pb.CacheScope{{Path: request.GetPath(), IsTree: true}}
	}
	return response, nil
}

// submitLeaseRequest proposes the request if it changes a lease. Either way, this manager's next view is linearizable.
func (s *Service) submitLeaseRequest(ctx context.Context, request *pb.RevalidateRequest) error {
	recall := s.Catalog.GetOldestRecall(ctx, request.GetCacheId())
	if len(request.GetScopes()) > 0 || request.GetRelease() || recall != 0 && uint64(recall) <= request.GetAfterRevision() {
		_, err := s.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_Revalidate{Revalidate: request}})
		return err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err == nil {
		view.Close()
	}
	return err
}

// listOutdatedScopes returns what changes make a cache of root drop, and stops once that exceeds maxOutdatedScopes.
// A change that may not be named outdates the whole tree that hides it: the cache may hold a directory below one that it may only search.
func listOutdatedScopes(access *catalog.Access, root string, changes []catalog.Change) (outdated []*pb.CacheScope) {
	isListed := map[readlease.Scope]bool{}
	addScope := func(scopePath string, isTree bool) {
		if scope := (readlease.Scope{Path: scopePath, IsTree: isTree}); !isListed[scope] {
			isListed[scope], outdated = true, append(outdated, &pb.CacheScope{Path: []byte(scopePath), IsTree: isTree})
		}
	}
	names := newPastNames(access, root, changes)
	for index, change := range slices.Backward(changes) {
		if len(outdated) > maxOutdatedScopes {
			break
		}
		if !change.AffectsEntries() || !affectsTree(change, root) {
			continue
		}
		visible, isHidden := names.findVisiblePrefix(change.Path, index)
		if isTree := isHidden || change.AffectsDescendants(); isTree || visible == root {
			addScope(visible, isTree)
		}
		if !isHidden && visible != root {
			addScope(path.Dir(visible), false)
		}

	}
	return outdated
}
