package depot

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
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
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// limitedFixture is a depot with a bandwidth limit that holds one allocation.
type limitedFixture struct {
	t         *testing.T
	ctx       context.Context
	authority *identity.Authority
	server    *Server
	replica   exnode.Replica
	data      []byte
}

func newLimitedFixture(t *testing.T, blockCount int) *limitedFixture {
	t.Parallel()
	f := &limitedFixture{t: t, authority: identitytest.NewAuthority(t), data: make([]byte, blockCount*exnode.BlockSize)}
	var err error
	f.server, err = Open(Config{
		Directory: t.TempDir(), Capacity: 1 << 20, MaxLease: time.Hour, MaxRate: 1e6,
		Dialer: f.newDialer(identity.RoleDepot), Revocations: &identity.Revocations{}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(f.server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	serving.Go(func() { _ = f.server.Serve(ctx, listener) })
	key := exnode.NewManageKey()
	f.ctx, f.replica = ctx, exnode.Replica{Depot: exnode.Depot{ID: f.server.GetStatus().ID, Site: "site-01", Address: listener.Addr().String()}, ReadKey: key.ReadKey()}
	stored := depotclient.StoreItem{Key: key.WriteKey(), Length: int64(len(f.data)), Body: bytes.NewReader(f.data)}
	_, err = f.newClient(identity.RoleManager).Store(ctx, depotclient.StoreRequest{Target: f.replica.Depot, Items: []depotclient.StoreItem{stored}, StallTimeout: time.Minute})
	require.NoError(t, err)
	return f
}

func (f *limitedFixture) newDialer(role identity.Role) transport.Dialer {
	return transport.Dialer{Credentials: identitytest.Issue(f.t, f.authority, role, string(role), "site-01")}
}

func (f *limitedFixture) newClient(role identity.Role) *depotclient.Client {
	client := depotclient.New(f.newDialer(role))
	f.t.Cleanup(client.Close)
	return client
}

// blockQueue takes all tokens of limit, and keeps its normal queue from advancing.
func (f *limitedFixture) blockQueue(limit bandwidthLimit) {
	require.True(f.t, limit.waiters.TryAcquire(1))
	for range 4 {
		limit.limiter.ReserveN(time.Now(), chunk.Size)
	}
}

// requireUrgentCopy has the depot copy its allocation from itself.
func (f *limitedFixture) requireUrgentCopy() {
	results, err := f.newClient(identity.RoleManager).Fill(f.ctx, depotclient.FillRequest{
		Target: f.replica.Depot, IdleTimeout: time.Minute, CallOptions: depotclient.CallOptions{StallTimeout: time.Minute},
		Items: []depotclient.FillItem{{Key: exnode.NewManageKey().WriteKey(), Length: int64(len(f.data)), Digest: exnode.ComputeDigest(f.data), Sources: []exnode.Replica{f.replica}}},
	})
	require.NoError(f.t, err)
	require.NoError(f.t, results[0].Err)
}

func TestUrgentRepairIsStoredAheadOfTheBandwidthQueue(t *testing.T) {
	f := newLimitedFixture(t, 1)
	f.blockQueue(f.server.traffic.inbound)
	f.requireUrgentCopy()
}

func TestUrgentRepairIsLoadedAheadOfTheBandwidthQueue(t *testing.T) {
	f := newLimitedFixture(t, 1)
	f.blockQueue(f.server.traffic.outbound)
	f.requireUrgentCopy()
}

func TestUserCannotMarkALoadAsUrgent(t *testing.T) {
	f := newLimitedFixture(t, 1)
	require.True(t, f.server.traffic.outbound.urgentWaiters.TryAcquire(urgentWeight))
	for range 4 {
		f.server.traffic.outbound.limiter.ReserveN(time.Now(), chunk.Size)
	}
	item := depotclient.LoadItem{Key: f.replica.ReadKey, Length: exnode.BlockSize, Digest: exnode.ComputeDigest(f.data), BlockCount: 1}

	_, err := f.newClient(identity.RoleUser).LoadUrgently(f.ctx, f.replica.Depot, []depotclient.LoadItem{item}, func(int, int64, []byte) error { return nil })

	require.NoError(t, err)
}

func TestLimitedLoadSendsEachBlockBeforeItWaitsForTheNext(t *testing.T) {
	f := newLimitedFixture(t, 4)
	f.server.traffic.outbound.limiter.SetLimit(1)
	f.server.traffic.outbound.limiter.ReserveN(time.Now(), 2*exnode.BlockSize)
	item := depotclient.LoadItem{Key: f.replica.ReadKey, Length: int64(len(f.data)), Digest: exnode.ComputeDigest(f.data), BlockCount: 4}
	errDelivered := errors.New("a block was delivered")

	_, err := f.newClient(identity.RoleUser).Load(f.ctx, f.replica.Depot, []depotclient.LoadItem{item}, func(int, int64, []byte) error { return errDelivered })

	require.ErrorIs(t, err, errDelivered)
}

func TestUrgentRepairAndUsersDivideTheBandwidthLimit(t *testing.T) {
	const maxRate, duration = 6e6, time.Minute
	for _, test := range []struct {
		urgentCount, userCount int
		expectedUserShare      float64
	}{{urgentWeight, 100, 0.25}, {100, 1, 0.25}, {0, 100, 1}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			shaper, counter := &trafficShaper{outbound: newBandwidthLimit(maxRate)}, prometheus.NewCounter(prometheus.CounterOpts{})
			var urgentBytes, userBytes atomic.Int64
			var group sync.WaitGroup
			for range test.urgentCount {
				group.Go(func() {
					repair := shaper.beginTransfer(ctx, false, counter)
					for repair.markAsCopy(siteLink{site: "site-01"}); repair.recordSent(exnode.BlockSize) == nil; {
						urgentBytes.Add(exnode.BlockSize)
					}
				})
			}
			for range test.userCount {
				group.Go(func() {
					for user := shaper.beginTransfer(ctx, false, counter); user.recordSent(exnode.BlockSize) == nil; {
						userBytes.Add(exnode.BlockSize)
					}
				})
			}
			group.Wait()
			require.InEpsilon(t, test.expectedUserShare*maxRate, float64(userBytes.Load())/duration.Seconds(), 0.05)
			require.InEpsilon(t, maxRate, float64(urgentBytes.Load()+userBytes.Load())/duration.Seconds(), 0.05)
		})
	}
}
