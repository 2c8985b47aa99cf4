// Package wait has the delays, timeouts and wake-ups that background loops and retries share.
package wait

import (
	"context"
	"sync"
	"time"
)

// Sleep blocks until duration has passed or ctx has ended. It returns ctx's cause, or nil if ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// ComputeBackoff returns base doubled exponent times, up to limit.
func ComputeBackoff(base time.Duration, exponent int, limit time.Duration) time.Duration {
	if base > limit>>exponent {
		return limit
	}
	return base << exponent
}

// WithStallTimeout returns a context that is cancelled with cause once the process has run
// for timeout without a call of reportProgress. The caller must call stop.
func WithStallTimeout(parent context.Context, timeout time.Duration, cause error) (ctx context.Context, reportProgress, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := AfterRunning(timeout, func() { cancel(cause) })
	return ctx, timer.Reset, func() {
		timer.Stop()
		cancel(nil)
	}
}

// RunPeriodically calls onTick after each interval, one call at a time, until stop returns. onTick must
// not call stop. Unlike a loop over a ticker, it starts no goroutine for work that ends within interval.
func RunPeriodically(interval time.Duration, onTick func()) (stop func()) {
	return RunAligned(time.Now(), interval, onTick)
}

// GetAlignedDelay returns the time until a multiple of interval after origin, which is between half an interval and one and a half.
// Timers with the same origin fire together. Waking an idle process costs far more than what most ticks do.
func GetAlignedDelay(origin time.Time, interval time.Duration) time.Duration {
	return interval + interval/2 - (time.Since(origin)+interval/2)%interval
}

// RunAligned is RunPeriodically with the delays of GetAlignedDelay.
func RunAligned(origin time.Time, interval time.Duration, onTick func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	var isStopped bool
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(GetAlignedDelay(origin, interval), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !isStopped {
			timer.Reset(GetAlignedDelay(origin, interval))
			onTick()
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}

// Notify signals a channel of capacity one without blocking. Signals that have not been received coalesce.
func Notify(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
