package diskqueue

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/wait"
)

func TestSlowShareOfAFastDeviceCountsAsFast(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const period = 10 * time.Millisecond
		var othersBytes atomic.Int64
		f.WatchDevice(func() int64 { return f.disk.GetUsage().ByteCount + othersBytes.Load() })
		f.startReaders(Requester{}, 2, extentSize)
		time.Sleep(time.Second)
		require.True(t, f.IsSlow())

		stopOthers := wait.RunPeriodically(period, func() { othersBytes.Add(int64(minFastRate * period.Seconds())) })
		time.Sleep(time.Second)
		stopOthers()
		require.False(t, f.IsSlow())

		time.Sleep(fastRetention + time.Second)
		require.True(t, f.IsSlow())
	})
}
