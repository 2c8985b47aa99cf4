package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestOnlyTrashThatAloneBlocksADrainIsPurged(t *testing.T) {
	f := newFixture(t, 3)
	f.addTrash("/movable", 2, 3)
	f.addTrash("/blocking", 1, 2, 3)
	f.SaveFile("/saved", 1, 1, 2, 3)
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})
	d := newDispatcher(f.reconciler)
	listTrashAfterPass := func() []catalog.TrashSpace {
		result, err := d.queueWork(t.Context(), affectedScanner, func([]task, int64, bool) {})
		require.NoError(t, err)
		d.shortages.publishResult(affectedScanner, result)
		require.NoError(t, (&displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}).runPass(t.Context()))
		items, _, err := catalog.Collect(f.Catalog.GetView().ScanTrashSpace(), -1)
		require.NoError(t, err)
		return items
	}
	items := listTrashAfterPass()
	require.Len(t, items, 2, "a saved file blocks the drain too")

	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/saved")}}})

	require.Equal(t, items[:1], listTrashAfterPass())
}

func TestTrashStaysIfASavedFileHasBlockedTheDrainSinceTheScan(t *testing.T) {
	f := newFixture(t, 3)
	f.addTrash("/blocking", 1, 2, 3)
	f.SaveFile("/saved", 1, 1, 2, 3)
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})
	d := newDispatcher(f.reconciler)
	d.shortages.publishResult(affectedScanner, scanResult{drainBlockers: drainBlockers{hasTrash: true}}) // as before /saved was restored

	require.NoError(t, (&displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}).runPass(t.Context()))

	hasTrash, err := f.Catalog.GetView().HasTrash()
	require.NoError(t, err)
	require.True(t, hasTrash)
}

func TestLostFileInTheTrashDoesNotBlockADrain(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	for _, depot := range []catalog.DepotNumber{1, 2, 3} {
		f.markReplicas(depot, pb.ReplicaState_REPLICA_STATE_CORRUPT)
	}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/file")}}})
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})

	d := newDispatcher(f.reconciler)
	f.runRoundToCompletion(d)
	result, err := d.queueWork(t.Context(), affectedScanner, func([]task, int64, bool) {})
	require.NoError(t, err)
	d.shortages.publishResult(affectedScanner, result)
	require.NoError(t, (&displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}).runPass(t.Context()))
	f.delistGarbage()

	require.Zero(t, f.Catalog.GetView().GetDepotUsage(3).Replicas)
}
