package reclaim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrashIsKeptUntilAllDepotsHaveReported(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/removed", 1, 1, 2, 3)
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/removed")}}})
	_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 1000, Policy: &pb.Policy{MinReplicas: 3}}, 1<<20)
	require.NoError(t, err)

	f.Resolver.Directory = directory.New(f.Logger, &f.Revocations) // as after a restart
	f.SendHeartbeat(1)
	f.SendHeartbeat(2)
	require.NotEmpty(t, f.purgeAndListTrash())

	f.FillDepot(3, 0)
	f.SendHeartbeat(3)
	require.Empty(t, f.purgeAndListTrash(), "a depot that is really full needs the space")
}

func TestPurgedSpaceCountsUntilItsDepotReportsIt(t *testing.T) {
	f := newFixture(t, 3)
	f.AddTrash("/older", 1, 2, 3)
	f.AddTrash("/newer", 1, 2, 3)
	f.SaveFile("/unrelated", 1, 2, 3)
	f.damageFile("/damaged", 1, 2, 3)
	purger, expected := f.newReclaimer(), []string{"/newer"}

	require.Equal(t, expected, f.runPurger(purger))
	require.Equal(t, expected, f.runPurger(purger), "the replica is still listed")
	f.DelistGarbage()
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/unrelated"), Purge: true}}})
	require.Equal(t, expected, f.runPurger(purger), "the depot has not freed it")
	f.drainFreeQueue(1)
	require.Equal(t, expected, f.runPurger(purger), "the depot has not reported its space")
	f.SendHeartbeat(1)
	f.SendHeartbeat(1)
	require.Equal(t, expected, f.runPurger(purger), "the depot has room")

	f.FillDepot(1, 0)
	f.SendHeartbeat(1)
	require.Empty(t, f.runPurger(purger), "neither other garbage nor other depots delay the next purge")
}

func TestItemThatWasRestoredBeforeItsPurgePromisesNoSpace(t *testing.T) {
	f := newFixture(t, 1)
	f.SaveFile("/restored", 1, 1)
	var ledger releaseLedger
	ledger.addReleases(map[catalog.DepotNumber]int64{1: audittest.ExtentLength}, []exnode.ContentID{f.ListExtents("/restored")[0].Content})
	current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
	defer current.Close()

	require.NoError(t, ledger.advanceReleases(current, current.Space.ReadAt))

	require.Zero(t, ledger.sumPendingBytes(current.Space)[current.Space.Depots["site-01"][0]])
}

func TestShortagesAtOverlappingSitesDoNotCountThePurgedSpaceTwice(t *testing.T) {
	f := newFixture(t, 4)
	for index := range 4 {
		f.AddTrash(fmt.Sprint("/item-", index), 1)
	}
	for depot := catalog.DepotNumber(2); depot <= 4; depot++ {
		f.SaveFile(fmt.Sprint("/file-", depot), 1, 1, depot)
		f.MarkReplicas(fmt.Sprint("/file-", depot), 1, pb.ReplicaState_REPLICA_STATE_ABSENT)
	}
	for depot := range f.Depots {
		f.FillDepot(depot, 0)
		f.SendHeartbeat(depot)
	}
	require.Equal(t, []string{"/item-3"}, f.purgeAndListTrash())
}

func TestOnlyTrashThatFreesTheMissingSpaceIsPurged(t *testing.T) {
	f := newFixture(t, 4)
	f.AddTrash("/a-elsewhere", 1, 2, 3)
	f.AddTrash("/b-older", 2, 3, 4)
	f.AddTrash("/c-newer", 2, 3, 4)
	f.damageFile("/small", 4, 1, 2, 3)
	require.Equal(t, []string{"/a-elsewhere", "/c-newer"}, f.purgeAndListTrash())

	f.DelistGarbage()
	f.drainFreeQueue(4)
	f.SaveFile("/second", 1, 4, 1, 2, 3)
	f.MarkReplicas("/second", 4, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.SendHeartbeat(4)
	require.Equal(t, []string{"/a-elsewhere"}, f.purgeAndListTrash(), "any repair is worth a purge")
}

func TestBytesInFlightCountOnceAgainstTheTrash(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/removed", 1, 1, 2, 3)
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/removed")}}})
	freeBytes := f.Depots[1].GetStatus().FreeBytes
	_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: freeBytes * 6 / 10}, freeBytes)
	require.NoError(t, err)
	for number := catalog.DepotNumber(1); number <= 3; number++ {
		f.FillDepot(number, freeBytes/2)
		f.SendHeartbeat(number)
	}
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())
}

func TestTrashThatCannotCoverADeficitIsNeitherFreeNorPurged(t *testing.T) {
	f := newFixture(t, 3)
	f.AddTrash("/removed", 1, 2, 3)
	f.SaveFile("/file", 8, 1, 2, 3)
	f.FillDepot(3, 0)
	_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 1000}, 1<<20)
	require.NoError(t, err)
	checkUpload := func(deficitBytes int64) error {
		f.EditHeartbeat = func(_ catalog.DepotNumber, request *pb.HeartbeatRequest) { request.DeficitBytes = deficitBytes }
		f.SendHeartbeat(3)
		view := f.Catalog.GetView()
		pool, err := view.ReadPool(f.Resolver.EstimateSpace(view))
		require.NoError(t, err)
		return pool.CheckUpload(exnode.Policy{MinReplicas: 3, TargetReplicas: 3}, 1000)
	}

	require.ErrorContains(t, checkUpload(2*audittest.ExtentLength), "too little space")
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())

	require.NoError(t, checkUpload(100))
	require.Empty(t, f.purgeAndListTrash())
}
