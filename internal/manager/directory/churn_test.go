package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestVanishedDepotsNeitherSlowHeartbeatsNorStayInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService()
		directory := service.Directory
		go directory.Run(t.Context())
		for range 1000 {
			request, secret := newRequest(), exnode.DepotSecret(exnode.NewManageKey())
			request.DepotSecret = secret[:]
			sendHeartbeat(t, service, request)
		}
		time.Sleep(time.Second)
		require.Equal(t, maxHeartbeatInterval, directory.GetHeartbeatInterval())

		time.Sleep(2 * time.Minute)
		require.Equal(t, minHeartbeatInterval, directory.GetHeartbeatInterval())
		vanished := directory.ListReported()
		require.Len(t, vanished, 1000)

		directory.mutex.Lock()
		directory.listeningTime += forgetTimeout
		directory.mutex.Unlock()
		time.Sleep(time.Second)
		require.Empty(t, directory.ListReported())
		require.True(t, directory.Get(vanished[0].ID).IsOffline())
	})
}

func TestRestartOfADepotKeepsWhenItFirstHeardOfTheEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService()
		restartInEpoch := func(epoch uint64) (heardAt time.Time) {
			time.Sleep(time.Second)
			request := newRequest()
			request.Epoch, request.Incarnation = epoch, uint64(time.Now().UnixNano())
			sendHeartbeat(t, service, request)
			return service.Directory.Get(testID).EpochHeardAt
		}
		firstHeardAt := restartInEpoch(1)
		require.Equal(t, firstHeardAt, restartInEpoch(1))
		require.Equal(t, firstHeardAt.Add(2*time.Second), restartInEpoch(2))
	})
}
