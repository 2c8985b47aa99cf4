package depot

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestBandwidthLimitIsKeptInEachDirection(t *testing.T) {
	const maxRate, transferCount, callCount = 2e6, 2, 50
	for _, byteCount := range []int{100e3, 1e6} {
		synctest.Test(t, func(t *testing.T) {
			shaper := &trafficShaper{inbound: newBandwidthLimit(maxRate), outbound: newBandwidthLimit(maxRate)}
			startedAt := time.Now()
			var group sync.WaitGroup
			var transfers []*transfer
			for _, record := range []func(*transfer, int) error{(*transfer).recordReceived, (*transfer).recordSent} {
				for range transferCount {
					started := shaper.beginTransfer(t.Context(), false, prometheus.NewCounter(prometheus.CounterOpts{}))
					transfers = append(transfers, started)
					group.Go(func() {
						for range callCount {
							require.NoError(t, record(started, byteCount))
						}
					})
				}
			}
			synctest.Wait()
			for _, waiting := range transfers {
				require.EqualValues(t, depotclient.ActivityThrottled, waiting.activity.Load())
			}
			group.Wait()
			require.InEpsilon(t, maxRate, float64(transferCount*callCount*byteCount)/time.Since(startedAt).Seconds(), 0.05)
		})
	}
}
