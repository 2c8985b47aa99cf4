package depot

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// sourceTimeout is how long a depot waits for sources that send nothing. Its caller can look for others.
const sourceTimeout = 10 * time.Second

// startFetchers creates the engines through which the depot reads from others. Their probes end with ctx.
func (s *Server) startFetchers(ctx context.Context) {
	site := s.config.Dialer.Credentials.Identity.Site
	newFetcher := func(load loadFunc) *fetch.Fetcher {
		network := link.NewNetwork(ctx, link.Config{
			Site: site, MaxStreams: max(1, transport.GetDescriptorShare()/4),
			MeasureRoundTrip: s.config.Dialer.MeasureRoundTrip, ProbeDepot: s.peers.Ping, MaxProbeBackoff: sourceTimeout,
		})
		return fetch.New(fetch.Config{Loader: load, CacheLoader: s.peers, Announce: s.peers.Announce, Site: site, Timeout: sourceTimeout, Network: network})
	}
	s.fetcher, s.backgroundFetcher, s.urgentFetcher = newFetcher(s.peers.Load), newFetcher(s.peers.LoadInBackground), newFetcher(s.peers.LoadUrgently)
}

// loadFunc adapts a function to [fetch.Loader].
type loadFunc func(context.Context, exnode.Depot, []depotclient.LoadItem, depotclient.DeliverFunc) ([]depotclient.LoadResult, error)

func (f loadFunc) Load(ctx context.Context, source exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	return f(ctx, source, items, deliver)
}
