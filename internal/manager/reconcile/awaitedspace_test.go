package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrashOutlastsTheRestartOfADepotWithFreeSpace(t *testing.T) {
	for _, need := range []string{"upload", "drain"} {
		t.Run(need, func(t *testing.T) {
			f := newFixture(t, 4)
			f.SetRepairWindow(4 * time.Hour)
			f.addTrash("/removed", 1, 2, 3)
			f.fillDepot(3, 0)
			f.SendHeartbeat(3)
			shortages := []shortage{{sites: []exnode.Site{"site-03"}, isEssential: true, missingBytes: 1}}
			if need == "upload" {
				shortages = nil
				_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 1000}, 1<<20)
				require.NoError(t, err)
			}
			f.StopDepot(4)
			require.Equal(t, []string{"/removed"}, f.purgeAndListTrash(shortages...))

			f.SetRepairWindow(time.Nanosecond) // the depot is no longer awaited
			require.Empty(t, f.purgeAndListTrash(shortages...))
		})
	}
}

func TestOnlyTheRepairOfASavedFilePurgesTrashDuringARestart(t *testing.T) {
	f := newFixture(t, 4)
	f.SetRepairWindow(4 * time.Hour)
	f.addTrash("/removed", 3)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.fillDepot(3, 0)
	f.SendHeartbeat(3)
	f.StopDepot(4)
	listTrashAfterPass := func(scanner int) []string {
		d := newDispatcher(f.reconciler)
		f.planRound(d)
		require.True(t, d.shortages.isRepairShort.Load())
		return f.runPurger(&trashPurger{Reconciler: f.reconciler}, d.shortages.results[scanner])
	}

	update := &pb.FileUpdate{Path: []byte("/pending"), Extents: []*pb.StoredExtent{catalogtest.NewExtent(0, 1, 2, 4)}}
	command := f.Catalog.NewSaveCommand(t.Context(), f.Catalog.MustOpenUpload(t.Context(), nil), update)
	confirmation := command.GetSaveFiles().GetConfirmation()
	confirmation.Depots = slices.DeleteFunc(confirmation.Depots, func(depot *pb.Confirmation_Depot) bool { return depot.GetNumber() == 4 })
	f.Catalog.MustPropose(t.Context(), command)
	require.Equal(t, []string{"/removed"}, listTrashAfterPass(affectedScanner))

	f.markReplicas(3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	require.Empty(t, listTrashAfterPass(unsettledScanner))
}

func TestScanFromDuringARestartPurgesNoTrashAfterIt(t *testing.T) {
	f := newFixture(t, 4)
	f.SetRepairWindow(4 * time.Hour)
	f.addTrash("/removed", 3)
	f.fillDepot(3, 0)
	f.SendHeartbeat(3)
	f.StopDepot(4)
	d := newDispatcher(f.reconciler)
	f.planRound(d)
	result := d.shortages.results[unsettledScanner]
	result.shortages = []shortage{{sites: []exnode.Site{"site-03"}, isEssential: true, missingBytes: 1}}

	f.SendHeartbeat(4)
	require.Equal(t, []string{"/removed"}, f.runPurger(&trashPurger{Reconciler: f.reconciler}, result))

	result.awaitedSpace[0].OfflineSince = time.Now().Add(-restartTimeout)
	require.Empty(t, f.runPurger(&trashPurger{Reconciler: f.reconciler}, result))
}
