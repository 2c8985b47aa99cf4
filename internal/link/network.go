// Package link is one process's model of the network. Everything that moves bytes asks it how many
// requests to run at once, how large to make them, which sites and depots to avoid, and when to
// give a request up.
//
// A stream is one request in flight, on a TCP connection of its own. With CUBIC, 80 ms and 0.1%
// loss, one connection carries 6 Mbit/s, so a lossy path needs hundreds of streams, while a link
// that is full needs few. [Limit] finds the number from goodput and from queueing delay. A [Flow]
// measures the streams of one direction, and [Health] tracks the depots that failed.
//
// The package does no I/O of its own: its two probes are functions in [Config]. The measurements
// behind its constants are in journal/link-layer.md.
package link

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// The streams that keep a machine's cores and disks busy when the network is no limit.
const (
	baseSendStreams    = 8
	baseReceiveStreams = 16
)

// Config describes the process's place in the network.
type Config struct {
	// Site is where the process runs.
	Site exnode.Site
	// MaxStreams, if positive, is an upper bound on the limit of each flow.
	MaxStreams int
	// MaxRate, if positive, limits the bytes per second of each flow.
	MaxRate int64
	// MeasureRoundTrip times a handshake with an address. If it is nil, every path counts as local.
	MeasureRoundTrip func(ctx context.Context, address string) (time.Duration, error)
	// ProbeDepot returns nil if a depot answers a request.
	ProbeDepot func(ctx context.Context, depot exnode.Depot) error
	// MaxProbeBackoff is the longest interval between the probes of a suspected depot that is needed.
	MaxProbeBackoff time.Duration
}

// Network is shared by all transfers of a process. It is safe for concurrent use.
type Network struct {
	Health        *Health
	Send, Receive *Flow
	paths         *pathTable
}

// NewNetwork returns a network whose probes run, while they are needed, until ctx ends.
func NewNetwork(ctx context.Context, config Config) *Network {
	paths := &pathTable{bySite: map[exnode.Site]*path{}}
	return &Network{
		Health: newHealth(ctx, config, paths), paths: paths,
		Send: newFlow(ctx, config, paths, false), Receive: newFlow(ctx, config, paths, true),
	}
}

// ListRoundTrips returns the argument for a later process's RestoreRoundTrips.
func (n *Network) ListRoundTrips() RoundTrips { return n.paths.listRoundTrips() }

// RestoreRoundTrips takes what an earlier process has measured. One probe then shows whether a path is idle.
func (n *Network) RestoreRoundTrips(roundTrips RoundTrips) {
	n.paths.mutex.Lock()
	defer n.paths.mutex.Unlock()
	n.paths.remembered = roundTrips
}
