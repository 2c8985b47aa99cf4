package managerclient

import (
	"context"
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

// IsCalling reports whether a call is in progress, other than one under [WithServerTime].
func (c *Client) IsCalling() bool { return c.callCount.Load() > 0 }
