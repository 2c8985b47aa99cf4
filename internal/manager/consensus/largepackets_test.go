package consensus

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var largeCommand = strings.Repeat("x", 4*testPacketBytes)

func TestLeaderWhoseLargePacketsAreDroppedIsReplaced(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runGroup(t, voterCount, voterCount, func(t *testing.T, group *testGroup) {
			leader, follower := group.findLeader(), group.listFollowers()[0]
			group.network.dropsLargePackets.store(func(from, _ string) bool { return from == leader.config.Self.Address })
			defer group.network.dropsLargePackets.store(nil)
			follower.commitCommand(largeCommand)
			require.False(t, leader.getNode().IsLeader())
		})
	}
}

func TestFollowerThatCannotForwardProposalsIsUnavailable(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		leader, follower := group.findLeader(), group.listFollowers()[0]
		group.network.dropsLargePackets.store(func(from, _ string) bool { return from == follower.config.Self.Address })
		defer group.network.dropsLargePackets.store(nil)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		_, err := follower.getNode().Propose(ctx, []byte(largeCommand))
		require.ErrorContains(t, err, "cannot send changes to its leader")
		require.ErrorIs(t, follower.getNode().ReadBarrier(ctx), ErrUnavailable)

		group.network.dropsLargePackets.store(nil)
		follower.commitCommand("after")
		require.True(t, leader.getNode().IsLeader())
	})
}
