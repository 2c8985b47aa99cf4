package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSavingAtATakenPrivatePathStaysPrivate(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	s.saveFileWithMode("/run/first", 0o644)
	s.mustSetMode("/run", 0o700, "")
	require.NoError(t, s.moveTree("/run", "/old"))
	s.mustReleasePaths("/")
	bob.mustSaveFile(&pb.FileUpdate{Path: []byte("/link"), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("/bob")}}})
	requireErrorCode(t, connect.CodePermissionDenied, bob.moveTree("/link", "/run"))
	bob.saveFileWithMode("/run/notes", 0o644)
	require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/sub/second", 0o644)))
	update := newRegistration("/run/pending", catalogtest.NewExtent(0, 1, 2, 3))
	update.PendingMode = new(uint32(0o644))
	require.False(t, s.mayRead("bob", s.saveFile(update)))
}

func TestTrashHonoursALaterChmod(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	saved := s.saveFileWithMode("/project/table", 0o644)
	s.mustSetMode("/project", 0o777, "")
	require.NoError(t, bob.removeTree("/project/table"))
	s.mustSetMode("/project", 0o700, "")
	requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/table", "/taken"))
	require.NoError(t, s.restore("/project/table", "/table"))
	require.False(t, s.mayRead("bob", saved))
}

func TestRestoreDoesNotReopenAClosedParent(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	s.saveFileWithMode("/project/table", 0o644)
	bob.saveFileWithMode("/project/notes", 0o644)
	require.NoError(t, bob.removeTree("/project/notes"))
	s.mustSetMode("/project", 0o700, "")
	require.NoError(t, s.moveTree("/project", "/old"))
	require.NoError(t, bob.restore("/project/notes", ""))
	require.False(t, s.mayRead("bob", s.saveFileWithMode("/project/result", 0o644)))
}

func TestTemporaryNameInheritsChmodOfTheFinalName(t *testing.T) {
	s := startSession(t)
	s.saveTreeWithModes("/run/plt", 0o755, 0o644)
	s.mustSetMode("/run/plt", 0o700, "")
	require.False(t, s.mayRead("bob", s.saveTreeWithModes("/run/plt.tmp", 0o755, 0o644)))
	require.True(t, s.mayRead("bob", s.saveTreeWithModes("/run/other.tmp", 0o755, 0o644)))
}

func TestEmptyingTheTrashPurgesAPartOfARemovedTree(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/runs/41/file", 0o644)
	s.saveFileWithMode("/runs/42/file", 0o644)
	require.NoError(t, s.removeTree("/runs"))
	require.NoError(t, s.emptyTrash("/runs/42"))
	requireErrorCode(t, connect.CodeNotFound, s.restore("/runs/42/file", ""))
	require.NoError(t, s.restore("/runs/41/file", ""))
	checkInvariants(t, s.GetView())
}

func TestPurgeInsideARemovedTreeIsRecorded(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/run/file", 0o644)
	require.NoError(t, s.removeTree("/run"))
	item := collectAll(t, s.GetView().ScanTrash("/run", ""))[0]
	require.NoError(t, s.emptyTrash("/run/file"))
	revisions := map[string]uint64{}
	require.NoError(t, s.GetView().AddPurgedRemovals(s.GetView().NewAccess(nil), revisions, "/run"))
	require.EqualValues(t, item.Entry.Revision, revisions["alice"])
}

func TestRestoreOfAnOverwrittenTreeReportsAPurgedPart(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/run/whole/file", 0o644)
	s.saveFileWithMode("/run/purged/file", 0o644)
	p := s.startPublisher("/run", "disk", nil)
	seal := p.stage("/run", "whole/file=1", "purged/file=1")
	seal.EntryCount += 2
	p.requireSeal(published, "/run", seal)
	require.NoError(t, s.emptyTrash("/run/purged/file"))
	for _, path := range []string{"/run/whole", "/run"} {
		request := &pb.RestoreTrashRequest{Path: []byte(path), Destination: []byte("/restored-" + path[len("/run"):] + "tree")}
		result := s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_RestoreTrash{RestoreTrash: request}})
		require.Equal(t, path == "/run", result.GetRestoreTrash().GetIsIncomplete(), path)
	}
}
