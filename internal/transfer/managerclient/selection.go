package managerclient

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// selectionProbeTimeout covers the handshakes of a new connection as well.
	selectionProbeTimeout = 3 * time.Second
	// minLatencyGain keeps jitter from moving clients to the leader, or away from their own site.
	minLatencyGain = 20 * time.Millisecond
)

// SelectFastest times a linearizable read at each manager, and makes calls start at the fastest
// if that saves minLatencyGain. A follower needs a round trip to the leader for each read.
func (c *Client) SelectFastest(ctx context.Context) {
	preferred, endpoints := c.preferred.Load(), c.listEndpoints()
	if len(endpoints) < 2 {
		return
	}
	c.isSelectedByLatency.Store(true)
	latencies := make([]time.Duration, len(endpoints))
	var probes sync.WaitGroup
	for index, endpoint := range endpoints {
		probes.Go(func() { latencies[index] = endpoint.measureReadLatency(ctx) })
	}
	probes.Wait()
	if lowest := slices.Min(latencies); latencies[preferred]-lowest >= minLatencyGain {
		c.preferred.Store(int64(slices.Index(latencies, lowest)))
	}
}

// measureReadLatency times the second of two probes, because the first may have to connect.
// It returns selectionProbeTimeout if either fails.
func (e *endpoint) measureReadLatency(ctx context.Context) time.Duration {
	var sentAt time.Time
	for range 2 {
		sentAt = time.Now()
		if e.sendProbe(ctx, selectionProbeTimeout) != ready {
			return selectionProbeTimeout
		}
	}
	return time.Since(sentAt)
}
