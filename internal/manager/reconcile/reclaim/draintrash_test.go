package reclaim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestOnlyTrashThatAloneBlocksADrainIsPurged(t *testing.T) {
	f := newFixture(t, 3)
	f.AddTrash("/movable", 2, 3)
	f.AddTrash("/blocking", 1, 2, 3)
	f.SaveFile("/saved", 1, 1, 2, 3)
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})
	require.Len(t, f.runPass(f.scanExtents(plan.ScopeAffected)), 2, "a saved file blocks the drain too")

	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/saved")}}})

	require.Equal(t, []string{"/movable"}, f.runPass(f.scanExtents(plan.ScopeAffected)))
}

func TestTrashStaysIfASavedFileHasBlockedTheDrainSinceTheScan(t *testing.T) {
	f := newFixture(t, 3)
	f.AddTrash("/blocking", 1, 2, 3)
	f.SaveFile("/saved", 1, 1, 2, 3)
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})

	require.NotEmpty(t, f.runPass(&Findings{isDrainBlockedByTrash: true})) // as before /saved was restored
}

func TestLostFileInTheTrashDoesNotBlockADrain(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	for _, depot := range []catalog.DepotNumber{1, 2, 3} {
		f.MarkReplicas("/file", depot, pb.ReplicaState_REPLICA_STATE_CORRUPT)
	}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/file")}}})
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})

	f.runPass(f.scanExtents(plan.ScopeAffected))
	f.DelistGarbage()

	require.Zero(t, f.Catalog.GetView().GetDepotUsage(3).Replicas)
}

func TestReadErrorMakesTheTrashLostToADrainOnlyOnceItHasLasted(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 8)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.MarkReplicas("/file", 3, pb.ReplicaState_REPLICA_STATE_UNKNOWN)
	f.MarkReplicas("/file", 1, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.MarkReplicas("/file", 2, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/file")}}})
	f.drainSite("site-03")
	purger := f.newReclaimer()
	require.Equal(t, []string{"/file"}, f.runPurger(purger))

	f.ageDamage(purger, time.Hour)

	require.Empty(t, f.runPurger(purger))
}

func TestDrainPurgesTrashIfADirectAllocationTakesTheFreeSpace(t *testing.T) {
	f := newSizedFixture(t, 3, 2*audittest.ExtentLength)
	f.SetRepairWindow(repairWindow)
	f.AddTrash("/removed", 1)
	f.SaveFile("/file", 1, 2, 3)
	f.SaveFile("/filler", 1, 2)
	item := depotclient.StoreItem{Key: exnode.NewManageKey().WriteKey(), Length: audittest.ExtentLength, Body: bytes.NewReader(make([]byte, audittest.ExtentLength))}
	results, err := f.DepotClient.Store(t.Context(), depotclient.StoreRequest{Target: f.Depots[1].Depot, Items: []depotclient.StoreItem{item}, Lease: time.Hour, StallTimeout: time.Minute})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	f.drainSite("site-03")
	f.SendHeartbeats()
	purger := f.newReclaimer()
	purger.config.ListRunningCopies = func(exnode.DepotID) map[exnode.AllocationID]bool { return nil }
	require.Len(t, f.runPurger(purger), 1, "the unlisted bytes may be a copy")

	depot, _ := f.Catalog.GetView().Depots().Get(1)
	require.NoError(t, purger.FreeUnlisted(t.Context(), depot))

	require.Empty(t, f.runPurger(purger))
}

func TestDrainThatTheLiveFilesCannotFinishPurgesNothing(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 1)
	f.AddTrash("/removed", 1, 2, 3)
	f.SaveFile("/file", 2, 1, 2, 3)
	f.drainSite("site-03")
	f.SendHeartbeats()
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())

	f.ReportListedSpace([]int64{8, 8, 8, 2})
	require.Empty(t, f.purgeAndListTrash())
}
