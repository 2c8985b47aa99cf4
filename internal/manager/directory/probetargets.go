package directory

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// ListProbeTargets returns the few online depots with which the caller finds its full link.
func (s *Service) ListProbeTargets(ctx context.Context, request *pb.ListProbeTargetsRequest) (*pb.ListProbeTargetsResponse, error) {
	var depots []exnode.Depot
	for _, entry := range s.Directory.ListOnline() {
		depots = append(depots, entry.Depot)
	}
	response := &pb.ListProbeTargetsResponse{}
	for _, target := range link.ChooseProbeTargets(depots, transport.GetPeer(ctx).Site, request.GetAddress()) {
		response.Targets = append(response.Targets, &pb.Depot{Site: string(target.Site), Address: target.Address})
	}
	return response, nil
}
