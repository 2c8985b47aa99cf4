package manager

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

func TestOnlyAMajorityDeclaresACatalogDamaged(t *testing.T) {
	// Five voters, of which the first is the one that compares.
	newReplies := func(digests ...uint64) (replies []survey.Reply) {
		voter := &pb.RaftMember{Voter: true}
		for index, digest := range digests {
			replies = append(replies, survey.Reply{Status: &pb.GetGroupStatusResponse{
				Name: fmt.Sprint(index), Leader: "1", Members: []*pb.RaftMember{voter, voter, voter, voter, voter},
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

	rebuiltSeparately := newReplies(2, 1, 1, 1)
	rebuiltSeparately[0].Status.Leader = "0"
	require.NoError(t, compare(rebuiltSeparately))
}
