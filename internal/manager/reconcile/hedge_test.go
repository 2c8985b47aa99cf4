package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const hedgeRepairWindow = 4 * time.Hour

// planCopiesAfter ages a running batch, which has received part of its bytes until silence ago, and returns the next round's copies.
func (f *fixture) planCopiesAfter(d *dispatcher, batch *copyBatch, age time.Duration, part float64, silence time.Duration) []*copyBatch {
	batch.startedAt, batch.reviewedAt = time.Now().Add(-age), time.Time{}
	batch.recordProgress(int64(part * float64(batch.byteCount)))
	batch.creditedCost = batch.receivedBytes.Load() // they arrived long ago
	batch.progressAge.Store(int64(age - silence))
	return f.planRound(d).copies
}

func planOneRepair(t *testing.T) (*fixture, *dispatcher, *copyBatch) {
	f := newFixture(t, 6)
	f.SetRepairWindow(hedgeRepairWindow)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.MarkReplicas("/file", 3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	d := newDispatcher(f.reconciler)
	return f, d, f.planRound(d).copies[0]
}

func TestRepairIsHedgedOnlyIfItWouldMissTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		age, silence time.Duration
		part         float64
		isConfirmed  bool
		expected     int
	}{
		"too slow":               {age: time.Hour, part: 0.1, expected: 1},
		"ends in time":           {age: time.Hour, part: 0.4},
		"measured too briefly":   {age: 10 * time.Minute, part: 0.01},
		"waits long for a sync":  {age: time.Hour, part: 1, silence: 40 * time.Minute, expected: 1},
		"has just received all":  {age: time.Hour, part: 1, silence: time.Minute},
		"waits for a slow log":   {age: time.Hour, part: 1, silence: 40 * time.Minute, isConfirmed: true},
		"stopped before the end": {age: time.Hour, part: 0.9, silence: 40 * time.Minute, expected: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, d, slow := planOneRepair(t)
			slow.isConfirmed.Store(test.isConfirmed)
			slow.cancel = func() { t.Error("the first copy is cancelled") }

			hedges := f.planCopiesAfter(d, slow, test.age, test.part, test.silence)

			require.Len(t, hedges, test.expected)
			for _, hedge := range hedges {
				require.NotEqual(t, slow.target.ID, hedge.target.ID)
			}
			require.Empty(t, f.planCopiesAfter(d, slow, test.age, test.part, test.silence), "one hedge is enough")
		})
	}
}

func TestStalledCopyIsHedgedAtAnIdleDepotWhoseLastCopySharedItsLink(t *testing.T) {
	for silence, expectedCount := range map[time.Duration]int{time.Second: 0, 5 * time.Second: 1} {
		t.Run(silence.String(), func(t *testing.T) {
			f, d, stalled := planOneRepair(t)
			for _, next := range f.Depots {
				load := d.pacer.getDepotLoad(next.Depot)
				load.inbound.peakRate, d.pacer.getLink(next.Site).outbound.peakRate = 1e6, 1e6
				load.lastCopy = copySample{stalled.byteCount, time.Minute, time.Now()}
			}

			require.Len(t, f.planCopiesAfter(d, stalled, 20*time.Second, 0.5, silence), expectedCount)
		})
	}
}

func TestHedgeThatGainsNothingIsCancelledAndTheNextWaits(t *testing.T) {
	f, d, slow := planOneRepair(t)
	hedge, isCancelled := f.planCopiesAfter(d, slow, time.Hour, 0.1, 0)[0], false
	hedge.cancel = func() { isCancelled = true }

	require.Empty(t, f.planCopiesAfter(d, hedge, 59*time.Minute, 0.001, 0))

	require.True(t, isCancelled)
	d.finishTransfer(hedge, copyOutcome{})
	d.finishBatch(hedge, copyOutcome{})
	require.Empty(t, f.planCopiesAfter(d, slow, time.Hour, 0.1, 0))
	slow.nextHedgeAt = time.Now()
	require.Len(t, f.planCopiesAfter(d, slow, time.Hour, 0.1, 0), 1)
}

func TestRepairDoesNotWaitForASlowCopyThatBeganAtK(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(hedgeRepairWindow)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Sites: []string{"site-05"}})
	d := newDispatcher(f.reconciler)
	slow := f.planRound(d).copies[0]
	require.Empty(t, f.planCopiesAfter(d, slow, time.Hour, 0.1, 0), "the extent is at k")

	f.MarkReplicas("/file", 3, pb.ReplicaState_REPLICA_STATE_ABSENT)

	repairs := f.planCopiesAfter(d, slow, time.Hour, 0.1, 0)
	require.NotEmpty(t, repairs)
	for _, repair := range repairs {
		require.NotEqual(t, slow.target.Site, repair.target.Site)
	}
}

func TestFreeSpaceOfAHungDiskDoesNotKeepTheTrashElsewhere(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(hedgeRepairWindow)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.AddTrash("/removed", 5)
	f.FillDepot(5, 0)
	f.SendHeartbeat(5)
	f.MarkReplicas("/file", 1, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.FillDepot(1, 0)
	f.SendHeartbeat(1)
	d := newDispatcher(f.reconciler)
	f.ageDamage(d, hedgeRepairWindow/2)
	hung := f.planRound(d).copies[0]
	listTrashAfterPass := func() []string {
		f.planRound(d)
		f.reclaimSpace(d)
		return f.ListTrash()
	}
	require.Len(t, listTrashAfterPass(), 1)

	f.planCopiesAfter(d, hung, time.Hour, 1, time.Hour)

	require.Empty(t, listTrashAfterPass())
}

func TestCopyFromASourceThatWentOfflineIsNotChargedToItsTarget(t *testing.T) {
	f, d, stalled := planOneRepair(t)
	f.Resolver.Directory.ReportUnreachable(stalled.items[0].sources[0].Depot.ID)

	f.planCopiesAfter(d, stalled, time.Hour, 0.1, time.Hour)

	require.True(t, stalled.isOverdue())
	require.Empty(t, *d.slowSites.Load())
}

func TestHungCopyDoesNotKeepItsSourceAndItsSiteFromOtherRepairs(t *testing.T) {
	f := newTwoTargetFixture(t)
	f.StopDepot(2)
	d := newDispatcher(f.reconciler)
	hung, _ := fillWindow(d, f.Depots[5].Depot)
	hung.chargeMeter(&d.pacer.getLink(f.Depots[1].Site).outbound, float64(hung.cost))
	d.pacer.getLink("elsewhere").inbound.bestBatchRate, d.pacer.now = 1e9, time.Now()
	require.Empty(t, f.planRound(d).copies)

	for charged := range hung.charges {
		charged.lastChargedAt = time.Now().Add(-2 * probeInterval)
	}

	copies := f.planRound(d).copies
	require.Len(t, copies, 1)
	require.Equal(t, f.Depots[4].ID, copies[0].target.ID)
}

func TestSlowDepotTakesNoRepairFromAnotherAtItsSite(t *testing.T) {
	f := newTwoTargetFixture(t)
	d, slow := newDispatcher(f.reconciler), f.Depots[5].Depot // the emptier one
	running, _ := fillWindow(d, slow)
	delete(running.charges, &running.link.inbound) // the site's window has room

	copies := f.planRound(d).copies

	require.Len(t, copies, 1)
	require.Equal(t, f.Depots[4].ID, copies[0].target.ID)
}
