package catalog_test

import (
	"bytes"
	"math"
	"path"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func collectAll[T any](t testing.TB, scan catalog.Scan[T]) []T {
	t.Helper()
	rows, _, err := catalog.Collect(scan, math.MaxInt)
	require.NoError(t, err)
	return rows
}

func requireErrorCode(t testing.TB, expected connect.Code, err error) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, expected, connect.CodeOf(err), err)
}

func listEntries(t testing.TB, view *catalog.View) []catalog.Entry {
	root, err := view.RequireEntry("/")
	require.NoError(t, err)
	return collectAll(t, view.NewAccess(nil).ScanTree(root, ""))
}

func listQueuedFrees(t testing.TB, view *catalog.View) map[exnode.ManageKey]bool {
	queued := map[exnode.ManageKey]bool{}
	depots, err := view.ListDepotsWithFrees()
	require.NoError(t, err)
	for _, depot := range depots {
		for _, batch := range collectAll(t, view.ScanFreeQueue(depot)) {
			for _, key := range batch.Keys {
				queued[key] = true
			}
		}
	}
	return queued
}

func encodeSnapshot(t testing.TB, store *catalog.Store) []byte {
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	var encoded bytes.Buffer
	byteCount, err := snapshot.WriteTo(&encoded)
	require.NoError(t, err)
	require.EqualValues(t, encoded.Len(), byteCount)
	return encoded.Bytes()
}

// collectAllGarbage deletes what has been purged, and returns the number of commands that its extents took.
func collectAllGarbage(t testing.TB, fixture *catalogtest.Fixture) (commandCount int) {
	for {
		hasEntries, err := fixture.GetView().HasPurgedEntries()
		require.NoError(t, err)
		if !hasEntries {
			break
		}
		fixture.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}})
	}
	var contents []uint64
	for _, id := range collectAll(t, fixture.GetView().ScanGarbage()) {
		contents = append(contents, uint64(id))
	}
	for ; len(contents) > 0; commandCount++ {
		command := &pb.CollectGarbageCommand{Contents: contents}
		result := fixture.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: command}})
		contents = contents[result.GetCollectGarbage().GetCompletedContents():]
	}
	return commandCount
}

// checkInvariants recomputes every index and counter from the primary records.
func checkInvariants(t testing.TB, view *catalog.View) {
	t.Helper()
	counters := checkNamespace(t, view)
	require.NoError(t, view.CheckDirectories())
	require.NoError(t, view.CheckOutputs())
	require.NoError(t, view.CheckDigest())
	extents := checkContents(t, view, counters.Files)
	for _, id := range collectAll(t, view.ScanGarbage()) {
		extents = append(extents, collectAll(t, view.ScanExtents(id, 0))...)
	}

	queuedFrees := listQueuedFrees(t, view)
	listed, depotBytes := map[exnode.ManageKey]catalog.ExtentID{}, map[catalog.DepotNumber]int64{}
	for _, extent := range extents {
		counters.Extents++
		for _, replica := range extent.Replicas {
			require.False(t, queuedFrees[replica.Key], "a listed replica of %+v is queued to be freed", extent.ExtentID)
			require.Zero(t, listed[replica.Key], "a replica of %+v is listed twice", extent.ExtentID)
			listed[replica.Key] = extent.ExtentID
			depotBytes[replica.Depot] += extent.Length
			counters.Allocations++
		}
	}
	indexed := map[exnode.ManageKey]catalog.ExtentID{}
	for _, depot := range view.Depots().List() {
		rows, usage := collectAll(t, view.ScanDepotIndex(depot.Number, catalog.IndexRow{})), view.GetDepotUsage(depot.Number)
		require.Len(t, rows, int(usage.Replicas))
		require.Equal(t, depotBytes[depot.Number], usage.Bytes)
		for _, row := range rows {
			indexed[row.Key] = row.ExtentID
		}
	}
	require.Equal(t, listed, indexed)
	require.Equal(t, counters, view.Counters())
}

func checkNamespace(t testing.TB, view *catalog.View) (counters catalog.Counters) {
	isDirectory := map[string]bool{"/": true}
	for _, entry := range listEntries(t, view) {
		require.True(t, isDirectory[path.Dir(entry.Path)], "%q has no parent", entry.Path)
		_, duplicate := isDirectory[entry.Path]
		require.False(t, duplicate, "%q is both a file and a directory", entry.Path)
		isDirectory[entry.Path] = entry.IsDirectory()
		if entry.IsFile() {
			content, err := view.RequireContent(entry.Content)
			require.NoError(t, err)
			contentPath, _, err := view.GetContentPath(content)
			require.NoError(t, err)
			require.Equal(t, []any{entry.Path, entry.Owner, entry.Size, false}, []any{contentPath, content.Owner, content.Size, content.IsPending()})
			counters.Files++
			counters.Bytes += entry.Size
		}
	}
	return counters
}

func checkContents(t testing.TB, view *catalog.View, fileCount int64) (allExtents []catalog.Extent) {
	contents, referenceCount := collectAll(t, view.ScanContents(0)), int(fileCount)
	for _, upload := range slices.Collect(view.ScanUploads()) {
		referenceCount += len(collectAll(t, view.ScanPending(upload.ID, "")))
	}
	hiddenEntries, err := view.ListHiddenEntries()
	require.NoError(t, err)
	isHidden := map[exnode.ContentID]bool{}
	for _, entry := range hiddenEntries {
		if entry.IsFile() {
			isHidden[entry.Content] = true
		}
	}
	require.Len(t, contents, referenceCount+len(isHidden))

	unsettled, ownerBytes := collectAll(t, view.ScanUnsettled(catalog.ExtentID{})), map[string]int64{}
	var demand admission.Demand
	for _, content := range contents {
		extents := collectAll(t, view.ScanExtents(content.ID, 0))
		var size, end int64
		for _, extent := range extents {
			require.True(t, extent.Offset == end || content.IsPending() && extent.Offset > end, "%q has a gap or an overlap", content.Path)
			size, end = size+extent.Length, extent.End()
			if !content.IsPending() && !catalog.IsSettled(extent, content.Policy, view.Depots()) {
				require.Contains(t, unsettled, extent.ExtentID)
			}
		}
		require.Equal(t, content.Size, size)
		require.Len(t, extents, int(content.ExtentCount))
		demand.AddBytes(content.Policy, size)
		if isHidden[content.ID] {
			size = 0
		}
		ownerBytes[content.Owner] += size * int64(1+content.Policy.WithoutRules().TargetReplicas-content.Policy.MinReplicas)
		isCharged := map[[2]string]bool{}
		for _, pin := range content.RulePins {
			if pair := [2]string{pin.GetUser(), pin.GetSite()}; !isCharged[pair] {
				ownerBytes[pin.GetUser()], isCharged[pair] = ownerBytes[pin.GetUser()]+size, true
			}
		}
		for _, addition := range content.Additions {
			ownerBytes[content.Owner] -= size * int64(addition.Replicas)
			ownerBytes[addition.User] += size * int64(addition.Replicas)
		}
		allExtents = append(allExtents, extents...)
	}
	for owner, expected := range ownerBytes {
		usage, err := view.GetOwnerUsage(owner)
		require.NoError(t, err)
		require.Equal(t, expected, usage-view.GetCatalogUsage(owner))
	}
	pool := view.ReadPoolWithTrash(nil)
	require.Equal(t, admission.SumDemands(demand), pool.Stored)
	return allExtents
}
