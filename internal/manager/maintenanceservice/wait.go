package maintenanceservice

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// waitTimeout bounds one WaitForPolicy request.
const waitTimeout = 500 * time.Millisecond

// WaitForPolicy advances the cursor over the extents that follow a change, for up to waitTimeout.
func (s *Service) WaitForPolicy(ctx context.Context, request *pb.WaitForPolicyRequest) (*pb.WaitForPolicyResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	wait := &policyWait{
		resolver: s.config.Resolver,
		rootPath: string(request.GetPath()),
		change:   catalog.DecodePolicyChange(request.GetChange()),
		request:  request,
		caller:   catalog.GetCaller(ctx),
		revision: catalog.Revision(request.GetRevision()),
		response: &pb.WaitForPolicyResponse{NextCursor: request.GetCursor()},
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		isLastPass := ctx.Err() != nil
		err := wait.advanceCursor(view, isLastPass)
		view.Close()
		if err != nil || isLastPass || wait.response.GetNextCursor() == nil || wait.unfinished == nil {
			return wait.response, err
		}
		select {
		case <-view.Superseded():
		case <-ctx.Done():
		}
		if view, err = s.config.Catalog.OpenStaleView(ctx); err != nil {
			return nil, err
		}
	}
}

// policyWait is the visitor that stops at the first extent that does not follow a change.
type policyWait struct {
	resolver *renewal.Resolver
	rootPath string
	change   catalog.PolicyChange
	request  *pb.WaitForPolicyRequest
	caller   *pb.Caller
	revision catalog.Revision // at which the change began
	response *pb.WaitForPolicyResponse

	view       *catalog.View
	editor     catalog.PolicyEditor
	unfinished *placement.Request // the copies needed by the extent at the cursor; nil if the page merely ended
}

func (w *policyWait) advanceCursor(view *catalog.View, explainBlocking bool) error {
	access := view.NewAccess(w.caller)
	root, err := access.RequireEntry(w.rootPath)
	if err != nil {
		return err
	}
	w.view, w.editor, w.unfinished = view, view.NewPolicyEditor(w.caller, w.request.GetChange()), nil
	cursor := w.response.GetNextCursor()
	w.response.NextCursor, err = walkPage(view, w.editor.ScanFilesToAwait(root, string(cursor.GetPath())), cursor, w)
	if explainBlocking && w.unfinished != nil {
		candidates := placement.ListCandidates(w.resolver.ListDepots(view), view.Settings().MinLease)
		w.response.BlockedReason = explainShortage(candidates, *w.unfinished)
	}
	return err
}

func (w *policyWait) visitFile(file catalog.File, _ bool) (bool, error) {
	switch {
	case w.editor.IsInEffect(file):
		w.response.Version = max(w.response.GetVersion(), uint64(file.Version))
		return true, nil
	case file.Path != w.rootPath && file.Entry.Revision > w.revision:
		return false, nil // it joined the tree after the change
	default:
		return false, connect.NewError(connect.CodeAborted, fmt.Errorf("superseded: %q was changed again at version %d", file.Path, file.PolicyVersion))
	}
}

func (w *policyWait) visitExtent(file *catalog.File, extent catalog.Extent) bool {
	replicas := w.resolver.ResolveExtent(w.view, extent).Replicas
	health := exnode.AssessHealth(replicas, 0)
	if health.IsLost() && !slices.ContainsFunc(replicas, func(replica exnode.Replica) bool { return replica.State == exnode.StateUnknown }) {
		w.response.LostExtents = append(w.response.LostExtents, &pb.LostExtent{Path: []byte(file.Path), Offset: extent.Offset, Length: extent.Length})
		return true
	}
	needed := placement.Request{
		Count:         max(0, file.Policy.TargetReplicas-len(exnode.SubtractSites(health.Sites, file.Policy.ExcludedSites))),
		Length:        extent.Length,
		ExcludedSites: slices.Concat(health.Sites, file.Policy.ExcludedSites),
	}
	var isFinished bool
	if w.change.IsTrim {
		isFinished = len(replicas) <= file.Policy.TargetReplicas &&
			!slices.ContainsFunc(replicas, func(replica exnode.Replica) bool {
				return slices.Contains(w.change.Sites, replica.Depot.Site) && slices.Contains(file.Policy.ExcludedSites, replica.Depot.Site)
			})
	} else {
		needed.PinnedSites = exnode.SubtractSites(w.change.Sites, health.Sites)
		needed.Count = max(needed.Count, len(needed.PinnedSites))
		isFinished = needed.Count == 0
	}
	if isFinished {
		w.response.Bytes += extent.Length
	} else {
		w.unfinished = &needed
	}
	return isFinished
}

// explainShortage returns why candidates cannot take the needed copies, or "" if they can.
func explainShortage(candidates []placement.Candidate, needed placement.Request) string {
	chosen, err := placement.NewPool(candidates, rand.New(new(rand.PCG))).Choose(needed)
	for _, site := range needed.PinnedSites {
		if !slices.ContainsFunc(chosen, func(candidate placement.Candidate) bool { return candidate.Site == site }) {
			return fmt.Sprintf("site %q has no reachable depot with %d bytes free", site, needed.Length)
		}
	}
	if err != nil {
		return err.Error()
	}
	return ""
}
