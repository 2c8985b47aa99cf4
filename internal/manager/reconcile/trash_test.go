package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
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

	f.fillDepot(3, 0)
	f.SendHeartbeat(3)
	require.Empty(t, f.purgeAndListTrash(), "a depot that is really full needs the space")
}

func (f *fixture) addTrash(path string, depots ...catalog.DepotNumber) {
	f.SaveFile(path, 1, depots...)
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(path)}}})
}

func (f *fixture) delistGarbage() {
	command := &pb.CollectGarbageCommand{}
	for content, err := range f.Catalog.GetView().ScanGarbage() {
		require.NoError(f.t, err)
		command.Contents = append(command.Contents, uint64(content))
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: command}})
}

func (f *fixture) drainFreeQueue(number catalog.DepotNumber) {
	f.deliverFreesTo(number)
	dequeue := &pb.DequeueFreesCommand{}
	for batch, err := range f.Catalog.GetView().ScanFreeQueue(number) {
		require.NoError(f.t, err)
		dequeue.Batches = append(dequeue.Batches, &pb.DequeueFreesCommand_Batch{DepotNumber: uint32(number), Revision: uint64(batch.Revision)})
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_DequeueFrees{DequeueFrees: dequeue}})
}

// newScanResult returns shortages as if a scan had just found them.
func (f *fixture) newScanResult(shortages ...shortage) scanResult {
	return scanResult{space: readSpace(f.Catalog.GetView(), f.Resolver), hasEssentialWork: true, shortages: shortages}
}

// runPurger runs one pass, and returns the paths of the items that are left.
func (f *fixture) runPurger(purger *trashPurger, result scanResult) (paths []string) {
	current := newDispatcher(f.reconciler).newSnapshot(f.Catalog.GetView())
	defer current.Close()
	require.NoError(f.t, purger.purgeForSpace(f.t.Context(), current, []scanResult{result}))
	for item, err := range f.Catalog.GetView().ScanTrash("/", "") {
		require.NoError(f.t, err)
		paths = append(paths, item.Entry.Path)
	}
	return paths
}

// purgeAndListTrash runs passes until the client of each open upload has reported that it has stored nothing.
func (f *fixture) purgeAndListTrash(shortages ...shortage) (paths []string) {
	purger := &trashPurger{Reconciler: f.reconciler}
	for range freshHeartbeatCount {
		f.runPurger(purger, f.newScanResult(shortages...))
		for upload, err := range f.Catalog.GetView().ScanActiveUploads() {
			require.NoError(f.t, err)
			if token := (&pb.UploadToken{Id: uint64(upload.ID), Epoch: upload.Generation}); upload.RemainingBytes > 0 {
				f.sendUploadHeartbeat(&pb.UpdateUploadRequest{Token: token, RemainingBytes: upload.RemainingBytes})
			}
		}
	}
	purger.nextSearchAt = time.Time{}
	return f.runPurger(purger, f.newScanResult(shortages...))
}

func TestPurgedSpaceCountsUntilItsDepotReportsIt(t *testing.T) {
	f := newFixture(t, 3)
	f.addTrash("/older", 1, 2, 3)
	f.addTrash("/newer", 1, 2, 3)
	f.SaveFile("/unrelated", 1, 2, 3)
	f.SendHeartbeat(1)
	purger, missing := &trashPurger{Reconciler: f.reconciler}, shortage{sites: []exnode.Site{"site-01"}, isEssential: true, missingBytes: 1}
	firstScan, expected := f.newScanResult(missing), []string{"/newer"}

	require.Equal(t, expected, f.runPurger(purger, firstScan))
	require.Equal(t, expected, f.runPurger(purger, f.newScanResult(missing)), "the replica is still listed")
	f.delistGarbage()
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/unrelated"), Purge: true}}})
	require.Equal(t, expected, f.runPurger(purger, f.newScanResult(missing)), "the depot has not freed it")
	f.drainFreeQueue(1)
	require.Equal(t, expected, f.runPurger(purger, f.newScanResult(missing)), "the depot has not reported its space")
	f.SendHeartbeat(1)
	f.SendHeartbeat(1)
	require.Equal(t, expected, f.runPurger(purger, firstScan), "the scan preceded the report")

	require.Empty(t, f.runPurger(purger, f.newScanResult(missing)), "neither other garbage nor other depots delay the next purge")
}

func TestItemThatWasRestoredBeforeItsPurgePromisesNoSpace(t *testing.T) {
	f := newFixture(t, 1)
	f.SaveFile("/restored", 1, 1)
	var ledger releaseLedger
	ledger.addReleases(map[catalog.DepotNumber]int64{1: audittest.ExtentLength}, []exnode.ContentID{f.ListExtents("/restored")[0].Content})
	current := newSnapshot(f.Catalog.GetView(), f.Resolver)
	defer current.Close()

	require.NoError(t, ledger.advanceReleases(current, current.space.readAt))

	require.Zero(t, ledger.sumPendingBytes(current.space)[current.space.depots["site-01"][0]])
}

func TestShortagesAtOverlappingSitesDoNotCountThePurgedSpaceTwice(t *testing.T) {
	f := newFixture(t, 4)
	var shortages []shortage
	for index := range 4 {
		f.addTrash(fmt.Sprint("/item-", index), 1)
	}
	for _, site := range []exnode.Site{"site-02", "site-03", "site-04"} {
		shortages = append(shortages, shortage{sites: []exnode.Site{"site-01", site}, isEssential: true, missingBytes: audittest.ExtentLength})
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
	require.Equal(t, paths, f.purgeAndListTrash(shortage{sites: sites, missingBytes: 1}), "the copy is above k")
	require.Equal(t, []string{"/a-elsewhere", "/c-newer"}, f.purgeAndListTrash(shortage{sites: sites, missingBytes: 1, isEssential: true}))
	require.Equal(t, []string{"/a-elsewhere"}, f.purgeAndListTrash(shortage{sites: sites, missingBytes: 1 << 30, isEssential: true}), "any repair is worth a purge")
}

func TestBytesInFlightCountOnceAgainstTheTrash(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/removed", 1, 1, 2, 3)
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/removed")}}})
	freeBytes := f.Depots[1].GetStatus().FreeBytes
	_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: freeBytes * 6 / 10}, freeBytes)
	require.NoError(t, err)
	for number := catalog.DepotNumber(1); number <= 3; number++ {
		f.fillDepot(number, freeBytes/2)
		f.SendHeartbeat(number)
	}
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())
}

func TestReplicasAreEvictedAtOnceForWhatAPurgeDoesNotCover(t *testing.T) {
	f := newSizedFixture(t, 2, 2*audittest.ExtentLength)
	f.SaveFile("/file", 1, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	d := newDispatcher(f.reconciler)
	f.runRoundsUntilReplicaCount(d, 2)
	f.addTrash("/removed", 1)
	f.SendHeartbeat(1)
	d.events = make(chan func(), 1)
	sites, runner := []exnode.Site{"site-01"}, &displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}
	runPass := func(byteCount int64) {
		d.shortages.publishResult(affectedScanner, f.newScanResult(shortage{sites: sites, isEssential: true, length: audittest.ExtentLength, byteCount: byteCount, missingBytes: byteCount}))
		require.NoError(t, runner.runPass(t.Context()))
	}

	runPass(audittest.ExtentLength)
	require.Empty(t, runner.entries, "the trash gives way first")
	require.Equal(t, sites, d.displacements.getReservedSites())

	runPass(2 * audittest.ExtentLength)
	require.Len(t, runner.entries, 1)
}

func TestPinToAFullSitePurgesNoTrash(t *testing.T) {
	f := newSizedFixture(t, 2, 2*audittest.ExtentLength)
	f.addTrash("/first", 1, 2)
	f.SaveFile("/file", 1, 1)
	f.fillDepot(2, 0)
	f.SendHeartbeat(1)
	f.SendHeartbeat(2)
	f.changePolicy("/file", &pb.PolicyChange{Sites: []string{"site-02"}})
	d := newDispatcher(f.reconciler)
	f.planRound(d)
	require.Positive(t, d.shortages.results[unsettledScanner].shortages[0].missingBytes)

	runner := &displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}
	for range 3 {
		require.NoError(t, runner.runPass(t.Context()))
	}

	hasTrash, err := f.Catalog.GetView().HasTrash()
	require.NoError(t, err)
	require.True(t, hasTrash)
}
