package consensus

import (
	"context"
	"strings"
	"testing"
	"time"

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

func TestFollowerCatchesUpWithoutWaitingForRetransmissionBackoff(t *testing.T) {
	// With the shorter retention, the follower needs a snapshot.
	for _, retainedLogBytes := range []int64{1 << 20, 1} {
		runGroupWithRetention(t, 3, 3, retainedLogBytes, func(t *testing.T, group *testGroup) {
			leader, follower := group.findLeader(), group.listFollowers()[0]
			group.network.dropsLargePackets.store(func(_, to string) bool { return to == follower.config.Self.Address })
			defer group.network.dropsLargePackets.store(nil)
			index := leader.commitCommand(largeCommand).Index
			time.Sleep(55 * time.Second) // the first connection's next retransmission is 47 s later

			group.network.dropsLargePackets.store(nil)
			time.Sleep(snapshotIdleTimeout + 3*time.Second)
			require.GreaterOrEqual(t, follower.getNode().Status().AppliedIndex, index)
		})
	}
}

// A burst of heartbeats is a large packet too. The followers that still receive them are a majority with the leader, and the others cannot elect one.
func TestLeaderIsReplacedIfSomeOfItsHeartbeatStreamsStallToo(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		leader, followers := group.findLeader(), group.listFollowers()
		address := leader.config.Self.Address
		group.network.dropsLargePackets.store(func(from, _ string) bool { return from == address })
		defer group.network.dropsLargePackets.store(nil)
		group.network.isBlocked.store(func(from, to string) bool {
			return from == address && (to == followers[0].config.Self.Address || to == followers[1].config.Self.Address)
		})
		startedAt := time.Now()
		followers[2].commitCommand(largeCommand)
		require.Less(t, time.Since(startedAt), testOutage)
		require.False(t, leader.getNode().IsLeader())
	})
}

func TestRecentLoadDoesNotProlongTheTermOfALeaderWhoseLargePacketsAreDropped(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		for delay := 100 * time.Millisecond; delay <= 1500*time.Millisecond; delay += 100 * time.Millisecond {
			group.network.queueDelay.Store(int64(delay))
			time.Sleep(2 * time.Second)
		}
		group.network.queueDelay.Store(0)
		time.Sleep(4 * time.Second)
		leader, follower := group.findLeader(), group.listFollowers()[0]
		require.Greater(t, leader.getNode().Status().Delay, 2*time.Second)

		group.network.dropsLargePackets.store(func(from, _ string) bool { return from == leader.config.Self.Address })
		defer group.network.dropsLargePackets.store(nil)
		startedAt := time.Now()
		follower.commitCommand(largeCommand)
		require.Less(t, time.Since(startedAt), 12*time.Second)
	})
}
