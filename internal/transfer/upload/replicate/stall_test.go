package replicate

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// hungSyncClient has the depots of its own site receive each transfer and keep reporting, but never finish it.
type hungSyncClient struct{ fakeClient }

func (c hungSyncClient) Fill(ctx context.Context, request depotclient.FillRequest) ([]depotclient.FillResult, error) {
	results, err := c.fakeClient.Fill(ctx, request)
	if err != nil || request.Target.Site != c.site {
		return results, err
	}
	for sleep(ctx, wire.ProgressInterval) == nil {
		request.OnProgress(request.Items[0].Length)
	}
	return nil, ctx.Err()
}

func (c hungSyncClient) Store(ctx context.Context, request depotclient.StoreRequest) ([]depotclient.StoreResult, error) {
	results, err := c.fakeClient.Store(ctx, request)
	if err != nil || request.Target.Site != c.site {
		return results, err
	}
	for sleep(ctx, wire.ProgressInterval) == nil {
		request.OnProgress(&pb.DepotProgress{ProcessedBytes: request.Items[0].Length})
	}
	results[0].Err = depotclient.ErrUnknown
	return results, ctx.Err()
}

func TestDepotWithHungSyncsIsReplacedWithinTheTimeout(t *testing.T) {
	for _, test := range []struct{ depotsPerSite, size int }{{1, 3 << 20}, {8, 3 << 20}, {8, 8 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(6, test.depotsPerSite)
			scheduler := depots.startScheduler(t)
			scheduler.update(func() { scheduler.config.Depots = hungSyncClient{fakeClient{depots, host{"site-0", "client"}}} })
			require.Less(t, depots.mustRunJob(t, scheduler, newRandomJob(1, int64(test.size))), testTimeout/2, "%+v", test)
		})
	}
}

// slowDiskClient has the depots of its own site receive each store, and then keep it in their disks' queues.
type slowDiskClient struct{ fakeClient }

func (c slowDiskClient) Store(ctx context.Context, request depotclient.StoreRequest) ([]depotclient.StoreResult, error) {
	results, err := c.fakeClient.Store(ctx, request)
	if err != nil || request.Target.Site != c.site {
		return results, err
	}
	for sleep(ctx, wire.ProgressInterval) == nil {
		request.OnLoad(&pb.DepotLoad{FreeBytes: 1 << 40, UnsealedBytes: request.Items[0].Length, DiskRate: 10e3, Saturated: true})
		request.OnProgress(&pb.DepotProgress{ProcessedBytes: MaxBatchBytes, Activity: depotclient.ActivityQueued, IsDiskQueue: true})
		depotclient.ReportQueued(ctx)
	}
	results[0].Err = depotclient.ErrUnknown
	return results, ctx.Err()
}

func TestStoreLeavesTheQueueOfASlowDiskAtTheWritersSite(t *testing.T) {
	for _, size := range []int64{1000, 100 << 10, 3 << 20} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(5, 3)
			scheduler := depots.startScheduler(t)
			scheduler.update(func() { scheduler.config.Depots = slowDiskClient{fakeClient{depots, host{"site-0", "client"}}} })
			require.Less(t, depots.mustRunJob(t, scheduler, newRandomJob(1, size)), testTimeout/2, "size %d", size)
		})
	}
}

// stalledWriteClient never answers the first write of the range at offset. With isDelivered, the depot gets it all the same.
type stalledWriteClient struct {
	fakeClient
	offset      int64
	isDelivered bool
	hasStalled  *atomic.Bool
}

func (c stalledWriteClient) Write(ctx context.Context, request depotclient.WriteRequest) error {
	switch {
	case request.Offset != c.offset:
	case !c.hasStalled.Swap(true):
		if c.isDelivered {
			_ = c.fakeClient.Write(ctx, request)
		}
		return sleep(ctx, paused.silence)
	case c.isDelivered:
		return depotclient.ErrAbsent // a complete fill takes no write
	}
	return c.fakeClient.Write(ctx, request)
}

func TestStalledRangeIsRepeatedAloneAtTheSameDepot(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const length = 8 << 20
			depots := newFakeDepots(3, 1)
			for _, candidate := range depots.candidates {
				depots.disks[candidate.ID] = &fakeDisk{rate: length / 2}
			}
			scheduler := depots.startScheduler(t)
			client := stalledWriteClient{fakeClient{depots, host{"site-0", "client"}}, 0, isDelivered, &atomic.Bool{}}
			scheduler.update(func() { scheduler.config.Depots = client })
			require.Less(t, depots.mustRunJob(t, scheduler, newRandomJob(1, length)), 5*time.Second)
			require.LessOrEqual(t, depots.sentBytes.Load(), int64(length), "delivered: %v", isDelivered)
		})
	}
}
