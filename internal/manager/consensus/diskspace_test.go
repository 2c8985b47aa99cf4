package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestEveryMemberRefusesGrowthThatNeedsALowDisk(t *testing.T) {
	runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
		setDiskState := func(index int, state pb.DiskState) error {
			group.members[index].diskState.store(state)
			time.Sleep(time.Second)
			return group.members[1].getNode().CheckDiskSpace()
		}
		require.EqualError(t, setDiskState(4, pb.DiskState_DISK_STATE_FILLED_BY_CATALOG), "too little disk space is left at manager-4")
		require.NoError(t, setDiskState(4, pb.DiskState_DISK_STATE_FILLED_BY_OTHERS))
		require.NoError(t, setDiskState(3, pb.DiskState_DISK_STATE_FILLED_BY_OTHERS))
		require.ErrorContains(t, setDiskState(1, pb.DiskState_DISK_STATE_FILLED_BY_OTHERS), "manager-1, manager-3, manager-4")
	})
}

func TestNodeWithStorageFaultOnlyExposesItsLogTail(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		faulty := group.findLeader()
		group.isolateMembers(faulty)
		_, err := faulty.getNode().Propose(t.Context(), []byte("uncommitted"))
		require.ErrorIs(t, err, ErrUnavailable)
		faulty.cutPower()
		group.healNetwork()
		faulty.config.StorageFault = "its disk is full"
		faulty.startProcess()

		group.members[1].commitCommand("committed")
		require.ErrorContains(t, faulty.getNode().ReadBarrier(t.Context()), "its disk is full")
		time.Sleep(testOutage)
		require.Equal(t, 2, group.members[1].getNode().LiveSites())
		tail, err := faulty.getNode().UnappliedEntries(faulty.disk.state.AppliedIndex())
		require.NoError(t, err)
		require.Len(t, tail, 1)
		require.Equal(t, "uncommitted", string(tail[0].Command))
	})
}
