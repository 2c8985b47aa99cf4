package client

import (
	"cmp"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/link/streams"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// connectionsPerStream leaves connections for retries, probes and the managers.
const connectionsPerStream = 2

func (c Config) newDialer(credentials *identity.Credentials) transport.Dialer {
	return transport.Dialer{Credentials: credentials, SourceAddress: c.SourceAddress, Limit: transport.NewConnectionLimit(budget.Get().Connections)}
}

func (c Config) newStreamOptions(dialer transport.Dialer) streams.Options {
	affordable := max(1, budget.Get().Connections/connectionsPerStream)
	return streams.Options{MaxStreams: min(cmp.Or(c.MaxStreams, affordable), affordable), MeasureRoundTrip: dialer.MeasureRoundTrip}
}
