package wait

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspensionCostsATimerAtMostOneStep(t *testing.T) {
	for _, runningTime := range []time.Duration{0, 30 * time.Second, 59500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var hasExpired atomic.Bool
			timer := AfterRunning(time.Minute, func() { hasExpired.Store(true) })
			time.Sleep(runningTime)
			synctest.Wait()
			// The step that is running when a process is suspended ends as soon as it continues.
			timer.step.Stop()
			time.Sleep(time.Hour)
			timer.finishStep()

			time.Sleep(max(time.Minute-runningTime-maxStep, maxStep) - 1)
			require.False(t, hasExpired.Load(), runningTime)
			time.Sleep(maxStep)
			require.True(t, hasExpired.Load(), runningTime)
		})
	}
}
