package managerclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// A call is reported after failedNoticeDelay if every manager has failed it, and after slowNoticeDelay in any case.
	failedNoticeDelay, slowNoticeDelay = time.Second, 3 * time.Second
	// noticeInterval is the least time between two reports of one client.
	noticeInterval = 30 * time.Second
)

type waitHandlerKey struct{}

// WithWaitHandler returns a context under which a call that has to wait for a manager calls
// onWait with the reason. Calls that wait together share one report. onWait must not block.
func WithWaitHandler(ctx context.Context, onWait func(reason error)) context.Context {
	return context.WithValue(ctx, waitHandlerKey{}, onWait)
}

func (c *Client) reportWait(ctx context.Context, reason error) {
	onWait, hasHandler := ctx.Value(waitHandlerKey{}).(func(error))
	previous := c.reportedAt.Load()
	if hasHandler && (previous == nil || time.Since(*previous) >= noticeInterval) && c.reportedAt.CompareAndSwap(previous, new(time.Now())) {
		onWait(reason)
	}
}

// failureLog keeps the most informative failure of one call, and reports it once the call has waited for long.
type failureLog struct {
	startedAt  time.Time
	cause      atomic.Pointer[error]
	reportWait func()
	stop       func() bool
}

func (c *Client) startFailureLog(ctx context.Context, serverTime time.Duration) *failureLog {
	log := &failureLog{startedAt: time.Now()}
	log.cause.Store(new(errors.New("no reply")))
	log.reportWait = func() { c.reportWait(ctx, log.getCause()) }
	log.stop = time.AfterFunc(slowNoticeDelay+serverTime, log.reportWait).Stop
	return log
}

func (l *failureLog) getCause() error { return *l.cause.Load() }

func (l *failureLog) recordFailure(err error, hasTriedAllManagers bool) {
	// A manager's own reason says more than the failure to reach another, which may be long retired.
	if isReply(err) || !isReply(l.getCause()) {
		l.cause.Store(&err)
	}
	if hasTriedAllManagers && time.Since(l.startedAt) >= failedNoticeDelay {
		l.reportWait()
	}
}
