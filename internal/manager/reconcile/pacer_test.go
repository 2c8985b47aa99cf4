package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// simulateRepair returns how long a pacer takes to admit 1 GiB of instant copies from site "a" to "b", with a deadline of 100 s.
func simulateRepair(level plan.Priority, userTransfers map[exnode.Site]int) time.Duration {
	const length = 1 << 20
	p, start := newPacer(), time.Now()
	work := urgency{priority: level, deadline: start.Add(100 * time.Second)}
	for backlogBytes, now := int64(1<<30), start; backlogBytes > 0; now = now.Add(pollInterval) {
		p.update(now, backlogBytes, userTransfers, nil)
		for ; backlogBytes > 0 && p.admitsSource("a", work) && p.admitsTarget("b", work); backlogBytes -= length {
			p.chargeRates([]exnode.Replica{{Depot: exnode.Depot{Site: "a"}}}, "b", length, work)
		}
	}
	return p.now.Sub(start)
}

func TestOnlyABusyLinkIsPacedToTheDeadline(t *testing.T) {
	for _, site := range []exnode.Site{"a", "b"} {
		require.InDelta(t, 100, simulateRepair(2, map[exnode.Site]int{site: 1}).Seconds(), 1)
		require.Less(t, simulateRepair(2, map[exnode.Site]int{site: 0}), 5*time.Second)
		require.Less(t, simulateRepair(plan.PriorityLastReplica, map[exnode.Site]int{site: 1}), 5*time.Second)
	}
}

// The link serves its batches in order, so those that wait seem slow.
func TestWindowFillsALinkWhoseConnectionsAreSlow(t *testing.T) {
	const streamRate, streamBytes = 6e6 / 8, 1 << 20 // CUBIC at 80 ms and 0.1% loss
	for _, megabits := range []float64{50, 100, 1000, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			p, capacity, sentBytes, work := newPacer(), megabits*1e6/8, 0.0, urgency{priority: 2}
			link := p.getLink("a")
			var batches []*copyBatch
			const duration = time.Minute
			for range duration / pollInterval {
				for p.hasSiteRoom("a", openingShare, work) {
					batch := &copyBatch{link: link, cost: maxBatchCost, charges: map[*meter]float64{}, startedAt: time.Now()}
					batch.chargeMeter(&link.inbound, maxBatchCost)
					batches = append(batches, batch)
				}
				time.Sleep(pollInterval)
				// A stream is half done on average.
				byteCount := int64(min(capacity, streamRate*link.inbound.queuedCost/(streamBytes/2)) * pollInterval.Seconds())
				for _, batch := range batches {
					part := min(byteCount, batch.cost-batch.receivedBytes.Load())
					batch.recordProgress(batch.receivedBytes.Load() + part)
					byteCount, sentBytes = byteCount-part, sentBytes+float64(part)
				}
				p.update(time.Now(), 0, nil, batches)
			}
			require.Greater(t, sentBytes/duration.Seconds(), 0.85*capacity, "%v Mbit/s", megabits)
			require.Less(t, link.inbound.queuedCost, capacity*averagingTime.Seconds()+maxBatchCost, "%v Mbit/s", megabits)
		})
	}
}

func TestRoomForOneBatchCarriesManySmallCopies(t *testing.T) {
	f := newFixture(t, 2)
	f.SaveFile("/file", 8, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	d := newDispatcher(f.reconciler)
	running, _ := fillWindow(d, f.Depots[2].Depot)
	running.creditedCost = running.cost - (openingShare*initialWindowCost - 1)
	running.recordProgress(running.creditedCost)

	f.runRoundToCompletion(d)

	require.Equal(t, 8*audittest.ExtentLength, f.readMetric("copied_bytes_total"))
}

func TestQueueMatchesASortedSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	queue := newTaskQueue()
	var expected []task
	for range 100 {
		tasks := make([]task, random.IntN(20))
		for index := range tasks {
			id := catalog.ExtentID{Offset: random.Int64N(50)}
			tasks[index] = task{
				ExtentID: id, priority: plan.Priority(random.IntN(3)), isHedge: random.IntN(2) == 0, sizeClass: uint8(random.IntN(2)), rank: random.Uint32N(2),
			}
		}
		expected = append(expected, tasks...)
		queue.addTasks(tasks)
	}
	slices.SortFunc(expected, compareTasks)
	require.Equal(t, slices.Compact(expected), queue.tasks.Items())
}

func TestDeferredRepairsDoNotBlockOtherWork(t *testing.T) {
	tasks := []task{{priority: plan.PriorityPolicy}}
	for offset := range int64(3 * maxDeferredTasks) {
		tasks = append(tasks, task{ExtentID: catalog.ExtentID{Offset: offset}, priority: 2})
	}
	queue := newTaskQueue()
	queue.addTasks(tasks)
	offerCount := 0

	queue.offerTasks(func(next task) bool {
		offerCount++
		return next.priority == plan.PriorityPolicy
	})

	require.Equal(t, maxDeferredTasks+1, offerCount)
	require.Len(t, queue.tasks.Items(), 3*maxDeferredTasks)
}
