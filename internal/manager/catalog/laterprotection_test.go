package catalog_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTemporaryNameGetsNoWiderGroupThanItsParent(t *testing.T) {
	s := startSession(t)
	s.addGroup("team", "alice")
	s.addGroup("others", "bob")
	s.saveTreeWithModes("/run/plt", 0o755, 0o644)
	s.mustSetMode("/run", 0o755, "team")
	s.asAdmin().mustSetMode("/run/plt", 0o775, "others")
	saved := s.saveTreeWithModes("/run/plt.tmp", 0o750, 0o644)
	require.False(t, s.mayRead("bob", saved))
}

func TestTemporaryNameIsNoMoreOpenThanItsOwnPath(t *testing.T) {
	s := startSession(t)
	s.saveTreeWithModes("/run/plt", 0o755, 0o644)
	s.mustSetMode("/run/plt", 0o775, "")
	s.saveTreeWithModes("/run/plt.tmp", 0o755, 0o644)
	s.mustSetMode("/run/plt.tmp", 0o700, "")
	require.NoError(t, s.moveTree("/run/plt.tmp", "/run/saved"))
	require.False(t, s.mayRead("bob", s.saveTreeWithModes("/run/plt.tmp", 0o755, 0o644)))
}

func TestChmodOfTheFinalNameReopensTheTemporaryOne(t *testing.T) {
	s := startSession(t)
	s.saveTreeWithModes("/run/plt.tmp", 0o755, 0o644)
	s.mustSetMode("/run/plt.tmp", 0o700, "")
	require.NoError(t, s.moveTree("/run/plt.tmp", "/run/plt"))
	s.mustSetMode("/run/plt", 0o755, "")
	require.True(t, s.mayRead("bob", s.saveTreeWithModes("/run/plt.tmp", 0o755, 0o644)))
}

func TestEmptyingTheTrashReportsAnItemBehindALaterChmod(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	s.saveFileWithMode("/project/table", 0o644)
	bob.saveFileWithMode("/project/notes", 0o644)
	require.NoError(t, bob.removeTree("/project/notes"))
	s.mustSetMode("/project", 0o700, "")
	result := s.MustPropose(bob.ctx, &pb.Command{Operation: &pb.Command_EmptyTrash{EmptyTrash: &pb.EmptyTrashRequest{Path: []byte("/")}}})
	require.EqualValues(t, 1, result.GetEmptyTrash().GetKeptItems())
}

func TestRestoreKeepsTheNarrowerGroup(t *testing.T) {
	s := startSession(t)
	s.addGroup("wide", "alice", "bob", "carol")
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"alice", "carol"}}}})
	secret := s.saveFileWithMode("/run/file", 0o644)
	s.mustSetMode("/run", 0o750, "team")
	require.NoError(t, s.removeTree("/run"))
	s.saveFileWithMode("/run/public", 0o644)
	s.mustSetMode("/run", 0o750, "wide")
	require.NoError(t, s.moveTree("/run", "/published"))
	require.NoError(t, s.restore("/run/file", ""))
	require.False(t, s.mayRead("bob", secret))
	require.True(t, s.mayRead("carol", secret))
}

func TestTrashHonoursAMoveIntoAPrivateDirectory(t *testing.T) {
	s := startNestedGroups(t, "project", "team")
	bob := s.switchUser("bob")
	require.NoError(t, bob.removeTree("/project/team/first"))
	s.saveTreeWithModes("/private", 0o700, 0o644)
	require.NoError(t, s.moveTree("/project", "/private/project"))
	requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/team/first", "/taken"))
	require.NoError(t, s.removeTree("/private/project"))
	requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/team/first", "/taken"))
	require.NoError(t, s.restore("/private/project", ""))
	s.mustSetMode("/private", 0o755, "")
	require.NoError(t, bob.restore("/project/team/first", "/taken"))
}

func TestTrashHonoursAMoveIntoAPrivateDirectoryAfterAPurge(t *testing.T) {
	for name, steps := range map[string]struct {
		moves      [][2]string
		purgedPath string
	}{
		"purged":                   {[][2]string{{"/project", "/outer/project"}}, "/outer/project"},
		"purged with its parent":   {[][2]string{{"/project", "/outer/project"}}, "/outer"},
		"renamed and purged":       {[][2]string{{"/project", "/outer/inner/project"}, {"/outer/inner/project", "/outer/inner/old"}}, "/outer/inner"},
		"moved with a new parent":  {[][2]string{{"/project", "/archive/project"}, {"/archive", "/outer/archive"}}, "/outer/archive"},
		"merged":                   {[][2]string{{"/project", "/outer"}}, ""},
		"merged below":             {[][2]string{{"/project", "/outer/inner"}}, ""},
		"merged twice, and purged": {[][2]string{{"/project", "/archive"}, {"/archive", "/outer/inner"}}, "/outer"},
	} {
		for _, mode := range []uint32{0o700, 0o755} {
			t.Run(fmt.Sprintf("%s/%o", name, mode), func(t *testing.T) {
				s := startSession(t)
				bob := s.switchUser("bob")
				for _, path := range []string{"/project/table", "/outer/inner/notes", "/archive/index"} {
					s.saveFileWithMode(path, 0o644)
				}
				s.mustSetMode("/project", 0o777, "")
				s.mustSetMode("/outer", mode, "")
				require.NoError(t, bob.removeTree("/project/table"))
				for _, move := range steps.moves {
					require.NoError(t, s.moveTree(move[0], move[1]))
				}
				if steps.purgedPath != "" {
					require.NoError(t, s.purgeTree(steps.purgedPath))
				}
				item := collectAll(t, s.GetView().ScanTrash("/project/table", ""))[0]
				mayRestore, err := s.GetView().MayRestore(s.GetView().NewAccess(&pb.Caller{Name: "bob"}), item)
				require.NoError(t, err)
				require.Equal(t, mode == 0o755, mayRestore, "before the purged entries are collected")
				s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}})
				if mode == 0o755 {
					require.NoError(t, bob.restore("/project/table", "/taken"))
					return
				}
				requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/table", "/taken"))
				require.NoError(t, s.restore("/project/table", "/table"))
			})
		}
	}
}

func TestSuccessorInAMovedTreeKeepsTheProtectionOfAFormerPath(t *testing.T) {
	for _, privatePath := range []string{"/run/sub", "/run/sub/inner"} {
		s := startSession(t)
		s.addGroup("team", "alice", "bob")
		s.saveFileWithMode("/run/sub/inner/file", 0o644)
		s.mustSetMode(privatePath, 0o700, "")
		require.NoError(t, s.moveTree("/run", "/old"))
		require.NoError(t, s.removeTree("/old/sub"))
		s.saveFileWithMode("/old/sub/file", 0o644)
		s.mustSetMode("/old/sub", 0o750, "team")
		require.NoError(t, s.removeTree("/old/sub"))
		require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/sub/inner/later", 0o644)), privatePath)
	}
}

func TestLaterSubdirectoryOfAMovedTreeIsNoFormerDirectory(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/run/private/file", 0o644)
	s.mustSetMode("/run/private", 0o700, "")
	require.NoError(t, s.moveTree("/run", "/old"))
	require.NoError(t, s.purgeTree("/old/private"))
	s.saveTreeWithModes("/next", 0o755, 0o644)
	require.NoError(t, s.moveTree("/next", "/old/private"))
	require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/private/later", 0o644)))

	s.saveTreeWithModes("/old/notes", 0o700, 0o644)
	require.True(t, s.mayRead("bob", s.saveFileWithMode("/run/notes/file", 0o644)))
}

func TestPartThatLeavesARemovedTreeKeepsTheProtectionOfItsPath(t *testing.T) {
	for _, privatePath := range []string{"/run/sub", "/run/sub/inner"} {
		for _, action := range []string{"restore", "purge"} {
			t.Run(action+privatePath, func(t *testing.T) {
				s := startSession(t)
				s.saveFileWithMode("/run/sub/inner/file", 0o644)
				s.mustSetMode(privatePath, 0o700, "")
				require.NoError(t, s.removeTree("/run"))
				if action == "restore" {
					require.NoError(t, s.restore("/run/sub", "/kept"))
				} else {
					require.NoError(t, s.emptyTrash("/run/sub"))
				}
				require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/sub/inner/later", 0o644)))
				require.True(t, s.mayRead("bob", s.saveFileWithMode("/run/log", 0o644)))
			})
		}
	}
}

func TestSuccessorBetweenTwoMovesKeepsTheProtectionOfTheFirstPath(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/run/sub/file", 0o644)
	s.mustSetMode("/run/sub", 0o700, "")
	require.NoError(t, s.removeTree("/run/sub"))
	require.NoError(t, s.moveTree("/run", "/old"))
	s.saveFileWithMode("/old/sub/inner/file", 0o644)
	require.NoError(t, s.moveTree("/old", "/older"))
	require.NoError(t, s.removeTree("/older/sub"))
	require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/sub/later", 0o644)))
	require.True(t, s.mayRead("bob", s.saveFileWithMode("/old/sub/later", 0o644)))
}

func TestUpdateAfterTwoMovesKeepsTheProtectionOfTheFirstPath(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s := startSession(t)
		s.saveFileWithMode("/run/sub/file", 0o644)
		s.mustSetMode("/run/sub", 0o700, "")
		require.NoError(t, s.moveTree("/run", "/old"))
		require.NoError(t, s.moveTree("/old", "/older"))
		require.NoError(t, s.setDirectoryMetadata("/older/sub", "value"))
		if isRemoved {
			require.NoError(t, s.removeTree("/older/sub"))
		}
		require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/sub/later", 0o644)), "isRemoved is %t", isRemoved)
	}
}

func TestTrashHonoursTheCurrentAncestorsOfARemovedDirectory(t *testing.T) {
	for _, closedPath := range []string{"/archive", "/outer"} {
		s := startSession(t)
		bob := s.switchUser("bob")
		for _, path := range []string{"/project/table", "/outer/notes", "/archive/index"} {
			s.saveFileWithMode(path, 0o644)
		}
		s.mustSetMode("/project", 0o777, "")
		require.NoError(t, bob.removeTree("/project/table"))
		require.NoError(t, s.moveTree("/project", "/archive/project"))
		require.NoError(t, s.removeTree("/archive/project"))
		s.mustSetMode(closedPath, 0o700, "")
		if closedPath == "/outer" {
			require.NoError(t, s.moveTree("/archive", "/outer/archive"))
		}
		requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/table", "/taken"))
		s.mustSetMode(closedPath, 0o755, "")
		require.NoError(t, bob.restore("/project/table", "/taken"))
	}
}
