package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/validity"
)

func (g *testGroup) findLeaderAndFollower() (leader, follower *testMember) {
	g.members[0].commitCommand("first")
	leader = g.findLeader()
	return leader, g.members[(slices.Index(g.members, leader)+1)%len(g.members)]
}

func TestForwardedProposalIsAppendedOnlyBeforeItsDeadline(t *testing.T) {
	const period = 300 * time.Millisecond
	for delay, expected := range map[time.Duration][]string{period / 3: {"first", "delayed", "later"}, period: {"first", "later"}} {
		runGroup(t, 3, 3, func(t *testing.T, g *testGroup) {
			leader, follower := g.findLeaderAndFollower()
			g.isolateMembers(follower)
			ctx, _ := validity.WithWindow(t.Context(), time.Now().Add(period))
			ctx, cancel := context.WithTimeout(ctx, delay)
			defer cancel()
			_, err := follower.getNode().Propose(ctx, []byte("delayed"))
			require.ErrorIs(t, err, context.DeadlineExceeded)

			g.healNetwork()
			time.Sleep(testRoundTrip)
			leader.commitCommand("later")

			leader.requireCommands(expected...)
		})
	}
}

func TestRenewedProposalIsAppendedOnce(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, g *testGroup) {
		leader, follower := g.findLeaderAndFollower()
		g.isolateMembers(follower)
		ctx, window := validity.WithWindow(t.Context(), time.Now().Add(testRoundTrip))
		time.AfterFunc(testRoundTrip/2, func() { window.Extend(time.Now().Add(testTimeout)) })
		time.AfterFunc(2*testRoundTrip, g.healNetwork) // the first attempt has expired by then
		startedAt := time.Now()

		_, err := follower.getNode().Propose(ctx, []byte("renewed"))

		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 2*minResendDelay)
		leader.requireCommands("first", "renewed")
	})
}

func TestValidProposalOutlivesItsLeader(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, g *testGroup) {
		leader, follower := g.findLeaderAndFollower()
		leader.cutPower()
		ctx, _ := validity.WithWindow(t.Context(), time.Now().Add(testTimeout))
		_, err := follower.getNode().Propose(ctx, []byte("valid"))
		require.NoError(t, err)

		ctx, _ = validity.WithWindow(t.Context(), time.Now())
		_, err = follower.getNode().Propose(ctx, []byte("expired"))
		require.ErrorIs(t, err, ErrExpired)
		follower.requireCommands("first", "valid")
	})
}

func TestProposalWithoutForwardingEndsWithItsLeader(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, g *testGroup) {
		leader, follower := g.findLeaderAndFollower()
		_, err := leader.getNode().Propose(WithoutForwarding(t.Context()), []byte("led"))
		require.NoError(t, err)
		leader.getNode().TransferLeadership(follower.config.Self.Name)
		time.Sleep(testRoundTrip / 4)

		_, err = leader.getNode().Propose(WithoutForwarding(t.Context()), []byte("deposed"))

		require.ErrorIs(t, err, ErrUnavailable)
		follower.commitCommand("later")
		time.Sleep(testOutage)
		follower.requireCommands("first", "led", "later")
	})
}
