package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newAnswer(site exnode.Site, name string, samples ...*pb.RateSample) depotSamples {
	return depotSamples{DepotStatus{Depot: exnode.Depot{Site: site}, Name: name}, samples, true}
}

func newSaturation(seconds, rate int64) *pb.Saturation {
	return &pb.Saturation{Millis: 1000 * seconds, Bytes: seconds * rate}
}

func TestSlowSiteRanksBeforeBusyOnesAndOneWitnessNamesNoSite(t *testing.T) {
	probeSiteLink := func(seconds, rate int64) *pb.RateSample {
		return &pb.RateSample{Index: 1, RemoteReceivedBytes: 30 * rate, SiteLink: newSaturation(seconds, rate), SiteLinkProbedMillis: 30_000}
	}
	history := RateHistory{Step: 30 * time.Second, StepCount: 4}
	history.addAnswers([]depotSamples{
		newAnswer("busy", "a", probeSiteLink(30, 500)), newAnswer("busy", "b", probeSiteLink(30, 500)),
		newAnswer("busy", "c", &pb.RateSample{Index: 3, DiskBytes: 6000, Disk: newSaturation(30, 200), Link: newSaturation(1, 1)}),
		newAnswer("healthy", "d", probeSiteLink(30, 1)), newAnswer("healthy", "e", probeSiteLink(0, 1)), newAnswer("healthy", "f", probeSiteLink(0, 1)),
		newAnswer("slow", "g", probeSiteLink(10, 10)), newAnswer("slow", "h", &pb.RateSample{Index: 1}, &pb.RateSample{Index: 4, DiskBytes: 1}),
		{},
	})
	require.Equal(t, []Limit{
		{ResourceSiteLink, "slow", "", 10 * time.Second, 10, time.Minute, 100},
		{ResourceDepotDisk, "busy", "c", 30 * time.Second, 200, 0, 6000},
		{ResourceSiteLink, "busy", "", 30 * time.Second, 1000, time.Minute, 30_000},
	}, history.Limits)
	require.Equal(t, Rates{[]int64{0, 1000, 0, 0}, []int64{0, 0, 0, 0}, []int64{0, 0, 0, 200}}, history.Sites[0].Rates)
	require.Equal(t, 1, history.MissingDepots)
}

func TestReportNamesTheResourceThatAllBytesPass(t *testing.T) {
	const elapsed = 10 * time.Second
	monitor := speedMonitor{flow: link.NewNetwork(t.Context(), link.Config{}).Send, site: "own", diagnosis: &diagnosis{}}
	remote := remoteLimits{bottleneck: "remote"}
	for _, test := range []struct {
		later    speedSample
		remote   remoteLimits
		expected string
	}{
		{speedSample{queues: queueTimes{time.Second, time.Second}, fileTime: elapsed / 2}, remoteLimits{}, ""},
		{speedSample{queues: queueTimes{host: elapsed}}, remote, "this host's link"},
		{speedSample{queues: queueTimes{site: elapsed}, fileTime: elapsed}, remote, "the link of own"},
		{speedSample{fileTime: elapsed}, remote, "remote"},
		{speedSample{fileTime: elapsed}, remoteLimits{}, "this host's disk"},
	} {
		test.later.takenAt = time.Time{}.Add(elapsed)
		require.Equal(t, test.expected, monitor.buildReport(speedSample{}, test.later, test.remote).Bottleneck)
	}
}
