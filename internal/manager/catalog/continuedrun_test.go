package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSuccessClosesTheRunOfAnotherUserOnlyIfItHasContinuedIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mode                       uint32
		isLiveAtStart, isLiveAtEnd bool
		expectedUnfinished         []string
	}{
		"continued":        {mode: 0o777},
		"sticky directory": {mode: 0o1777, expectedUnfinished: []string{"/run"}},
		"suspended":        {mode: 0o777, isLiveAtStart: true, expectedUnfinished: []string{"/run"}},
		"running":          {mode: 0o777, isLiveAtStart: true, isLiveAtEnd: true, expectedUnfinished: []string{"/run"}},
	} {
		s := startSession(t)
		failed := s.startWatch("disk", "first", 0, 0)
		failed.stage("/run/plt", "a=1")
		s.mustSetMode("/run", test.mode, "")
		if !test.isLiveAtStart {
			failed.closeUpload(true)
		}
		s.AdvanceTime(time.Second)
		successor := s.switchUser("bob").startPublisher("/run", "disk", &pb.RunRequest{AttemptId: []byte("second"), IsWatch: true})
		if s.AdvanceTime(time.Second); test.isLiveAtStart {
			require.NoError(t, failed.sendHeartbeat(false))
		}
		if test.isLiveAtStart && !test.isLiveAtEnd {
			failed.closeUpload(true)
		}
		closure := successor.requireFinish(runClosed)
		require.Equal(t, test.expectedUnfinished, s.listUnfinished(), name)
		require.Equal(t, test.expectedUnfinished == nil, closure.GetIncompleteCount() == 1, name)
	}
}

func TestClosureOmitsNamesFromDirectoriesThatTheCallerMayNotList(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	failed := s.startWatch("disk", "first", 0, 0)
	failed.stage("/run/plt", "a=1")
	failed.stage("/run/private/plt", "a=1")
	s.mustSetMode("/run", 0o777, "")
	s.mustSetMode("/run/private", 0o700, "")
	failed.closeUpload(true)
	s.AdvanceTime(time.Second)

	closure := s.switchUser("bob").startPublisher("/run", "disk", &pb.RunRequest{AttemptId: []byte("second"), IsWatch: true}).requireFinish(runClosed)
	require.EqualValues(t, 2, closure.GetIncompleteCount())
	require.Equal(t, [][]byte{[]byte("/run/.plt.~incomplete~")}, closure.GetIncompletePaths())
}
