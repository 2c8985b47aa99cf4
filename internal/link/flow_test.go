package link

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

const testRoundTrip = 80 * time.Millisecond

func newWideAreaFlow(t *testing.T) *Flow {
	return NewNetwork(t.Context(), Config{MeasureRoundTrip: func(context.Context, string) (time.Duration, error) { return testRoundTrip, nil }}).Send
}

// runStreams runs streamCount streams to each site for three seconds, at the given bytes per second in all.
func runStreams(flow *Flow, siteRates map[exnode.Site]int64, streamCount int) map[exnode.Site][]*Stream {
	const stepCount, step = 30, 100 * time.Millisecond
	streams := map[exnode.Site][]*Stream{}
	for site := range siteRates {
		for range streamCount {
			streams[site] = append(streams[site], flow.StartStream([]exnode.Depot{{Site: site}}, 64<<20))
		}
	}
	for index := range int64(stepCount) {
		time.Sleep(step)
		for site, rate := range siteRates {
			for _, stream := range streams[site] {
				stream.Advance(0, (index+1)*rate/10/int64(streamCount))
			}
		}
	}
	return streams
}

func TestSlowSiteKeepsOnlyTheStreamsThatFitItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		streams := runStreams(flow, map[exnode.Site]int64{"fast": 100e6, "medium": 10e6, "slow": 5e6}, 10)
		require.Equal(t, []exnode.Site{"slow", "medium"}, flow.ListSlowSites())

		for _, stream := range streams["medium"][2:] {
			stream.Finish(false)
		}
		require.Equal(t, []exnode.Site{"slow"}, flow.ListSlowSites())
		require.ElementsMatch(t, []exnode.Site{"slow", "medium"}, flow.ListTailSites())

		drawCounts := map[exnode.Site]int{}
		for range 2100 {
			drawCounts[flow.DrawByGoodput([]exnode.Depot{{Site: "slow"}, {Site: "fast"}}).Site]++
		}
		require.InDelta(t, 100, drawCounts["slow"], 60)
	})
}

func TestSlowSiteStaysSlowWhenMostChainsCrossIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		for _, streams := range runStreams(flow, map[exnode.Site]int64{"fast": 100e6, "slow": 10e6}, 20) {
			for _, stream := range streams {
				stream.Finish(false)
			}
		}
		var chains []*Stream
		for range 50 {
			chains = append(chains, flow.StartStream([]exnode.Depot{{Site: "fast"}, {Site: "slow"}}, 64<<20))
		}
		for step := range int64(100) {
			time.Sleep(100 * time.Millisecond)
			for _, chain := range chains {
				chain.Advance(0, (step+1)*10e6/10/50)
				chain.Advance(1, (step+1)*10e6/10/50)
			}
			require.Equal(t, []exnode.Site{"slow"}, flow.ListSlowSites(), "step %d", step)
		}
	})
}

func TestUnitsShrinkWithTheWorkButNotBelowTheMinimum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		stream := flow.StartStream([]exnode.Depot{{Site: "far"}}, 1<<20)
		time.Sleep(10 * time.Second)
		stream.Finish(true)
		previous := flow.ChooseUnit(1 << 40)
		for workBytes := int64(1 << 39); workBytes > 0; workBytes /= 2 {
			unit := flow.ChooseUnit(workBytes)
			require.Equal(t, max(previous/2, minUnitBytes), unit)
			previous = unit
		}
	})
}

func TestOnlyAStreamThatFallsBehindItsPeersIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow, depots := newWideAreaFlow(t), []exnode.Depot{{Site: "far"}}
		// Each stream takes 20 s, which is slow, but no reason to replace any of them.
		runPeer := func() {
			stream := flow.StartStream(depots, 200<<10)
			for step := range int64(200) {
				time.Sleep(100 * time.Millisecond)
				stream.Advance(0, (step+1)<<10)
			}
			stream.Finish(true)
		}
		runPeer()
		steady, stuck := flow.StartStream(depots, 200<<10), flow.StartStream(depots, 200<<10)
		for step := range int64(150) {
			time.Sleep(100 * time.Millisecond)
			steady.Advance(0, (step+1)<<10)
			require.Less(t, steady.AssessDelay(true).Lateness, 1.0)
		}
		require.GreaterOrEqual(t, stuck.AssessDelay(false).Lateness, 1.0)
		require.True(t, stuck.AssessDelay(false).IsSilent)
	})
}

func TestTinyStreamDoesNotShrinkUnits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		stream := flow.StartStream([]exnode.Depot{{Site: "far"}}, 100)
		time.Sleep(testRoundTrip)
		stream.Finish(true)
		require.EqualValues(t, slowStartBytes, flow.ChooseUnit(1))
	})
}

func TestUnitsStayLargeWhileDepotsWaitForTheirDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		var streams []*Stream
		for range 40 {
			streams = append(streams, flow.StartStream([]exnode.Depot{{Site: "far"}}, 1<<20))
		}
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			for _, stream := range streams {
				stream.RecordDepotWait(0, false, true)
			}
		}
		require.EqualValues(t, maxMinUnitBytes, flow.ChooseUnit(1))
		time.Sleep(2 * diskBoundRetention)
		require.EqualValues(t, slowStartBytes, flow.ChooseUnit(1))
	})
}

func TestRememberedRoundTripTellsAnIdlePathFromAFullOne(t *testing.T) {
	for remembered, isIdle := range map[time.Duration]bool{testRoundTrip: true, testRoundTrip / 2: false} {
		synctest.Test(t, func(t *testing.T) {
			var probeCount atomic.Int64
			network := NewNetwork(t.Context(), Config{MeasureRoundTrip: func(context.Context, string) (time.Duration, error) {
				return testRoundTrip + time.Duration(probeCount.Add(1)-1)*2*idleThreshold, nil // the two probes disagree
			}})
			network.RestoreRoundTrips(RoundTrips{"far": remembered})
			network.Send.MeasurePath(exnode.Depot{Site: "far"})
			time.Sleep(time.Second)
			require.Equal(t, isIdle, network.Send.GetLimit() > minStreams)
			require.Equal(t, RoundTrips{"far": min(testRoundTrip, remembered*9/8)}, network.ListRoundTrips())
		})
	}
}

func TestShortTransferHasTwoUnitsForEachStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		flow.MeasurePath(exnode.Depot{Site: "far"})
		time.Sleep(time.Second)
		for totalBytes, expected := range map[int64]int64{1 << 20: 512 << 10, 48 << 20: 512 << 10, 100 << 20: 1 << 20, 400 << 20: 1 << 20} {
			require.Equal(t, expected, flow.ChooseUnitForPart(1, totalBytes, totalBytes), "%d bytes", totalBytes)
		}
	})
}
