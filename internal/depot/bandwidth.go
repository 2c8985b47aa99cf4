package depot

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	// bandwidthBurst is how much unused time a limited depot may catch up on.
	bandwidthBurst = 50 * time.Millisecond
	// urgentWeight is how many blocks urgent repair moves for each block of all other requests, while both wait.
	urgentWeight = 3
)

// bandwidthClass selects the queue in which a request waits for a bandwidthLimit.
type bandwidthClass int

const (
	classNormal bandwidthClass = iota
	classUrgent                // a manager's copy that does not yield to users
	classSample                // waits only for the requests that have already reserved tokens
)

// bandwidthLimit holds one direction of a depot's data to the lender's rate. It does not apply to control
// requests and progress reports, so renewal never waits behind data. The zero value is no limit.
type bandwidthLimit struct {
	limiter *rate.Limiter
	// waiters lets one request at a time reserve tokens. The limiter does not return those of a cancelled
	// reservation that others have followed, so requests that are replaced would use up the whole rate.
	waiters *semaphore.Weighted
	// urgentWaiters replaces waiters for classUrgent, and admits urgentWeight requests.
	urgentWaiters *semaphore.Weighted
	class         bandwidthClass // of this copy of the limit
	usage         *bandwidthUsage
}

// bandwidthUsage measures one direction of a depot's data, with or without a limit.
type bandwidthUsage struct {
	byteCount atomic.Int64
	waits     statistics.BusyTimer
}

func newBandwidthLimit(bytesPerSecond int64) bandwidthLimit {
	if bytesPerSecond <= 0 {
		return bandwidthLimit{usage: &bandwidthUsage{}}
	}
	burstBytes := max(int(float64(bytesPerSecond)*bandwidthBurst.Seconds()), chunk.Size)
	return bandwidthLimit{
		limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes),
		waiters: semaphore.NewWeighted(1), urgentWaiters: semaphore.NewWeighted(urgentWeight), usage: &bandwidthUsage{},
	}
}

func (l bandwidthLimit) isSet() bool { return l.limiter != nil }

// waitForBytes blocks until byteCount bytes fit the rate, and calls onWait first if they do not fit now.
func (l bandwidthLimit) waitForBytes(ctx context.Context, byteCount int, onWait func()) error {
	if l.usage != nil {
		l.usage.byteCount.Add(int64(byteCount))
	}
	for ; l.isSet() && byteCount > 0; byteCount -= exnode.BlockSize {
		if count := min(byteCount, exnode.BlockSize); !l.limiter.AllowN(time.Now(), count) {
			onWait()
			if err := l.waitInOrder(ctx, count); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l bandwidthLimit) waitInOrder(ctx context.Context, byteCount int) error {
	l.usage.waits.AddOperations(1)
	defer l.usage.waits.AddOperations(-1)
	waiters := l.waiters
	if l.class == classUrgent {
		waiters = l.urgentWaiters
	}
	if l.class != classSample {
		if err := waiters.Acquire(ctx, 1); err != nil {
			return err
		}
		defer waiters.Release(1)
	}
	return l.limiter.WaitN(ctx, byteCount)
}

// recordReceived is recordBytes for bytes that came from the network.
func (t *transfer) recordReceived(byteCount int) error {
	if err := t.recordBytes(byteCount); err != nil {
		return err
	}
	return t.waitForBandwidth(t.shaper.inbound, byteCount)
}

// recordSent is recordBytes for bytes that go to the network.
func (t *transfer) recordSent(byteCount int) error {
	if err := t.waitForBandwidth(t.shaper.outbound, byteCount); err != nil {
		return err
	}
	return t.recordBytes(byteCount)
}

// waitForBandwidth reports the wait as throttling, which the peer does not take for a stall.
func (t *transfer) waitForBandwidth(limit bandwidthLimit, byteCount int) error {
	defer t.activity.Store(t.activity.Load())
	limit.class = t.getBandwidthClass()
	return limit.waitForBytes(t.ctx, byteCount, func() { t.setActivity(depotclient.ActivityThrottled) })
}
