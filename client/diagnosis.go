package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// Remote links and disks limit a transfer if they were saturated for this share of the time, which includes the start and the tail.
	limitingTimeShare = 0.5
	// Transfers avoid a slow site or depot if they can. So saturated ones limit a transfer only if they carry this share of its rate.
	limitingRateShare = 0.25
	// A transfer asks at most maxDiagnosedDepots, once in each remoteDiagnosisInterval and at its end.
	maxDiagnosedDepots, remoteDiagnosisInterval = 64, 10 * time.Second
	finalDiagnosisTimeout, probeInterval        = 3 * time.Second, 100 * time.Millisecond
)

// diagnosis finds the links and disks that limit a client's transfers. A nil one finds none.
type diagnosis struct {
	client *Client
	flow   *link.Flow

	mutex  sync.Mutex
	depots []DepotStatus // the online ones, in random order
	queues queueTimes
}

// queueTimes has the total times for which this host's links were full.
type queueTimes struct{ host, site time.Duration }

// probeLinks runs until ctx ends, unless all depots are on loopback. Without the list of depots it finds nothing.
func (d *diagnosis) probeLinks(ctx context.Context) {
	depots, _ := d.client.ListDepots(ctx)
	depots = slices.DeleteFunc(depots, func(depot DepotStatus) bool { return !depot.Online })
	rand.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	var candidates []exnode.Depot
	for _, depot := range depots {
		candidates = append(candidates, depot.Depot)
	}
	hostname, _ := os.Hostname() // it only varies the targets
	targets := link.ChooseProbeTargets(candidates, d.client.config.Site, hostname+":0")
	locator := link.QueueLocator{Site: d.client.config.Site, MeasureRoundTrip: d.client.dialer.MeasureRoundTrip}
	locator.RestoreRoundTrips(d.client.depots.network.ListRoundTrips())
	d.mutex.Lock()
	d.depots = depots
	d.mutex.Unlock()
	for lastAt := time.Now(); len(targets) > 0 && ctx.Err() == nil; _ = wait.Sleep(ctx, probeInterval) {
		location := locator.LocateQueue(ctx, targets)
		d.mutex.Lock()
		switch location {
		case link.QueueAtHost:
			d.queues.host += time.Since(lastAt)
		case link.QueueAtSite:
			d.queues.site += time.Since(lastAt)
		default:
		}
		d.mutex.Unlock()
		lastAt = time.Now()
	}
}

func (d *diagnosis) getQueueTimes() queueTimes {
	if d == nil {
		return queueTimes{}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queues
}

// findRemoteLimits asks the depots of the sites that were used between two samples, the later of which is current.
func (d *diagnosis) findRemoteLimits(ctx context.Context, earlier, later speedSample) remoteLimits {
	elapsed, siteRates := later.takenAt.Sub(earlier.takenAt), later.computeSiteRates(earlier)
	if d == nil || elapsed < minSaturatedTime {
		return remoteLimits{}
	}
	// A cache loads from sites that its reader does not see.
	mayUseAnySite := d.flow == d.client.depots.network.Receive && siteRates[d.client.config.Site] > 0
	d.mutex.Lock()
	depots := slices.DeleteFunc(slices.Clone(d.depots), func(depot DepotStatus) bool { return !mayUseAnySite && siteRates[depot.Site] == 0 })
	d.mutex.Unlock()
	askedCount, period := min(len(depots), maxDiagnosedDepots), min(elapsed, MaxRatePeriod)
	rate := statistics.ComputeRate(later.streamBytes-earlier.streamBytes, elapsed)
	found := remoteLimits{limits: d.client.collectRates(ctx, depots[:askedCount], period).Limits}
	var saturatedRate float64
	var saturatedTime time.Duration
	for _, limit := range found.limits {
		saturatedRate += float64(limit.Bytes) / period.Seconds() * float64(len(depots)) / float64(askedCount)
		saturatedTime += limit.Duration
	}
	if saturatedRate >= limitingRateShare*rate && saturatedTime.Seconds() >= limitingTimeShare*period.Seconds() {
		found.bottleneck = slices.MaxFunc(found.limits, func(a, b Limit) int { return int(a.Bytes - b.Bytes) }).String()
		if len(found.limits) > 1 {
			found.bottleneck += fmt.Sprintf(" and %d more", len(found.limits)-1)
		}
	}
	return found
}

type remoteLimits struct {
	limits     []Limit
	bottleneck string
}
