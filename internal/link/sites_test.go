package link

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestOnlyAQueueOnThePathToAnIdleDepotShowsAFullLink(t *testing.T) {
	for queuedAddress, hasClearPaths := range map[string]bool{"busy": true, "idle": false} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			flow := NewNetwork(t.Context(), Config{MeasureRoundTrip: func(_ context.Context, address string) (time.Duration, error) {
				if address == queuedAddress && time.Since(startedAt) > time.Second {
					return 2 * testRoundTrip, nil
				}
				return testRoundTrip, nil
			}}).Receive
			finished := flow.StartStream(exnode.Depot{Site: "far", Address: "idle"}, 1<<20)
			time.Sleep(testRoundTrip)
			finished.Finish(true)
			defer flow.StartStream(exnode.Depot{Site: "far", Address: "busy"}, 1<<20).Finish(false)
			time.Sleep(5 * time.Second)
			require.Equal(t, hasClearPaths, flow.HasClearPaths())
		})
	}
}

func TestLimitReachesEveryDiskOfALANAndAnyRateOfALongPath(t *testing.T) {
	for name, path := range map[string]struct {
		roundTrip              time.Duration
		depotCount             int
		streamRate, targetRate float64
	}{
		"40 disks":   {200 * time.Microsecond, 40, 100e6, 40 * 200e6},
		"100 Gbit/s": {250 * time.Millisecond, 200, 4e6, 12.5e9},
	} {
		limit := NewLimit(baseReceiveStreams, 0)
		limit.SetRoundTrip(path.roundTrip)
		limit.RecordIdlePath()
		for range path.depotCount {
			limit.AddDepot()
		}
		var peakRate float64
		for range 20 {
			rate := min(path.targetRate, path.streamRate*float64(limit.Get()))
			limit.Update(Interval{Goodput: rate, MeanStreams: float64(limit.Get())})
			peakRate = max(peakRate, rate)
		}
		require.InEpsilon(t, path.targetRate, peakRate, 0.01, name)
	}
}

func TestSlowLocalDepotIsBypassedAlthoughItsLinkHasAQueueAndEveryRequestHasStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, startedAt := exnode.Depot{Site: "near", Address: "local"}, time.Now()
		flow := NewNetwork(t.Context(), Config{Site: "near", MeasureRoundTrip: func(_ context.Context, address string) (time.Duration, error) {
			if address == local.Address && time.Since(startedAt) > time.Second {
				return 2 * testRoundTrip, nil
			}
			return testRoundTrip, nil
		}}).Receive
		for _, origin := range []exnode.Depot{local, {Site: "far"}} {
			defer flow.StartRelayedStream(local, origin, 1<<20).Finish(false)
		}
		flow.ChooseUnit(0)
		time.Sleep(10 * time.Second)
		require.True(t, flow.IsLocalDepotSlow(local, false))
		require.False(t, flow.IsLocalDepotSlow(local, true))
	})
}
