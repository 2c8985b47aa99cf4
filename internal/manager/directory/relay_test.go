package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newRelay(uptime time.Duration) *pb.RelayedHeartbeat {
	request := newRequest()
	request.UptimeNanos = int64(uptime)
	return &pb.RelayedHeartbeat{Request: request}
}

func TestManagerThatHearsNoSiteNeedsRelaysWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, delays := startPool(t)
		id := exnode.DepotSecret{0}.DepotID()
		require.False(t, directory.NeedsRelay(id))
		for index := range delays {
			delays[index].Store(int64(time.Hour))
		}

		time.Sleep(3 * time.Second)

		require.True(t, directory.NeedsRelay(id))
	})
}

func TestHeartbeatsThatLoadDelaysNeedNoRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, delays := startPool(t)
		for index := range delays {
			delays[index].Store(int64(3 * time.Second))
		}
		time.Sleep(5 * time.Second)
		for range 100 {
			time.Sleep(silenceTick)
			require.False(t, directory.NeedsRelay(exnode.DepotSecret{0}.DepotID()))
		}
	})
}

func TestRelaysFollowTheHeartbeatIntervalUntilADirectHeartbeatArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService()
		directory := service.Directory
		require.NoError(t, directory.RecordRelay(newRelay(time.Minute)))
		require.False(t, directory.NeedsRelay(testID))
		time.Sleep(minHeartbeatInterval)
		require.True(t, directory.NeedsRelay(testID))

		sendHeartbeat(t, service, newRelay(time.Second).GetRequest()) // the relayed one has overtaken it

		require.False(t, directory.NeedsRelay(testID))
		require.True(t, directory.IsHeard(testID))
	})
}
