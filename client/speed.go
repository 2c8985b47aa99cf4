package client

import (
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	sampleInterval   = 20 * time.Millisecond
	samplesPerReport = 50
	// A report covers the time of this many earlier ones.
	reportsPerWindow = 5
)

// SpeedReport says how fast the transfers of one direction went, and why not faster. It covers all of a client's concurrent transfers.
type SpeedReport struct {
	// Bottleneck is a phrase such as "the source disk". It is empty unless the measurements show one.
	Bottleneck string
	// SiteRates are the bytes per second that went to, or came from, the depots of each site.
	SiteRates map[exnode.Site]float64
	// IsFinal marks the last report, which covers the whole call. The others cover the last five seconds.
	IsFinal bool
}

// startSpeedReports calls onReport, unless it is nil, every second and from stop. localDisk names the local side of the flow.
func startSpeedReports(flow *link.Flow, localDisk string, isCallingManager func() bool, onReport func(SpeedReport)) (stop func()) {
	if onReport == nil {
		return func() {}
	}
	sampler := flow.NewSampler()
	getProfile := func() link.Profile { return sampler.GetProfile(platform.GetProcessTime(), runtime.GOMAXPROCS(0)) }
	report := func(profile link.Profile, isFinal bool) {
		rates := map[exnode.Site]float64{}
		for site, measured := range profile.Sites {
			if measured.DepotBytes > 0 && profile.Seconds > 0 {
				rates[site] = measured.DepotBytes / profile.Seconds
			}
		}
		onReport(SpeedReport{Bottleneck: describeBottleneck(link.FindBottleneck(profile), localDisk), SiteRates: rates, IsFinal: isFinal})
	}
	first, sampledAt, sampleCount := getProfile(), time.Now(), 0
	addSample := func() {
		now := time.Now()
		sampler.AddSample(now.Sub(sampledAt), isCallingManager())
		sampledAt, sampleCount = now, sampleCount+1
	}
	window := []link.Profile{first}
	stopSampling := wait.RunPeriodically(sampleInterval, func() {
		addSample()
		if sampleCount%samplesPerReport == 0 {
			window = append(window[max(0, len(window)-reportsPerWindow):], getProfile())
			report(window[len(window)-1].Subtract(window[0]), false)
		}
	})
	return func() {
		stopSampling()
		addSample()
		report(getProfile().Subtract(first), true)
	}
}

func (c *Client) startUploadSpeedReports(options PutOptions) (stop func()) {
	return startSpeedReports(c.depots.network.Send, "the source disk", c.managers.IsCalling, options.OnSpeedReport)
}

func (d depotLinks) startDownloadSpeedReports(options GetOptions, isCallingManager func() bool) (stop func()) {
	return startSpeedReports(d.network.Receive, "the destination disk", isCallingManager, options.OnSpeedReport)
}

func describeBottleneck(found link.Bottleneck, localDisk string) string {
	depot, sites := "several depots", strings.Join(pbconv.ConvertStrings[string](found.Sites), ", ")
	if found.Depot != (exnode.Depot{}) {
		depot = fmt.Sprintf("depot %s at %s", found.Depot.Address, found.Depot.Site)
	}
	return map[link.Cause]string{
		link.CauseRateLimit:      "--bwlimit",
		link.CauseCPU:            "this host's CPU",
		link.CauseLocalDisk:      localDisk,
		link.CauseManagers:       "the managers",
		link.CauseDepotRateLimit: "the --bwlimit of " + depot,
		link.CauseDepotDisk:      "disk writes on " + depot,
		link.CauseLocalLink:      "the local link, or the links of all remote sites",
		link.CauseSiteLink:       "the path to " + sites,
		link.CauseSlowSite:       "site " + sites,
	}[found.Cause]
}
