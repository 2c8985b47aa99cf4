package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// tryFail reports that the part has passed the sort keys of the series "plt" from startKey to before endKey.
func (p publisher) tryFail(startKey, endKey string) error {
	failure := &pb.PartFailure{PassedRanges: []*pb.PartFailure_Range{{SeriesId: []byte("plt"), StartKey: []byte(startKey), EndKey: []byte(endKey)}}}
	_, err := p.Propose(p.ctx, &pb.Command{Operation: &pb.Command_FinishRun{FinishRun: &pb.FinishRunRequest{Token: p.token, PartFailure: failure}}})
	return err
}

func (p publisher) requireSealInSeries(expected pb.OutputState, seriesID, sortKey string) {
	p.t.Helper()
	seal := p.stage("/run/"+seriesID+sortKey, "a=1")
	seal.Position = &pb.SeriesPosition{SeriesId: []byte(seriesID), SortKey: []byte(sortKey)}
	p.requireSeal(expected, "/run/"+seriesID+sortKey, seal)
}

func TestFailedPartOfFormat5IsEmptyOnlyInItsPassedRanges(t *testing.T) {
	t.Parallel()
	fixture := catalogtest.New(t)
	fixture.Log.CommandFormat = 5
	fixture.AddSites(3)
	s := session{Fixture: fixture, t: t}.switchUser("alice")
	failed, late := s.startWatch("a", "job", 0, 2), s.startWatch("b", "job", 1, 2)
	failed.stage("/run/plt3", "b=half")
	require.NoError(t, failed.tryFail("2", "6"))
	late.requireSealInSeries(sealed, "plt", "1")
	late.requireSealInSeries(published, "plt", "2")
	late.requireSealInSeries(sealed, "plt", "3")
	late.requireSealInSeries(sealed, "plt", "6")
	late.requireSealInSeries(sealed, "chk", "2")
	late.requireSeal(sealed, "/run/other", late.stage("/run/other", "a=1"))

	s.startWatch("a", "job", 0, 2) // a restarted part may write again
	late.requireSealInSeries(sealed, "plt", "4")
	late.requireFinish(runOpen)
	require.Equal(t, []string{"plt2/a=1"}, s.listTexts("/run"))
}

func TestPartFailureCompletesNoOtherPartOrAttempt(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	failed := s.startWatch("a", "job", 0, 3)
	require.NoError(t, failed.tryFail("", "9"))
	s.startWatch("b", "job", 1, 3).requireSealInSeries(sealed, "plt", "1")
	next := s.startWatch("c", "next", 1, 2)
	require.NoError(t, failed.tryFail("", "9"))
	next.requireSealInSeries(sealed, "plt", "2")
}

func TestInvalidPartFailureIsRejected(t *testing.T) {
	t.Parallel()
	requireErrorCode(t, connect.CodeInvalidArgument, startSession(t).startWatch("a", "job", 0, 0).tryFail("", "9"))
	longKey := string(make([]byte, pbconv.MaxPartHistoryBytes))
	requireErrorCode(t, connect.CodeInvalidArgument, startSession(t).startWatch("a", "job", 0, 2).tryFail("", longKey))
}
