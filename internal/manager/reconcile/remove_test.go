package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// planRound scans, and returns the batches of one round of d without starting them.
func (f *fixture) planRound(d *dispatcher) *round {
	for scanned := range plan.ScopeCount {
		result, err := d.queueWork(f.t.Context(), scanned, func(tasks []task, _ int64, _ bool) { d.queue.addTasks(tasks) })
		require.NoError(f.t, err)
		d.publishResult(scanned, result)
	}
	return d.planRound(f.Catalog.GetView())
}

func TestTrimKeepsItsSurplusIfASurvivorFailsAfterItsReread(t *testing.T) {
	for name, fail := range map[string]func(*fixture){
		"stopped but still online": func(f *fixture) { f.Depots[1].Stop() },
		"offline but answering": func(f *fixture) {
			f.Resolver.Directory.SetBlocker(f.Depots[1].ID, directory.BlockerRenewalFailing, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4)
			f.SaveFile("/file", 1, 1, 2, 3)
			f.changePolicy("/file", &pb.PolicyChange{Replicas: 4})
			f.runRoundsUntilReplicaCount(newDispatcher(f.reconciler), 4)
			f.changePolicy("/file", &pb.PolicyChange{Trim: true})
			batch := f.planRound(newDispatcher(f.reconciler)).removals[0]
			survivors := f.reconciler.rereadSurvivors(t.Context(), batch, f.Catalog.GetView().Depots())

			fail(f)

			require.NoError(t, f.reconciler.removeSurplus(t.Context(), batch, survivors))
			require.Len(t, f.ListExtents("/file")[0].Replicas, 4)
		})
	}
}

func TestOnlyRemovalsThatFreeNoSpaceTakeTheIdleShareOfTheDisks(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 4})
	f.runRoundsUntilReplicaCount(newDispatcher(f.reconciler), 4)
	f.changePolicy("/file", &pb.PolicyChange{Trim: true})
	require.Equal(t, removalNormal, f.planRound(newDispatcher(f.reconciler)).removals[0].class)

	f.StopDepot(1)

	require.Equal(t, removalIdle, f.planRound(newDispatcher(f.reconciler)).removals[0].class)
	f.runRoundsUntilReplicaCount(newDispatcher(f.reconciler), 3)
}

func TestRemovalAfterAStallOfAllSurvivorsTriesAnotherThanTheOneThatStallsAgain(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 4})
	d := newDispatcher(f.reconciler)
	f.runRoundsUntilReplicaCount(d, 4)
	f.changePolicy("/file", &pb.PolicyChange{Trim: true})
	for number := catalog.DepotNumber(1); number <= 3; number++ { // the oldest penalty is that of depot 1
		stalled := d.peers.get(f.Depots[number].ID)
		stalled.asSource.unansweredAt, stalled.rereadTimeout = time.Now(), rereadStallTimeout+time.Second
	}
	f.Depots[1].Pause()

	first := f.planRound(d).removals[0]
	require.Equal(t, removalSlow, first.class)
	require.Equal(t, rereadStallTimeout+time.Second, first.stallTimeout)
	d.startRemovalJob(t.Context(), first, f.Catalog.GetView().Depots())
	(<-d.events)()

	require.Equal(t, 2*first.stallTimeout, d.peers.get(f.Depots[1].ID).rereadTimeout)
	f.runRoundsUntilReplicaCount(d, 3)
	f.waitForReplicas("/file", 3, 1)
}
