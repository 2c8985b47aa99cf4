package directory

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (heartbeatFunc) ListProbeTargets(context.Context, *pb.ListProbeTargetsRequest) (*pb.ListProbeTargetsResponse, error) {
	return &pb.ListProbeTargetsResponse{}, nil
}
