package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const slowSyncDelay = 1500 * time.Millisecond

// commitFor has member commit commands for duration, and returns the latency of the last.
func commitFor(member *testMember, duration time.Duration) (latency time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(2 * tickInterval) {
		startedAt := time.Now()
		member.commitCommand("command")
		latency = time.Since(startedAt)
	}
	return latency
}

func TestLeaderWithSlowSyncsTransfersLeadership(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		slow := group.findLeader()
		slow.syncDelay.Store(int64(slowSyncDelay))

		commitFor(slow, 10*time.Second)

		require.False(t, slow.getNode().IsLeader())
		require.Less(t, commitFor(group.findLeader(), time.Second), slowSyncDelay/4)
	})
}

func TestLeaderStaysAfterOneSlowSyncAndWhileAllSyncsAreSlow(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		leader := group.findLeader()
		term := leader.getNode().Status().Term
		for range 5 {
			leader.syncDelay.Store(int64(2 * slowSyncDelay))
			leader.commitCommand("slow")
			leader.syncDelay.Store(0)
			commitFor(leader, 10*time.Second)
		}
		for _, member := range group.members {
			member.syncDelay.Store(int64(slowSyncDelay))
		}
		leader.syncDelay.Store(int64(2 * slowSyncDelay))

		commitFor(leader, time.Minute)

		require.Equal(t, term, leader.getNode().Status().Term)
	})
}

// It may have been chosen because it alone connects to some depots.
func TestLeaderWithSlowSyncsThatIsChosenAgainStays(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		slow := group.findLeader()
		slow.syncDelay.Store(int64(slowSyncDelay))
		commitFor(slow, 10*time.Second)
		slow.syncDelay.Store(0)
		time.Sleep(2 * slowSyncDelay)
		group.findLeader().getNode().TransferLeadership(slow.getNode().config.Self.Name)
		time.Sleep(time.Second)
		slow.syncDelay.Store(int64(slowSyncDelay))

		commitFor(slow, 10*time.Second)

		require.True(t, slow.getNode().IsLeader())
	})
}
