package directory

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// maxRelaysPerSite bounds the length of a token, and the attempts to reach a dead node.
const maxRelaysPerSite = 4

// ListNodes returns the nodes to which a depot may relay.
func (s *Service) ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	response := &pb.ListNodesResponse{}
	for _, address := range s.ListManagers() {
		response.Nodes = append(response.Nodes, &pb.ListNodesResponse_Node{Address: address, IsManager: true})
	}
	for _, info := range s.ListDepots() {
		if !s.Directory.IsRevoked(info.GetNodeName()) {
			response.Nodes = append(response.Nodes, &pb.ListNodesResponse_Node{Address: info.GetDepot().GetAddress()})
		}
	}
	return response, nil
}

// ChooseRelays returns a few random depots of each site, and reorders depots. It prefers
// those that are online, and then those with a cache, which have no bandwidth limit.
func ChooseRelays(depots []*pb.DepotInfo) (relays []*pb.Depot) {
	getRank := func(info *pb.DepotInfo) int {
		return slices.Index([]bool{info.GetOnline() && info.GetCache() != nil, info.GetOnline(), true}, true)
	}
	rand.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	slices.SortStableFunc(depots, func(a, b *pb.DepotInfo) int { return getRank(a) - getRank(b) })
	countBySite := map[string]int{}
	for _, info := range depots {
		site := info.GetDepot().GetSite()
		if countBySite[site]++; countBySite[site] <= maxRelaysPerSite {
			relays = append(relays, &pb.Depot{Site: site, Address: info.GetDepot().GetAddress()})
		}
	}
	return relays
}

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
