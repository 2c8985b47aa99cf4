// Package validity limits the time in which a request may enter the catalog's log, so that a change
// which its caller has given up cannot take effect after a later one. It needs no synchronized clocks.
//
// A request states a period. The manager counts it from a time that certainly precedes the sending: the acceptance of the
// connection, or the caller's lower bound on the manager's clock. The period has therefore ended at the manager once it
// has ended at the caller. A caller that waits longer renews it, and the request keeps its position in the manager's queues.
package validity

import (
	"context"
	"sync"
	"time"
)

const (
	// RenewalPath accepts a request without a body, whose requestHeader extends the period of a request in progress.
	RenewalPath = "/validity"

	// requestHeader has a random ID, the period, a clock's ID, and a lower bound on that clock. Times are in nanoseconds.
	requestHeader, requestFormat = "Depotfs-Validity", "%s %d %d %d"
	// clockHeader has, in a response, the ID of the manager's clock and its reading. The ID changes with each start.
	clockHeader, clockFormat = "Depotfs-Clock", "%d %d"
)

// Window is the validity of one request at its manager.
type Window struct {
	mutex    sync.Mutex
	deadline time.Time
	renewed  chan struct{}
}

type windowKey struct{}

// WithWindow returns a context whose commands are valid until deadline.
func WithWindow(ctx context.Context, deadline time.Time) (context.Context, *Window) {
	window := &Window{deadline: deadline, renewed: make(chan struct{})}
	return context.WithValue(ctx, windowKey{}, window), window
}

// GetDeadline returns the time from which no command of ctx may enter the log. It is zero if there is no limit.
func GetDeadline(ctx context.Context) time.Time {
	deadline, _ := watchDeadline(ctx)
	return deadline
}

func watchDeadline(ctx context.Context) (deadline time.Time, renewed <-chan struct{}) {
	window, hasWindow := ctx.Value(windowKey{}).(*Window)
	if !hasWindow {
		return time.Time{}, nil
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.deadline, window.renewed
}

// HasPassed reports whether a result of GetDeadline lies in the past.
func HasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

// WaitUntilValid returns once the deadline of ctx lies in the future, or with the error of ctx.
func WaitUntilValid(ctx context.Context) error {
	for deadline, renewed := watchDeadline(ctx); HasPassed(deadline); deadline, renewed = watchDeadline(ctx) {
		select {
		case <-renewed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Extend moves the deadline, unless it is later already.
func (w *Window) Extend(deadline time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if deadline.After(w.deadline) {
		close(w.renewed)
		w.deadline, w.renewed = deadline, make(chan struct{})
	}
}
