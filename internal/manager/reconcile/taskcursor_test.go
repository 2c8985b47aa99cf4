package reconcile

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestDeferredTasksHideNoOthersOfTheirPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTaskQueue()
		for offset := range int64(5 * maxDeferredTasks) {
			queue.addTasks([]task{{ExtentID: catalog.ExtentID{Content: 1, Offset: offset}, priority: plan.PriorityPolicy}})
		}
		for _, offset := range []int64{4*maxDeferredTasks + 1, maxDeferredTasks + 1} {
			isReady := func(next task) bool { return next.Offset == offset }
			for range 6 {
				offerCount := 0
				queue.offerTasks(func(next task) bool {
					offerCount++
					return isReady(next)
				})
				require.LessOrEqual(t, offerCount, 2*maxDeferredTasks+1)
				time.Sleep(2 * averagingTime)
			}
			require.False(t, slices.ContainsFunc(queue.tasks.Items(), isReady))
		}
	})
}
