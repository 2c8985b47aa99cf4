package replicate

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The times are simulated. If all batches shared the link, the first would end with the last.
func TestBatchesCrossASlowLinkInOrderAndNoneTimesOut(t *testing.T) {
	for _, rate := range []float64{0.5 * megabit, 2 * megabit} {
		synctest.Test(t, func(t *testing.T) {
			const jobCount = 10
			c := collaboration{links: slices.Repeat([]siteLink{{1000 * megabit, 20 * time.Millisecond}}, 5)}
			c.links[0].rate = rate
			depots := c.newDepots()
			scheduler, startedAt := depots.startScheduler(t), time.Now()
			var remainingBytes atomic.Int64
			remainingBytes.Store(jobCount * MaxBatchBytes)
			scheduler.update(func() { scheduler.config.GetRemainingBytes = remainingBytes.Load })
			var jobs []*Job
			for range jobCount {
				jobs = append(jobs, newRandomJob(1, MaxBatchBytes))
				scheduler.Submit(jobs[len(jobs)-1])
			}
			var firstTime time.Duration
			for index, job := range jobs {
				require.NoError(t, scheduler.Wait(t.Context(), job))
				if remainingBytes.Add(-MaxBatchBytes); index == 0 {
					firstTime = time.Since(startedAt)
				}
			}
			linkTime := computeDuration(jobCount*MaxBatchBytes, rate)
			require.Less(t, firstTime, linkTime/2, "rate %v", rate)
			require.Less(t, time.Since(startedAt), linkTime*5/4, "rate %v", rate)
		})
	}
}
