package link

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const refusedDelay, droppedDelay = -1, time.Hour

// locatorFixture is a host at the site "own". Each target's address is its key in delays.
type locatorFixture struct {
	QueueLocator
	delays map[string]time.Duration
}

var locatorTargets = []exnode.Depot{{Site: "own", Address: "l1"}, {Site: "own", Address: "l2"}, {Site: "a", Address: "a"}, {Site: "b", Address: "b"}}

func newLocatorFixture() *locatorFixture {
	f := &locatorFixture{}
	f.Site, f.MeasureRoundTrip = "own", func(ctx context.Context, address string) (time.Duration, error) {
		if f.delays[address] == refusedDelay {
			return 0, errors.New("connection refused")
		}
		roundTrip := map[string]time.Duration{"a": 20 * time.Millisecond, "b": 250 * time.Millisecond}[address] + time.Millisecond + f.delays[address]
		return roundTrip, wait.Sleep(ctx, roundTrip)
	}
	return f
}

func TestLocatorNamesOnlyALinkThatAllDelayedProbesCross(t *testing.T) {
	const queue = 30 * time.Millisecond
	for name, test := range map[string]struct {
		delays   map[string]time.Duration
		expected QueueLocation
	}{
		"idle":                  {nil, QueueNowhere},
		"another site is full":  {map[string]time.Duration{"a": queue}, QueueNowhere},
		"another site is down":  {map[string]time.Duration{"a": droppedDelay}, QueueNowhere},
		"neighbours are full":   {map[string]time.Duration{"l1": queue, "l2": queue}, QueueNowhere},
		"site":                  {map[string]time.Duration{"a": queue, "b": queue}, QueueAtSite},
		"site and a neighbour":  {map[string]time.Duration{"l1": queue, "a": queue, "b": queue}, QueueAtSite},
		"site with deep queue":  {map[string]time.Duration{"a": droppedDelay, "b": droppedDelay}, QueueAtSite},
		"host":                  {map[string]time.Duration{"l1": queue, "l2": queue, "a": queue, "b": queue}, QueueAtHost},
		"all targets have quit": {map[string]time.Duration{"a": refusedDelay, "b": refusedDelay}, QueueUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newLocatorFixture()
			require.Equal(t, QueueUnknown, f.LocateQueue(t.Context(), locatorTargets))
			f.delays = test.delays
			require.Equal(t, test.expected, f.LocateQueue(t.Context(), locatorTargets), name)
		})
	}
}

func TestLocatorTakesNeitherAFirewallNorALongerRouteForAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLocatorFixture()
		f.delays = map[string]time.Duration{"a": droppedDelay, "b": droppedDelay}
		for range 3 {
			require.Equal(t, QueueUnknown, f.LocateQueue(t.Context(), locatorTargets))
		}
		f.delays = nil
		f.LocateQueue(t.Context(), locatorTargets)
		f.delays = map[string]time.Duration{"a": 30 * time.Millisecond, "b": 30 * time.Millisecond}
		for _, expected := range []QueueLocation{QueueAtSite, QueueNowhere} {
			time.Sleep(baseRetention)
			require.Equal(t, expected, f.LocateQueue(t.Context(), locatorTargets))
		}
	})
}

func TestProbeTargetsAreFewStableAndOnOtherHosts(t *testing.T) {
	depots := []exnode.Depot{{Site: "0", Address: "127.0.0.1:1"}, {Site: "0", Address: "host-0:2"}}
	require.Empty(t, ChooseProbeTargets(depots, "0", "host-0:1"))
	for index := range 1000 {
		depots = append(depots, exnode.Depot{Site: exnode.Site(fmt.Sprint(index % 40)), Address: fmt.Sprintf("host-%d:1", index)})
	}
	targets, countBySite := ChooseProbeTargets(depots, "0", "host-0:1"), map[exnode.Site]int{}
	for _, target := range targets {
		countBySite[target.Site]++
	}
	require.Len(t, targets, localTargetCount+remoteTargetCount)
	require.Len(t, countBySite, 1+remoteTargetCount)
	require.Equal(t, localTargetCount, countBySite["0"])
	slices.Reverse(depots)
	require.Equal(t, targets, ChooseProbeTargets(depots, "0", "host-0:1"))
	require.NotEqual(t, targets, ChooseProbeTargets(depots, "0", "host-40:1"))
}

func TestLocatorTakesABriefStallForNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stallEnd time.Time
		locator := QueueLocator{Site: "own", MeasureRoundTrip: func(context.Context, string) (time.Duration, error) {
			return time.Millisecond + max(0, time.Until(stallEnd)), nil
		}}
		locator.LocateQueue(t.Context(), locatorTargets[2:])
		stallEnd = time.Now().Add(80 * time.Millisecond)
		require.Equal(t, QueueNowhere, locator.LocateQueue(t.Context(), locatorTargets[2:]))
	})
}

func TestLocatorStopsOnceAnotherSiteShowsNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		locator := QueueLocator{Site: "own", MeasureRoundTrip: func(context.Context, string) (time.Duration, error) {
			probeCount.Add(1)
			return time.Millisecond, nil
		}}
		locator.LocateQueue(t.Context(), locatorTargets)
		require.EqualValues(t, len(locatorTargets), probeCount.Swap(0), "the first round measures every site")
		require.Equal(t, QueueNowhere, locator.LocateQueue(t.Context(), locatorTargets))
		require.LessOrEqual(t, probeCount.Load(), int64(2))
	})
}
