package depot

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// transfer tracks the progress of one request that moves data, and paces it.
type transfer struct {
	ctx            context.Context
	shaper         *trafficShaper
	byteCounter    prometheus.Counter
	isBackground   bool
	paceMutex      sync.Mutex // guards unpacedBytes
	unpacedBytes   int
	processedBytes atomic.Int64
	activity       atomic.Int32
	bandwidthClass bandwidthClass
}

// beginTransfer returns a transfer, which the caller must end.
func (s *trafficShaper) beginTransfer(ctx context.Context, isBackground bool, byteCounter prometheus.Counter) *transfer {
	if !isBackground {
		s.addUserTransfers(1)
	}
	t := &transfer{ctx: ctx, shaper: s, byteCounter: byteCounter, isBackground: isBackground}
	t.setActivity(depotclient.ActivityDisk)
	return t
}

// beginUrgentTransfer is beginTransfer for a manager's copy that does not yield to users.
func (s *trafficShaper) beginUrgentTransfer(ctx context.Context, byteCounter prometheus.Counter) *transfer {
	s.addUrgentTransfers(1)
	t := &transfer{ctx: ctx, shaper: s, byteCounter: byteCounter, bandwidthClass: classUrgent}
	t.setActivity(depotclient.ActivityDisk)
	return t
}

func (t *transfer) end() {
	if t.bandwidthClass == classUrgent {
		t.shaper.addUrgentTransfers(-1)
	} else if !t.isBackground {
		t.shaper.addUserTransfers(-1)
	}
}

func (t *transfer) setActivity(activity depotclient.Activity) { t.activity.Store(int32(activity)) }

// recordBytes records bytes that were moved, and blocks while the transfer must
// yield. It returns an error if the request has ended.
func (t *transfer) recordBytes(byteCount int) error {
	t.processedBytes.Add(int64(byteCount))
	t.byteCounter.Add(float64(byteCount))
	if !t.isBackground {
		t.shaper.recordUserBytes(byteCount)
		return t.ctx.Err()
	}
	t.paceMutex.Lock()
	defer t.paceMutex.Unlock()
	defer t.activity.Store(t.activity.Load())
	for t.unpacedBytes += byteCount; t.unpacedBytes >= chunk.Size; t.unpacedBytes -= chunk.Size {
		for start := time.Now(); !t.shaper.admitBackgroundChunk() && time.Since(start) < maxYieldTime; {
			t.setActivity(depotclient.ActivityThrottled)
			time.Sleep(yieldPollInterval)
		}
	}
	return t.ctx.Err()
}

// reportProgress calls send periodically, on another goroutine, until stop returns.
func (t *transfer) reportProgress(send func(*pb.DepotProgress)) (stop func()) {
	return wait.RunPeriodically(wire.ProgressInterval, func() {
		send(&pb.DepotProgress{ProcessedBytes: t.processedBytes.Load(), Activity: pb.DepotActivity(t.activity.Load())})
	})
}
