package client

import (
	"cmp"
	"context"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// Managers have 1/managerConnectionDivisor of the connections to themselves, so that transfers cannot starve them.
	managerConnectionDivisor = 8
	// connectionsPerStream leaves connections for retries and probes.
	connectionsPerStream = 2
	maxProbeBackoff      = 10 * time.Second
)

func (c Config) newDialer(credentials *identity.Credentials, router *transport.Router, maxConnections int) transport.Dialer {
	return transport.Dialer{
		Credentials: credentials, Router: router, SourceAddress: c.SourceAddress, Timeout: c.Timeout,
		Limit: transport.NewConnectionLimit(max(2, maxConnections)),
	}
}

// depotLinks is a client's connections to depots, and its model of the network between them.
type depotLinks struct {
	*depotclient.Client
	network    *link.Network
	stopProbes context.CancelFunc
}

// newDepotLinks requires c.Timeout to be set. The caller must call Close.
func (c Config) newDepotLinks(credentials *identity.Credentials, router *transport.Router) depotLinks {
	connectionCount := budget.Get().Connections - budget.Get().Connections/managerConnectionDivisor
	dialer, streamLimit := c.newDialer(credentials, router, connectionCount), max(1, connectionCount/connectionsPerStream)
	depots := depotclient.NewMultiplexed(dialer)
	ctx, stopProbes := context.WithCancel(context.Background())
	return depotLinks{depots, link.NewNetwork(ctx, link.Config{
		Site: c.Site, MaxRate: c.MaxRate, MaxStreams: min(cmp.Or(c.MaxStreams, streamLimit), streamLimit),
		MeasureRoundTrip: dialer.MeasureRoundTrip, ProbeDepot: depots.Ping, MaxProbeBackoff: min(c.Timeout/4, maxProbeBackoff),
	}), stopProbes}
}

func (d depotLinks) Close() {
	d.stopProbes()
	d.Client.Close()
}
