package uploadservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newDepotInfos(depotCount int) (depots []*pb.DepotInfo) {
	for index := range depotCount {
		depots = append(depots, &pb.DepotInfo{Depot: &pb.Depot{Number: uint32(index + 1)}, Online: true, FreeBytes: 1000})
	}
	return depots
}

func requireChangedNumbers(t *testing.T, list *depotList, version uint64, expected ...uint32) {
	t.Helper()
	changes, isPartial := list.listChanges(version)
	require.True(t, isPartial)
	var numbers []uint32
	for _, info := range changes {
		numbers = append(numbers, info.GetDepot().GetNumber())
	}
	require.Equal(t, expected, numbers)
}

func TestLargePoolSendsOnlyChangesThatMatterToPlacement(t *testing.T) {
	first := newDepotListCache(nil, nil).latest.applyChanges(newDepotInfos(1000))
	depots := newDepotInfos(1001)
	depots[0].FreeBytes, depots[1].ActiveTransfers, depots[2].AllocationCount = 800, 3, 7
	depots[3].Online, depots[4].Draining, depots[5].FreeBytes = false, true, 0
	second := first.applyChanges(depots)
	requireChangedNumbers(t, second, first.version, 4, 5, 6, 1001)
	requireChangedNumbers(t, second, second.version)

	depots = newDepotInfos(1001)
	depots[0].FreeBytes = 700 // small changes add up
	requireChangedNumbers(t, second.applyChanges(depots), second.version, 1, 4, 5, 6)
}

func TestSmallPoolSendsSmallChanges(t *testing.T) {
	first := newDepotListCache(nil, nil).latest.applyChanges(newDepotInfos(12))
	depots := newDepotInfos(12)
	depots[0].FreeBytes, depots[1].ActiveTransfers = 990, 1
	requireChangedNumbers(t, first.applyChanges(depots), first.version, 1, 2)
}

func TestClientThatMayHaveAStaleCandidateGetsTheWholeList(t *testing.T) {
	requireWholeList := func(list *depotList, version uint64) {
		depots, isPartial := list.listChanges(version)
		require.False(t, isPartial)
		require.Equal(t, list.depots, depots)
	}
	first := newDepotListCache(nil, nil).latest.applyChanges(newDepotInfos(3))
	requireWholeList(first, 0)
	requireWholeList(first, newDepotListCache(nil, nil).latest.version)
	requireWholeList(first.applyChanges(newDepotInfos(2)), first.version)

	depots := newDepotInfos(3)
	depots[2].Online = false
	offline := first.applyChanges(depots)
	forgotten := offline.applyChanges(newDepotInfos(2))
	requireWholeList(forgotten, first.version)
	requireChangedNumbers(t, forgotten, offline.version)
}
