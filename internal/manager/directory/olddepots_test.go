package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestDepotWithoutFillHasNoRoomUntilItRestarts(t *testing.T) {
	service, request := newService(), newRequest()
	request.CapacityBytes, request.FreeBytes = 100, 100
	id, checked, probeCount := exnode.DepotSecret(request.GetDepotSecret()).DepotID(), map[exnode.DepotID]time.Time{}, 0
	for range 2 {
		sendHeartbeat(t, service, request)
		service.Directory.FindOldDepots(checked, func(exnode.Depot) (bool, error) {
			probeCount++
			return true, nil
		})
	}
	require.Equal(t, 1, probeCount)
	require.True(t, service.Directory.Get(id).CanStoreNothing())
	require.Contains(t, service.Directory.Get(id).DescribeProblem(0), "upgrade it")

	request.Incarnation++
	sendHeartbeat(t, service, request)

	require.False(t, service.Directory.Get(id).CanStoreNothing())
	require.Empty(t, service.Directory.Get(id).DescribeProblem(0))
}
