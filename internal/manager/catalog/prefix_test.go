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

// newAppend returns an update that keeps the first keptCount extents of saved, and adds the one with newIndex.
func newAppend(saved *pb.FileResult, keptCount int64, newIndex int) *pb.FileUpdate {
	update := newCommitUpdate("/log", int64(newIndex)+1, catalogtest.NewExtent(newIndex, 1, 2, 4))
	update.Commit.PrefixContentId, update.Commit.PrefixLength = saved.GetContentId(), keptCount*catalogtest.ExtentLength
	return update
}

func TestAppendTakesOverTheExtentsOfTheReplacedFile(t *testing.T) {
	s := startSession(t)
	first := s.mustSaveFile(catalogtest.NewFile("/log", 2))
	original := s.listExtents(first)
	second := s.mustSaveFile(newAppend(first, 2, 2))
	require.Len(t, s.listExtents(second), 3)
	require.Equal(t, original[1].Replicas, s.listExtents(second)[1].Replicas)

	shortened := s.listExtents(s.mustSaveFile(newAppend(second, 1, 1)))
	require.Len(t, shortened, 2)
	require.Equal(t, original[0].Replicas, shortened[0].Replicas)
	require.NotEqual(t, original[1].Replicas, shortened[1].Replicas)
}

func TestAppendNeedsAWholeHealthyPrefixOfTheCallersFile(t *testing.T) {
	s := startSession(t)
	older := s.mustSaveFile(catalogtest.NewFile("/log", 2))
	saved := s.mustSaveFile(catalogtest.NewFile("/log", 2))
	require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/log"), ModeChanges: newModeAssignment(0o622)}))
	inside, overlapping := newAppend(saved, 2, 2), newAppend(saved, 2, 3)
	inside.Commit.PrefixLength--
	overlapping.Extents = append(overlapping.Extents, catalogtest.NewExtent(1, 1, 2, 3))
	for _, update := range []*pb.FileUpdate{newAppend(older, 2, 2), newAppend(saved, 3, 3), newAppend(saved, 1, 2), inside, overlapping} {
		s.requireRejected(connect.CodeFailedPrecondition, update)
	}
	s.switchUser("bob").requireRejected(connect.CodeFailedPrecondition, newAppend(saved, 2, 2))

	result := s.saveFile(newAppend(saved, 2, 2), func(confirmation *pb.Confirmation) { confirmation.Contents = nil })
	require.Equal(t, connect.CodeFailedPrecondition, connect.Code(result.GetErrorCode()))
	require.Len(t, s.listExtents(saved), 2)
}

func TestReplacedTailStaysInTheTrash(t *testing.T) {
	s := startSession(t)
	first := s.mustSaveFile(catalogtest.NewFile("/log", 3))
	original := s.listExtents(first)
	merged := s.mustSaveFile(newAppend(first, 1, 1))
	require.Equal(t, []string{"/log"}, s.listSortKeys())
	require.Error(t, s.restore("/log", "/earlier"))

	require.NoError(t, s.restore("/log.~from-100~", "/tail"))

	entry, err := s.GetView().RequireEntry("/tail")
	require.NoError(t, err)
	tail := s.listExtents(&pb.FileResult{ContentId: uint64(entry.Content)})
	require.Len(t, tail, 2)
	for index, extent := range tail {
		require.EqualValues(t, index*catalogtest.ExtentLength, extent.Offset)
		require.Equal(t, original[1+index].Replicas, extent.Replicas)
	}
	s.mustSaveFile(newAppend(merged, 2, 2))
	require.Error(t, s.restore("/log.~from-200~", ""), "a plain append has no tail")
}

func TestReplacedTailStaysInTheTrashWithItsExpiredFile(t *testing.T) {
	s := startSession(t)
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{RetentionNanos: int64(time.Minute)})
	s.mustSaveFile(newAppend(s.mustSaveFile(catalogtest.NewFile("/log", 3)), 1, 1))
	checkInvariants(t, s.GetView())
	require.EqualValues(t, 4, s.GetView().Counters().Extents)

	s.AdvanceTime(time.Hour)
	command := &pb.ExpireFilesCommand{}
	for _, content := range collectAll(t, s.GetView().ScanContents(0)) {
		command.Contents = append(command.Contents, uint64(content.ID))
	}
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ExpireFiles{ExpireFiles: command}})

	require.Len(t, command.GetContents(), 2)
	require.Equal(t, []string{"/log", "/log.~from-100~"}, s.listTrash())
	require.Empty(t, collectAll(t, s.GetView().ScanExpired()))
}

func TestEmptyingTheTrashOfAFilePurgesOnlyItsTails(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(newAppend(s.mustSaveFile(catalogtest.NewFile("/log", 3)), 1, 1))
	otherPaths := []string{"/log.~from-1~", "/log.~from-1~.old", "/log.~from-2~/file", "/log.~from-x~"}
	for _, path := range otherPaths {
		s.mustSaveFile(catalogtest.NewFile(path, 0))
		s.mustSaveFile(catalogtest.NewFile(path, 0))
	}
	require.Len(t, collectAll(t, s.GetView().ScanTrash("/log", "")), 1)

	require.NoError(t, s.emptyTrash("/log"))

	require.Equal(t, otherPaths, s.listTrash())
}

func TestEmptyingTheTrashOfAFileWithALongNamePurgesItsTails(t *testing.T) {
	s, path := startSession(t), "/"+strings.Repeat("n", 255)
	for _, path := range []string{path, path[:len(path)-1]} {
		update := newAppend(s.mustSaveFile(catalogtest.NewFile(path, 3)), 1, 1)
		update.Path = []byte(path)
		s.mustSaveFile(update)
	}
	require.Len(t, s.listTrash(), 2)

	require.NoError(t, s.emptyTrash(path))

	require.Len(t, s.listTrash(), 1, "the tail of the other file")
}

func (s session) recordBackup() {
	snapshot, lastContent := s.Store.OpenBackup()
	require.NoError(s.t, snapshot.Close())
	request := &pb.RecordBackupRequest{LastContentId: uint64(lastContent)}
	s.MustPropose(s.t.Context(), &pb.Command{Operation: &pb.Command_RecordBackup{RecordBackup: request}})
}

// expireTrash returns the paths of the items that are left.
func (s session) expireTrash() []string {
	s.AdvanceTime(7 * catalog.DefaultSettings.RepairWindow)
	_, err := s.PurgeTrash(s.t.Context(), 0)
	require.NoError(s.t, err)
	collectAllGarbage(s.t, s.Fixture)
	return s.listTrash()
}

func TestMergedTailStaysWhileTheLatestBackupListsIt(t *testing.T) {
	s := startSession(t)
	saved := s.mustSaveFile(catalogtest.NewFile("/log", 3))
	backedUp := s.listExtents(saved)
	s.recordBackup()
	saved = s.mustSaveFile(newAppend(s.mustSaveFile(newAppend(saved, 3, 3)), 1, 1))
	s.mustSaveFile(newAppend(s.mustSaveFile(newAppend(saved, 2, 2)), 2, 2)) // this tail began after the backup
	require.Len(t, s.listTrash(), 2)

	for range 3 {
		require.Equal(t, []string{"/log.~from-100~"}, s.expireTrash())
	}
	for _, extent := range backedUp {
		require.NotContains(t, listQueuedFrees(t, s.GetView()), extent.Replicas[0].Key)
	}
	require.Len(t, collectAll(t, s.GetView().ScanTrash("/log", "")), 1)

	s.recordBackup()
	require.Empty(t, s.expireTrash())
}

func TestTailOfAFileThatIsNewerThanTheBackupExpires(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/earlier", 1))
	s.recordBackup()
	s.mustSaveFile(newAppend(s.mustSaveFile(catalogtest.NewFile("/log", 3)), 1, 1))
	require.Empty(t, s.expireTrash())
}

func TestTailThatTheBackupListsGivesUpItsSpaceLast(t *testing.T) {
	s := startSession(t)
	saved := s.mustSaveFile(catalogtest.NewFile("/log", 3))
	s.recordBackup()
	s.mustSaveFile(newAppend(saved, 1, 1))
	s.mustSaveFile(catalogtest.NewFile("/removed", 1))
	require.NoError(t, s.removeTree("/removed"))
	items := collectAll(t, s.GetView().ScanTrashSpace())
	require.Len(t, items, 2)
	require.Greater(t, items[0].ID, items[1].ID)
}
