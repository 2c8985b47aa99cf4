package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRepairDoesNotWaitForTheLinkOfAPinnedSite(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 3, Sites: []string{"site-04"}})
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)
	_, releaseWindow := fillWindow(d, f.Depots[4].Depot)

	f.runRoundsUntilRepaired(d)

	releaseWindow()
	f.WaitUntil("the pinned site has every extent", func() bool {
		f.runRoundToCompletion(d)
		return f.Catalog.GetView().GetDepotUsage(4).Replicas == 4
	})
}

// newDispatcherWithBusyLink returns a dispatcher whose window at site-04 has been full for a minute, in which the site received receivedBytes.
func (f *fixture) newDispatcherWithBusyLink(receivedBytes int64) *dispatcher {
	d := newDispatcher(f.reconciler)
	batch, _ := fillWindow(d, f.Depots[4].Depot)
	d.pacer.update(time.Now().Add(-time.Minute), 0, nil, d.batches)
	batch.recordProgress(receivedBytes)
	d.pacer.update(time.Now(), 0, nil, d.batches)
	return d
}

func TestTrashIsPurgedIfTheFreeSpaceCannotBeReachedInTime(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(2 * time.Minute)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.AddTrash("/at-slow-site", 4)
	f.AddTrash("/at-fast-site", 5)
	f.FillDepot(5, 0)
	f.SendHeartbeat(5)
	f.MarkReplicas("/file", 1, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.FillDepot(1, 0)
	f.SendHeartbeat(1)
	listTrashAfterPass := func(extentsPerMinute int64, age time.Duration) []string {
		d := f.newDispatcherWithBusyLink(extentsPerMinute * audittest.ExtentLength)
		f.ageDamage(d, age)
		f.planRound(d)
		f.reclaimSpace(d)
		return f.ListTrash()
	}

	require.Len(t, listTrashAfterPass(40, time.Minute), 2)
	require.Len(t, listTrashAfterPass(2, -time.Hour), 2, "the repair is not overdue")
	require.Equal(t, []string{"/at-slow-site"}, listTrashAfterPass(2, time.Minute))
}

func TestRepairUsesAnExcludedSiteIfTheOthersAreTooSlow(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(2 * time.Minute)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Trim: true, Sites: []string{"site-05"}})
	f.MarkReplicas("/file", 1, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.StopDepot(1)

	require.Empty(t, f.planRound(f.newDispatcherWithBusyLink(40*audittest.ExtentLength)).copies)

	copies := f.planRound(f.newDispatcherWithBusyLink(2 * audittest.ExtentLength)).copies
	require.NotEmpty(t, copies)
	for _, batch := range copies {
		require.EqualValues(t, "site-05", batch.target.Site)
	}
}
