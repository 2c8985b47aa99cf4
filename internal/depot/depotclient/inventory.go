package depotclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// InventoryItem is a stored allocation, as its depot describes it.
type InventoryItem struct {
	ID             exnode.AllocationID
	Digest         exnode.Digest
	Length         int64
	Tag            uint64
	LeaseRemaining time.Duration
}

// ListAllocations returns one page of a depot's allocations, and the cursor of
// the next. The first cursor is zero, and so is the one after the last page.
// Only a manager may call it.
func (c *Client) ListAllocations(ctx context.Context, depot exnode.Depot, cursor uint32) ([]InventoryItem, uint32, error) {
	response, err := callUnary[pb.ListAllocationsResponse](ctx, c, depot, pbconnect.InventoryServiceListAllocationsProcedure, &pb.ListAllocationsRequest{Cursor: cursor})
	if err != nil {
		return nil, 0, err
	}
	items := make([]InventoryItem, len(response.GetItems()))
	for index, item := range response.GetItems() {
		id, idErr := exnode.ParseBytes[exnode.AllocationID](item.GetId())
		digest, digestErr := exnode.ParseDigest(item.GetDigest())
		if err := cmp.Or(idErr, digestErr); err != nil {
			return nil, 0, newUnreachableError(depot, err)
		}
		items[index] = InventoryItem{ID: id, Digest: digest, Length: item.GetLength(), Tag: item.GetTag(), LeaseRemaining: time.Duration(item.GetLeaseNanos())}
	}
	return items, response.GetNextCursor(), nil
}

// RefreshAll extends every lease on a depot to at least lease from now, or to the depot's maximum. Only a manager may call it.
func (c *Client) RefreshAll(ctx context.Context, depot exnode.Depot, lease time.Duration) error {
	_, err := callUnary[pb.RefreshAllResponse](ctx, c, depot, pbconnect.InventoryServiceRefreshAllProcedure, &pb.RefreshAllRequest{LeaseNanos: int64(lease)})
	return err
}

// FenceTags makes a depot refuse further stores with these nonzero tags, and
// returns its allocations that have one of them. Only a manager may call it.
func (c *Client) FenceTags(ctx context.Context, depot exnode.Depot, tags []uint64) (ids []exnode.AllocationID, err error) {
	for request := (&pb.FenceTagsRequest{Tags: tags}); ; {
		response, err := callUnary[pb.FenceTagsResponse](ctx, c, depot, pbconnect.InventoryServiceFenceTagsProcedure, request)
		if err != nil {
			return nil, err
		}
		page, err := wire.UnpackKeys[exnode.AllocationID](response.GetIds())
		if err != nil {
			return nil, newUnreachableError(depot, err)
		}
		ids = append(ids, page...)
		if response.GetNextCursor() <= request.Cursor {
			return ids, nil
		}
		request.Cursor = response.GetNextCursor()
	}
}

// FreeAllocations is Free without keys. Only a manager may call it.
func (c *Client) FreeAllocations(ctx context.Context, depot exnode.Depot, ids []exnode.AllocationID) error {
	for batch := range slices.Chunk(ids, MaxBatchItems) {
		request := &pb.FreeAllocationsRequest{Ids: wire.PackKeys(batch)}
		if _, err := callUnary[pb.FreeAllocationsResponse](ctx, c, depot, pbconnect.InventoryServiceFreeAllocationsProcedure, request); err != nil {
			return err
		}
	}
	return nil
}

// FindExpired reports, for each of ids, whether the depot removed it because its lease ended. Only a manager may call it.
func (c *Client) FindExpired(ctx context.Context, depot exnode.Depot, ids []exnode.AllocationID) ([]bool, error) {
	var expired []bool
	for batch := range slices.Chunk(ids, MaxBatchItems) {
		response, err := callUnary[pb.FindExpiredResponse](ctx, c, depot, pbconnect.InventoryServiceFindExpiredProcedure, &pb.FindExpiredRequest{Ids: wire.PackKeys(batch)})
		if err != nil {
			return nil, err
		}
		if err := checkResultCount(depot, len(response.GetExpired()), len(batch)); err != nil {
			return nil, err
		}
		expired = append(expired, response.GetExpired()...)
	}
	return expired, nil
}

// GetLiveEpoch returns the highest epoch of the managers that answer the depot's heartbeats.
func (c *Client) GetLiveEpoch(ctx context.Context, depot exnode.Depot) (uint64, error) {
	response, err := callUnary[pb.ListKnownManagersResponse](ctx, c, depot, pbconnect.ManagerListServiceListKnownManagersProcedure, &pb.ListKnownManagersRequest{})
	return response.GetLiveEpoch(), err
}
