package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// simulateRepair returns how long a pacer takes to admit 1 GiB of instant copies, with a deadline of 100 s.
func simulateRepair(level priority, userTransferCount int) time.Duration {
	const length = 1 << 20
	p, over, start := newPacer(), getInboundLink("a"), time.Now()
	p.roundTrip = 80 * time.Millisecond
	work := urgency{priority: level, deadline: start.Add(100 * time.Second)}
	for backlogBytes, now := int64(1<<30), start; backlogBytes > 0; now = now.Add(pollInterval) {
		p.update(now, backlogBytes, map[exnode.Site]int{"a": userTransferCount})
		state := p.getLinkState(over)
		for ; backlogBytes > 0 && p.admitsStream(over, work); backlogBytes -= length {
			state.streamCount++
			p.startCopy(over, length, work)
		}
		state.streamCount = 0
	}
	return p.now.Sub(start)
}

func TestOnlyABusyLinkIsPacedToTheDeadline(t *testing.T) {
	require.InDelta(t, 100, simulateRepair(2, 1).Seconds(), 1)
	require.Less(t, simulateRepair(2, 0), 5*time.Second)
	require.Less(t, simulateRepair(priorityLastReplica, 1), 5*time.Second)
}

func TestStreamsFillALinkWhoseConnectionsAreSlow(t *testing.T) {
	const streamBytesPerSecond = 6e6 / 8 // CUBIC at 80 ms and 0.1% loss
	for _, megabits := range []float64{50, 100, 1000} {
		p, capacity, sentBytes := newPacer(), megabits*1e6/8, 0.0
		p.roundTrip = 80 * time.Millisecond
		state := p.getLinkState(getInboundLink("a"))
		const duration = time.Minute
		for range duration / pollInterval {
			state.streamCount = state.limit.Get()
			byteCount := min(capacity, streamBytesPerSecond*float64(state.streamCount)) * pollInterval.Seconds()
			sentBytes += byteCount
			state.sentBytes.Add(int64(byteCount))
			p.advanceTime(p.now.Add(pollInterval))
		}
		require.Greater(t, sentBytes/duration.Seconds(), 0.85*capacity, "%v Mbit/s", megabits)
		require.Less(t, float64(state.limit.Get()), 4*capacity/streamBytesPerSecond, "%v Mbit/s", megabits)
	}
}

func TestOneFreeStreamCarriesAWholeBatch(t *testing.T) {
	f := newFixture(t, 2)
	f.SaveFile("/file", 8, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	d := newDispatcher(f.reconciler)
	d.pacer.getLinkState(getOutboundLink(f.Depots[1].Site)).streamCount = baseStreams - 1

	f.runRoundToCompletion(d)

	require.Equal(t, 8, f.readMetric("copied_bytes_total")/audittest.ExtentLength+f.readMetric("failed_copies_total"))
}

func TestQueueMatchesASortedSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue taskQueue
	var expected []task
	for range 100 {
		tasks := make([]task, random.IntN(20))
		for index := range tasks {
			tasks[index] = task{catalog.ExtentID{Offset: random.Int64N(50)}, priority(random.IntN(3)), random.IntN(2)}
		}
		expected = append(expected, tasks...)
		queue.addTasks(tasks)
	}
	slices.SortFunc(expected, compareTasks)
	require.Equal(t, slices.Compact(expected), queue.tasks)
}

func TestDeferredRepairsDoNotBlockOtherWork(t *testing.T) {
	tasks := []task{{priority: priorityPolicy}}
	for offset := range int64(3 * maxDeferredTasks) {
		tasks = append(tasks, task{ExtentID: catalog.ExtentID{Offset: offset}, priority: 2})
	}
	var queue taskQueue
	queue.addTasks(tasks)
	offerCount := 0

	queue.offerTasks(func(next task) bool {
		offerCount++
		return next.priority == priorityPolicy
	})

	require.Equal(t, maxDeferredTasks+1, offerCount)
	require.Len(t, queue.tasks, 3*maxDeferredTasks)
}
