package depot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkRateIsThePeakWhileStoresRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter linkMeter
		runStore := func(bytesPerSecond int, duration time.Duration) {
			meter.record(0, 1)
			for range duration / time.Second {
				time.Sleep(time.Second)
				meter.record(bytesPerSecond, 0)
			}
			meter.record(0, -1)
		}
		runStore(1e6, time.Second)
		require.Zero(t, meter.getPeakRate(), "one second is less than a window")
		time.Sleep(24 * time.Hour)
		runStore(1e6, time.Second)
		require.EqualValues(t, 1e6, meter.getPeakRate(), "idle time does not count")
		runStore(1e3, time.Minute)
		require.InEpsilon(t, 1e6, meter.getPeakRate(), 0.02)
		runStore(1e3, 8*linkRateTimeConstant)
		require.EqualValues(t, 1e3, meter.getPeakRate())
	})
}
