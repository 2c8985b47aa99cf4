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
	for _, mode := range []uint32{0o755, 0o700} { // at 0o700, the rule for private directories refuses the move too
		s.mustSetMode("/project", mode, "")
		requireErrorCode(t, connect.CodePermissionDenied, s.moveTree("/project", "/archive"))
	}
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
	for _, formerMode := range []uint32{0o751, 0o750} {
		s := startSession(t)
		s.addGroup("others", "bob")
		bob := s.switchUser("bob")
		bob.saveDirectoryWithMode("/run", formerMode, "others")
		require.NoError(t, bob.purgeTree("/run"))
		_, err := s.openUploadOf(pb.UploadKind_UPLOAD_KIND_TREE, "/run")
		require.ErrorContains(t, err, "reserved for bob")
		bob.mustReleasePaths("/run")
		require.False(t, s.mayRead("bob", s.saveTreeWithModes("/run", 0o750, 0o644)))
		require.Empty(t, s.readModelEntry("/run").group)
	}
}

func TestRecreatedPublicDirectoryKeepsItsGroup(t *testing.T) {
	for name, save := range map[string]func(session) *pb.FileResult{
		"file": func(s session) *pb.FileResult { return s.saveFileWithMode("/project/team/file", 0o640) },
		"tree": func(s session) *pb.FileResult { return s.saveTreeWithModes("/project/team", 0o755, 0o640) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startNestedGroups(t, "project", "team")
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
		"moved parent": func(s session) { require.NoError(s.t, s.moveTree("/moved/sub", "/archive")) },
		"chmod after each of two moves": func(s session) {
			s.mustSetMode("/moved/sub/private", 0o711, "")
			require.NoError(s.t, s.moveTree("/moved", "/archive"))
			s.mustSetMode("/archive/sub/private", 0o755, "")
		},
		"later parents": func(s session) {
			for index := range 3 {
				s.saveFileWithMode("/run/log", 0o644)
				require.NoError(s.t, s.moveTree("/run", fmt.Sprint("/run-", index)))
			}
		},
		"many later parents of another user": func(s session) {
			s.mustReleasePaths("/")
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

// startNestedGroups gives /project and /project/team mode 0775 and the given groups. carol is in "project", but not in "team".
func startNestedGroups(t *testing.T, outerGroup, innerGroup string) session {
	s := startSession(t)
	s.addGroup("project", "alice", "bob", "carol")
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"alice", "bob"}}}})
	s.saveFileWithMode("/project/team/first", 0o640)
	s.mustSetMode("/project", 0o775, outerGroup)
	s.mustSetMode("/project/team", 0o775, innerGroup)
	return s
}

func TestFormerPublicDirectoryDoesNotWidenTheGroup(t *testing.T) {
	s := startNestedGroups(t, "team", "project")
	require.NoError(t, s.purgeTree("/project/team"))
	saved := s.switchUser("bob").saveTreeWithModes("/project/team", 0o750, 0o640)
	require.Equal(t, []bool{true, false}, []bool{s.mayRead("alice", saved), s.mayRead("carol", saved)})
}

func TestTreeAtAnUnrelatedUsersFormerPathInheritsTheParentsGroup(t *testing.T) {
	s := startNestedGroups(t, "project", "team")
	s.mustSetMode("/project/team", 0o751, "team")
	require.NoError(t, s.purgeTree("/project/team"))
	s.mustReleasePaths("/")
	require.True(t, s.mayRead("bob", s.switchUser("carol").saveTreeWithModes("/project/team", 0o750, 0o640)))
}

func TestSubdirectoryKeepsItsGroupAfterItsTreeIsCollected(t *testing.T) {
	s := startNestedGroups(t, "project", "team")
	require.NoError(t, s.purgeTree("/project"))
	collectAllGarbage(t, s.Fixture)
	require.False(t, s.mayRead("carol", s.saveFileWithMode("/project/team/next", 0o640)))
}

func TestTrashHonoursAChmodThatPrecededAMove(t *testing.T) {
	for name, vacate := range map[string]func(session) error{
		"move":    func(s session) error { return s.moveTree("/project", "/old") },
		"removal": func(s session) error { return s.removeTree("/project") },
		"merge": func(s session) error {
			s.saveFileWithMode("/old/file", 0o644)
			return s.moveTree("/project", "/old")
		},
		"purge": func(s session) error {
			defer collectAllGarbage(s.t, s.Fixture)
			return s.purgeTree("/project")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startNestedGroups(t, "project", "team")
			bob, saved := s.switchUser("bob"), s.saveFileWithMode("/project/team/second", 0o644)
			require.NoError(t, bob.removeTree("/project/team/second"))
			s.mustSetMode("/project", 0o700, "")
			require.NoError(t, vacate(s))
			requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/team/second", "/taken"))
			require.NoError(t, s.restore("/project/team/second", "/restored"))
			require.False(t, s.mayRead("bob", saved))
		})
	}
}

func TestMoveAloneKeepsTheRightToRestore(t *testing.T) {
	s := startNestedGroups(t, "project", "team")
	bob := s.switchUser("bob")
	require.NoError(t, bob.removeTree("/project/team/first"))
	require.NoError(t, s.moveTree("/project", "/old"))
	require.NoError(t, bob.restore("/project/team/first", "/old/team/first"))
}

func TestPrivateSubdirectoryOutlastsManyLaterParents(t *testing.T) {
	for name, vacate := range map[string]func(session, int) error{
		"moved": func(s session, index int) error { return s.moveTree("/project", fmt.Sprint("/old-", index)) },
		"purged": func(s session, _ int) error {
			defer collectAllGarbage(s.t, s.Fixture)
			return s.purgeTree("/project")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			for _, directory := range []string{"/project/team", "/project/logs/private", "/project/reopened"} {
				s.saveFileWithMode(directory+"/first", 0o644)
				s.mustSetMode(directory, 0o700, "")
			}
			for index := range 12 {
				require.NoError(t, vacate(s, index))
				s.saveFileWithMode("/project/logs/log", 0o644)
				if index == 0 && name == "moved" {
					s.saveFileWithMode("/project/reopened/second", 0o644)
					s.mustSetMode("/project/reopened", 0o755, "")
				}
			}
			require.False(t, s.mayRead("bob", s.saveFileWithMode("/project/team/next", 0o644)))
			require.False(t, s.mayRead("bob", s.saveFileWithMode("/project/logs/private/next", 0o644)))
			require.Equal(t, name == "moved", s.mayRead("bob", s.saveFileWithMode("/project/reopened/next", 0o644)))
		})
	}
}

func TestUserWhoTakesAPrivatePathListsNoSubdirectory(t *testing.T) {
	for _, mode := range []uint32{0o700, 0o711} {
		s := startSession(t)
		s.saveFileWithMode("/run/first", 0o644)
		s.mustSetMode("/run", mode, "")
		require.NoError(t, s.moveTree("/run", "/old"))
		s.mustReleasePaths("/")
		bob := s.switchUser("bob")
		bob.saveFileWithMode("/run/notes", 0o644)
		bob.mustSetMode("/run", 0o1777, "")
		require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/second", 0o644)))
		s.saveFileWithMode("/run/sub/third", 0o644)
		require.Zero(t, s.readModelEntry("/run/sub").mode&0o077)
		require.True(t, s.mayRead("bob", s.switchUser("carol").saveFileWithMode("/run/unrelated", 0o644)))
	}
}

func TestSymlinkInAMovedTreeDoesNotTakeAPrivatePath(t *testing.T) {
	s := startNestedGroups(t, "project", "team")
	s.mustSetMode("/project", 0o700, "")
	require.NoError(t, s.purgeTree("/project"))
	bob := s.switchUser("bob")
	bob.mustSaveFile(&pb.FileUpdate{Path: []byte("/links/team"), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("/bob")}}})
	s.mustReleasePaths("/")
	require.NoError(t, bob.moveTree("/links", "/project"))
	link, err := s.GetView().RequireEntry("/project/team")
	require.NoError(t, err)
	for _, user := range []string{"alice", "bob", "dave"} {
		isRedirect, err := s.GetView().RedirectsPrivatePath(s.GetView().NewAccess(&pb.Caller{Name: user}), link)
		require.NoError(t, err)
		require.Equal(t, user == "alice", isRedirect, user)
	}
}

func TestOnlySavesOfAFormerUserCloseTheParentsBelowATakenPath(t *testing.T) {
	for _, mode := range []uint32{0o700, 0o711} {
		s := startSession(t)
		s.saveFileWithMode("/run/first", 0o644)
		s.mustSetMode("/run", mode, "")
		require.NoError(t, s.purgeTree("/run"))
		s.mustReleasePaths("/")
		bob, admin := s.switchUser("bob"), s.asAdmin()
		restored := bob.saveFileWithMode("/run/sub/file", 0o644)
		bob.mustSetMode("/run", 0o1777, "")
		bob.mustSaveFile(&pb.FileUpdate{Path: []byte("/run/link"), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("sub")}}})
		require.NoError(t, bob.removeTree("/run/sub"))
		require.NoError(t, admin.restore("/run/sub/file", ""))
		require.True(t, s.mayRead("carol", restored))
		moved := s.saveFileWithMode("/public", 0o644)
		require.NoError(t, s.moveTree("/public", "/run/results/file"))
		require.True(t, s.mayRead("carol", moved))
		link, err := s.GetView().RequireEntry("/run/link")
		require.NoError(t, err)
		isRedirect, err := s.GetView().RedirectsPrivatePath(s.GetView().NewAccess(&pb.Caller{Name: "operator", Admin: true}), link)
		require.NoError(t, err)
		require.False(t, isRedirect)
	}
}
