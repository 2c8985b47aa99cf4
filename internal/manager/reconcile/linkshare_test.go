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
