package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// A report covers the time of this many earlier ones.
	reportsPerWindow = 5
	// A rate limit or the cores are named if saturatedShare of them was used for at least minDiagnosedTime.
	saturatedShare   = 0.85
	minDiagnosedTime = 2 * time.Second
	// fileWaitShare is that share for the local files, which are idle while the last bytes travel.
	fileWaitShare = 0.7
	// queueTimeShare is that share for a queue on the links of this host, which the stream limit drains from time to time.
	queueTimeShare = 0.4
)

// speedSample has the totals of a flow and of the process at one time.
type speedSample struct {
	takenAt           time.Time
	cpuTime, fileTime time.Duration
	queues            queueTimes
	streamBytes       int64
	siteBytes         map[exnode.Site]int64
}

// speedMonitor reports on one flow.
type speedMonitor struct {
	flow      *link.Flow
	site      exnode.Site
	diagnosis *diagnosis
}

func (m speedMonitor) takeSample() speedSample {
	streamBytes, siteBytes := m.flow.CountBytes()
	return speedSample{time.Now(), platform.GetProcessTime(), platform.TransferIO.GetTotal(), m.diagnosis.getQueueTimes(), streamBytes, siteBytes}
}

func (s speedSample) computeSiteRates(earlier speedSample) map[exnode.Site]float64 {
	rates := map[exnode.Site]float64{}
	for site, byteCount := range s.siteBytes {
		if byteCount > earlier.siteBytes[site] {
			rates[site] = float64(byteCount-earlier.siteBytes[site]) / max(s.takenAt.Sub(earlier.takenAt), 1).Seconds()
		}
	}
	return rates
}

// buildReport prefers the resources that all bytes pass. Waits for local files come last, because they overlap with the others.
func (m speedMonitor) buildReport(earlier, later speedSample, remote remoteLimits) SpeedReport {
	report, elapsed := SpeedReport{SiteRates: later.computeSiteRates(earlier), Limits: remote.limits}, later.takenAt.Sub(earlier.takenAt)
	maxRate, hostTime, siteTime := m.flow.GetMaxRate(), later.queues.host-earlier.queues.host, later.queues.site-earlier.queues.site
	hasFullLink := (hostTime + siteTime).Seconds() >= queueTimeShare*elapsed.Seconds()
	switch saturatedSeconds := saturatedShare * elapsed.Seconds(); {
	case elapsed < minDiagnosedTime:
	case maxRate > 0 && float64(later.streamBytes-earlier.streamBytes) >= float64(maxRate)*saturatedSeconds:
		report.Bottleneck = "--bwlimit"
	case (later.cpuTime - earlier.cpuTime).Seconds() >= float64(runtime.GOMAXPROCS(0))*saturatedSeconds:
		report.Bottleneck = "this host's CPU"
	case hasFullLink && hostTime >= siteTime:
		report.Bottleneck = "this host's link"
	case hasFullLink:
		report.Bottleneck = Limit{Resource: transferapi.ResourceSiteLink, Site: m.site}.String()
	case m.diagnosis != nil && (later.fileTime-earlier.fileTime).Seconds() >= fileWaitShare*elapsed.Seconds():
		report.Bottleneck = cmp.Or(remote.bottleneck, "this host's disk")
	default:
		report.Bottleneck = remote.bottleneck
	}
	return report
}

// startSpeedReports calls onReport, unless it is nil, every second and from stop.
func (c *Client) startSpeedReports(flow *link.Flow, onReport func(SpeedReport)) (stop func()) {
	monitor := speedMonitor{flow: flow, site: c.config.Site}
	if c.config.DiagnosesLimits {
		monitor.diagnosis = &diagnosis{client: c, flow: flow}
	}
	return monitor.start(onReport)
}

func (m speedMonitor) start(onReport func(SpeedReport)) (stop func()) {
	if onReport == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	first, workers := m.takeSample(), sync.WaitGroup{}
	var remote atomic.Pointer[remoteLimits]
	remote.Store(&remoteLimits{})
	if m.diagnosis != nil {
		workers.Go(func() { m.diagnosis.probeLinks(ctx) })
		workers.Go(func() {
			for earlier := first; wait.Sleep(ctx, remoteDiagnosisInterval) == nil; earlier = m.takeSample() {
				remote.Store(new(m.diagnosis.findRemoteLimits(ctx, earlier, m.takeSample())))
			}
		})
	}
	window := []speedSample{first}
	stopSampling := wait.RunPeriodically(time.Second, func() {
		window = append(window[max(0, len(window)-reportsPerWindow):], m.takeSample())
		onReport(m.buildReport(window[0], window[len(window)-1], *remote.Load()))
	})
	return func() {
		last := m.takeSample()
		stopSampling()
		cancel()
		workers.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), finalDiagnosisTimeout)
		defer cancel()
		report := m.buildReport(first, last, m.diagnosis.findRemoteLimits(ctx, first, last))
		report.IsFinal = true
		onReport(report)
	}
}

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
