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
	f.SendHeartbeat(1)
	purger, missing := f.newReclaimer(), Shortage{Sites: []exnode.Site{"site-01"}, IsEssential: true, MissingBytes: 1}
	firstScan, expected := f.newFindings(missing), []string{"/newer"}

	require.Equal(t, expected, f.runPurger(purger, firstScan))
	require.Equal(t, expected, f.runPurger(purger, f.newFindings(missing)), "the replica is still listed")
	f.delistGarbage()
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/unrelated"), Purge: true}}})
	require.Equal(t, expected, f.runPurger(purger, f.newFindings(missing)), "the depot has not freed it")
	f.drainFreeQueue(1)
	require.Equal(t, expected, f.runPurger(purger, f.newFindings(missing)), "the depot has not reported its space")
	f.SendHeartbeat(1)
	f.SendHeartbeat(1)
	require.Equal(t, expected, f.runPurger(purger, firstScan), "the scan preceded the report")

	require.Empty(t, f.runPurger(purger, f.newFindings(missing)), "neither other garbage nor other depots delay the next purge")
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
	var shortages []Shortage
	for index := range 4 {
		f.AddTrash(fmt.Sprint("/item-", index), 1)
	}
	for _, site := range []exnode.Site{"site-02", "site-03", "site-04"} {
		shortages = append(shortages, Shortage{Sites: []exnode.Site{"site-01", site}, IsEssential: true, MissingBytes: audittest.ExtentLength})
	}
	require.Equal(t, []string{"/item-3"}, f.purgeAndListTrash(shortages...))
}

func TestOnlyTrashThatFreesTheMissingSpaceIsPurged(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/a-elsewhere", 1, 1, 2, 3)
	f.SaveFile("/b-older", 1, 2, 3, 4)
	f.SaveFile("/c-newer", 1, 2, 3, 4)
	paths := []string{"/a-elsewhere", "/b-older", "/c-newer"}
	for _, path := range paths {
		f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(path)}}})
	}
	sites := []exnode.Site{f.Catalog.GetView().Depots().List()[3].Site}
	require.Equal(t, paths, f.purgeAndListTrash(Shortage{Sites: sites, MissingBytes: 1}), "the copy is above k")
	require.Equal(t, []string{"/a-elsewhere", "/c-newer"}, f.purgeAndListTrash(Shortage{Sites: sites, MissingBytes: 1, IsEssential: true}))
	require.Equal(t, []string{"/a-elsewhere"}, f.purgeAndListTrash(Shortage{Sites: sites, MissingBytes: 1 << 30, IsEssential: true}), "any repair is worth a purge")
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
