package catalog_test

import (
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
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

func TestSharedCompletionKeepsTheRunOfAHostThatHasJustFailed(t *testing.T) {
	failed := startSession(t).startDeclaredTree("/run", "failed", "").declare("/run", opened)
	good := failed.startDeclaredTree("/run", "good", "")
	good.declare("/run", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_SHARED, OtherUploadIds: []uint64{failed.token.GetId()}})
	failed.closeUpload(true)
	good.completeUpload()
	require.Equal(t, []string{"/run"}, good.listUnfinished())
	good.startDeclaredTree("/run", "next job", "").completeUpload()
	require.Empty(t, good.listUnfinished())
	checkInvariants(t, good.GetView())
}

func TestLastPartClosesTheNamedMarksOfOtherSelections(t *testing.T) {
	first := startSession(t).startDeclaredTree("/run", "first", "").declare("/run", opened).declare("/run/plt1", opened)
	closed := &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_CLOSED, OtherUploadIds: []uint64{first.token.GetId()}}
	first.switchUser("bob").startDeclaredTree("/run", "stranger", "").declare("/run/plt1", closed)
	last := first.startDeclaredTree("/run", "last", "no locks").declare("/run/plt1", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_CLOSED})
	require.Equal(t, []string{"/run", "/run/plt1"}, first.listUnfinished())
	last.declare("/run/plt1", closed)
	require.Equal(t, []string{"/run"}, first.listUnfinished())
}

func TestHalfWrittenFileHasItsMarkUntilItIsAborted(t *testing.T) {
	for _, removedPath := range []string{"/run/chk_1", "/run"} {
		s := startSession(t).startDeclaredTree("/run", "failed", "").declare("/run", &pb.Declaration{Names: splitNames("./chk_1/")})
		s.mustSaveFile(catalogtest.NewFile("/run/chk_1", 1))
		s.closeUpload(true)
		require.NoError(t, s.removeTree(removedPath))
		require.Empty(t, s.listUnfinished())
		require.NoError(t, s.restore("/run/chk_1", "/restored/half"))
		require.Equal(t, []string{"/restored/half"}, s.listMissingPaths("/restored"))
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(s.switchUser("bob").abortUploads("/restored/half")))
		require.NoError(t, s.abortUploads("/restored/half"))
		require.Empty(t, s.listUnfinished())
		checkInvariants(t, s.GetView())
	}
}

func TestRemovalOfManyInterruptedUploadsStaysWithinTheWorkLimit(t *testing.T) {
	s := startSession(t)
	s.AddSites(200)
	s.interruptUploads(100)
	catalog.SetWorkLimits(t, 36_000, math.MaxInt)
	require.NoError(t, s.removeTree("/runs"))
	require.Len(t, collectAll(t, s.GetView().ScanUploads()), 1, "only the upload of startSession is left")
	checkInvariants(t, s.GetView())
}
