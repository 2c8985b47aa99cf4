package consensus

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderThatReceivesNoLargePacketsIsReplaced(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runGroup(t, voterCount, voterCount, func(t *testing.T, group *testGroup) {
			leader, followers := group.findLeader(), group.listFollowers()
			group.network.dropsLargePackets.store(func(_, to string) bool { return to == leader.config.Self.Address })
			defer group.network.dropsLargePackets.store(nil)
			var proposals sync.WaitGroup
			for _, follower := range followers {
				proposals.Go(func() { _, _ = follower.getNode().Propose(t.Context(), []byte(largeCommand)) }) // fails once the stream is found blocked
			}
			proposals.Wait()
			followers[0].commitCommand(largeCommand)
			require.False(t, leader.getNode().IsLeader())
		})
	}
}

func TestLeaderWithAStalledReadStaysOnlyWhileAllOthersHaveOne(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		leader, successor := group.findLeader(), group.listFollowers()[2]
		term := leader.getNode().Status().Term
		for _, member := range append(group.listFollowers(), leader) {
			member.hasStalledRead.Store(true)
			time.Sleep(testOutage / 2)
		}
		successor.commitCommand("while all are stalled")
		require.Equal(t, term, leader.getNode().Status().Term)

		successor.hasStalledRead.Store(false)
		time.Sleep(testOutage)
		require.True(t, successor.getNode().IsLeader())
		successor.getNode().TransferLeadership(leader.config.Self.Name)
		time.Sleep(testOutage)
		require.Equal(t, term+1, successor.getNode().Status().Term)
	})
}
