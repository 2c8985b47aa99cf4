package catalog_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) listTrash() (paths []string) {
	for _, item := range collectAll(s.t, s.GetView().ScanTrash("/", "")) {
		paths = append(paths, item.Entry.Path)
	}
	return paths
}

func TestLargeTreeIsMovedAndRemovedAtOnceAndDeletedInBatches(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/old/%04d/file", catalog.BatchLimit)
	var expected []string
	for _, sortKey := range s.listSortKeys() {
		expected = append(expected, strings.Replace(sortKey, "/old", "/new", 1))
	}
	require.NoError(t, s.moveTree("/old", "/new"))
	require.Equal(t, expected, s.listSortKeys())

	response, err := s.remove(&pb.RemoveRequest{Path: []byte("/new"), Recursive: true, Purge: true})
	require.NoError(t, err)
	require.EqualValues(t, len(expected), response.GetEntries())
	require.Empty(t, s.listSortKeys())
	require.Zero(t, s.GetView().Counters().Files)

	for _, expectedCount := range []int{catalog.BatchLimit + 1, 1, 0} {
		require.NoError(t, s.propose(&pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}}))
		remaining, err := s.GetView().ListHiddenEntries()
		require.NoError(t, err)
		require.Len(t, remaining, expectedCount)
		checkInvariants(t, s.GetView())
	}
}

func TestTrashIsPurgedOldestFirstAndExpires(t *testing.T) {
	s := startSession(t)
	for _, path := range []string{"/c", "/b/file", "/a"} {
		s.mustSaveFile(catalogtest.NewFile(path, 1))
	}
	for _, path := range []string{"/c", "/b", "/a"} {
		require.NoError(t, s.removeTree(path))
		s.AdvanceTime(time.Hour)
	}
	purgedBytes, err := s.PurgeTrash(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, catalogtest.ExtentLength, purgedBytes)
	require.Equal(t, []string{"/a", "/b"}, s.listTrash())

	s.AdvanceTime(22 * time.Hour)
	_, err = s.PurgeTrash(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"/a"}, s.listTrash())
	collectAllGarbage(t, s.Fixture)
	require.Len(t, listQueuedFrees(t, s.GetView()), 6)
	checkInvariants(t, s.GetView())
}

func TestTrashCountsAgainstNoQuotaUntilItIsRestored(t *testing.T) {
	s := startSession(t)
	s.addGroup("team", "alice")
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "alice", QuotaBytes: catalogtest.ExtentLength}}})
	s.mustSaveFile(catalogtest.NewFile("/first/file", 1))
	require.NoError(t, s.removeTree("/first"))
	s.mustSaveFile(catalogtest.NewFile("/second", 1))
	s.mustSaveFile(catalogtest.NewFile("/second", 1))

	requireErrorCode(t, connect.CodeResourceExhausted, s.restore("/first", ""))
	requireErrorCode(t, connect.CodeAlreadyExists, s.restore("/second", ""))
	require.NoError(t, s.purgeTree("/second"))
	require.NoError(t, s.restore("/first", ""))
}
