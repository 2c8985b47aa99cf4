package consensus

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnyMemberProposesAndReads(t *testing.T) {
	runGroup(t, 4, 3, func(t *testing.T, group *testGroup) {
		var commands []string
		for i, member := range group.members {
			commands = append(commands, member.config.Self.Name)
			require.Equal(t, i, member.commitCommand(commands[i]).Value)
			group.members[(i+1)%len(group.members)].requireCommands(commands...)
		}
		_, err := group.members[0].getNode().Propose(t.Context(), make([]byte, MaxCommandBytes+1))
		require.ErrorContains(t, err, "the maximum is")
	})
}

func TestRequestSurvivesLeaderFailure(t *testing.T) {
	blockTraffic := func(isBlocked func(from, to string) bool) func(*testMember) {
		return func(leader *testMember) { leader.group.network.isBlocked.store(isBlocked) }
	}
	for name, failLeader := range map[string]func(*testMember){
		"power loss":       (*testMember).cutPower,
		"graceful stop":    func(leader *testMember) { leader.stopProcess(true) },
		"partition":        func(leader *testMember) { leader.group.isolateMembers(leader) },
		"inbound blocked":  blockTraffic(func(_, to string) bool { return to == "manager-0:443" }),
		"outbound blocked": blockTraffic(func(from, _ string) bool { return from == "manager-0:443" }),
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
				group.members[1].commitCommand("before")
				start := time.Now()
				failLeader(group.members[0])
				group.members[1].commitCommand("after")
				t.Logf("simulated failover: %d ms", time.Since(start).Milliseconds())
				group.members[2].requireCommands("before", "after")
			})
		})
	}
}

func TestStoppingLeaderTransfersLeadership(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		group.findLeader().stopProcess(true)
		require.NotNil(t, group.findLeader())
	})
}

func TestIsolatedLeaderServesNothingButExposesItsLogTail(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		leader := group.findLeader()
		group.isolateMembers(leader)
		_, err := leader.getNode().Propose(t.Context(), []byte("uncommitted"))
		require.ErrorIs(t, err, ErrUnavailable)
		tail, err := leader.getNode().UnappliedEntries(leader.disk.state.AppliedIndex())
		require.NoError(t, err)
		require.Len(t, tail, 1, "resends within a term must not be appended again")
		require.Equal(t, "uncommitted", string(tail[0].Command))

		group.members[1].commitCommand("committed")
		group.requireUnavailable(leader)
		term := group.members[1].getNode().Status().Term
		group.healNetwork()
		leader.requireCommands("committed")
		require.Equal(t, term, leader.getNode().Status().Term, "a returning member must not force an election")
	})
}

func TestLeaderWithStalledDiskResigns(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		stalled := group.findLeader()
		stalled.syncDelay.Store(int64(2 * testOutage))
		group.members[1].commitCommand("first")
		time.Sleep(testOutage)
		require.False(t, stalled.getNode().IsLeader())
		group.members[1].commitCommand("second")
		stalled.syncDelay.Store(0)
		stalled.requireCommands("first", "second")
	})
}

func TestOnlyTheLeaderTransfersLeadershipAndOnlyToAVoter(t *testing.T) {
	runGroup(t, 4, 3, func(t *testing.T, group *testGroup) {
		leader, voter, standby := group.findLeader(), group.members[2], group.members[3]
		leader.getNode().TransferLeadership(standby.config.Self.Name)
		leader.getNode().TransferLeadership("unknown")
		voter.getNode().TransferLeadership(group.members[1].config.Self.Name)
		time.Sleep(testOutage)
		require.Same(t, leader, group.findLeader())

		leader.getNode().TransferLeadership(voter.config.Self.Name)
		leader.commitCommand("during the transfer")
		require.Same(t, voter, group.findLeader())
	})
}

func TestElectionSucceedsWhenSyncsOutlastTheElectionTimeout(t *testing.T) {
	runGroup(t, 3, 3, func(_ *testing.T, group *testGroup) {
		for _, member := range group.members {
			member.syncDelay.Store(int64(2 * electionTicks * tickInterval))
		}
		group.members[0].cutPower()
		group.members[1].commitCommand("slow")
	})
}

func TestWaitDurableCountsSites(t *testing.T) {
	runGroup(t, 4, 3, func(t *testing.T, group *testGroup) {
		follower, standby := group.members[1], group.members[3]
		standby.cutPower()
		index := follower.commitCommand("file").Index
		require.NoError(t, follower.getNode().WaitDurable(t.Context(), index, 3))

		ctx, cancel := context.WithTimeout(t.Context(), testOutage)
		defer cancel()
		require.ErrorIs(t, follower.getNode().WaitDurable(ctx, index, 4), context.DeadlineExceeded)
		require.Equal(t, 3, follower.getNode().LiveSites())

		standby.startProcess()
		require.NoError(t, follower.getNode().WaitDurable(t.Context(), index, 4))
		require.Equal(t, 4, follower.getNode().LiveSites())
	})
}

func TestLaggingMemberCatchesUpFromSnapshot(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		leader, lagging := group.members[0], group.members[2]
		lagging.cutPower()
		var commands []string
		for i := range 100 {
			commands = append(commands, fmt.Sprint(i))
			leader.commitCommand(commands[i])
		}
		firstIndex, err := leader.getNode().log.FirstIndex()
		require.NoError(t, err)
		require.Greater(t, firstIndex, lagging.getNode().log.LastPosition().GetIndex()+1, "the log must have been compacted")

		lagging.startProcess()
		lagging.requireCommands(commands...)
		time.Sleep(time.Second) // the spool is emptied once the member has caught up
		spoolFiles, err := os.ReadDir(lagging.config.getSpoolDirectory())
		require.NoError(t, err)
		require.Empty(t, spoolFiles)
	})
}

func TestStandbysReplaceFailedVoters(t *testing.T) {
	runGroup(t, 7, 5, func(_ *testing.T, group *testGroup) {
		members := group.members
		members[0].commitCommand("first")
		members[0].cutPower()
		members[1].cutPower()
		group.waitForVoters(members[2:]...)
		members[2].cutPower()
		members[3].cutPower()
		members[6].commitCommand("second")

		members[0].startProcess()
		members[1].startProcess()
		group.waitForVoters(slices.Concat(members[:2], members[4:])...)
		members[0].requireCommands("first", "second")
	})
}

func TestRemoveMember(t *testing.T) {
	runGroup(t, 4, 3, func(t *testing.T, group *testGroup) {
		members := group.members
		node := members[1].getNode()
		require.ErrorIs(t, node.RemoveMember(t.Context(), "manager-1"), ErrUnavailable)
		require.NoError(t, node.RemoveMember(t.Context(), "manager-0"), "the leader can be removed")
		require.NoError(t, node.RemoveMember(t.Context(), "manager-0"), "removal is idempotent")
		members[0].cutPower()
		group.waitForVoters(members[1:]...)

		members[3].cutPower()
		time.Sleep(testOutage)
		require.ErrorIs(t, node.RemoveMember(t.Context(), "manager-2"), ErrQuorumRequired)
		members[0].startProcess()
		group.requireUnavailable(members[0])
	})
}

func TestMemberRestartsAtAnotherAddress(t *testing.T) {
	runGroup(t, 3, 3, func(_ *testing.T, group *testGroup) {
		moved := group.members[2]
		moved.cutPower()
		moved.config.Self.Address = "moved:443"
		moved.startProcess()
		moved.commitCommand("file")
		group.waitUntil("the address is recorded", func(context.Context) bool {
			return group.members[1].getNode().Members()[2].Address == "moved:443"
		})
	})
}

func TestReadsDoNotMultiplyTheEntriesSentToAReturningLeader(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		const commandBytes = 256 << 10
		for _, member := range group.members {
			member.cutPower()
			member.config.retainedLogBytes = 10 * commandBytes // so that no snapshot is sent instead
			member.startProcess()
		}
		group.waitForVoters(group.members...)
		group.members[0].requireCommands()
		oldLeader := group.findLeader()
		oldLeader.syncDelay.Store(int64(testRoundTrip))
		group.isolateMembers(oldLeader)
		survivor := group.members[(slices.Index(group.members, oldLeader)+1)%len(group.members)]
		command := strings.Repeat("x", commandBytes)
		survivor.commitCommand(command)
		for range 200 {
			go func() { _ = survivor.getNode().ReadBarrier(t.Context()) }() // only its heartbeat matters
			time.Sleep(time.Millisecond)
		}

		sentBefore := group.network.sentBytes.Load()
		group.healNetwork()
		oldLeader.requireCommands(command)
		time.Sleep(5 * time.Second)
		require.Less(t, group.network.sentBytes.Load()-sentBefore, int64(10*commandBytes))
	})
}

func TestRemovalLeavesKVoters(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		node := group.members[1].getNode()
		require.ErrorContains(t, node.RemoveMember(t.Context(), "manager-2"), "first add a manager")
		group.members[2].cutPower()
		time.Sleep(testOutage)
		require.ErrorContains(t, node.RemoveMember(t.Context(), "manager-2"), "first add a manager")

		group.addMember(3, 0).startProcess()
		group.waitForVoters(group.listRunning()...)
		require.NoError(t, node.RemoveMember(t.Context(), "manager-2"))
	})
}

func TestGrowingGroupKeepsItsLeader(t *testing.T) {
	for startInterval := 100 * time.Millisecond; startInterval <= 800*time.Millisecond; startInterval += 100 * time.Millisecond {
		runGroup(t, 1, 5, func(t *testing.T, group *testGroup) {
			group.members[0].commitCommand("first")
			expectedTerm := group.members[0].getNode().Status().Term
			for range 4 {
				group.addMember(5, 0)
			}
			for _, member := range group.members[1:] {
				member.startProcess()
				time.Sleep(startInterval)
			}
			group.waitForVoters(group.members...)
			require.Equal(t, expectedTerm, group.members[0].getNode().Status().Term, "startInterval %v", startInterval)
		})
	}
}
