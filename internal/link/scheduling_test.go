package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

// simulateBusyCores records a scheduling delay until stop is called. On the fake clock, real samples are zero.
func simulateBusyCores(network *Network) (stop func()) {
	m := &network.paths.scheduling
	return wait.RunPeriodically(minProbeInterval, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.peakDelay, m.sampledAt = 200*time.Millisecond, time.Now()
	})
}

func TestBusyCoresMakeOnlyAStoppedStreamLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, depot := NewNetwork(t.Context(), Config{}), exnode.Depot{Site: "far"}
		network.Receive.StartStream(depot, 64*exnode.BlockSize).Finish(true) // while the cores were idle
		defer simulateBusyCores(network)()
		slow, stopped := network.Receive.StartStream(depot, 64*exnode.BlockSize), network.Receive.StartStream(depot, 64*exnode.BlockSize)
		for step := range int64(15) {
			time.Sleep(time.Second)
			require.Less(t, slow.AssessDelay().Lateness, 1.0)
			require.Equal(t, step > 0, stopped.AssessDelay().IsSilent)
			slow.Advance((step + 1) * 4 * exnode.BlockSize) // about one block for each scheduling delay
		}
	})
}

func TestTimeoutsAreExtendedOnlyWhileCoresAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewNetwork(t.Context(), Config{})
		requireTimeouts := func(expected time.Duration) {
			startedAt := time.Now()
			network.Health.WaitForReply(t.Context(), nil, startedAt, BaseStallTimeout)
			require.InEpsilon(t, expected, time.Since(startedAt), 0.1)
			require.InEpsilon(t, expected, network.Health.GetStallTimeout(), 0.1)
		}
		stop := simulateBusyCores(network)
		requireTimeouts(4200 * time.Millisecond)
		stop()
		time.Sleep(10 * meterTimeConstant)
		requireTimeouts(BaseStallTimeout)
	})
}

func TestOverdueSampleCountsUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := schedulingMeter{dueAt: time.Now()}
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, 300*time.Millisecond, m.getDelay())
		time.Sleep(time.Hour)
		require.Equal(t, BaseStallTimeout, m.getDelay())
	})
}
