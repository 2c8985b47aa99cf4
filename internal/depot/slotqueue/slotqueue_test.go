package slotqueue

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runRequests starts one request for each of useTimes, in order, and returns the second at which each was admitted.
func runRequests(t *testing.T, queue *Queue, useTimes ...time.Duration) []float64 {
	startedAt, seconds := time.Now(), make([]float64, len(useTimes))
	var requests sync.WaitGroup
	for index, useTime := range useTimes {
		requests.Go(func() {
			release, err := queue.Acquire(t.Context(), time.Second, func() {})
			assert.NoError(t, err)
			seconds[index] = time.Since(startedAt).Seconds()
			time.Sleep(useTime)
			release(0)
		})
		synctest.Wait()
	}
	requests.Wait()
	return seconds
}

func TestRequestsAreAdmittedInOrderWithinTheLimit(t *testing.T) {
	for limit, expected := range map[float64][]float64{0: {0, 0, 0, 0}, 2: {0, 0, 1, 2}, 1: {0, 1, 5, 6}, 0.25: {0, 4, 20, 24}} {
		synctest.Test(t, func(t *testing.T) {
			queue := &Queue{MaxUseTime: 4 * time.Second}
			queue.SetLimit(limit)
			require.Equal(t, expected, runRequests(t, queue, time.Second, time.Hour, time.Second, time.Second), "limit %v", limit)
		})
	}
}

func TestRaisedLimitShortensAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxUseTime: time.Minute}
		queue.SetLimit(0.01)
		time.AfterFunc(2*time.Second, func() { queue.SetLimit(0.25) })
		require.Equal(t, []float64{0, 4}, runRequests(t, queue, time.Second, time.Second))
	})
}

func TestCancelledRequestLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, reportCount := &Queue{MaxUseTime: time.Minute}, 0
		queue.SetLimit(1)
		release, err := queue.Acquire(t.Context(), time.Second, func() { t.Error("the first request has waited") })
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()

		_, err = queue.Acquire(ctx, time.Second, func() { reportCount++ })

		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3, reportCount)
		release(0)
		require.Equal(t, []float64{0}, runRequests(t, queue, 0))
	})
}
