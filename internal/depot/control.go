package depot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// controlService implements pbconnect.DepotServiceHandler.
type controlService struct{ *Server }

func (s controlService) Allocate(_ context.Context, request *pb.AllocateRequest) (*pb.AllocateResponse, error) {
	receivedAt := time.Now()
	if err := cmp.Or(validateDuration("lease_nanos", request.LeaseNanos), validateItemCount(len(request.Items))); err != nil {
		return nil, err
	}
	items := make([]store.AllocateItem, len(request.Items))
	for index, item := range request.Items {
		key, err := exnode.ParseBytes[exnode.WriteKey](item.WriteKey)
		if err := cmp.Or(err, wire.ValidateLength(item.Length)); err != nil {
			return nil, newInvalidArgumentError(fmt.Errorf("item %d: %w", index, err))
		}
		items[index] = store.AllocateItem{ID: key.AllocationID(), Length: item.Length}
	}
	allocations := s.store.Allocate(items, time.Duration(request.LeaseNanos))
	return &pb.AllocateResponse{Allocations: encodeAllocations(allocations, receivedAt)}, nil
}

func (s controlService) Refresh(_ context.Context, request *pb.RefreshRequest) (*pb.RefreshResponse, error) {
	receivedAt := time.Now()
	ids, err := deriveIDs[exnode.ManageKey](request.ManageKeys)
	if err := cmp.Or(err, validateDuration("lease_nanos", request.LeaseNanos)); err != nil {
		return nil, err
	}
	response := &pb.RefreshResponse{}
	deadline, err := s.store.Refresh(ids, time.Duration(request.LeaseNanos), func(index int, err error) {
		response.Exceptions = append(response.Exceptions, &pb.RefreshResponse_Exception{Index: uint32(index), Outcome: wire.EncodeOutcome(err)})
	})
	if err != nil {
		return nil, s.reportStoreFailure(err)
	}
	s.metrics.refreshedLeases.Add(float64(len(ids) - len(response.Exceptions)))
	response.LeaseNanos = encodeLease(deadline, receivedAt)
	return response, nil
}

func (s controlService) Probe(_ context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	receivedAt := time.Now()
	ids, err := deriveIDs[exnode.ReadKey](request.ReadKeys)
	if err != nil {
		return nil, err
	}
	allocations, err := s.store.Probe(ids)
	if err != nil {
		return nil, s.reportStoreFailure(err)
	}
	s.store.ReportUnreadable(ids, allocations)
	return &pb.ProbeResponse{Allocations: encodeAllocations(allocations, receivedAt)}, nil
}

func (s controlService) Verify(ctx context.Context, request *pb.VerifyRequest, stream *connect.ServerStream[pb.VerifyResponse]) error {
	receivedAt := time.Now()
	ids, err := deriveIDs[exnode.ReadKey](request.ReadKeys)
	if err != nil {
		return err
	}
	transfer := s.traffic.beginTransfer(ctx, request.Background, s.metrics.readBytes)
	defer transfer.end()
	stop := transfer.reportProgress(func(progress *pb.DepotProgress) { _ = stream.Send(&pb.VerifyResponse{Progress: progress}) })
	reader := s.store.NewReader()
	defer reader.Close()
	reader.Requester = transfer.newDiskRequester()
	if request.Idle {
		reader.Requester.Class = diskqueue.ClassIdle
		defer platform.EnterIdleIOPriority()()
	}
	allocations, err := s.verifyAllocations(reader, ids, transfer)
	stop()
	if err != nil {
		return err
	}
	return stream.Send(&pb.VerifyResponse{Allocations: encodeAllocations(allocations, receivedAt)})
}

func (s *Server) verifyAllocations(reader *store.Reader, ids []exnode.AllocationID, transfer *transfer) ([]store.Allocation, error) {
	failures := make([]error, len(ids))
	for index, id := range ids {
		err := reader.Verify(id, transfer.recordBytes)
		if err := transfer.ctx.Err(); err != nil {
			return nil, err
		}
		failures[index] = err
		s.reportCorruption(id, err)
	}
	// Leases are read last, since they may have been refreshed or have ended meanwhile.
	allocations, err := s.store.Probe(ids)
	if err != nil {
		return nil, s.reportStoreFailure(err)
	}
	for index := range allocations {
		allocations[index].Err = cmp.Or(allocations[index].Err, failures[index])
	}
	return allocations, nil
}

func (s controlService) Free(_ context.Context, request *pb.FreeRequest) (*pb.FreeResponse, error) {
	ids, err := deriveIDs[exnode.ManageKey](request.ManageKeys)
	if err != nil {
		return nil, err
	}
	if err := s.store.Free(ids); err != nil {
		return nil, s.reportStoreFailure(err)
	}
	return &pb.FreeResponse{}, nil
}

func (s controlService) GetDepotStatus(ctx context.Context, _ *pb.GetDepotStatusRequest) (*pb.GetDepotStatusResponse, error) {
	status := s.GetStatus()
	return &pb.GetDepotStatusResponse{
		Id:              status.ID[:],
		CapacityBytes:   status.CapacityBytes,
		UsedBytes:       status.UsedBytes,
		FreeBytes:       status.FreeBytes,
		AllocationCount: status.AllocationCount,
		MaxLeaseNanos:   int64(status.MaxLease),
		ActiveTransfers: uint32(status.ActiveTransfers),
		Load:            s.getSiteLoad(),

		IsAcceptingConnections: transport.IsAcceptingConnections(ctx),
	}, nil
}

// reportStoreFailure logs a failure of the disk and returns it as an RPC error.
func (s *Server) reportStoreFailure(err error) error {
	s.config.Logger.Error("disk operation failed", "error", err)
	return connect.NewError(connect.CodeUnavailable, err)
}

// reportCorruption logs and counts err if it says that a local allocation is corrupt.
func (s *Server) reportCorruption(id exnode.AllocationID, err error) {
	if errors.Is(err, depoterr.ErrCorrupt) {
		s.metrics.corruptAllocations.Inc()
		s.config.Logger.Warn("allocation is corrupt", "allocation", id, "error", err)
	}
}
