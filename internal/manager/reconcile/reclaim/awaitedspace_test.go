package reclaim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrashOutlastsTheRestartOfADepotWithFreeSpace(t *testing.T) {
	for _, need := range []string{"upload", "drain"} {
		t.Run(need, func(t *testing.T) {
			f := newFixture(t, 4)
			f.SetRepairWindow(4 * time.Hour)
			f.AddTrash("/removed", 1, 2, 3)
			f.FillDepot(3, 0)
			f.SendHeartbeat(3)
			shortages := []Shortage{{Sites: []exnode.Site{"site-03"}, IsEssential: true, MissingBytes: 1}}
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
	f.AddTrash("/removed", 3)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.FillDepot(3, 0)
	f.SendHeartbeat(3)
	f.StopDepot(4)
	listTrashAfterPass := func(scanned plan.Scope) []string {
		findings := f.scanExtents(scanned)
		require.True(t, findings.isRepairShort)
		return f.runPurger(f.newReclaimer(), findings)
	}

	update := &pb.FileUpdate{Path: []byte("/pending"), Extents: []*pb.StoredExtent{catalogtest.NewExtent(0, 1, 2, 4)}}
	command := f.Catalog.NewSaveCommand(t.Context(), f.Catalog.MustOpenUpload(t.Context(), nil), update)
	confirmation := command.GetSaveFiles().GetConfirmation()
	confirmation.Depots = slices.DeleteFunc(confirmation.Depots, func(depot *pb.Confirmation_Depot) bool { return depot.GetNumber() == 4 })
	f.Catalog.MustPropose(t.Context(), command)
	require.Equal(t, []string{"/removed"}, listTrashAfterPass(plan.ScopeAffected))

	f.MarkReplicas("/file", 3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	require.Empty(t, listTrashAfterPass(plan.ScopeUnsettled))
}

func TestScanFromDuringARestartPurgesNoTrashAfterIt(t *testing.T) {
	f := newFixture(t, 4)
	f.SetRepairWindow(4 * time.Hour)
	f.AddTrash("/removed", 3)
	f.FillDepot(3, 0)
	f.SendHeartbeat(3)
	f.StopDepot(4)
	result := f.scanExtents(plan.ScopeUnsettled)
	result.Shortages = []Shortage{{Sites: []exnode.Site{"site-03"}, IsEssential: true, MissingBytes: 1}}

	f.SendHeartbeat(4)
	require.Equal(t, []string{"/removed"}, f.runPurger(f.newReclaimer(), result))

	result.awaitedSpace[0].OfflineSince = time.Now().Add(-restartTimeout)
	require.Empty(t, f.runPurger(f.newReclaimer(), result))
}
