package client

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/hints"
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

// warmConnectionDivisor keeps the connections that are opened in advance to a small part of those that the process may have.
const warmConnectionDivisor = 8

// hintState is a client's use of what earlier processes have learned about the network.
type hintState struct {
	*hints.Warmer
	file       *hints.File // nil without a cache directory
	loaded     hints.Hints
	stopWarmer context.CancelFunc
}

// loadHints requires c.managers and c.depots. The caller must call saveHints.
func (c *Client) loadHints() {
	h := &c.hints
	if c.config.CacheDirectory != "" {
		h.file, h.loaded = hints.Load(c.config.CacheDirectory, string(c.dialer.Credentials.Authority.Raw), string(c.config.Site), c.config.SourceAddress.String())
		c.managers.RestoreHistory(h.loaded.Managers)
		c.dialer.Router.SetFirewalled(h.loaded.IsFirewalled)
	}
	ctx, cancel := context.WithCancel(context.Background())
	maxConnections := min(budget.Get().Connections/warmConnectionDivisor, cmp.Or(c.config.MaxStreams, math.MaxInt))
	h.Warmer, h.stopWarmer = hints.NewWarmer(ctx, c.depots, c.depots.network, maxConnections, h.loaded.Depots), cancel
}

func (c *Client) saveHints() {
	h := &c.hints
	h.stopWarmer()
	if h.file == nil {
		return
	}
	learned := hints.Hints{Managers: c.managers.GetHistory(), Depots: h.loaded.Depots, IsFirewalled: c.dialer.Router.IsFirewalled()}
	if depots, isKnown := h.GetHistory(); isKnown {
		learned.Depots = depots
	}
	_ = h.file.Save(learned) // without hints, the next process is only slower
}
