package hints

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

type countingConnector struct {
	storeCount, loadCount atomic.Int64
	storeCountsByDepot    sync.Map
}

func (c *countingConnector) ConnectForStores(_ context.Context, depot exnode.Depot, connectionCount int) {
	c.storeCount.Add(int64(connectionCount))
	c.storeCountsByDepot.Store(depot, connectionCount)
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

func TestUploadConnectsMostlyToTheDepotsThatPlacementChooses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const siteCount, depotCount = 6, 12
		var connector countingConnector
		warmer := newTestWarmer(t, &connector, DepotHistory{})
		var candidates []placement.Candidate
		for index := range depotCount {
			depot := exnode.Depot{ID: exnode.DepotID{byte(index)}, Site: exnode.Site(fmt.Sprint("site-", index%siteCount)), Address: fmt.Sprintf("depot-%d.invalid:1", index)}
			warmer.RecordDepots([]exnode.Depot{depot}, false)
			candidates = append(candidates, placement.Candidate{Depot: depot, CapacityBytes: 1 << 40, FreeBytes: 1 << 39})
		}
		warmer.PrepareUpload(1 << 30)
		synctest.Wait()

		pool := placement.NewPool(candidates, nil)
		pool.OrderDepots(time.Now())
		for _, candidate := range candidates[:siteCount] {
			target, err := pool.ChooseTarget(time.Now(), placement.TargetRequest{Request: placement.Request{Count: 1, Length: 1 << 20, WriterSite: candidate.Site}})
			require.NoError(t, err)
			connectionCount, _ := connector.storeCountsByDepot.Load(target.Depot)
			require.Equal(t, 1+(maxWarmConnections-depotCount)/siteCount, connectionCount)
		}
	})
}
