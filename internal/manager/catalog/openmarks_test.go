package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCommitOfAConfirmedNameReopensItsTree(t *testing.T) {
	slow := startSession(t).startDeclaredTree("/run", "new", "").declare("/run", &pb.Declaration{}).declare("/run/chk", &pb.Declaration{Names: splitNames("a b")})
	slow.startDeclaredTree("/run", "old", "").declare("/run/chk", &pb.Declaration{ConfirmedNames: splitNames("a b")}).completeUpload()
	require.Empty(t, slow.listUnfinished())
	update := catalogtest.NewFile("/run/chk/a", 1)
	update.Commit.IsDeclared = true
	slow.mustSaveFile(update)
	slow.AdvanceTime(time.Minute)
	slow.startDeclaredTree("/run", "notes", "").completeUpload()
	require.Equal(t, []string{"/run", "/run/chk"}, slow.listUnfinished())
	slow.startDeclaredTree("/run", "new", "").completeUpload()
	require.Empty(t, slow.listUnfinished())
	checkInvariants(t, slow.GetView())
}

func TestSharedDirectoriesStayOpenUntilTheLastUploadEnds(t *testing.T) {
	for _, isSlowHostKilled := range []bool{false, true} {
		slow := startSession(t).startDeclaredTree("/run", "slow", "").declare("/run", opened)
		slow.startDeclaredTree("/run", "fast", "").declare("/run/plt1", opened).declare("/run", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_SHARED}).completeUpload()
		if isSlowHostKilled {
			slow.AdvanceTime(time.Minute)
			slow = slow.startDeclaredTree("/run", "next job", "")
		}
		require.Equal(t, []string{"/run", "/run/plt1"}, slow.listUnfinished())
		slow.completeUpload()
		require.Empty(t, slow.listUnfinished())
		checkInvariants(t, slow.GetView())
	}
}

func TestRestoredPartIsUnfinishedUntilItsUploadCompletes(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/run/plt1/a", 1))
	require.NoError(t, s.removeTree("/run/plt1/a"))
	restore := s.startDeclaredTree("/copy", "restore", "restore")
	restoreAs := func(caller session, destination string) error {
		request := &pb.RestoreTrashRequest{Path: []byte("/run/plt1/a"), Destination: []byte(destination), UploadId: restore.token.GetId()}
		return caller.propose(&pb.Command{Operation: &pb.Command_RestoreTrash{RestoreTrash: request}})
	}
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(restoreAs(s, "/outside")))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(restoreAs(s.asAdmin(), "/copy/plt1/a")))
	require.NoError(t, restoreAs(s, "/copy/plt1/a"))
	s.AdvanceTime(time.Minute)
	s.startDeclaredTree("/copy", "notes", "").completeUpload()
	require.Equal(t, []string{"/copy", "/copy/plt1"}, s.listUnfinished())
	s.startDeclaredTree("/copy", "restore", "restore").completeUpload()
	require.Empty(t, s.listUnfinished())
	checkInvariants(t, s.GetView())
}

func TestRenameSendsALargeTreeWithoutOnlyCopiesToTheTrash(t *testing.T) {
	s := startSession(t).startDeclaredTree("/run", "watch", "").declare("/run", opened).declare("/run/plt1", opened).declare("/run/plt1.temp", opened)
	s.saveEmptyFiles("/run/plt1/%d", 8300)
	require.Zero(t, s.saveFile(&pb.FileUpdate{Path: []byte("/run/plt1"), RenamedFrom: []byte("/run/plt1.temp")}).GetErrorMessage())
	require.Equal(t, []string{"/run/plt1"}, s.listTrash())
}
