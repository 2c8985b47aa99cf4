package depotclient

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// GetRateHistory returns the depot's sums for those of the last stepCount steps in which it was not idle.
func (c *Client) GetRateHistory(ctx context.Context, depot exnode.Depot, step time.Duration, stepCount int) ([]*pb.RateSample, error) {
	request := &pb.GetRateHistoryRequest{StepNanos: int64(step), StepCount: uint32(stepCount)}
	response, err := callUnary[pb.GetRateHistoryResponse](ctx, c, depot, pbconnect.DepotServiceGetRateHistoryProcedure, request)
	return response.GetSamples(), err
}
