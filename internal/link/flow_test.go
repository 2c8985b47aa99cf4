package link

import (
	"cmp"
	"context"
	"math"
	"slices"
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

// runStreams keeps 60 streams of 1 MiB running for 20 s, each at the site that chooseSite returns. The streams of a site
// share its bytes per second. For the second half, it returns the share of each site's rate that they used, and the longest stream.
func runStreams(flow *Flow, siteRates map[exnode.Site]int64, chooseSite func() exnode.Site) (usedShares map[exnode.Site]float64, longest time.Duration) {
	const stepCount, stepsPerSecond = 1000, 50
	usedShares = map[exnode.Site]float64{}
	var streams []*Stream
	for step := range stepCount {
		for flow.ChooseUnit(1 << 30); len(streams) < 60; {
			streams = append(streams, flow.StartRelayedStream(exnode.Depot{Site: chooseSite()}, exnode.Depot{Site: "far"}, 1<<20))
		}
		if step == stepCount/2 {
			usedShares, longest = map[exnode.Site]float64{}, 0
		}
		time.Sleep(time.Second / stepsPerSecond)
		streamCounts := map[exnode.Site]int64{}
		for _, stream := range streams {
			streamCounts[stream.site]++
		}
		streams = slices.DeleteFunc(streams, func(stream *Stream) bool {
			byteCount := min(siteRates[stream.site]/stepsPerSecond/streamCounts[stream.site], stream.size-stream.deliveredBytes)
			usedShares[stream.site] += float64(2*byteCount*stepsPerSecond) / float64(siteRates[stream.site]*stepCount)
			if stream.Advance(stream.deliveredBytes + byteCount); stream.deliveredBytes < stream.size {
				return false
			}
			stream.Finish(true)
			longest = max(longest, time.Since(stream.startedAt))
			return true
		})
	}
	return usedShares, longest
}

func TestSlowSiteKeepsOnlyTheStreamsThatFitItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		usedShares, longest := runStreams(flow, map[exnode.Site]int64{"fast": 100e6, "medium": 10e6, "slow": 5e6}, func() exnode.Site {
			return slices.MinFunc([]exnode.Site{"fast", "medium", "slow"}, func(a, b exnode.Site) int {
				return cmp.Compare(flow.EstimateCost(exnode.Depot{Site: a}, 1<<20, false),
					flow.EstimateCost(exnode.Depot{Site: b}, 1<<20, false))
			})
		})
		for site, share := range usedShares {
			require.Greater(t, share, 0.9, site)
		}
		require.Less(t, longest, 1500*time.Millisecond, "the mean stream takes 0.55 s")
	})
}

func TestLocalSiteIsLeftOnlyIfItIsSlowerThanTheLink(t *testing.T) {
	for localRate, isSlow := range map[int64]bool{10e6: true, 5000e6: false} {
		synctest.Test(t, func(t *testing.T) {
			flow := newWideAreaFlow(t)
			usedShares, _ := runStreams(flow, map[exnode.Site]int64{"": localRate, "far": 50e6}, func() exnode.Site {
				return map[bool]exnode.Site{true: "far"}[flow.IsLocalDepotSlow(exnode.Depot{}, true)]
			})
			require.InDelta(t, map[bool]float64{true: 0.85}[isSlow], usedShares["far"], map[bool]float64{true: 0.2}[isSlow])
		})
	}
}

func TestUnitsShrinkWithTheWorkButNotBelowTheMinimum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		stream := flow.StartStream(exnode.Depot{Site: "far"}, 1<<20)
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
		flow, depot := newWideAreaFlow(t), exnode.Depot{Site: "far"}
		// Each stream takes 20 s, which is slow, but no reason to replace any of them.
		runPeer := func() {
			stream := flow.StartStream(depot, 200<<10)
			for step := range int64(200) {
				time.Sleep(100 * time.Millisecond)
				stream.Advance((step + 1) << 10)
			}
			stream.Finish(true)
		}
		runPeer()
		steady, stuck := flow.StartStream(depot, 200<<10), flow.StartStream(depot, 200<<10)
		for step := range int64(150) {
			time.Sleep(100 * time.Millisecond)
			steady.Advance((step + 1) << 10)
			require.Less(t, steady.AssessDelay().Lateness, 1.0)
		}
		require.GreaterOrEqual(t, stuck.AssessDelay().Lateness, 1.0)
		require.True(t, stuck.AssessDelay().IsSilent)
	})
}

func TestTinyStreamDoesNotShrinkUnits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newWideAreaFlow(t)
		stream := flow.StartStream(exnode.Depot{Site: "far"}, 100)
		time.Sleep(testRoundTrip)
		stream.Finish(true)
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

func TestStreamsPerExtentAreLimitedOnlyOnAKnownLAN(t *testing.T) {
	flow := newWideAreaFlow(t)
	flow.paths.addSample("near", 100*time.Microsecond)
	flow.paths.addSample("metropolitan", time.Millisecond)
	require.Equal(t, 2, flow.GetMaxStreamsPerExtent(exnode.Depot{Site: "near"}))
	require.Equal(t, 2, flow.GetMaxStreamsPerExtent(exnode.Depot{Site: "unmeasured", Address: "127.0.0.1:1"}))
	require.Equal(t, math.MaxInt, flow.GetMaxStreamsPerExtent(exnode.Depot{Site: "metropolitan"}))
	require.Equal(t, math.MaxInt, flow.GetMaxStreamsPerExtent(exnode.Depot{Site: "unmeasured"}))
}

func TestStartingCacheIsNotComparedWithADirectStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow, cache, origin := newWideAreaFlow(t), exnode.Depot{}, exnode.Depot{Site: "far"}
		relayed, direct := flow.StartRelayedStream(cache, origin, 1<<20), flow.StartStream(origin, 1<<30)
		defer flow.StartRelayedStream(cache, origin, 1<<20).Finish(false)
		for step, expected := range []bool{false, true} {
			time.Sleep(coldIntervals * intervalRoundTrips * testRoundTrip * 3 / 4)
			direct.Advance(int64(step+1) << 24)
			require.Equal(t, expected, relayed.IsRelaySlow())
			require.Equal(t, expected, flow.IsLocalDepotSlow(cache, false))
		}
		relayed.Finish(false)
		direct.Finish(false)
	})
}

func TestUnitsOfAReaderShrinkAsStreamsAreAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow, depot := newWideAreaFlow(t), exnode.Depot{Site: "far"}
		flow.isReceiving = true
		first := flow.StartStream(depot, 16<<20)
		time.Sleep(time.Second)
		first.Finish(true)
		require.EqualValues(t, maxMinUnitBytes, flow.ChooseUnit(0))
		for range 100 {
			defer flow.StartStream(depot, 1<<20).Finish(false)
		}
		require.EqualValues(t, minUnitBytes, flow.ChooseUnit(0))
	})
}

func TestStreamIsLateAtOnceIfItsDiskIsFarSlowerThanTheUsualWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newWideAreaFlow(t).StartStream(exnode.Depot{Site: "far"}, 1<<20)
		defer stream.Finish(false)
		stream.RecordReadTime(time.Second)
		require.Less(t, stream.AssessQueueTime().Lateness, 1.0)
		stream.RecordReadTime(40 * time.Second)
		require.Greater(t, stream.AssessQueueTime().Lateness, 1.0)
		require.Equal(t, 40*time.Second, stream.GetAvoidanceTime())
	})
}
