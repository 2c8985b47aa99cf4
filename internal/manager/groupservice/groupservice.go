// Package groupservice implements the RPCs that administer the managers and their catalog.
package groupservice

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/activity"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/inventory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const backupChunkBytes = 256 << 10

// Service implements pbconnect.GroupServiceHandler.
type Service struct {
	Node           *consensus.Node
	Store          *catalog.Store
	Catalog        *catalog.Catalog
	Activity       *activity.Recorder
	Inventory      inventory.Recoverer
	DescribeHealth func() *pb.ManagerHealth
	// RepeatRevocations commits the revocations that only the depots have kept.
	RepeatRevocations func(context.Context) error
}

// GetGroupStatus returns this manager's own view.
func (s Service) GetGroupStatus(context.Context, *pb.GetGroupStatusRequest) (*pb.GetGroupStatusResponse, error) {
	status := s.Node.EncodeStatus()
	status.Health, status.Checkpoints = s.DescribeHealth(), s.Store.ListCheckpoints()
	return status, nil
}

// checkAdminLogin waits for every acknowledged change, and then refuses a caller who is no admin or whose login has ended.
func (s Service) checkAdminLogin(ctx context.Context) error {
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil {
		return err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err == nil {
		view.Close()
	}
	return err
}

// RemoveManager removes a manager from the group. An absent one is not an error.
func (s Service) RemoveManager(ctx context.Context, request *pb.RemoveManagerRequest) (*pb.RemoveManagerResponse, error) {
	if err := s.checkAdminLogin(ctx); err != nil {
		return nil, err
	}
	switch err := s.Node.RemoveMember(ctx, request.GetName()); {
	case errors.Is(err, consensus.ErrQuorumRequired):
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	default:
		s.Activity.RecordManagerRemoval(catalog.GetCaller(ctx), request.GetName())
		return &pb.RemoveManagerResponse{}, nil
	}
}

// BackUpCatalog streams a snapshot that includes every acknowledged change.
func (s Service) BackUpCatalog(ctx context.Context, _ *pb.BackUpCatalogRequest, stream *connect.ServerStream[pb.BackUpCatalogResponse]) error {
	if err := s.checkAdminLogin(ctx); err != nil {
		return err
	}
	snapshot, lastContent := s.Store.OpenBackup()
	defer snapshot.Close()
	_, err := snapshot.WriteTo(backupWriter{stream: stream, revision: snapshot.AppliedIndex(), lastContentID: uint64(lastContent)})
	return err
}

// RecordBackup makes the trash keep the merged appends that a stored backup lists.
func (s Service) RecordBackup(ctx context.Context, request *pb.RecordBackupRequest) (*pb.RecordBackupResponse, error) {
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil {
		return nil, err
	}
	_, err := s.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_RecordBackup{RecordBackup: request}})
	return &pb.RecordBackupResponse{}, err
}

type backupWriter struct {
	stream        *connect.ServerStream[pb.BackUpCatalogResponse]
	revision      uint64
	lastContentID uint64
}

func (w backupWriter) Write(data []byte) (count int, err error) {
	for chunk := range slices.Chunk(data, backupChunkBytes) {
		if err := w.stream.Send(&pb.BackUpCatalogResponse{Data: chunk, Revision: w.revision, LastContentId: w.lastContentID}); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

// TakeInventory compares the catalog with the depots' contents.
func (s Service) TakeInventory(ctx context.Context, _ *pb.TakeInventoryRequest) (*pb.TakeInventoryResponse, error) {
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil {
		return nil, err
	}
	return s.Inventory.TakeInventory(ctx)
}

// ReleaseHold lets managers free allocations again, and lets unlisted ones expire.
func (s Service) ReleaseHold(ctx context.Context, request *pb.ReleaseHoldRequest) (*pb.ReleaseHoldResponse, error) {
	if err := s.checkAdminLogin(ctx); err != nil {
		return nil, err
	}
	if err := s.RepeatRevocations(ctx); err != nil {
		return nil, err
	}
	_, err := s.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_ReleaseHold{ReleaseHold: request}})
	return &pb.ReleaseHoldResponse{}, err
}

// ConfirmModes lets others use an owner's entries as their restored modes allow.
func (s Service) ConfirmModes(ctx context.Context, request *pb.ConfirmModesRequest) (*pb.ConfirmModesResponse, error) {
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ConfirmModes{ConfirmModes: request}}
	_, err := s.Catalog.Propose(ctx, command)
	return &pb.ConfirmModesResponse{}, err
}
