package catalog_test

import (
	"math"
	"slices"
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
	require.Len(t, slices.Collect(s.GetView().ScanUploads()), 1, "only the upload of startSession is left")
	checkInvariants(t, s.GetView())
}
