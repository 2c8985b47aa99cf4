package depot

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// limitLink leaves users a quarter of the link of site-01, for an hour.
func limitLink(server *Server, isInbound bool) {
	link := &pb.SiteLink{Site: "site-01", Inbound: isInbound}
	server.SetLinkLimits([]*pb.LinkLimit{{Link: link, TransferCount: 0.25, ValidityNanos: int64(time.Hour)}})
}

func newUnopenedServer() *Server {
	credentials := &identity.Credentials{Identity: identity.Identity{Site: "site-01"}}
	return &Server{config: Config{Dialer: transport.Dialer{Credentials: credentials}}}
}

// timeUploads returns how long a user at site needs for 100 uploads, each of which keeps the link busy for a second.
func timeUploads(t *testing.T, server *Server, site exnode.Site) time.Duration {
	ctx, startedAt := transport.WithPeer(t.Context(), identity.Identity{Role: identity.RoleUser, Site: site}), time.Now()
	for range 100 {
		waitForSlot := server.beginUpload(ctx)
		time.Sleep(time.Second)
		waitForSlot(func() {})
	}
	return time.Since(startedAt)
}

func TestUploadsYieldToAnUrgentRepairThatReceivesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newUnopenedServer()
		limitLink(server, false)
		require.Equal(t, 100*time.Second, timeUploads(t, server, "site-02"), "repair needs only the other direction")
		require.Empty(t, server.ListUsedLinks())

		limitLink(server, true)
		require.Equal(t, 100*time.Second, timeUploads(t, server, "site-01"), "these uploads do not cross the link")
		require.InDelta(t, 400, timeUploads(t, server, "site-02").Seconds(), 4)
		require.Len(t, server.ListUsedLinks(), 1)

		time.Sleep(time.Hour)
		require.Equal(t, 100*time.Second, timeUploads(t, server, "site-02"), "the limit has expired")
	})
}

func TestRunningCopyStopsYieldingOnceRepairIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, counter := newUnopenedServer(), prometheus.NewCounter(prometheus.CounterOpts{})
		user, repair := server.traffic.beginTransfer(t.Context(), false, counter), server.traffic.beginTransfer(t.Context(), true, counter)
		repair.markAsCopy(siteLink{"site-01", true})
		timeChunk := func() time.Duration {
			startedAt := time.Now()
			require.NoError(t, user.recordReceived(1))
			require.NoError(t, repair.recordReceived(chunk.Size))
			return time.Since(startedAt)
		}

		require.Positive(t, timeChunk())
		limitLink(server, true)
		require.Zero(t, timeChunk())
	})
}

func TestQueuedLoadIsToldSoAndServedInTheEnd(t *testing.T) {
	for name, waitingCount := range map[string]int64{"room in the queue": 0, "full queue": maxRequestCount} {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, 1)
			limitLink(f.server, false)
			queue := f.server.traffic.links.findQueue("site-01", "site-02")
			queue.MaxUseTime = time.Hour
			release, err := queue.Acquire(f.ctx, time.Hour, func() {})
			require.NoError(t, err)
			f.server.traffic.links.waitingCount.Add(waitingCount)
			credentials := identitytest.Issue(t, f.authority, identity.RoleDepot, "remote", "site-02")
			client := depotclient.New(transport.Dialer{Credentials: credentials})
			defer client.Close()
			items := []depotclient.LoadItem{
				{Key: f.replica.ReadKey, Length: exnode.BlockSize, Digest: exnode.ComputeDigest(f.data), BlockCount: 1},
			}
			load := func(ctx context.Context) {
				results, err := client.Load(ctx, f.replica.Depot, items, func(int, int64, []byte) error { return nil })
				require.NoError(t, err)
				require.NoError(t, results[0].Err)
			}

			load(f.ctx) // like a depot of an earlier release, which would take a wait for a failure
			isReported := make(chan struct{})
			load(depotclient.WithQueueHandler(f.ctx, sync.OnceFunc(func() {
				close(isReported)
				f.server.traffic.links.waitingCount.Add(-waitingCount)
				queue.SetLimit(0)
				release(0)
			})))

			select {
			case <-isReported:
			default:
				t.Error("the load has not waited")
			}
		})
	}
}
