package hints

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
)

type countingConnector struct{ storeCount, loadCount atomic.Int64 }

func (c *countingConnector) ConnectForStores(_ context.Context, _ exnode.Depot, connectionCount int) {
	c.storeCount.Add(int64(connectionCount))
}

func (c *countingConnector) ConnectForLoads(_ context.Context, _ exnode.Depot, connectionCount int) {
	c.loadCount.Add(int64(connectionCount))
}

func newTestWarmer(t *testing.T, connector Connector, history DepotHistory) *Warmer {
	measureRoundTrip := func(context.Context, string) (time.Duration, error) { return 80 * time.Millisecond, nil }
	return NewWarmer(t.Context(), connector, link.NewNetwork(t.Context(), link.Config{MeasureRoundTrip: measureRoundTrip}), 1000, history)
}

func TestNextProcessConnectsByTheSizeOfThePoolAndOfTheTransfer(t *testing.T) {
	for name, test := range map[string]struct {
		depotCount          int
		byteCount           int64
		age                 time.Duration
		expectedConnections int64
		isPathMeasured      bool
	}{
		"small transfer": {depotCount: 12, byteCount: 1000, expectedConnections: 12, isPathMeasured: true},
		"large transfer": {depotCount: 12, byteCount: 1 << 40, expectedConnections: maxWarmConnections, isPathMeasured: true},
		"large pool":     {depotCount: 1000, byteCount: 1 << 40, isPathMeasured: true},
		"old history":    {depotCount: 12, byteCount: 1 << 40, age: depotRetention},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first := newTestWarmer(t, nil, DepotHistory{})
				for index := range test.depotCount {
					first.RecordDepots([]exnode.Depot{{ID: exnode.DepotID{byte(index), byte(index >> 8)}, Address: fmt.Sprintf("depot-%d.invalid:1", index)}}, false)
				}
				first.RecordDownload(test.byteCount)
				history, _ := first.GetHistory()
				require.LessOrEqual(t, len(history.Seen), maxWarmDepots+1)
				time.Sleep(test.age)

				var connector countingConnector
				next := newTestWarmer(t, &connector, history)
				for range 2 {
					next.PrepareUpload(test.byteCount)
					next.PrepareDownload()
				}
				synctest.Wait()
				require.Equal(t, test.expectedConnections, connector.storeCount.Load())
				require.Equal(t, test.expectedConnections, connector.loadCount.Load())
				_, isDistant := next.GetHistory()
				require.Equal(t, test.isPathMeasured, isDistant)
			})
		})
	}
}
