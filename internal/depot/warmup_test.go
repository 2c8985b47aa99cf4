package depot_test

import (
	"bytes"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestRequestsUseTheConnectionsOpenedInAdvance(t *testing.T) {
	f := newFixture(t, 1)
	target := f.depots[0].Depot
	f.client.ConnectForStores(t.Context(), target, 1)
	f.client.ConnectForLoads(t.Context(), target, 1)

	var dialCount atomic.Int32
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectStart: func(string, string) { dialCount.Add(1) }})
	item := depotclient.StoreItem{Key: exnode.ManageKey{1}.WriteKey(), Length: smallLength, Body: bytes.NewReader(make([]byte, smallLength))}
	results, err := f.client.Store(ctx, depotclient.StoreRequest{Target: target, Items: []depotclient.StoreItem{item}, StallTimeout: longTimeout})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.NoError(t, f.client.Ping(ctx, target))
	require.Zero(t, dialCount.Load())

	f.client.Close()
	require.NoError(t, f.client.Ping(ctx, target))
	require.NotZero(t, dialCount.Load())
}
