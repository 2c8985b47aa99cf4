package main

import (
	"bytes"
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/node/access"
)

const (
	// maxSampledFiles bounds the listing from which the samples are taken.
	maxSampledFiles = 500_000
	// samplesPerDepot leaves some to follow when repair moves others off a paused depot.
	samplesPerDepot = 8
)

// leaseMonitor follows the leases of a few allocations on each depot, by asking the
// depot. It does not depend on what the managers believe.
type leaseMonitor struct {
	client  *depotclient.Client
	samples []sample
}

type sample struct {
	depot client.DepotStatus
	keys  []exnode.ReadKey
}

// newLeaseMonitor samples the listed replicas of each depot uniformly.
func newLeaseMonitor(ctx context.Context, cluster *testbed.Target) (*leaseMonitor, error) {
	keys := make(map[exnode.DepotID][]exnode.ReadKey)
	entryCount := 0
	for entry, err := range cluster.Admin.List(ctx, loadRoot, client.ListOptions{Recursive: true, IncludeExtents: true}) {
		if err != nil {
			return nil, err
		}
		for _, extent := range entry.FirstExtents {
			for _, replica := range extent.Replicas {
				keys[replica.Depot.ID] = keepSmallestKeys(keys[replica.Depot.ID], replica.ReadKey)
			}
		}
		entryCount++
		if entryCount == maxSampledFiles {
			break
		}
	}
	depots, err := cluster.Admin.ListDepots(ctx)
	if err != nil {
		return nil, err
	}
	connection, err := access.Connect(cluster.Config)
	if err != nil {
		return nil, err
	}
	monitor := &leaseMonitor{client: depotclient.New(connection.Dialer)}
	var counts []int64
	for _, depot := range depots {
		counts = append(counts, depot.Allocations)
		if sampledKeys, found := keys[depot.ID]; found {
			monitor.samples = append(monitor.samples, sample{depot, sampledKeys})
		}
	}
	log.Printf("allocations per depot: minimum %d, median %d, maximum %d", slices.Min(counts), statistics.Percentile(counts, 50), slices.Max(counts))
	return monitor, nil
}

// keepSmallestKeys adds key to a sorted sample. Keys are random, so the smallest are a uniform sample.
func keepSmallestKeys(keys []exnode.ReadKey, key exnode.ReadKey) []exnode.ReadKey {
	index, _ := slices.BinarySearchFunc(keys, key, func(a, b exnode.ReadKey) int { return bytes.Compare(a[:], b[:]) })
	return slices.Insert(keys, index, key)[:min(len(keys)+1, samplesPerDepot)]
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
		len(margins), slices.Min(margins), statistics.Percentile(margins, 50))
	if slices.Min(margins) == 0 {
		return errors.New("a sampled allocation expired")
	}
	return nil
}

// watchSample returns the least lease left as a fraction of L, or 0 if an
// allocation expired. A renewal sets the lease to L, so the step between two
// deadlines gives the lease left just before it, however rarely the depot is probed.
// Two renewals between probes can only lower the result.
func (m *leaseMonitor) watchSample(ctx context.Context, sampled sample) float64 {
	maxLease := sampled.depot.MaxLease
	leastLease := maxLease
	deadlines := make([]time.Time, len(sampled.keys))
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = maxLease/16 + rand.N(maxLease/16)
		sentAt := time.Now()
		allocations, err := m.client.Probe(ctx, sampled.depot.Depot, sampled.keys)
		if err == nil && time.Since(sentAt) > maxLease/50 {
			delay = 0 // a slow answer understates the deadlines, so probe again
			continue
		}
		for index, allocation := range allocations {
			previous := deadlines[index]
			switch {
			case allocation.Err == nil:
				deadlines[index] = allocation.Deadline
				leastLease = min(leastLease, time.Until(allocation.Deadline))
				if !previous.IsZero() {
					leastLease = min(leastLease, maxLease-allocation.Deadline.Sub(previous))
				}
			case !previous.IsZero() && time.Now().After(previous):
				return 0
			default: // freed before its deadline, as a surplus replica
				deadlines[index] = time.Time{}
			}
		}
	}
	return float64(max(leastLease, 1)) / float64(maxLease)
}
