package depotclient

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// DefaultStallTimeout applies to a request that sets no stall timeout.
	DefaultStallTimeout = 5 * time.Second
	// minStallTimeout tolerates progress reports that arrive slightly late.
	minStallTimeout = 3 * wire.ProgressInterval
	// diskTimeoutFactor multiplies the stall timeout for a depot that is alive
	// and waiting for its disk, since an fsync under load can take seconds.
	diskTimeoutFactor = 10
)

// watchdog decides from a depot's progress reports whether it has stalled.
// It counts ticks instead of reading a clock, so time during which this process
// was paused or not scheduled is not charged to the depot.
type watchdog struct {
	timeout      time.Duration
	waitsForDisk bool // see CallOptions

	mutex          sync.Mutex
	isSuspended    bool
	sentBytes      int64
	processedBytes int64
	activity       pb.DepotActivity
	sinceReport    time.Duration
	sinceChange    time.Duration // of processedBytes or activity
}

func newWatchdog(stallTimeout time.Duration) *watchdog {
	return &watchdog{timeout: max(cmp.Or(stallTimeout, DefaultStallTimeout), minStallTimeout)}
}

// watchContext returns a context that is cancelled, with ErrStalled as its cause, when the depot stalls.
// The caller must call the cancel function, even if ctx ends first. origin aligns the ticks.
func (w *watchdog) watchContext(ctx context.Context, origin time.Time) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := wait.RunAligned(origin, wire.ProgressInterval, func() {
		if err := w.advanceTime(wire.ProgressInterval); err != nil {
			cancel(err)
		}
	})
	return ctx, func(cause error) {
		cancel(cause)
		stop()
	}
}

// suspendUntilSent stops the watchdog's time until recordSent. A depot that has no request yet owes no reports.
func (w *watchdog) suspendUntilSent() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isSuspended, w.sinceReport = true, 0
}

func (w *watchdog) recordSent(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sentBytes, w.isSuspended = w.sentBytes+int64(byteCount), false
}

// recordMessage notes a message from the depot. progress is nil if it carried none.
func (w *watchdog) recordMessage(progress *pb.DepotProgress) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sinceReport = 0
	if progress != nil && (progress.ProcessedBytes != w.processedBytes || progress.Activity != w.activity) {
		w.processedBytes, w.activity, w.sinceChange = progress.ProcessedBytes, progress.Activity, 0
	}
}

// advanceTime adds elapsed time and returns an error if the depot has stalled. A
// depot that waits for the target of its copy has not: it runs a watchdog of its own.
func (w *watchdog) advanceTime(elapsed time.Duration) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isSuspended {
		return nil
	}
	w.sinceReport += elapsed
	w.sinceChange += elapsed
	switch {
	case w.sinceReport > w.timeout:
		return fmt.Errorf("%w: no response for %v", ErrStalled, w.timeout)
	case w.activity == ActivityReceiving && w.processedBytes >= w.sentBytes:
		w.sinceChange = 0 // the depot is waiting for this process
	case w.activity == ActivityReceiving && w.sinceChange > w.timeout:
		return fmt.Errorf("%w: no bytes delivered for %v", ErrStalled, w.timeout)
	case w.activity == ActivityDisk && !w.waitsForDisk && w.sinceChange/diskTimeoutFactor > w.timeout:
		return fmt.Errorf("%w: blocked on disk I/O for %v", ErrStalled, w.sinceChange)
	}
	return nil
}
