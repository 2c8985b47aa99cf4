package wait

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var errCause = errors.New("cause")

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errCause)
		defer cancel()
		require.NoError(t, Sleep(ctx, time.Second))
		require.ErrorIs(t, Sleep(ctx, time.Hour), errCause)
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestBackoffDoublesWithoutOverflow(t *testing.T) {
	expected := time.Second
	for exponent := range 100 {
		require.Equal(t, expected, ComputeBackoff(time.Second, exponent, time.Hour))
		expected = min(2*expected, time.Hour)
	}
}

func TestStallTimeoutCountsFromTheLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, reportProgress, stop := WithStallTimeout(t.Context(), 2*time.Second, errCause)
		defer stop()
		for range 5 {
			require.NoError(t, Sleep(ctx, time.Second))
			reportProgress()
		}
		require.ErrorIs(t, Sleep(ctx, 3*time.Second), errCause)
	})
}

func TestStopWaitsForTheTickInProgressAndEndsTheTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finishedCount atomic.Int32
		ticks := make(chan struct{})
		stop := RunPeriodically(time.Second, func() {
			ticks <- struct{}{}
			finishedCount.Add(1)
		})
		start := time.Now()
		for range 3 {
			<-ticks
		}
		stop()
		require.Equal(t, 3*time.Second, time.Since(start))
		require.EqualValues(t, 3, finishedCount.Load())
		select {
		case <-ticks:
			require.Fail(t, "onTick was called after stop")
		case <-time.After(time.Minute):
		}
	})
}
