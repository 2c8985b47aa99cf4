package catalog_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) saveFileWithMode(filePath string, mode uint32) *pb.FileResult {
	update := catalogtest.NewFile(filePath, 1)
	update.Commit.Attributes.Mode = mode
	return s.mustSaveFile(update)
}

// saveTreeWithModes saves root/file, and then the attributes of root.
func (s session) saveTreeWithModes(root string, directoryMode, fileMode uint32) *pb.FileResult {
	upload, err := s.openUploadOf(pb.UploadKind_UPLOAD_KIND_TREE, root)
	require.NoError(s.t, err)
	defer upload.closeUpload(false)
	saved := upload.saveFileWithMode(root+"/file", fileMode)
	upload.mustSaveFile(&pb.FileUpdate{Path: []byte(root), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: directoryMode}}})
	return saved
}

func TestMergeMovesNoSharedDirectory(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/archive/file", 0o644)
	s.saveFileWithMode("/project/shared/own", 0o644)
	s.asAdmin().mustSetMode("/project", 0o755, "")
	s.switchUser("bob").saveFileWithMode("/project/shared/result", 0o644)
	s.mustSetMode("/project", 0o700, "")
	requireErrorCode(t, connect.CodePermissionDenied, s.moveTree("/project", "/archive"))
	require.NoError(t, s.moveTree("/project", "/renamed"))
	require.EqualValues(t, 0o1777, s.readModelEntry("/renamed/shared").mode)
}

func TestWriterTakesNoOverwrittenFileOutOfItsDirectory(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	s.saveFileWithMode("/project/table", 0o666)
	bob.saveFileWithMode("/project/table", 0o666)
	requireErrorCode(t, connect.CodePermissionDenied, bob.restore("/project/table", "/bob/table"))
	require.NoError(t, bob.restore("/project/table", "/project/table.old"))
	requireErrorCode(t, connect.CodePermissionDenied, bob.purgeTree("/project/table.old"))
}

func TestNewTreeDoesNotInheritTheGroupOfAnUnrelatedUser(t *testing.T) {
	s := startSession(t)
	s.addGroup("others", "bob")
	bob := s.switchUser("bob")
	bob.saveFileWithMode("/run/old", 0o644)
	bob.mustSetMode("/run", 0o751, "others")
	require.NoError(t, bob.purgeTree("/run"))
	require.False(t, s.mayRead("bob", s.saveTreeWithModes("/run", 0o750, 0o644)))
	require.Empty(t, s.readModelEntry("/run").group)
}

func TestRecreatedPublicDirectoryKeepsItsGroup(t *testing.T) {
	for name, save := range map[string]func(session) *pb.FileResult{
		"file": func(s session) *pb.FileResult { return s.saveFileWithMode("/project/team/file", 0o640) },
		"tree": func(s session) *pb.FileResult { return s.saveTreeWithModes("/project/team", 0o755, 0o640) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			s.addGroup("project", "alice", "bob", "carol")
			s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"alice", "bob"}}}})
			s.saveFileWithMode("/project/team/first", 0o640)
			s.mustSetMode("/project", 0o775, "project")
			s.mustSetMode("/project/team", 0o775, "team")
			require.NoError(t, s.moveTree("/project/team", "/project/old"))
			saved := save(s.switchUser("bob"))
			require.False(t, s.mayRead("carol", saved))
			require.True(t, s.mayRead("alice", saved))
		})
	}
}

func TestPrivateSubdirectoryIsRecreatedPrivate(t *testing.T) {
	publishCopy := func(s session) {
		s.mustSetMode("/moved/sub/private", 0o711, "")
		s.mustSetMode("/moved/sub/private", 0o755, "")
	}
	for name, change := range map[string]func(session){
		"published copy": publishCopy,
		"published and purged copy": func(s session) {
			publishCopy(s)
			require.NoError(s.t, s.purgeTree("/moved"))
			collectAllGarbage(s.t, s.Fixture)
		},
		"later parents": func(s session) {
			for index := range 3 {
				s.saveFileWithMode("/run/log", 0o644)
				require.NoError(s.t, s.moveTree("/run", fmt.Sprint("/run-", index)))
			}
		},
		"many later parents of another user": func(s session) {
			bob := s.switchUser("bob")
			for range 40 {
				bob.saveFileWithMode("/run/sub/private/log", 0o644)
				require.NoError(s.t, bob.purgeTree("/run"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			s.saveFileWithMode("/run/sub/private/first", 0o644)
			s.mustSetMode("/run/sub/private", 0o700, "")
			require.NoError(t, s.moveTree("/run", "/moved"))
			change(s)
			s.saveFileWithMode("/run/sub/private/next", 0o644)
			require.EqualValues(t, 0o700, s.readModelEntry("/run/sub/private").mode)
			checkInvariants(t, s.GetView())
		})
	}
}
