package directory

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const poolSiteCount, poolDepotCount = 10, 30

// startPool runs depots whose heartbeats reach the directory after the returned delays, which are zero at first.
func startPool(t *testing.T) (*Directory, *[poolDepotCount]atomic.Int64) {
	service, delays := newService(), new([poolDepotCount]atomic.Int64)
	go service.Directory.Run(t.Context())
	for index := range delays {
		request, secret := newRequest(), exnode.DepotSecret{byte(index)}
		request.DepotSecret = secret[:]
		ctx := transport.WithPeer(t.Context(), identity.Identity{Site: exnode.Site(fmt.Sprint("site-", index%poolSiteCount))})
		go func() {
			for wait.Sleep(ctx, time.Duration(delays[index].Load())) == nil {
				if response, _ := service.Heartbeat(ctx, request); response.GetCluster() != nil {
					request.ClusterDigest = response.GetCluster().GetDigest()
				}
			}
		}()
	}
	time.Sleep(5 * time.Second)
	return service.Directory, delays
}

func requireAllOnline(t *testing.T, directory *Directory, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(silenceTick) {
		require.Len(t, directory.ListOnline(), poolDepotCount)
	}
}

func TestManagerThatHearsEverySiteLateKeepsDepotsOnline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, delays := startPool(t)
		for index := range delays {
			delays[index].Store(int64(15*time.Second + time.Duration(index)*300*time.Millisecond))
		}
		requireAllOnline(t, directory, time.Minute)

		for index := range delays {
			delays[index].Store(0)
		}
		requireAllOnline(t, directory, time.Minute)
		for index := 0; index < poolDepotCount; index += poolSiteCount {
			delays[index].Store(int64(time.Hour))
		}
		time.Sleep(6 * time.Second)
		require.Len(t, directory.ListOnline(), poolDepotCount-poolDepotCount/poolSiteCount, "a lost site is still noticed in seconds")
	})
}

func TestDepotThatSlowsDownStaysOnline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, delays := startPool(t)
		for _, delay := range []time.Duration{2 * time.Second, 5 * time.Second, 7 * time.Second} {
			delays[0].Store(int64(delay))
			requireAllOnline(t, directory, 20*time.Second)
		}
	})
}

func TestTimeoutOfARequestFollowsTheDelayOfHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, delays := startPool(t)
		measureTimeout := func() time.Duration {
			startedAt := time.Now()
			ctx, cancel := directory.WithTimeout(t.Context(), time.Second)
			defer cancel()
			<-ctx.Done()
			require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
			return time.Since(startedAt)
		}
		require.Equal(t, time.Second, measureTimeout())
		for index := range delays {
			delays[index].Store(int64(time.Second))
		}
		time.Sleep(3 * time.Second)
		require.Greater(t, measureTimeout(), 3*time.Second)
	})
}
