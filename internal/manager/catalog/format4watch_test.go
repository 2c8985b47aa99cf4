package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func startFormat4Session(t *testing.T) session {
	fixture := catalogtest.New(t)
	fixture.Log.CommandFormat = 4
	return startSessionOn(t, fixture)
}

// startInterruptedFormat4Watch returns a catalog in which such a watch has finished and removed plt1, and was killed during plt2.
func startInterruptedFormat4Watch(t *testing.T) session {
	s := startFormat4Session(t).startDeclaredTree("/run", "disk", "")
	s.declare("/run", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_FORMAT4_OPEN, Names: splitNames("./log/ plt2/")})
	s.declare("/run/plt2", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_FORMAT4_OPEN, Names: splitNames("./a b")})
	for _, path := range []string{"log", "plt1/a", "plt2/a"} {
		s.mustSaveFile(newTextUpdate("/run/"+path, "old"))
	}
	require.Zero(t, s.requestReceipt("/run/plt1/a").GetErrorCode())
	s.AdvanceTime(time.Minute)
	s.Log.CommandFormat = 0
	return s
}

func TestWatchFinishesTheRunOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"disk", "other disk"} {
		s := startInterruptedFormat4Watch(t)
		p := s.startWatch(source, "job", 0, 0)
		require.Len(t, s.listMarks("/run/log"), 1)
		require.NotEmpty(t, p.publish("/run/plt1", "a=new").GetKeptPath(), "the first version has lost its source")
		require.Empty(t, p.publish("/run/plt2", "a=old", "b=new").GetKeptPath())
		p.declare("/run", &pb.Declaration{ConfirmedNames: splitNames("./log/")})
		require.Equal(t, []string{"/run"}, s.listUnfinished())
		p.requireFinish(runClosed)
		require.Empty(t, s.listUnfinished())
		require.Equal(t, []string{"log=old", "plt1/a=new", "plt2/a=old", "plt2/b=new"}, s.listTexts("/run")[1:])
	}
}

func TestPlainUploadFinishesTheRunOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	s := startInterruptedFormat4Watch(t).startPublisher("/run", "other disk", nil)
	s.declare("/run", &pb.Declaration{ConfirmedNames: splitNames("./log/")})
	s.declare("/run/plt2", &pb.Declaration{ConfirmedNames: splitNames("./a")})
	s.mustSaveFile(newTextUpdate("/run/plt2/b", "new"))
	s.completeUpload()
	require.Empty(t, s.listUnfinished())
}

func TestHalfWrittenOutputsOfAnEarlierReleaseBecomeIncomplete(t *testing.T) {
	for source, stepEntryCount := range map[string]int{"disk": 1, "other disk": 2048} {
		catalog.SetMaxStepEntries(t, stepEntryCount)
		s := startInterruptedFormat4Watch(t)
		closure := s.startWatch(source, "job", 0, 0).requireFinish(runClosed)
		require.EqualValues(t, 2, closure.GetIncompleteCount())
		require.Empty(t, s.listUnfinished())
		require.Equal(t, []string{".log.~incomplete~=old", ".plt2.~incomplete~/a=old", "plt1/a=old"}, s.listTexts("/run"))
	}
}

func TestUnmarkedOutputOfAnEarlierReleaseIsIncompleteIfItsSourceHasChanged(t *testing.T) {
	t.Parallel()
	s := startFormat4Session(t).startDeclaredTree("/run", "disk", "")
	s.declare("/run", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_FORMAT4_OPEN})
	s.mustSaveFile(newTextUpdate("/run/chk1", "whole"))
	s.mustSaveFile(newTextUpdate("/run/chk2", "half"))
	s.AdvanceTime(time.Minute)
	s.Log.CommandFormat = 0
	p := s.startWatch("disk", "job", 0, 0)
	p.mustSaveFile(newTextUpdate(p.getStagedPath("/run/chk2"), "longer"))

	closure := p.requireFinish(runClosed)

	require.EqualValues(t, 2, closure.GetIncompleteCount())
	require.Contains(t, s.listPaths(), "/run/chk1")
	require.NotContains(t, s.listPaths(), "/run/chk2")
}

func TestOutputOfAnEarlierReleaseIsItsOutermostNumberedName(t *testing.T) {
	t.Parallel()
	s := startFormat4Session(t).startDeclaredTree("/run", "disk", "")
	for _, directory := range []string{"/run/s15/plt1/level0", "/run/out/plt1/level0", "/run/out"} {
		s.mustSaveFile(newTextUpdate(directory+"/a", "old"))
		s.declare(directory, &pb.Declaration{Names: splitNames("b")})
	}
	s.declare("/run", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_FORMAT4_OPEN})
	s.Log.CommandFormat = 0
	p := s.startWatch("other disk", "job", 0, 0)
	p.publish("/run/s15/plt2", "a=new")
	p.requireFinish(runClosed)
	require.Empty(t, s.listUnfinished())
	require.Equal(t, []string{"out/.plt1.~incomplete~/level0/a=old", "out/a=old", "s15/.plt1.~incomplete~/level0/a=old", "s15/plt2/a=new"},
		s.listTexts("/run"))
}

func TestWatchOfAnEarlierReleaseIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	s := startInterruptedFormat4Watch(t)
	for _, update := range []*pb.FileUpdate{
		{Path: []byte("/run"), Declaration: &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_FORMAT4_OPEN}},
		{Path: []byte("/run"), Declaration: &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_SHARED}},
		{Path: []byte("/run/plt3"), RenamedFrom: []byte("/run/plt2")},
	} {
		err := s.propose(s.NewSaveCommand(s.ctx, s.token, newTextUpdate("/run/unmarked/a", "1"), update))
		requireErrorCode(t, connect.CodeFailedPrecondition, err)
		require.ErrorContains(t, err, "upgrade depotfs")
	}
	require.NotContains(t, s.listPaths(), "/run/unmarked")
}
