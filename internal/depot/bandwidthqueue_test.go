package depot

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestManagerLoadsOneBlockAheadOfTheBandwidthQueue(t *testing.T) {
	t.Parallel()
	authority := identitytest.NewAuthority(t)
	newDialer := func(role identity.Role) transport.Dialer {
		return transport.Dialer{Credentials: identitytest.Issue(t, authority, role, string(role), "site-01")}
	}
	server, err := Open(Config{
		Directory: t.TempDir(), Capacity: 1 << 20, MaxLease: time.Hour, MaxRate: 1e6,
		Dialer: newDialer(identity.RoleDepot), Revocations: &identity.Revocations{}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	serving.Go(func() { _ = server.Serve(ctx, listener) })
	client := depotclient.New(newDialer(identity.RoleManager))
	defer client.Close()
	depot := exnode.Depot{ID: server.GetStatus().ID, Site: "site-01", Address: listener.Addr().String()}
	key, block := exnode.NewManageKey(), make([]byte, exnode.BlockSize)
	stored := depotclient.StoreItem{Key: key.WriteKey(), Length: exnode.BlockSize, Body: bytes.NewReader(block)}
	_, err = client.Store(ctx, depotclient.StoreRequest{Target: depot, Items: []depotclient.StoreItem{stored}, StallTimeout: time.Minute})
	require.NoError(t, err)
	require.True(t, server.traffic.outbound.waiters.TryAcquire(1)) // so the queue never advances
	for range 4 {
		server.traffic.outbound.limiter.ReserveN(time.Now(), chunk.Size)
	}

	sample := depotclient.LoadItem{Key: key.ReadKey(), Length: exnode.BlockSize, Digest: exnode.ComputeDigest(block), BlockCount: 1}
	results, err := client.LoadInBackground(ctx, depot, []depotclient.LoadItem{sample}, func(int, int64, []byte) error { return nil })

	require.NoError(t, err)
	require.NoError(t, results[0].Err)
}
