// Package access is the holder's side of cluster membership: creating a join
// token, exchanging one for a certificate, and renewing that certificate.
package access

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
)

// CreateToken registers a new token that expires after validity.
func (c *Connection) CreateToken(ctx context.Context, grant *pb.Grant, validity time.Duration) (jointoken.Token, error) {
	return jointoken.Create(ctx, c.Service, c.Dialer.Credentials.Authority, grant, validity)
}

func newTokenRouter(t jointoken.Token) *transport.Router {
	return transport.NewRouter(transport.Routes{
		ListRelays: t.Relays.GetAddresses, RelayTicket: t.Relays.GetTicket(),
		RemoteManagers: relaylist.ListRemoteManagers(decodeManagers(t.Managers), exnode.Site(t.Relays.GetSite())),
	})
}

func decodeManagers(endpoints []*pb.ManagerEndpoint) []managerclient.Manager {
	managers := make([]managerclient.Manager, len(endpoints))
	for index, endpoint := range endpoints {
		managers[index] = managerclient.Manager{Address: endpoint.GetAddress(), Site: exnode.Site(endpoint.GetSite())}
	}
	return managers
}
