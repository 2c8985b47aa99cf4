package catalog_test

import (
	"fmt"
	"math"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// startRestore removes the files /run/0 to /run/4 one by one, and opens the upload for their restore to /copy.
func startRestore(t *testing.T) session {
	s := startSession(t)
	s.saveEmptyFiles("/run/%d", 5)
	for index := range 5 {
		require.NoError(t, s.removeTree(fmt.Sprint("/run/", index)))
	}
	return s.startDeclaredTree("/copy", "restore", "restore")
}

func (s session) mustRestoreParts(indexes ...int) {
	for _, index := range indexes {
		require.NoError(s.t, s.propose(&pb.Command{Operation: &pb.Command_RestoreTrash{RestoreTrash: &pb.RestoreTrashRequest{
			Path: fmt.Append(nil, "/run/", index), Destination: fmt.Append(nil, "/copy/", index), UploadId: s.token.GetId(),
			Tree: &pb.TreeRestore{Source: []byte("/run"), Interval: &pb.RemovalInterval{LastRevision: math.MaxUint64}},
		}}}))
	}
}

func (s session) finishRestore(uploadID uint64) (isFinished bool, _ error) {
	for request := (&pb.FinishRestoreRequest{UploadId: uploadID, Source: []byte("/run")}); ; {
		result, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_FinishRestore{FinishRestore: request}})
		if request.Cursor = result.GetFinishRestore().GetNextCursor(); len(request.Cursor) == 0 {
			return err == nil && !result.GetFinishRestore().GetIsMissingPart(), err
		}
	}
}

func TestRestoreIsFinishedOnlyWithEveryPart(t *testing.T) {
	catalog.SetMaxCheckedParts(t, 2)
	for name, test := range map[string]struct {
		handleLastPart func(session) error
		isFinished     bool
	}{
		"left in the trash":           {func(session) error { return nil }, false},
		"purged":                      {func(s session) error { return s.emptyTrash("/run/4") }, false},
		"restored elsewhere":          {func(s session) error { return s.restore("/run/4", "/other") }, false},
		"restored by another command": {func(s session) error { return s.restore("/run/4", "/copy/4") }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startRestore(t)
			s.mustRestoreParts(0, 1, 2, 3)
			require.NoError(t, test.handleLastPart(s))
			isFinished, err := s.finishRestore(s.token.GetId())
			require.NoError(t, err)
			require.Equal(t, test.isFinished, isFinished)
			require.Equal(t, test.isFinished, len(s.listUnfinished()) == 0)
		})
	}
}

func TestOnlyItsOwnerOrAnAdminFinishesARestoreToAnotherPath(t *testing.T) {
	s := startRestore(t)
	s.mustRestoreParts(0, 1, 2, 3, 4)
	_, err := s.switchUser("bob").finishRestore(s.token.GetId())
	requireErrorCode(t, connect.CodeNotFound, err)
	require.Equal(t, []string{"/copy"}, s.listUnfinished())
	_, err = s.asAdmin().finishRestore(s.token.GetId())
	require.NoError(t, err)
	require.Empty(t, s.listUnfinished())
}

func TestWriterOfTheDestinationFinishesAnotherUsersRestoreInPlace(t *testing.T) {
	s := startSession(t)
	paths := []string{"/run/public", "/run/private/first"}
	s.saveFileWithMode(paths[0], 0o644)
	s.saveDirectoryWithMode("/run/private", 0o700, "")
	s.addGroup("team", "alice", "bob")
	s.mustSetMode("/run", 0o775, "team")
	for _, path := range paths {
		require.NoError(t, s.removeTree(path))
	}
	s = s.startDeclaredTree("/run", "restore", "restore")
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_RestoreTrash{RestoreTrash: &pb.RestoreTrashRequest{
		Path: []byte(paths[0]), Destination: []byte(paths[0]), UploadId: s.token.GetId(),
		Tree: &pb.TreeRestore{Source: []byte("/run"), Interval: &pb.RemovalInterval{LastRevision: math.MaxUint64}},
	}}})
	records, err := s.GetView().ListRestores("/")
	require.NoError(t, err)
	require.Len(t, s.GetView().ListOpenRestores(s.GetView().NewAccess(&pb.Caller{Name: "bob"}), records), 1)
	require.Empty(t, s.GetView().ListOpenRestores(s.GetView().NewAccess(&pb.Caller{Name: "carol"}), records))

	isFinished, err := s.switchUser("bob").finishRestore(s.token.GetId())
	require.NoError(t, err)
	require.False(t, isFinished, "a part that bob cannot see is still in the trash")

	require.NoError(t, s.restore(paths[1], paths[1]))
	_, err = s.switchUser("carol").finishRestore(s.token.GetId())
	requireErrorCode(t, connect.CodeNotFound, err)
	isFinished, err = s.switchUser("bob").finishRestore(s.token.GetId())
	require.NoError(t, err)
	require.True(t, isFinished)
	require.Empty(t, s.listUnfinished())
}

func TestRecordOfARestoreOutlastsItsItemsAndThenExpires(t *testing.T) {
	s := startRestore(t)
	s.mustRestoreParts(0, 1)
	for _, expectedCount := range []int{3, 0} {
		require.Empty(t, s.expireTrash())
		rowCount, err := s.GetView().CountExpiringRows()
		require.NoError(t, err)
		require.Equal(t, expectedCount, rowCount)
	}
	require.Equal(t, []string{"/copy"}, s.listUnfinished())
}
