// Package fileservice serves the namespace and exNodes of the catalog to users.
package fileservice

import (
	"context"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// Service implements FileService. The caller must restrict it to users and admins.
type Service struct {
	pbconnect.UnimplementedFileServiceHandler
	Catalog  *catalog.Catalog
	Resolver *renewal.Resolver
	// Stopping is closed when the manager stops, which ends the waiting ListChanges calls.
	Stopping <-chan struct{}
}

var _ pbconnect.FileServiceHandler = (*Service)(nil)

// MakeDirectory creates a directory and its missing parents.
func (s *Service) MakeDirectory(ctx context.Context, request *pb.MakeDirectoryRequest) (*pb.MakeDirectoryResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	return result.GetMakeDirectory(), err
}

// Move moves one batch of a tree.
func (s *Service) Move(ctx context.Context, request *pb.MoveRequest) (*pb.MoveResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_Move{Move: request}})
	return result.GetMove(), err
}

// Remove removes one batch of a tree.
func (s *Service) Remove(ctx context.Context, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_Remove{Remove: request}})
	return result.GetRemove(), err
}
