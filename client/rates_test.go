package client

import (
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client/transferapi"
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
	const allSeconds = 1<<30 - 1
	probeSiteLink := func(probed, saturated uint64, rate int64) *pb.RateSample {
		return &pb.RateSample{
			Index: 1, RemoteReceivedBytes: 30 * rate, SiteLinkProbedSeconds: probed,
			SiteLinkSaturatedSeconds: saturated, SiteLinkSaturatedBytes: int64(bits.OnesCount64(saturated)) * rate,
		}
	}
	full, empty := probeSiteLink(allSeconds, allSeconds, 500), probeSiteLink(allSeconds, 0, 500)
	history := RateHistory{Step: 30 * time.Second, StepCount: 4}
	history.addAnswers([]depotSamples{
		newAnswer("busy", "a", full), newAnswer("busy", "b", full),
		newAnswer("busy", "c", &pb.RateSample{Index: 3, DiskBytes: 6000, Disk: newSaturation(30, 200), Link: newSaturation(1, 1)}),
		newAnswer("healthy", "d", full), newAnswer("healthy", "e", empty), newAnswer("healthy", "f", empty),
		newAnswer("jittery", "g", probeSiteLink(allSeconds, 0b1010101, 1), &pb.RateSample{Index: 4, DiskBytes: 1}),
		// These depots get transfers in turn.
		newAnswer("slow", "h", probeSiteLink(0b11111, 0b11111, 10)), newAnswer("slow", "i", probeSiteLink(0b11111<<5, 0b11111<<5, 10)),
		{},
	})
	require.Equal(t, []Limit{
		{Resource: transferapi.ResourceSiteLink, Site: "slow", Depot: "", Duration: 10 * time.Second, Rate: 10, Age: time.Minute, Bytes: 100},
		{Resource: transferapi.ResourceDepotDisk, Site: "busy", Depot: "c", Duration: 30 * time.Second, Rate: 200, Age: 0, Bytes: 6000},
		{Resource: transferapi.ResourceSiteLink, Site: "busy", Depot: "", Duration: 30 * time.Second, Rate: 1000, Age: time.Minute, Bytes: 30_000},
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
