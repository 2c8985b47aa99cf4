package budget

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageAllowanceFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	waitForPercent := func(matches func(percent uint64) bool) {
		t.Helper()
		require.Eventually(t, func() bool {
			runtime.GC()
			percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(percent)
			return matches(percent[0].Value.Uint64())
		}, time.Minute, time.Millisecond)
	}
	ReduceGarbage()
	buffer := make([]byte, 300<<20)
	waitForPercent(func(percent uint64) bool { return percent == 25 })
	runtime.KeepAlive(buffer)
	waitForPercent(func(percent uint64) bool { return percent > 400 })
}

func TestServerGarbageIsBoundedUntilTheLiveHeapIsLarge(t *testing.T) {
	for liveBytes, expectedPercent := range map[uint64]int{0: 100, 400 << 20: 100, 800 << 20: 50, 8 << 30: 25} {
		require.Equal(t, expectedPercent, chooseGarbagePercent(liveBytes, 400<<20, defaultGarbagePercent), liveBytes)
	}
}

func TestServerHeapFollowsTheHostAndTheControlGroup(t *testing.T) {
	require.EqualValues(t, 10<<30, divideLimits(limits{memoryBytes: unlimited, hostMemoryBytes: 16 << 30}).ServerHeapBytes)
	require.EqualValues(t, 640<<20, divideLimits(limits{memoryBytes: 1 << 30, hostMemoryBytes: 16 << 30}).ServerHeapBytes)
}
