package client

import (
	"cmp"
	"context"
	"math"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/hints"
)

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
