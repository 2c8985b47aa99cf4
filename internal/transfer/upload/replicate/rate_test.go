package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestRateLimitIsKept(t *testing.T) {
	for _, test := range []struct {
		maxRate, extentSize int64
		extentCount         int
	}{
		{maxRate: 50e3, extentSize: 16 << 10, extentCount: 128},
		{maxRate: 2e6, extentSize: 64 << 10, extentCount: 128},
		{maxRate: 500e3, extentSize: 4 << 20, extentCount: 1},
		{maxRate: 100e3, extentSize: 1 << 20, extentCount: 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(6, 1)
			depots.maxRate = test.maxRate
			elapsed := depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(test.extentCount, test.extentSize))
			require.InEpsilon(t, test.maxRate, float64(depots.sentBytes.Load())/elapsed.Seconds(), 0.05, "%+v", test)
			require.Zero(t, depots.repeatedBytes.Load())
		})
	}
}

func TestWaitForTheRateLimitAfterAFailureIsNoIdleness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(6, 2)
		depots.maxRate = 400e3
		scheduler := depots.startScheduler(t)
		time.AfterFunc(4*time.Second, func() { // the local depot restarts, which ends its fills
			scheduler.update(func() {
				for _, b := range scheduler.batches {
					b.cancelHops()
					b.lastErr = depotclient.ErrUnreachable
				}
			})
		})

		elapsed := depots.mustRunJob(t, scheduler, newRandomJob(4, 8<<20))

		require.Greater(t, elapsed, testTimeout)
	})
}
