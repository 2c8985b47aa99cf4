package depot

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// minReportedDiskWait is the shortest wait in the disk's queue that a progress report shows. Any busy disk causes shorter ones.
const minReportedDiskWait = time.Second

// transfer tracks the progress of one request that moves data, and paces it.
type transfer struct {
	ctx            context.Context
	shaper         *trafficShaper
	byteCounter    prometheus.Counter
	isBackground   bool
	paceLock       chan struct{} // guards unpacedBytes, and is held while the transfer yields
	unpacedBytes   int
	processedBytes atomic.Int64
	activity       atomic.Int32
	bandwidthClass bandwidthClass
	copyLink       siteLink                  // see markAsCopy
	queuedAt       atomic.Pointer[time.Time] // of the last report that it waits in the disk's queue
}

// beginTransfer returns a transfer, which the caller must end.
func (s *trafficShaper) beginTransfer(ctx context.Context, isBackground bool, byteCounter prometheus.Counter) *transfer {
	if !isBackground {
		s.addUserTransfers(1)
	}
	t := &transfer{ctx: ctx, shaper: s, byteCounter: byteCounter, isBackground: isBackground, paceLock: make(chan struct{}, 1)}
	t.setActivity(depotclient.ActivityDisk)
	return t
}

// markAsCopy makes t a part of a manager's copy across link. One that is not in the background is urgent: it is for a last replica.
func (t *transfer) markAsCopy(link siteLink) {
	if t.copyLink = link; !t.isBackground {
		t.bandwidthClass = classUrgent
	}
}

// getBandwidthClass makes a background copy urgent for as long as repair is late on its link.
func (t *transfer) getBandwidthClass() bandwidthClass {
	if t.copyLink != (siteLink{}) && t.shaper.links.isLimited(t.copyLink) {
		return classUrgent
	}
	return t.bandwidthClass
}

// newDiskRequester describes t to the disk's queue. The depots of a site count as one user, since they act for users whom they do not name.
func (t *transfer) newDiskRequester() diskqueue.Requester {
	peer := transport.GetPeer(t.ctx)
	requester := diskqueue.Requester{Context: t.ctx, User: peer.Name, OnWait: func(elapsed time.Duration) {
		if elapsed >= minReportedDiskWait {
			t.queuedAt.Store(new(time.Now()))
		}
	}}
	if peer.Role == identity.RoleDepot {
		requester.User = "site " + string(peer.Site)
	}
	if t.getBandwidthClass() == classUrgent {
		requester.Class = diskqueue.ClassUrgent
	} else if t.isBackground && t.bandwidthClass != classSample {
		requester.Class = diskqueue.ClassBackground
	}
	return requester
}

// getActivity replaces a wait for the disk by a wait in its queue, which callers count as progress.
func (t *transfer) getActivity() depotclient.Activity {
	activity, queuedAt := depotclient.Activity(t.activity.Load()), t.queuedAt.Load()
	if activity == depotclient.ActivityDisk && queuedAt != nil && time.Since(*queuedAt) < wire.QueueReportInterval {
		return depotclient.ActivityQueued
	}
	return activity
}

func (t *transfer) end() {
	if !t.isBackground {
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
	if t.getBandwidthClass() == classUrgent {
		return t.ctx.Err()
	}
	t.paceLock <- struct{}{}
	defer func() { <-t.paceLock }()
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
	return wait.RunAligned(t.shaper.startedAt, wire.ProgressInterval, func() {
		activity := t.getActivity()
		isDiskQueue := activity == depotclient.ActivityQueued && depotclient.Activity(t.activity.Load()) == depotclient.ActivityDisk
		send(&pb.DepotProgress{ProcessedBytes: t.processedBytes.Load(), Activity: activity, IsDiskQueue: isDiskQueue})
	})
}
