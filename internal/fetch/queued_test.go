package fetch

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// queueingLoader keeps the loads from depots waiting until admitAt.
type queueingLoader struct {
	Loader
	depots  []exnode.Depot
	admitAt time.Time
}

func (l queueingLoader) Load(
	ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc,
) ([]depotclient.LoadResult, error) {
	for slices.Contains(l.depots, depot) && time.Now().Before(l.admitAt) {
		if depotclient.ReportQueued(ctx); wait.Sleep(ctx, wire.QueueReportInterval) != nil {
			return []depotclient.LoadResult{{Err: context.Cause(ctx)}}, context.Cause(ctx)
		}
	}
	return l.Loader.Load(ctx, depot, items, deliver)
}

func TestQueuedReadWaitsBeyondItsTimeoutUnlessAReplicaIsIdle(t *testing.T) {
	const queueTime = 20 * testTimeout
	for busyCount, expected := range map[int]time.Duration{2: 0, 3: queueTime} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			startedAt := time.Now()
			requested := &Range{Extent: f.StoreExtent(0, f.data[:100], f.Depots[:3]...), Buffer: make([]byte, 100)}
			loader := queueingLoader{f.Network, f.Depots[:busyCount], startedAt.Add(queueTime)}
			network := f.NewLinkNetwork(t.Context(), f.Depots[0].Site)

			fetcher := New(Config{Loader: loader, Timeout: testTimeout, Site: f.Depots[0].Site, Network: network})
			fetcher.Fetch(t.Context(), []*Range{requested})

			require.NoError(t, requested.Err)
			require.Equal(t, f.data[:100], requested.Buffer)
			require.InDelta(t, expected.Seconds(), time.Since(startedAt).Seconds(), 1)
		})
	}
}
