// Package streams decides how many requests an upload or a download runs at once.
//
// A long, fast link needs dozens, while many clients on one link need one or two each. So the
// number starts low, rises while that adds goodput, and falls while round-trip probes to the sites
// in use show a standing queue.
package streams

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

const (
	// maxProbedSites is enough for one site's full link not to be taken for the client's own.
	maxProbedSites = 3
	// A path's probes start minProbeInterval apart, and slow down to maxProbeInterval.
	minProbeInterval = 100 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	probeTimeout     = 3 * time.Second
)

// Options are the settings that a client's uploads and downloads share. The zero value is valid.
type Options struct {
	// MaxStreams, if positive, is an upper bound on the limit.
	MaxStreams int
	// MeasureRoundTrip probes the network path to an address. If it is nil, no link counts as full.
	MeasureRoundTrip func(ctx context.Context, address string) (time.Duration, error)
}

// Controller keeps the stream limit of one direction of one client. It sends probes only while
// requests run, so it needs no closing. It is safe for concurrent use.
type Controller struct {
	options   Options
	localSite exnode.Site

	mutex        sync.Mutex
	limit        limit
	requestCount int                   // in flight
	paths        map[exnode.Site]*path // outlive their probes
	probedSites  map[exnode.Site]bool
	raised       chan struct{}
}

// NewController returns a controller for a client at localSite.
func NewController(options Options, localSite exnode.Site, streamRange Range) *Controller {
	if options.MaxStreams > 0 {
		streamRange.MaxStreams = min(streamRange.MaxStreams, options.MaxStreams)
	}
	return &Controller{
		options: options, localSite: localSite, limit: newLimit(streamRange),
		paths: map[exnode.Site]*path{}, probedSites: map[exnode.Site]bool{}, raised: make(chan struct{}),
	}
}

// GetLimit returns how many requests one transfer should run at present, which is at least 1.
func (c *Controller) GetLimit() int {
	value, _ := c.WatchLimit()
	return value
}

// WatchLimit is GetLimit with a channel that is closed when the limit next rises.
func (c *Controller) WatchLimit() (value int, raised <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limit.getValue(), c.raised
}

// GetRoundTrip returns the typical round-trip time of the paths in use. It is zero before the first probe, and on loopback.
func (c *Controller) GetRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limit.baseRoundTrip
}

// CountRequests returns the number of requests in flight.
func (c *Controller) CountRequests() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestCount
}

// StartRequest records a request that may use the paths to depots. The caller must call finish
// once, with the bytes moved, or with zero if the request failed or its rate is not representative.
func (c *Controller) StartRequest(depots []exnode.Depot) (finish func(byteCount int64)) {
	startedAt := time.Now()
	var atStart progress
	c.updateState(func() {
		c.requestCount++
		atStart = c.limit.completed
		c.startProbes(depots)
	})
	return func(byteCount int64) {
		c.updateState(func() {
			if c.requestCount--; byteCount > 0 {
				c.limit.recordRequest(byteCount, time.Since(startedAt), atStart)
			}
		})
	}
}

// updateState calls change with c.mutex held, and announces a limit that has risen.
func (c *Controller) updateState(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	before := c.limit.getValue()
	if change(); c.limit.getValue() > before {
		close(c.raised)
		c.raised = make(chan struct{})
	}
}

// startProbes requires c.mutex. A request that crosses no link removes the ceiling.
func (c *Controller) startProbes(depots []exnode.Depot) {
	if len(depots) > 1 && depots[0].Site == c.localSite {
		depots = depots[1:] // the links between sites are the scarce ones
	}
	if c.options.MeasureRoundTrip == nil || slices.ContainsFunc(depots, isOnLoopback) {
		c.limit.raiseCeiling(math.Inf(1))
		return
	}
	for _, depot := range depots {
		if !c.probedSites[depot.Site] && len(c.probedSites) < maxProbedSites {
			c.probedSites[depot.Site] = true
			go c.probePath(depot)
		}
	}
}

func isOnLoopback(depot exnode.Depot) bool {
	address, err := netip.ParseAddrPort(depot.Address)
	return err == nil && address.Addr().IsLoopback()
}

// probePath runs until no request is in flight or the depot is unreachable. A later request then names a successor.
func (c *Controller) probePath(depot exnode.Depot) {
	for interval, isNeeded := minProbeInterval, true; isNeeded; interval = min(interval*5/4, maxProbeInterval) {
		nextProbeAt := time.Now().Add(interval)
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		roundTrip, err := c.options.MeasureRoundTrip(ctx, depot.Address)
		cancel()
		c.updateState(func() { c.recordProbe(depot.Site, roundTrip, err) })
		time.Sleep(time.Until(nextProbeAt))
		c.updateState(func() {
			if isNeeded = err == nil && c.requestCount > 0; !isNeeded {
				delete(c.probedSites, depot.Site)
			}
		})
	}
}

// recordProbe requires c.mutex. Only evidence of a queue holds the limit down, and a failure is none.
func (c *Controller) recordProbe(site exnode.Site, roundTrip time.Duration, err error) {
	if err != nil {
		c.limit.recordSpareCapacity()
		return
	}
	if c.paths[site] == nil {
		c.paths[site] = &path{}
	}
	state := c.paths[site].addSample(roundTrip)
	var bases []time.Duration
	for _, path := range c.paths {
		bases = append(bases, path.getBaseRoundTrip())
	}
	c.limit.baseRoundTrip = statistics.Percentile(bases, 51) // the upper median, since one path may be local
	switch state {
	case pathUnknown:
	case pathClear:
		c.limit.recordSpareCapacity()
	case pathQueued:
		c.limit.recordQueue()
	}
}
