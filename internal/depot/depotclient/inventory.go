package depotclient

import (
	"cmp"
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/pb/pbconnect"
)

// InventoryItem is a stored allocation, as its depot describes it.
type InventoryItem struct {
	ID     exnode.AllocationID
	Digest exnode.Digest
	Length int64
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
		items[index] = InventoryItem{ID: id, Digest: digest, Length: item.GetLength()}
	}
	return items, response.GetNextCursor(), nil
}

// RefreshAll extends every lease on a depot to its maximum. Only a manager may call it.
func (c *Client) RefreshAll(ctx context.Context, depot exnode.Depot) error {
	_, err := callUnary[pb.RefreshAllResponse](ctx, c, depot, pbconnect.InventoryServiceRefreshAllProcedure, &pb.RefreshAllRequest{})
	return err
}
