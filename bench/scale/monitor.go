package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/access"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// maxSampledFiles bounds the listing from which the samples are taken.
const maxSampledFiles = 500_000

// leaseMonitor follows the lease of one allocation on each depot, by asking the
// depot. It does not depend on what the managers believe.
type leaseMonitor struct {
	client  *depotclient.Client
	samples []sample
}

type sample struct {
	depot client.DepotStatus
	key   exnode.ReadKey
}

// newLeaseMonitor samples the last listed replica of each depot, which a sweep reaches late.
func newLeaseMonitor(ctx context.Context, cluster *target) (*leaseMonitor, error) {
	keys := make(map[exnode.DepotID]exnode.ReadKey)
	entryCount := 0
	for entry, err := range cluster.admin.List(ctx, loadRoot, client.ListOptions{Recursive: true, IncludeExtents: true}) {
		if err != nil {
			return nil, err
		}
		for _, extent := range entry.FirstExtents {
			for _, replica := range extent.Replicas {
				keys[replica.Depot.ID] = replica.ReadKey
			}
		}
		if entryCount++; entryCount == maxSampledFiles {
			break
		}
	}
	depots, err := cluster.admin.ListDepots(ctx)
	if err != nil {
		return nil, err
	}
	connection, err := access.Connect(cluster.config)
	if err != nil {
		return nil, err
	}
	monitor := &leaseMonitor{client: depotclient.New(connection.Dialer)}
	var counts []int64
	for _, depot := range depots {
		counts = append(counts, depot.Allocations)
		if key, found := keys[depot.ID]; found {
			monitor.samples = append(monitor.samples, sample{depot, key})
		}
	}
	log.Printf("allocations per depot: minimum %d, median %d, maximum %d", slices.Min(counts), measure.Percentile(counts, 50), slices.Max(counts))
	return monitor, nil
}

// watchLeases reports the least lease that any sample had left during duration.
func (m *leaseMonitor) watchLeases(ctx context.Context, duration time.Duration) error {
	defer m.client.Close()
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	margins := make([]float64, len(m.samples))
	var group sync.WaitGroup
	for index, sampled := range m.samples {
		group.Go(func() { margins[index] = m.watchSample(ctx, sampled) })
	}
	group.Wait()
	log.Printf("  least lease left, probed on %d depots: %.2f L on the worst, %.2f L on the median",
		len(margins), slices.Min(margins), measure.Percentile(margins, 50))
	if slices.Min(margins) == 0 {
		return errors.New("a sampled allocation expired")
	}
	return nil
}

// watchSample returns the least lease left as a fraction of L, or 0 if the
// allocation disappeared. A renewal sets the lease to L, so the step between two
// deadlines gives the lease left just before it, however rarely the depot is probed.
// Two renewals between probes can only lower the result.
func (m *leaseMonitor) watchSample(ctx context.Context, sampled sample) float64 {
	maxLease := sampled.depot.MaxLease
	leastLease := maxLease
	var deadline time.Time
	for sleepFor(ctx, maxLease/16+rand.N(maxLease/16)) {
		allocations, err := m.client.Probe(ctx, sampled.depot.Depot, []exnode.ReadKey{sampled.key})
		if err != nil {
			continue
		}
		if allocations[0].Err != nil {
			return 0
		}
		// The first probe may have waited for a paused depot, which understates its deadline.
		sentAt := time.Now()
		allocations, err = m.client.Probe(ctx, sampled.depot.Depot, []exnode.ReadKey{sampled.key})
		if err != nil || allocations[0].Err != nil || time.Since(sentAt) > maxLease/20 {
			continue
		}
		if !deadline.IsZero() {
			leastLease = min(leastLease, maxLease-allocations[0].Deadline.Sub(deadline))
		}
		deadline = allocations[0].Deadline
		leastLease = min(leastLease, time.Until(deadline))
	}
	return float64(max(leastLease, 1)) / float64(maxLease)
}
