package session

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	baseRetryInterval = 100 * time.Millisecond
	maxRetryInterval  = time.Second
)

// RetryWhileRefused repeats attempt until it is not refused or the timeout has passed.
// onWait, if set, receives the first refusal.
func (c Cluster) RetryWhileRefused(ctx context.Context, onWait func(error), attempt func() error) error {
	var stall stallClock
	for retryCount := 0; ; retryCount++ {
		err := attempt()
		stall.recordAttempt(2 * maxRetryInterval)
		switch {
		case !isRefusal(err) || transport.IsPermanentRefusal(err):
			return err
		case stall.elapsed >= c.Timeout:
			return fmt.Errorf("upload refused after waiting %v: %w", c.Timeout, err)
		case retryCount == 0 && onWait != nil:
			onWait(err)
		}
		interval := wait.ComputeBackoff(baseRetryInterval, retryCount, maxRetryInterval)
		if err := wait.Sleep(ctx, min(interval, c.Timeout-stall.elapsed)); err != nil {
			return err
		}
	}
}

func isRefusal(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }

// stallClock measures how long a retry loop has gone without progress. It leaves out the time for which the
// process was suspended, or one attempt waited for the managers: that outage has a timeout of its own.
type stallClock struct {
	elapsed     time.Duration
	attemptedAt time.Time
}

// recordAttempt adds the time since the previous attempt, up to the limit that such a round normally takes.
func (c *stallClock) recordAttempt(limit time.Duration) {
	if !c.attemptedAt.IsZero() {
		c.elapsed += min(time.Since(c.attemptedAt), limit)
	}
	c.attemptedAt = time.Now()
}
