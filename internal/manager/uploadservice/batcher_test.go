package uploadservice

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

func TestCallsToASlowDepotShareRequestsAndGetTheirOwnResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		echo := batcher[int, int]{sendBatch: func(ctx context.Context, _ exnode.Depot, items []int) ([]int, error) {
			requestCount.Add(1)
			return items, wait.Sleep(ctx, time.Second)
		}}
		var callers sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 0))
		for caller := range 1000 {
			items, timeout := slices.Repeat([]int{caller}, 1+random.IntN(5)), time.Duration(random.IntN(4000))*time.Millisecond
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if results, err := echo.sendItems(ctx, exnode.Depot{}, items); err == nil {
					assert.Equal(t, items, results)
				} else {
					assert.LessOrEqual(t, timeout, 2*time.Second, "another caller's timeout failed this call")
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		synctest.Wait()
		require.LessOrEqual(t, requestCount.Load(), int64(13*maxBatchesInFlight))
		require.Empty(t, echo.queues)
	})
}
