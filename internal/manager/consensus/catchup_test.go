package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// commitConcurrently commits commandCount commands of about commandBytes, and returns all commands in the order of the log.
func (m *testMember) commitConcurrently(prefix string, commandCount, commandBytes int) []string {
	var proposers errgroup.Group
	for index := range commandCount {
		proposers.Go(func() error {
			_, err := m.getNode().Propose(m.group.t.Context(), fmt.Append(nil, prefix, index, strings.Repeat("x", commandBytes)))
			return err
		})
	}
	require.NoError(m.group.t, proposers.Wait())
	return m.disk.state.getState().Commands
}

func (m *testMember) isCatchingUp() bool { return m.getNode().Status().IsCatchingUp }

func TestRestartedMemberIsCatchingUpUntilItHasAppliedItsBacklog(t *testing.T) {
	runGroupWithRetention(t, 3, 3, 1<<20, func(t *testing.T, group *testGroup) {
		leader, restarted := group.members[0], group.members[2]
		restarted.cutPower()
		commands := leader.commitConcurrently("backlog", 100, 0)
		restarted.disk.state.applyDelay.Store(int64(50 * time.Millisecond))
		restarted.startProcess()
		group.waitUntil("the log has caught up", func(context.Context) bool { return !restarted.getNode().Status().Recovering })
		require.True(t, restarted.isCatchingUp())

		group.waitUntil("the state has caught up", func(context.Context) bool { return !restarted.isCatchingUp() })
		require.Equal(t, commands, restarted.disk.state.getState().Commands)
	})
}

func TestOnlyAMemberThatLagsAnotherIsCatchingUp(t *testing.T) {
	runGroupWithRetention(t, 3, 3, 1<<20, func(t *testing.T, group *testGroup) {
		// findCatchingUp returns the members that are catching up at any time while 300 commands are applied.
		findCatchingUp := func(prefix string) map[*testMember]bool {
			found := map[*testMember]bool{}
			go group.members[0].commitConcurrently(prefix, 300, 0)
			for range 40 {
				time.Sleep(time.Second)
				for _, member := range group.members {
					if member.isCatchingUp() {
						found[member] = true
					}
				}
			}
			return found
		}
		slow := group.members[2]
		slow.disk.state.applyDelay.Store(int64(100 * time.Millisecond))
		require.Equal(t, map[*testMember]bool{slow: true}, findCatchingUp("one is slow"))
		require.False(t, slow.isCatchingUp())

		for _, member := range group.members {
			member.disk.state.applyDelay.Store(int64(100 * time.Millisecond))
		}
		require.Empty(t, findCatchingUp("all are slow"))
	})
}

func TestLeaderTransfersItsLeadershipOnlyAfterALongLag(t *testing.T) {
	runGroupWithRetention(t, 3, 3, 1<<20, func(t *testing.T, group *testGroup) {
		leader, follower := group.members[0], group.members[1]
		require.Same(t, leader, group.findLeader())
		leader.disk.state.applyDelay.Store(int64(100 * time.Millisecond))

		follower.commitConcurrently("15 s", 150, 0)
		time.Sleep(time.Minute)
		require.Same(t, leader, group.findLeader())

		follower.commitConcurrently("40 s", 400, 0)
		time.Sleep(time.Minute)
		require.NotSame(t, leader, group.findLeader())
	})
}

func TestLoadingLeaderTransfersItsLeadership(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		loading := group.findLeader()
		loading.isLoading.Store(true)
		time.Sleep(testOutage)
		require.NotSame(t, loading, group.findLeader())
		require.True(t, loading.isCatchingUp())
	})
}

func TestSnapshotTransferResumesAfterAFault(t *testing.T) {
	const partCount, commandBytes = 60, 100
	for name, injectFault := range map[string]func(*testGroup, *testMember){
		"restart": func(group *testGroup, receiver *testMember) {
			receiver.cutPower()
			group.members[0].commitConcurrently("meanwhile", 300, commandBytes) // more than the log retains
			time.Sleep(testOutage)
			receiver.startProcess()
		},
		"partition": func(group *testGroup, receiver *testMember) {
			group.isolateMembers(receiver)
			time.Sleep(snapshotIdleTimeout + 2*snapshotRetryDelay)
			group.healNetwork()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
				leader, receiver := group.members[0], group.members[2]
				receiver.cutPower()
				leader.commitConcurrently("before", partCount*testPartCommands, commandBytes)
				time.Sleep(2 * time.Second)
				receiver.disk = newTestDisk()
				receiver.startProcess()
				for parts := []os.DirEntry(nil); len(parts) < partCount*2/3; parts, _ = os.ReadDir(receiver.config.getPartsDirectory()) {
					time.Sleep(10 * time.Millisecond)
				}
				node := receiver.getNode()
				bytesBefore := node.receivedSnapshotBytes.Load()
				injectFault(group, receiver)
				receiver.requireCommands(leader.disk.state.getState().Commands...)

				totalBytes := node.receivedSnapshotBytes.Load()
				if receiver.getNode() != node {
					totalBytes += receiver.getNode().receivedSnapshotBytes.Load()
				}
				require.Greater(t, totalBytes, bytesBefore)
				require.Less(t, totalBytes, bytesBefore*7/4, "the parts that had arrived must not be sent again")
			})
		})
	}
}

func TestSnapshotTransferRestartsIfTheReceiverLosesParts(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		leader, receiver := group.members[0], group.members[2]
		receiver.cutPower()
		commands := leader.commitConcurrently("before", 30*testPartCommands, 100)
		time.Sleep(2 * time.Second)
		receiver.disk = newTestDisk()
		receiver.startProcess()
		for receiver.getNode().receivedSnapshotBytes.Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		receiver.cutPower()
		require.NoError(t, os.RemoveAll(receiver.config.Directory))
		receiver.startProcess()
		receiver.requireCommands(commands...)
	})
}

func TestSnapshotTransfersThatKeepFailingBackOff(t *testing.T) {
	const faultDuration = 2 * time.Minute
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		leader, receiver := group.members[0], group.members[2]
		receiver.cutPower()
		commands := leader.commitConcurrently("before", 30*testPartCommands, 100)
		time.Sleep(2 * time.Second)
		receiver.disk = newTestDisk()
		receiver.startProcess()
		for startedAt := time.Now(); time.Since(startedAt) < faultDuration; time.Sleep(10 * time.Millisecond) {
			_ = os.RemoveAll(receiver.config.getPartsDirectory()) // as on a disk that the parts fill; a concurrent write may fail it
		}
		wastedBytes := receiver.getNode().receivedSnapshotBytes.Load()
		time.Sleep(faultDuration)
		receiver.requireCommands(commands...)

		snapshotBytes := receiver.getNode().receivedSnapshotBytes.Load() - wastedBytes
		require.LessOrEqual(t, wastedBytes, 10*snapshotBytes, "the delay after a transfer must double from snapshotRetryDelay")
	})
}

func TestMemberWithAStorageFaultFreesTheSpaceOfItsParts(t *testing.T) {
	runGroup(t, 1, 1, func(t *testing.T, group *testGroup) {
		member := group.members[0]
		member.cutPower()
		path := filepath.Join(member.config.getPartsDirectory(), "part")
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
		member.config.StorageFault = "the disk is full"
		member.startProcess()
		require.NoFileExists(t, path)
	})
}
