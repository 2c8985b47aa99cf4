package reconcile

import (
	"testing"
	"testing/synctest"
	"time"
	"unique"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func generateFlowTasks(user string, content exnode.ContentID, count int) []task {
	tasks := make([]task, count)
	for index := range tasks {
		id := catalog.ExtentID{Content: content, Offset: int64(index)}
		tasks[index] = task{ExtentID: id, priority: plan.PriorityPolicy, flow: unique.Make(flowKey{user, "site-05"})}
	}
	return tasks
}

func TestUsersShareALinkEquallyInBytesAfterRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repair, large, small = 3, 1, 2
		lengths := map[exnode.ContentID]int64{repair: 1 << 20, large: 16 << 20, small: 1 << 20}
		queue, copiedBytes := newFairQueue(), map[exnode.ContentID]int64{}
		// runLink copies one extent at a time, at 8 MiB/s, and returns the content of the first.
		runLink := func(duration time.Duration) (first exnode.ContentID) {
			for end := time.Now().Add(duration); time.Now().Before(end); {
				var length int64
				queue.offerTasks(func(next task) bool {
					if length > 0 {
						return false
					} else if first == 0 {
						first = next.Content
					}
					length = lengths[next.Content]
					copiedBytes[next.Content] += length
					queue.chargeCopy(next, float64(length))
					return true
				})
				time.Sleep(time.Duration(length) * time.Second / (8 << 20))
			}
			return first
		}
		queue.addTasks(generateFlowTasks("mira", large, 1000))
		runLink(time.Minute)
		late := generateFlowTasks("omar", small, 10000)
		queue.addTasks(late)
		require.EqualValues(t, small, runLink(time.Millisecond))

		queue.addTasks([]task{{ExtentID: catalog.ExtentID{Content: repair}, priority: 2}})
		require.EqualValues(t, repair, runLink(time.Minute))
		clear(copiedBytes)
		runLink(10 * time.Minute)
		require.InEpsilon(t, copiedBytes[large], copiedBytes[small], 0.25)
	})
}

func TestFullQueueDropsOnlyTheTasksOfTheLargestFlow(t *testing.T) {
	queue := newFairQueue()
	queue.addTasks(generateFlowTasks("mira", 1, maxQueuedTasks+1))
	late := generateFlowTasks("omar", 2, 10)
	queue.addTasks(late)
	require.LessOrEqual(t, queue.countTasks(), maxQueuedTasks)
	require.Equal(t, late, queue.flows[late[0].flow].tasks.Items())
}

func TestCopyBelongsToTheUserWhoPinnedItsSite(t *testing.T) {
	extent := &plan.Extent{Resolved: []exnode.Replica{{Depot: exnode.Depot{Site: "site-04"}}}, File: catalog.Content{
		Owner:  "mira",
		Policy: exnode.Policy{TargetReplicas: 5, PinnedSites: []exnode.Site{"site-04", "site-05"}},
		Additions: []catalog.ReplicaAddition{
			{User: "omar", Replicas: 1, PinnedSites: []exnode.Site{"site-05"}}, {User: "noor", Replicas: 1, PinnedSites: []exnode.Site{"site-04"}},
		},
	}}
	require.Equal(t, flowKey{"omar", "site-05"}, getFlowKey(extent))
}

func TestEachMissingPinnedSiteHasAFlow(t *testing.T) {
	extent := &plan.Extent{Resolved: []exnode.Replica{{Depot: exnode.Depot{Site: "site-01"}}}}
	extent.File.Policy = exnode.Policy{TargetReplicas: 4, PinnedSites: []exnode.Site{"site-01", "site-02", "site-03", "site-04"}}
	flowSites := map[exnode.Site]bool{}
	for index := range int64(1000) {
		extent.Offset = index * exnode.MaxExtentSize
		flowSites[getFlowKey(extent).site] = true
	}
	require.Equal(t, map[exnode.Site]bool{"site-02": true, "site-03": true, "site-04": true}, flowSites)
}
