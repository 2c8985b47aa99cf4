package fairqueue

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The server handles one request at a time, in a millisecond for each unit of cost.
func TestOverloadedServerStaysBusyAndIsSharedEqually(t *testing.T) {
	const duration, flowCount = 20 * time.Second, 5
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			limits, random := Limits{Capacity: 40, FlowCapacity: 30, WaiterCount: 1000}, rand.New(rand.NewPCG(seed, 0))
			queue, server := New[int](limits), make(chan struct{}, 1)
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var servedCosts [flowCount]atomic.Int64
			var grantedCost atomic.Int64
			var clients sync.WaitGroup
			for key := range flowCount {
				cost := 1 + random.Int64N(20)
				for range 100 + random.IntN(500) {
					clients.Go(func() {
						for release, err := queue.Acquire(ctx, key, cost); err == nil; release, err = queue.Acquire(ctx, key, cost) {
							assert.LessOrEqual(t, grantedCost.Add(cost), limits.Capacity)
							server <- struct{}{}
							time.Sleep(time.Duration(cost) * time.Millisecond)
							<-server
							servedCosts[key].Add(cost)
							grantedCost.Add(-cost)
							release()
						}
					})
				}
			}
			clients.Wait()
			for key := range flowCount {
				require.InEpsilon(t, duration.Milliseconds()/flowCount, servedCosts[key].Load(), 0.05, "seed %d", seed)
			}
			require.Empty(t, queue.flows)
			require.Zero(t, queue.grantedCost)
		})
	}
}

func TestFlowAtItsLimitsDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New[string](Limits{Capacity: 3, FlowCapacity: 2, WaiterCount: 1})
		_, err := queue.Acquire(t.Context(), "alice", 100)
		require.NoError(t, err)
		go func() {
			_, err := queue.Acquire(t.Context(), "alice", 1)
			assert.ErrorIs(t, err, context.Canceled)
		}()
		synctest.Wait()
		_, err = queue.Acquire(t.Context(), "alice", 1)
		require.ErrorIs(t, err, ErrFull)
		_, err = queue.Acquire(t.Context(), "bob", 1)
		require.NoError(t, err)
	})
}
