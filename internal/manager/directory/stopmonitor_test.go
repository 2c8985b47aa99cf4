package directory

import (
	"testing"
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
