package fetch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// faultyLoader answers a request for only one replica with an I/O error.
type faultyLoader struct {
	Loader
	faultyReplica exnode.Replica
}

func (l faultyLoader) Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	if len(items) == 1 && items[0].Key == l.faultyReplica.ReadKey {
		return []depotclient.LoadResult{{Err: depotclient.ErrIO}}, nil
	}
	return l.Loader.Load(ctx, depot, items, deliver)
}

func TestIOErrorOfOneReplicaLeavesItsDepotInUse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		faulty, readable := f.StoreExtent(0, []byte("a"), f.Depots[0]), f.StoreExtent(0, []byte("b"), f.Depots[0])
		fetcher := New(Config{Loader: faultyLoader{f.Network, faulty.Replicas[0]}, Timeout: testTimeout, Network: f.NewLinkNetwork(t.Context(), "")})
		ctx, first, second := StartOperation(t.Context()), &Range{Extent: faulty, Buffer: make([]byte, 1)}, &Range{Extent: readable, Buffer: make([]byte, 1)}
		fetcher.Fetch(ctx, []*Range{first})
		require.ErrorIs(t, first.Err, ErrMissing)
		fetcher.Fetch(ctx, []*Range{second})
		require.NoError(t, second.Err)
		require.Equal(t, "b", string(second.Buffer))
	})
}
