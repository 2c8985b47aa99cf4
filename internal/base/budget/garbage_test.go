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
