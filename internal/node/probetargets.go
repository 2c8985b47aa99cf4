package node

import (
	"context"
	"net/netip"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// listProbeTargets returns none if the managers do not answer. The depot then keeps those that it has.
func (n *runningNode) listProbeTargets(ctx context.Context) (targets []exnode.Depot) {
	if address, err := netip.ParseAddrPort(n.config.Address); err == nil && address.Addr().IsLoopback() {
		return nil // it has no link
	}
	response, _ := callDirectory(ctx, n, pbconnect.DirectoryServiceClient.ListProbeTargets, &pb.ListProbeTargetsRequest{Address: n.config.Address})
	for _, target := range response.GetTargets() {
		targets = append(targets, exnode.Depot{Site: exnode.Site(target.GetSite()), Address: target.GetAddress()})
	}
	return targets
}
