package manager

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

func TestOnlyAMajorityDeclaresACatalogDamaged(t *testing.T) {
	// Five voters and four standbys. The first voter is the one that compares.
	newReplies := func(digests ...uint64) (replies []survey.Reply) {
		var members []*pb.RaftMember
		for index := range 9 {
			members = append(members, &pb.RaftMember{Name: fmt.Sprint(index), Voter: index < 5})
		}
		for index, digest := range digests {
			replies = append(replies, survey.Reply{Status: &pb.GetGroupStatusResponse{
				Name: fmt.Sprint(index), Leader: "1", Members: members,
				Checkpoints: []*pb.CatalogCheckpoint{{Revision: 7, Digest: digest}, {Revision: uint64(8 + index), Digest: uint64(index)}},
			}})
		}
		return append(replies, survey.Reply{})
	}
	compare := func(replies []survey.Reply) error { return compareDigests(replies[0].Status, replies) }
	require.NoError(t, compare(newReplies(1)))
	require.NoError(t, compare(newReplies(1, 1, 1, 2, 2)))
	require.ErrorIs(t, compare(newReplies(2, 1, 1, 1)), failstop.ErrDamaged)
	err := compare(newReplies(2, 1, 1, 3))
	require.ErrorContains(t, err, "neither has a majority")
	require.NotErrorIs(t, err, failstop.ErrDamaged)
	require.NoError(t, compare(newReplies(1, 1, 1, 1, 2, 2, 2, 2, 2)), "standbys must not outvote the voters")
	withStandby := newReplies(1, 1, 1, 1, 1, 2)
	require.ErrorIs(t, compareDigests(withStandby[5].Status, withStandby), failstop.ErrDamaged)

	isConfirmed := func(replies []survey.Reply) bool { return findMajorityCheckpoint(replies[0].Status, replies) != nil }
	require.True(t, isConfirmed(newReplies(1, 1, 1, 2, 2)))
	require.False(t, isConfirmed(newReplies(1, 1)))
	require.False(t, isConfirmed(newReplies(1, 1, 2, 2, 3, 1, 1, 1, 1)), "standbys must not confirm a digest")

	rebuiltSeparately := newReplies(2, 1, 1, 1)
	rebuiltSeparately[0].Status.Leader = "0"
	require.NoError(t, compare(rebuiltSeparately))
}

func TestRecoveryIsAdvisedOnlyForAnUnconfirmedDigestWithoutAMajority(t *testing.T) {
	errNoMajority := errors.New("neither has a majority")
	require.Contains(t, describeDivergence(errNoMajority, false), "recover --force")
	require.NotContains(t, describeDivergence(errNoMajority, true), "recover")
	require.NotContains(t, describeDivergence(failstop.ErrDamaged, false), "recover")
}
