package depot

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// inventoryService implements pbconnect.InventoryServiceHandler. It needs no
// keys, so it is for managers only, who are trusted with every key anyway.
type inventoryService struct{ *Server }

func (s inventoryService) ListAllocations(_ context.Context, request *pb.ListAllocationsRequest) (*pb.ListAllocationsResponse, error) {
	response := &pb.ListAllocationsResponse{}
	response.NextCursor = s.store.List(request.GetCursor(), wire.MaxBatchItems, func(item store.InventoryItem) {
		response.Items = append(response.Items, &pb.ListAllocationsResponse_Item{
			Id: item.ID[:], Digest: item.Digest[:], Length: item.Length, Tag: item.Tag, LeaseNanos: int64(item.LeaseRemaining),
		})
	})
	return response, nil
}

func (s inventoryService) RefreshAll(_ context.Context, request *pb.RefreshAllRequest) (*pb.RefreshAllResponse, error) {
	if err := validateDuration("lease_nanos", request.GetLeaseNanos()); err != nil {
		return nil, err
	}
	if err := s.store.RefreshAll(time.Duration(request.GetLeaseNanos())); err != nil {
		return nil, s.reportStoreFailure(err)
	}
	return &pb.RefreshAllResponse{}, nil
}

func (s inventoryService) FenceTags(_ context.Context, request *pb.FenceTagsRequest) (*pb.FenceTagsResponse, error) {
	if slices.Contains(request.GetTags(), 0) {
		return nil, newInvalidArgumentError(errors.New("tags contains 0, which means no tag"))
	}
	ids, nextCursor := s.store.FenceTags(request.GetTags(), request.GetCursor(), wire.MaxBatchItems)
	return &pb.FenceTagsResponse{Ids: wire.PackKeys(ids), NextCursor: nextCursor}, nil
}

func (s inventoryService) FreeAllocations(_ context.Context, request *pb.FreeAllocationsRequest) (*pb.FreeAllocationsResponse, error) {
	ids, err := wire.UnpackKeys[exnode.AllocationID](request.GetIds())
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	if err := s.store.Free(ids); err != nil {
		return nil, s.reportStoreFailure(err)
	}
	return &pb.FreeAllocationsResponse{}, nil
}

func (s inventoryService) FindExpired(_ context.Context, request *pb.FindExpiredRequest) (*pb.FindExpiredResponse, error) {
	ids, err := wire.UnpackKeys[exnode.AllocationID](request.GetIds())
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	expired, err := s.store.FindExpired(ids)
	if err != nil {
		return nil, s.reportStoreFailure(err)
	}
	return &pb.FindExpiredResponse{Expired: expired}, nil
}

// resolveCopySource returns the allocation that item names by its read key or, for a manager, by its ID.
func resolveCopySource(ctx context.Context, item *pb.CopyRequest_Item) (exnode.AllocationID, error) {
	if len(item.GetAllocationId()) > 0 && transport.GetPeer(ctx).Role == identity.RoleManager {
		return exnode.ParseBytes[exnode.AllocationID](item.GetAllocationId())
	}
	readKey, err := exnode.ParseBytes[exnode.ReadKey](item.GetReadKey())
	return readKey.AllocationID(), err
}
