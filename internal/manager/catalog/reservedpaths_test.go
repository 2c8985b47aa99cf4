package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// mustReleasePaths returns the number of released paths.
func (s session) mustReleasePaths(path string) (releasedCount int64) {
	for request := (&pb.ReleasePathsRequest{Path: []byte(path)}); ; {
		batch := s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_ReleasePaths{ReleasePaths: request}}).GetReleasePaths()
		releasedCount += batch.GetReleasedCount()
		if request.Cursor = batch.GetNextCursor(); len(request.Cursor) == 0 {
			return releasedCount
		}
	}
}

func (s session) saveDirectoryWithMode(path string, mode uint32, group string) {
	s.saveFileWithMode(path+"/first", 0o644)
	s.mustSetMode(path, mode, group)
}

func (s session) requireReserved(path string) {
	s.t.Helper()
	result := s.saveFile(catalogtest.NewFile(path, 1))
	require.Equal(s.t, connect.CodePermissionDenied, connect.Code(result.GetErrorCode()), path)
	require.Regexp(s.t, "reserved for alice.*trash release", result.GetErrorMessage())
}

func TestTakerOfAPrivatePathSeesNoSavedName(t *testing.T) {
	for name, leavePath := range map[string]func(session) error{
		"moved":                  func(s session) error { return s.moveTree("/runs/42", "/old") },
		"removed":                func(s session) error { return s.removeTree("/runs/42") },
		"moved with its parent":  func(s session) error { return s.moveTree("/runs", "/old") },
		"purged with its parent": func(s session) error { return s.purgeTree("/runs") },
		"merged with its parent": func(s session) error { return s.moveTree("/runs", "/archive") },
		"removed before its parent": func(s session) error {
			require.NoError(s.t, s.removeTree("/runs/42"))
			return s.removeTree("/runs")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			s.saveFileWithMode("/archive/index", 0o644)
			s.saveDirectoryWithMode("/runs/42", 0o700, "")
			require.NoError(t, leavePath(s))
			collectAllGarbage(t, s.Fixture)

			bob := s.switchUser("bob")
			bob.requireReserved("/runs/42")
			bob.requireReserved("/runs/42/notes")
			bob.saveFileWithMode("/bob/42/notes", 0o644)
			requireErrorCode(t, connect.CodePermissionDenied, bob.moveTree("/bob/42", "/runs/42"))
			requireErrorCode(t, connect.CodePermissionDenied, bob.moveTree("/bob", "/runs"))
			require.NoError(t, bob.removeTree("/bob"))
			require.Regexp(t, "is reserved|exists; move it away", bob.restore("/bob", "/runs"))
			requireErrorCode(t, connect.CodePermissionDenied, bob.restore("/bob/42", "/runs/42"))
			require.Zero(t, bob.mustReleasePaths("/runs/42"))
			bob.saveFileWithMode("/runs/43/notes", 0o644)

			s.saveFileWithMode("/runs/42/second", 0o644)
			isVisible, err := s.GetView().NewAccess(&pb.Caller{Name: "bob"}).MaySeePath("/runs/42/second", "/")
			require.NoError(t, err)
			require.False(t, isVisible)
		})
	}
}

func TestReservationAdmitsTheMembersWhoCouldListTheDirectory(t *testing.T) {
	s := startSession(t)
	s.addGroup("team", "alice", "bob")
	for path, mode := range map[string]uint32{"/project/team": 0o770, "/project/public": 0o775, "/project/own": 0o700} {
		s.saveDirectoryWithMode(path, mode, "team")
	}
	require.NoError(t, s.moveTree("/project", "/old"))
	bob, carol := s.switchUser("bob"), s.switchUser("carol")
	carol.requireReserved("/project/team/file")
	carol.requireReserved("/project/public/file")
	bob.requireReserved("/project/own/file")
	require.False(t, s.mayRead("carol", bob.saveFileWithMode("/project/team/file", 0o644)))
	require.Zero(t, bob.mustReleasePaths("/project"))
	require.EqualValues(t, 1, bob.mustReleasePaths("/project/public"))
	carol.saveFileWithMode("/project/public/file", 0o644)
}

func TestReservationsAreChargedUntilTheyAreReleased(t *testing.T) {
	const directoryCount = catalog.BatchLimit + 1
	s := startSession(t)
	s.saveEmptyFiles("/run/%04d/file", directoryCount)
	for cursor := []byte{}; cursor != nil; {
		request := &pb.ChangeAccessRequest{Path: []byte("/run"), Recursive: true, ModeChanges: newModeAssignment(0o700), Cursor: cursor}
		result := s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_ChangeAccess{ChangeAccess: request}})
		cursor = result.GetChangeAccess().GetNextCursor()
	}
	s.mustSetMode("/run", 0o755, "")
	s.addGroup("team", "alice")
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "alice", QuotaBytes: 1}}})
	require.NoError(t, s.purgeTree("/run"))
	require.EqualValues(t, directoryCount*(256+len("0000")), s.GetView().GetCatalogBytes("alice"))

	require.Zero(t, s.switchUser("bob").mustReleasePaths("/"))
	require.EqualValues(t, directoryCount, s.mustReleasePaths("/run"))
	require.Zero(t, s.GetView().GetCatalogBytes("alice"))
}

func TestMoveChargesItsReservationsToTheCaller(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	bob.saveDirectoryWithMode("/project", 0o777, "")
	s.saveDirectoryWithMode("/project/private", 0o700, "")
	ownerBytes, moverBytes := s.GetView().GetCatalogBytes("alice"), s.GetView().GetCatalogBytes("bob")

	require.NoError(t, bob.moveTree("/project", "/renamed"))
	require.Equal(t, ownerBytes, s.GetView().GetCatalogBytes("alice"))
	require.EqualValues(t, moverBytes+256+int64(len("private")), s.GetView().GetCatalogBytes("bob"))
	bob.requireReserved("/project/private/file")
	require.Zero(t, bob.mustReleasePaths("/"))

	require.EqualValues(t, 1, s.mustReleasePaths("/"))
	require.Equal(t, ownerBytes, s.GetView().GetCatalogBytes("alice"))
	require.Equal(t, moverBytes, s.GetView().GetCatalogBytes("bob"))
}

func TestTreeThatIsTooLargeToSearchIsRecreatedPrivate(t *testing.T) {
	catalog.SetMaxReservationEntries(t, 8)
	s := startSession(t)
	s.saveEmptyFiles("/run/%d", 10)
	s.saveDirectoryWithMode("/run/private", 0o700, "")
	for index := range 12 { // more than the former directories that a path has tombstones for
		require.NoError(t, s.moveTree("/run", fmt.Sprint("/old-", index)))
		s.switchUser("bob").requireReserved("/run/private/notes")
		s.saveFileWithMode("/run/logs/log", 0o644)
	}
	require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/private/later", 0o644)))
}

func TestLargePublicTreeReservesNothing(t *testing.T) {
	catalog.SetMaxReservationEntries(t, 8)
	s := startSession(t)
	s.saveEmptyFiles("/run/sub/%d", 5000)
	require.NoError(t, s.moveTree("/run", "/old"))
	require.Zero(t, s.mustReleasePaths("/"))
}

func TestPrunedDirectoryIsReservedForTheRetentionOfTheTrash(t *testing.T) {
	s := startSession(t)
	s.saveDirectoryWithMode("/bucket/run", 0o755, "")
	require.NoError(t, s.removeTree("/bucket/run/first"))
	_, err := s.remove(&pb.RemoveRequest{Path: []byte("/bucket/run"), IfRecreatable: true, Purge: true})
	require.NoError(t, err)
	s.AdvanceTime(5 * catalog.DefaultSettings.RepairWindow)
	s.switchUser("bob").requireReserved("/bucket/run/file")
	s.AdvanceTime(2 * catalog.DefaultSettings.RepairWindow)
	s.switchUser("bob").saveFileWithMode("/bucket/run/file", 0o644)
}

func TestEveryProtectedSubdirectoryOfALargeTreeIsReserved(t *testing.T) {
	catalog.SetMaxReservationEntries(t, 16)
	s := startSession(t)
	s.addGroup("team", "alice")
	s.saveEmptyFiles("/run/public/data/%d", 5000)
	s.saveDirectoryWithMode("/run/public/data/uniform", 0o755, "")
	s.saveDirectoryWithMode("/run/deep/empty", 0o700, "")
	require.NoError(t, s.removeTree("/run/deep/empty/first"))
	s.saveDirectoryWithMode("/elsewhere/team", 0o775, "team")
	require.NoError(t, s.moveTree("/elsewhere", "/run/moved"))
	require.EqualValues(t, 1, s.mustReleasePaths("/elsewhere"))
	require.NoError(t, s.purgeTree("/run"))
	collectAllGarbage(t, s.Fixture)

	bob := s.switchUser("bob")
	bob.requireReserved("/run/deep/empty/notes")
	bob.requireReserved("/run/moved/team/notes")
	bob.saveFileWithMode("/run/other", 0o644)
	require.False(t, s.mayRead("bob", s.saveFileWithMode("/run/deep/empty/later", 0o644)))
	require.EqualValues(t, 2, s.mustReleasePaths("/"))
}

func TestTreesOfFormat4AreSearchedOnlyIfTheyHaveAProtectedSubdirectory(t *testing.T) {
	catalog.SetMaxReservationEntries(t, 8)
	s := startFormat4Session(t)
	s.addGroup("team", "alice")
	s.saveEmptyFiles("/public/%d/file", 10)
	s.saveDirectoryWithMode("/project/runs/team", 0o775, "team")
	s.AdvanceTime(time.Second)
	s.Log.CommandFormat = 0
	s.AdvanceTime(time.Second)
	checkInvariants(t, s.GetView())

	require.NoError(t, s.moveTree("/public", "/old-public"))
	require.NoError(t, s.moveTree("/project", "/old-project"))
	s.switchUser("bob").requireReserved("/project/runs/team/notes")
	require.EqualValues(t, 1, s.mustReleasePaths("/"))
}
