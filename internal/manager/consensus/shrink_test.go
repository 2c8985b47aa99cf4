package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTwoVotersRestartAfterOneIsLostForGood(t *testing.T) {
	runGroup(t, 5, 5, func(_ *testing.T, group *testGroup) {
		members := group.members
		members[0].cutPower()
		members[1].commitCommand("acknowledged")
		time.Sleep(testOutage)
		members[1].restartWithDisk(members[1].disk.cloneSynced())
		members[2].restartWithDisk(newTestDisk())
		members[2].requireCommands("acknowledged")
	})
}

func TestGroupSurvivesOneLossAndOneRestartInEachWindow(t *testing.T) {
	forEachLostDisk(t, 5, 4, func(_ *testing.T, group *testGroup, disk testDisk) {
		members, restarted := group.members, group.members[4]
		var commands []string
		for lostCount := 1; lostCount <= 2; lostCount++ {
			commands = append(commands, members[lostCount-1].config.Self.Name)
			restarted.commitCommand(commands[lostCount-1])
			members[lostCount-1].cutPower()
			restarted.restartWithDisk(disk.cloneSynced())
			restarted.requireCommands(commands...)
			group.waitForVoters(members[lostCount:]...)
			time.Sleep(time.Second)
		}

		for _, member := range members[:2] {
			member.startProcess()
		}
		group.waitForVoters(members...)
		members[0].requireCommands(commands...)
	})
}

// The demotion needs the restarted voter to commit, so that voter must get its floor before then.
func TestVoterRestartsWhileALostOneIsBeingDemoted(t *testing.T) {
	forEachLostDisk(t, 4, 2, func(_ *testing.T, group *testGroup, disk testDisk) {
		members := group.members
		members[0].commitCommand("acknowledged")
		time.Sleep(time.Second)
		members[3].cutPower()
		time.Sleep(replacementTicks*tickInterval - time.Second)
		members[2].cutPower()
		time.Sleep(2 * time.Second)
		members[2].disk = disk
		members[2].startProcess()
		members[2].requireCommands("acknowledged")
		group.waitForVoters(members[:3]...)
	})
}

// The demoted members and the old disk all remember five voters, of which they would be a majority.
func TestDemotedVotersDoNotFormQuorumWithLostDisk(t *testing.T) {
	forEachLostDisk(t, 5, 2, func(_ *testing.T, group *testGroup, disk testDisk) {
		members := group.members
		group.isolateMembers(members[3:]...)
		group.waitUntil("the group has shrunk", func(context.Context) bool { return countVoters(members[2].getNode().Status().Members) == 3 })
		members[0].commitCommand("acknowledged")
		members[2].cutPower()
		group.isolateMembers(members[2:]...)
		members[2].disk = disk
		members[2].startProcess()
		group.requireUnavailable(members[2:]...)

		group.healNetwork()
		group.waitForVoters(members...)
		members[4].requireCommands("acknowledged")
	})
}

func TestShrunkGroupAcknowledgesOnlyWhatSurvivesTwoLostDisks(t *testing.T) {
	runGroup(t, 5, 5, func(_ *testing.T, group *testGroup) {
		members := group.members
		members[3].cutPower()
		members[4].cutPower()
		group.waitForVoters(members[:3]...)
		time.Sleep(time.Second)
		members[2].syncDelay.Store(int64(5 * testRoundTrip))
		members[0].commitCommand("acknowledged")
		members[2].cutPower()
		members[0].restartWithDisk(newTestDisk())
		members[1].restartWithDisk(newTestDisk())
		members[2].startProcess()
		members[0].requireCommands("acknowledged")
	})
}

func TestMemberBehindOneWayCutIsDemotedAndPromotedAgain(t *testing.T) {
	const leaderAddress, cutAddress = "manager-0:443", "manager-4:443"
	for name, isBlocked := range map[string]func(from, to string) bool{
		"inbound":  func(from, to string) bool { return from == leaderAddress && to == cutAddress },
		"outbound": func(from, to string) bool { return from == cutAddress && to == leaderAddress },
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
				members := group.members
				group.network.isBlocked.store(isBlocked)
				members[1].commitCommand("file")
				group.waitForVoters(members[:4]...)
				isConnected := func(member MemberStatus) bool { return member.Connected }
				require.Equal(t, 4, members[0].getNode().Status().CountSites(isConnected))
				require.Equal(t, 5, members[1].getNode().Status().CountSites(isConnected))

				// Raft ignores a transfer to a member that has yet to apply a change of the voters.
				group.waitUntil("the second member leads", func(context.Context) bool {
					members[0].getNode().TransferLeadership(members[1].config.Self.Name)
					return members[1].getNode().IsLeader()
				})
				group.waitForVoters(members...)
				members[4].requireCommands("file")
			})
		})
	}
}

// Neither lost voter can be demoted before k voters work, which takes both standbys.
func TestStandbysReplaceTwoOfKVoters(t *testing.T) {
	runGroup(t, 7, 5, func(t *testing.T, group *testGroup) {
		members := group.members
		group.raisedSiteCount.Store(5)
		group.isolateMembers(members[:2]...)
		members[0].cutPower()
		members[1].cutPower()
		group.waitForVoters(members[2:]...)
		require.NoError(t, members[2].getNode().WaitDurable(t.Context(), members[2].commitCommand("upload").Index, 5))
	})
}

// A group that restarts as a whole does not wait for its standbys, so their copies cannot stand in for a voter's.
func TestStandbyDoesNotCountTowardKSites(t *testing.T) {
	runGroup(t, 4, 3, func(t *testing.T, group *testGroup) {
		leader := group.members[0]
		group.members[2].syncDelay.Store(int64(testOutage))
		index := leader.commitCommand("upload").Index
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, leader.getNode().WaitDurable(ctx, index, 3), context.DeadlineExceeded)
		group.members[2].syncDelay.Store(0)
		require.NoError(t, leader.getNode().WaitDurable(t.Context(), index, 3))
	})
}
