package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedStopsMakeAProcessMostlyStopped(t *testing.T) {
	var monitor stopMonitor
	recordSleeps := func(count int, duration time.Duration) bool {
		for range count {
			monitor.recordSleep(duration)
		}
		return monitor.isMostlyStopped.Load()
	}
	require.False(t, recordSleeps(100, 1900*time.Millisecond), "starved, but running")
	require.False(t, recordSleeps(1, time.Hour))
	require.False(t, recordSleeps(1, maxCountedStop))
	require.True(t, recordSleeps(15, 3100*time.Millisecond))
	require.False(t, recordSleeps(10, stopCheckInterval))
}

func TestMostlyStoppedDepotIsOfflineDespiteItsGrants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, stopped := newService(), newRequest()
		stopped.IsMostlyStopped = true
		sendHeartbeat(t, service, newRequest())

		require.Equal(t, reasonMostlyStopped, sendHeartbeat(t, service, stopped).GetProblem())
		time.Sleep(time.Second)
		service.Directory.ReportGrant(testID, time.Now())
		require.True(t, service.Directory.Get(testID).IsOffline())

		sendHeartbeat(t, service, newRequest())
		require.True(t, service.Directory.Get(testID).Online)
	})
}
