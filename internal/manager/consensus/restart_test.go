package consensus

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forEachLostDisk runs scenario with a disk that is empty, and with one that predates the scenario.
func forEachLostDisk(t *testing.T, memberCount, memberIndex int, scenario func(*testing.T, *testGroup, testDisk)) {
	for name, getDisk := range map[string]func(testDisk) testDisk{
		"empty": func(testDisk) testDisk { return newTestDisk() },
		"old":   testDisk.cloneSynced,
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, memberCount, memberCount, func(t *testing.T, group *testGroup) {
				scenario(t, group, getDisk(group.members[memberIndex].disk))
			})
		})
	}
}

func TestFollowerWithLostDiskCatchesUpFromTheSameLeader(t *testing.T) {
	forEachLostDisk(t, 3, 1, func(t *testing.T, group *testGroup, disk testDisk) {
		follower := group.members[1]
		follower.commitCommand("file")
		term := follower.getNode().Status().Term
		follower.restartWithDisk(disk)
		follower.requireCommands("file")
		require.Equal(t, term, follower.getNode().Status().Term)
	})
}

func TestLostDiskDoesNotFormQuorumWithLaggingVoter(t *testing.T) {
	forEachLostDisk(t, 3, 1, func(t *testing.T, group *testGroup, disk testDisk) {
		leader, restarted, lagging := group.members[0], group.members[1], group.members[2]
		require.NoError(t, leader.getNode().WaitDurable(t.Context(), leader.commitCommand("everywhere").Index, 3))
		lagging.cutPower()
		leader.commitCommand("acknowledged")
		leader.cutPower()
		restarted.restartWithDisk(disk)
		lagging.startProcess()
		group.requireUnavailable(restarted, lagging)

		leader.startProcess()
		lagging.requireCommands("everywhere", "acknowledged")
	})
}

func TestLeaderForgetsAcknowledgementsOfRestartedVoter(t *testing.T) {
	forEachLostDisk(t, 5, 1, func(t *testing.T, group *testGroup, disk testDisk) {
		leader, restarted := group.members[0], group.members[1]
		index := leader.commitCommand("file").Index
		require.NoError(t, leader.getNode().WaitDurable(t.Context(), index, 5))

		// The leader can hear of the restart only from the other members.
		group.network.isBlocked.store(func(from, to string) bool {
			return from == restarted.config.Self.Address && to == leader.config.Self.Address
		})
		restarted.restartWithDisk(disk)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, leader.getNode().WaitDurable(ctx, index, 5), context.DeadlineExceeded)
		leader.commitCommand("next")
	})
}

func TestWholeGroupRestartsWithOneLostDisk(t *testing.T) {
	forEachLostDisk(t, 5, 0, func(_ *testing.T, group *testGroup, disk testDisk) {
		group.members[0].commitCommand("acknowledged")
		group.stopAll()
		group.members[0].disk = disk
		for _, member := range group.members[:4] {
			member.startProcess()
		}
		group.requireUnavailable(group.members[:4]...)
		group.members[4].startProcess()
		group.members[0].requireCommands("acknowledged")
	})
}

func TestSoleVoterReadsItsLastWriteAfterPowerLoss(t *testing.T) {
	runGroup(t, 1, 1, func(_ *testing.T, group *testGroup) {
		member := group.members[0]
		member.commitCommand("acknowledged")
		member.cutPower()
		member.startProcess()
		member.syncDelay.Store(int64(tickInterval))
		member.requireCommands("acknowledged")
	})
}

func TestEmptyDiskNeverCreatesGroup(t *testing.T) {
	runGroup(t, 1, 1, func(t *testing.T, group *testGroup) {
		member := group.members[0]
		member.restartWithDisk(newTestDisk())
		group.requireUnavailable(member)
		member.cutPower()
		require.ErrorIs(t, Bootstrap(member.getConfig()), ErrAlreadyMember)

		require.NoError(t, os.Remove(member.config.MembershipPath))
		member.startProcess()
		group.requireUnavailable(member)
	})
}

func TestDiskFromSoleVoterPeriodDoesNotLeadAlone(t *testing.T) {
	runGroup(t, 3, 1, func(_ *testing.T, group *testGroup) {
		founder := group.members[0]
		founder.config.voterCount = 3
		oldDisk := founder.disk.cloneSynced()
		founder.restartWithDisk(oldDisk.cloneSynced())
		group.waitForVoters(group.members...)
		founder.commitCommand("acknowledged")

		group.isolateMembers(founder)
		founder.restartWithDisk(oldDisk)
		group.requireUnavailable(founder)
		group.healNetwork()
		founder.requireCommands("acknowledged")
	})
}

func startNextEpoch(t *testing.T, config Config) {
	stored, err := ReadStoredState(config)
	require.NoError(t, err)
	require.NoError(t, StartEpoch(config, Rebuild{Epoch: stored.Epoch + 1}))
}

func TestStartEpochAfterLostMajority(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		members := group.members
		oldIndex := members[3].commitCommand("acknowledged").Index
		for _, member := range members[:4] {
			member.cutPower()
		}
		startNextEpoch(t, members[3].getConfig())
		members[3].startProcess()
		require.Greater(t, getEpoch(members[4].commitCommand("rebuilt").Index), getEpoch(oldIndex))
		group.waitForVoters(members[3:]...)

		// The former majority returns, and must join the new epoch instead of resuming its own.
		for _, member := range members[:3] {
			member.startProcess()
		}
		group.waitForVoters(members[3], members[0], members[1], members[2], members[4])
		for _, member := range members {
			member.requireCommands("acknowledged", "rebuilt")
		}
	})
}

func TestMembersAreUpgradedOneAtATime(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, g *testGroup) {
		upgradeMember := func(member *testMember) {
			member.stopProcess(true)
			member.config.CommandFormat++
			member.startProcess()
		}
		upgradeMember(g.members[0])
		g.requireUnavailable(g.members[0])
		require.True(t, g.members[0].getNode().Status().Recovering)
		g.members[1].commitCommand("earlier format")

		upgradeMember(g.members[1])
		upgradeMember(g.members[2])

		g.members[0].commitCommand("later format")
		g.members[0].requireCommands("earlier format", "later format")
	})
}

func TestOlderLogWithUncommittedEntriesBesideANewerStateIsDiscarded(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		former, other := group.members[0], group.members[1]
		group.isolateMembers(former)
		for range 50 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, err := former.getNode().Propose(ctx, []byte("uncommitted"))
			require.Error(t, err)
			cancel()
		}
		other.commitCommand("first")
		olderLog := former.disk.cloneSynced().log
		group.healNetwork()
		former.requireCommands("first")
		require.NoError(t, former.disk.state.Sync())
		former.cutPower()
		former.disk.log = olderLog
		other.commitCommand("second")

		former.startProcess()
		group.waitUntil("the node has stopped", func(context.Context) bool { return former.getNode().postEvent(func(*eventLoop) {}) != nil })
		former.expectedErr = ErrLogDiscarded
		former.stopProcess(true)
		former.expectedErr = nil
		former.startProcess()

		former.requireCommands("first", "second")
	})
}
