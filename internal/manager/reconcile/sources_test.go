package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestLastReplicaIsCopiedAfterATransientReadError(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(2)
	f.StopDepot(3)
	f.MarkReplicas("/file", 1, pb.ReplicaState_REPLICA_STATE_UNKNOWN)
	require.EqualValues(t, 1, f.surveyDamage().Delays[pb.RepairDelay_REASON_NO_SOURCE].ExtentCount)
	require.Len(t, f.planRound(newDispatcher(f.reconciler)).copies, 1)

	f.runRoundsUntilRepaired(newDispatcher(f.reconciler))

	f.requireGoodCopies("/file", 3)
}

func TestCopyNamesNoMoreSourcesThanADepotAccepts(t *testing.T) {
	current, extent := &round{dispatcher: newDispatcher(&Reconciler{})}, &plan.Extent{Resolved: make([]exnode.Replica, wire.MaxSourceCount+1)}
	var indexes []int
	for index := range extent.Resolved {
		indexes = append(indexes, index)
	}
	current.peers.get(exnode.DepotID{}).asSource.doublings = 1
	require.Len(t, current.selectSources(extent, indexes, urgency{priority: plan.PriorityPolicy}).indexes, wire.MaxSourceCount)
}

func TestLastReplicaIsCopiedFromARunningDepotThatIsKeptOffline(t *testing.T) {
	f := newFixture(t, 6)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(2)
	f.StopDepot(3)
	f.Resolver.Directory.ReportUnreachable(f.Depots[1].ID)
	require.Empty(t, f.planRound(newDispatcher(f.reconciler)).copies)
	f.Resolver.Directory.SetBlocker(f.Depots[1].ID, directory.BlockerUnreadable, true)
	require.Len(t, f.planRound(newDispatcher(f.reconciler)).copies, 1)

	f.runRoundsUntilRepaired(newDispatcher(f.reconciler))

	require.Zero(t, f.surveyDamage().UnderReplicatedExtents)
}
