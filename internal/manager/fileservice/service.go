// Package fileservice serves the namespace and exNodes of the catalog to users.
package fileservice

import (
	"cmp"
	"context"

	"github.com/suvela/depotfs/internal/manager/activity"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// Service implements FileService. The caller must restrict it to users and admins.
type Service struct {
	Catalog  *catalog.Catalog
	Resolver *renewal.Resolver
	Activity *activity.Recorder // may be nil
	// Stopping is closed when the manager stops, which ends the waiting PollChanges calls.
	Stopping <-chan struct{}
}

var _ pbconnect.FileServiceHandler = (*Service)(nil)

// MakeDirectory creates a directory and its missing parents.
func (s *Service) MakeDirectory(ctx context.Context, request *pb.MakeDirectoryRequest) (*pb.MakeDirectoryResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	return result.GetMakeDirectory(), err
}

// Move moves a file or tree.
func (s *Service) Move(ctx context.Context, request *pb.MoveRequest) (*pb.MoveResponse, error) {
	view := s.Catalog.OpenLocalView()
	directoryErr := s.Resolver.CheckDirectoryKnown(view)
	space := s.Resolver.EstimateSpace(view)
	view.Close()
	if directoryErr != nil { // space is too low, which matters only to a move that needs some
		if needsSpace, err := s.mayRaisePolicy(ctx, request); err != nil || needsSpace {
			return nil, cmp.Or(err, directoryErr)
		}
	}
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Space: space, Operation: &pb.Command_Move{Move: request}})
	return result.GetMove(), err
}

func (s *Service) mayRaisePolicy(ctx context.Context, request *pb.MoveRequest) (bool, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return false, err
	}
	defer page.view.Close()
	return page.view.MayRaisePolicy(page.access, string(request.GetSource()), string(request.GetDestination()))
}

// Remove moves a file or tree to the trash, or purges it.
func (s *Service) Remove(ctx context.Context, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	if request.GetDryRun() {
		return s.planRemoval(ctx, request)
	}
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_Remove{Remove: request}})
	return result.GetRemove(), err
}

func (s *Service) planRemoval(ctx context.Context, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	root, err := page.access.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, err
	}
	return page.view.PlanRemoval(page.access, root, request)
}

// ChangeAccess changes the mode, owner or group of one batch of entries.
func (s *Service) ChangeAccess(ctx context.Context, request *pb.ChangeAccessRequest) (*pb.ChangeAccessResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ChangeAccess{ChangeAccess: request}})
	return result.GetChangeAccess(), err
}

// SetChecksums stores whole-file digests.
func (s *Service) SetChecksums(ctx context.Context, request *pb.SetChecksumsRequest) (*pb.SetChecksumsResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_SetChecksums{SetChecksums: request}})
	return result.GetSetChecksums(), err
}
