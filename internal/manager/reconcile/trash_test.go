package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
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
	d, purger := newDispatcher(f.reconciler), trashPurger{Reconciler: f.reconciler}
	hasTrashAfterPass := func() bool {
		current := d.newSnapshot(f.Catalog.GetView())
		defer current.Close()
		_, err := purger.purgeForSpace(t.Context(), current, nil)
		require.NoError(t, err)
		hasTrash, err := f.Catalog.GetView().HasTrash()
		require.NoError(t, err)
		return hasTrash
	}

	f.Resolver.Directory = directory.New(f.Logger, &f.Revocations) // as after a restart
	f.SendHeartbeat(1)
	f.SendHeartbeat(2)
	require.True(t, hasTrashAfterPass())

	f.fillDepot(3, 0)
	f.SendHeartbeat(3)
	require.False(t, hasTrashAfterPass(), "a depot that is really full needs the space")
}

func TestShortageThatOutgrowsAPurgeDoesNotWaitForIt(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/removed", 1, 1, 2, 3)
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/removed")}}})
	d, purger := newDispatcher(f.reconciler), trashPurger{Reconciler: f.reconciler}
	isPending := func(missingBytes int64) bool {
		current := d.newSnapshot(f.Catalog.GetView())
		defer current.Close()
		isPending, err := purger.purgeForSpace(t.Context(), current, []shortage{{sites: current.space.sites, missingBytes: missingBytes}})
		require.NoError(t, err)
		purger.reportedAt = time.Now().Add(time.Hour)
		return isPending
	}

	require.True(t, isPending(1))
	require.True(t, isPending(1))
	require.False(t, isPending(1<<20))
}

func TestOnlyItsOwnFreesDelayTheNextPurge(t *testing.T) {
	f := newFixture(t, 3)
	f.SetRepairWindow(4 * time.Hour)
	removeNewFile := func(request *pb.RemoveRequest) {
		f.SaveFile(string(request.GetPath()), 1, 1, 2, 3)
		f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: request}})
	}
	removeNewFile(&pb.RemoveRequest{Path: []byte("/older")})
	removeNewFile(&pb.RemoveRequest{Path: []byte("/newer")})
	d, purger := newDispatcher(f.reconciler), trashPurger{Reconciler: f.reconciler}
	requireItemsAfterPass := func(expectedCount int) {
		current := d.newSnapshot(f.Catalog.GetView())
		defer current.Close()
		_, err := purger.purgeForSpace(t.Context(), current, []shortage{{sites: current.space.sites, missingBytes: 1}})
		require.NoError(t, err)
		items, _, err := catalog.Collect(f.Catalog.GetView().ScanTrash("/", ""), 2)
		require.NoError(t, err)
		require.Len(t, items, expectedCount)
		purger.reportedAt = time.Time{} // the usual delay has passed
	}
	delistFile := func() {
		f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}})
		command := &pb.CollectGarbageCommand{}
		for content, err := range f.Catalog.GetView().ScanGarbage() {
			require.NoError(t, err)
			command.Contents = append(command.Contents, uint64(content))
		}
		require.Len(t, command.Contents, 1)
		f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: command}})
	}

	requireItemsAfterPass(1)
	requireItemsAfterPass(1)
	delistFile()
	requireItemsAfterPass(1)

	dequeue := &pb.DequeueFreesCommand{}
	for _, depot := range f.Catalog.GetView().Depots().List() {
		dequeue.Batches = append(dequeue.Batches, &pb.DequeueFreesCommand_Batch{DepotNumber: uint32(depot.Number), Revision: uint64(purger.delistedRevision)})
	}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_DequeueFrees{DequeueFrees: dequeue}})
	removeNewFile(&pb.RemoveRequest{Path: []byte("/unrelated"), Purge: true})
	delistFile()
	requireItemsAfterPass(0)
}

// purgeAndListTrash runs one pass, and returns the paths of the items that are left.
func (f *fixture) purgeAndListTrash(t *testing.T, shortages ...shortage) (paths []string) {
	current, purger := newDispatcher(f.reconciler).newSnapshot(f.Catalog.GetView()), trashPurger{Reconciler: f.reconciler}
	defer current.Close()
	_, err := purger.purgeForSpace(t.Context(), current, shortages)
	require.NoError(t, err)
	for item, err := range f.Catalog.GetView().ScanTrash("/", "") {
		require.NoError(t, err)
		paths = append(paths, item.Entry.Path)
	}
	return paths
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
	require.Equal(t, paths, f.purgeAndListTrash(t, shortage{sites: sites, missingBytes: 1 << 30}), "the pin would still not fit")
	require.Equal(t, []string{"/a-elsewhere", "/c-newer"}, f.purgeAndListTrash(t, shortage{sites: sites, missingBytes: 1}))
	require.Equal(t, []string{"/a-elsewhere"}, f.purgeAndListTrash(t, shortage{sites: sites, missingBytes: 1 << 30, isEssential: true}), "any repair is worth a purge")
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
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash(t))
}

func TestRepairDoesNotWaitForOnePurgeAfterAnother(t *testing.T) {
	f, d := newEvictionFixture(t)
	f.SetRepairWindow(4 * time.Hour)
	sites := []exnode.Site{"site-01"}
	d.shortages.publishResult(affectedScanner, scanResult{space: readSpace(f.Catalog.GetView(), f.Resolver), hasEssentialWork: true, shortages: []shortage{{
		sites: sites, isEssential: true, length: 1, byteCount: 1, missingBytes: 1,
	}}})
	d.events = make(chan func(), 1)
	runner := &displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler, freed: siteBytes{"site-01": 1}, reportedAt: time.Now().Add(time.Hour)}}

	require.NoError(t, runner.runPass(t.Context()))
	require.Empty(t, runner.entries, "the trash gives way first")
	require.Equal(t, sites, d.displacements.getReservedSites())

	runner.shortSince = runner.shortSince.Add(-time.Hour)
	require.NoError(t, runner.runPass(t.Context()))
	require.NotEmpty(t, runner.entries)
}
