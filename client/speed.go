package client

import (
	"runtime"
	"time"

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
)

// SpeedReport says how fast the transfers of one direction went. It covers all of a client's concurrent transfers.
type SpeedReport struct {
	// Bottleneck is "--bwlimit" or "this host's CPU" if that was used up, and otherwise empty.
	Bottleneck string
	// SiteRates are the bytes per second that went to, or came from, the depots of each site.
	SiteRates map[exnode.Site]float64
	// IsFinal marks the last report, which covers the whole call. The others cover the last five seconds.
	IsFinal bool
}

// speedSample has the totals of a flow and of the process at one time.
type speedSample struct {
	takenAt     time.Time
	cpuTime     time.Duration
	streamBytes int64
	siteBytes   map[exnode.Site]int64
}

func takeSpeedSample(flow *link.Flow) speedSample {
	streamBytes, siteBytes := flow.CountBytes()
	return speedSample{time.Now(), platform.GetProcessTime(), streamBytes, siteBytes}
}

func (s speedSample) reportSince(earlier speedSample, maxRate int64) SpeedReport {
	report, elapsed := SpeedReport{SiteRates: map[exnode.Site]float64{}}, max(s.takenAt.Sub(earlier.takenAt), 1)
	for site, byteCount := range s.siteBytes {
		if byteCount > earlier.siteBytes[site] {
			report.SiteRates[site] = float64(byteCount-earlier.siteBytes[site]) / elapsed.Seconds()
		}
	}
	switch saturatedSeconds := saturatedShare * elapsed.Seconds(); {
	case elapsed < minDiagnosedTime:
	case maxRate > 0 && float64(s.streamBytes-earlier.streamBytes) >= float64(maxRate)*saturatedSeconds:
		report.Bottleneck = "--bwlimit"
	case (s.cpuTime - earlier.cpuTime).Seconds() >= float64(runtime.GOMAXPROCS(0))*saturatedSeconds:
		report.Bottleneck = "this host's CPU"
	}
	return report
}

// startSpeedReports calls onReport, unless it is nil, every second and from stop.
func startSpeedReports(flow *link.Flow, onReport func(SpeedReport)) (stop func()) {
	if onReport == nil {
		return func() {}
	}
	first := takeSpeedSample(flow)
	window := []speedSample{first}
	stopSampling := wait.RunPeriodically(time.Second, func() {
		window = append(window[max(0, len(window)-reportsPerWindow):], takeSpeedSample(flow))
		onReport(window[len(window)-1].reportSince(window[0], flow.GetMaxRate()))
	})
	return func() {
		stopSampling()
		report := takeSpeedSample(flow).reportSince(first, flow.GetMaxRate())
		report.IsFinal = true
		onReport(report)
	}
}
