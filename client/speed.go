package client

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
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
