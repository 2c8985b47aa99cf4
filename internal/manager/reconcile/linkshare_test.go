package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

func TestUrgentBatchesDivideTheStreamsOfTheBusiestSite(t *testing.T) {
	p := newPacer()
	p.update(time.Now(), 0, map[exnode.Site]int{"busy": 30, "idle": 0, "target": 5})
	startBatch := func(source exnode.Site, target byte, isBehind bool) (uint32, func()) {
		batch := &copyBatch{
			target: placement.Candidate{Depot: exnode.Depot{ID: exnode.DepotID{target}, Site: "target"}}, isBehind: isBehind,
			items: []copyItem{{sources: []exnode.Replica{{Depot: exnode.Depot{Site: source}}}}},
		}
		finish := p.startUrgentBatch(batch)
		return batch.streamCount, finish
	}
	requireStreamCount := func(expected uint32, source exnode.Site, target byte, isBehind bool) {
		t.Helper()
		actual, finish := startBatch(source, target, isBehind)
		finish()
		require.Equal(t, expected, actual)
	}

	requireStreamCount(0, "busy", 1, false)
	requireStreamCount(10, "idle", 1, true)
	_, finish := startBatch("busy", 1, true)
	requireStreamCount(60, "busy", 1, true)
	requireStreamCount(30, "busy", 2, true)
	finish()
	requireStreamCount(60, "busy", 2, true)
}

func TestSlowRepairThatYieldsToUsersIsRepeatedWithoutYielding(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(3)
	d := newDispatcher(f.reconciler)
	slow := f.planRound(d).copies[0]
	require.True(t, slow.isBackground)
	link := d.pacer.getLink("site-04")
	link.queuedSince = d.pacer.now.Add(-windowTime)
	require.False(t, d.pacer.checkYieldingBatch(slow, slow.byteCount/10, minSlowCopyTime), "without users, the link is the limit")

	link.busyUntil = time.Now().Add(time.Hour)
	require.False(t, d.pacer.checkYieldingBatch(slow, 0, windowTime), "the rate has been measured too briefly")
	require.False(t, d.pacer.checkYieldingBatch(slow, slow.byteCount*9/10, minSlowCopyTime), "the copy is nearly complete")
	require.True(t, d.pacer.checkYieldingBatch(slow, slow.byteCount/10, minSlowCopyTime))

	link.queuedCost.Store(0)
	d.releaseCopy(slow.items[0].task.ExtentID)
	repeated := f.planRound(d).copies
	require.Len(t, repeated, 1)
	require.False(t, repeated[0].isBackground)
	require.True(t, repeated[0].isBehind)
	require.False(t, d.pacer.checkYieldingBatch(repeated[0], 0, minSlowCopyTime))
}

// startYieldingRepair returns a repair that yields to the users of its sources, and has two other sites to go to.
func startYieldingRepair(t *testing.T) (*fixture, *dispatcher, *copyBatch) {
	f := newFixture(t, 6)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(3)
	d := newDispatcher(f.reconciler)
	batch := f.planRound(d).copies[0]
	require.True(t, batch.isBackground)
	d.pacer.getLink(batch.target.Site).queuedSince = d.pacer.now.Add(-windowTime)
	d.pacer.getLink("site-01").busyUntil = time.Now().Add(time.Hour)
	return f, d, batch
}

func TestRestartedRepairDoesNotYieldAtAnotherSite(t *testing.T) {
	f, d, slow := startYieldingRepair(t)
	require.True(t, d.pacer.checkYieldingBatch(slow, slow.byteCount/10, minSlowCopyTime))

	d.releaseCopy(slow.items[0].task.ExtentID)
	repeated := f.planRound(d).copies

	require.Len(t, repeated, 1)
	require.False(t, repeated[0].isBackground, "a copy that yields would be cancelled again")
	require.True(t, repeated[0].isBehind)
}

func TestRestartedRepairIsNotPacedAgain(t *testing.T) {
	f, d, slow := startYieldingRepair(t)
	require.True(t, d.pacer.checkYieldingBatch(slow, slow.byteCount/10, minSlowCopyTime))
	d.releaseCopy(slow.items[0].task.ExtentID)

	repeated := f.planRound(d).copies

	require.Len(t, repeated, 1)
	item := repeated[0].items[0]
	d.pacer.now = slow.items[0].deadline.Add(-time.Second)
	require.False(t, d.pacer.isPaced("site-01", urgency{priority: item.task.priority, deadline: item.deadline}))
}

func TestYieldingRepairIsRestartedOnlyIfItIsLateAndLosesLittle(t *testing.T) {
	const repairWindow = 80 * time.Hour
	_, d, batch := startYieldingRepair(t)
	batch.progressTimeout = repairWindow / graceDivisor
	for _, test := range []struct {
		name string
		// The times are in hours. The deadline is 20 hours before the end of repairWindow.
		elapsed, total, untilDeadline int64
		expected                      bool
	}{
		{name: "meets its deadline", elapsed: 6, total: 34, untilDeadline: 44},
		{name: "misses its deadline", elapsed: 6, total: 55, untilDeadline: 44, expected: true},
		{name: "meets the window only without a restart", elapsed: 6, total: 67, untilDeadline: 44},
		{name: "meets the window only with an immediate restart", elapsed: 6, total: 62, untilDeadline: 44},
		{name: "misses the window", elapsed: 6, total: 75, untilDeadline: 44, expected: true},
		{name: "is over half complete", elapsed: 70, total: 90, untilDeadline: -20},
	} {
		batch.byteCount, batch.items[0].deadline = test.total, time.Now().Add(time.Duration(test.untilDeadline)*time.Hour)
		require.Equal(t, test.expected, d.pacer.checkYieldingBatch(batch, test.elapsed, time.Duration(test.elapsed)*time.Hour), test.name)
	}
}
