// Package wait has the delays, timeouts and wake-ups that background loops and retries share.
package wait

import (
	"context"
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

// WithStallTimeout returns a context that is cancelled with cause once timeout
// passes without a call of reportProgress. The caller must call stop.
func WithStallTimeout(parent context.Context, timeout time.Duration, cause error) (ctx context.Context, reportProgress, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(cause) })
	return ctx, func() { timer.Reset(timeout) }, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Notify signals a channel of capacity one without blocking. Signals that have not been received coalesce.
func Notify(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
