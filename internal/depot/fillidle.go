package depot

import (
	"cmp"
	"context"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// withIdleTimeouts returns a context that ends with errNoBlock when an idle timeout of request passes. Sources
// that have sent a block are probably only busy, and giving up on them would waste what they have sent.
func withIdleTimeouts(parent context.Context, request *pb.FillRequest) (_ context.Context, reportBlock, stop func()) {
	firstTimeout := min(cmp.Or(time.Duration(request.IdleTimeoutNanos), peerIdleTimeout), peerIdleTimeout)
	laterTimeout := min(max(firstTimeout, time.Duration(request.StartedIdleTimeoutNanos)), peerIdleTimeout)
	parent, cancel := context.WithCancelCause(parent)
	firstTimer := wait.AfterRunning(firstTimeout, func() { cancel(errNoBlock) })
	ctx, resetLater, stopLater := wait.WithStallTimeout(parent, laterTimeout, errNoBlock)
	reportBlock = func() {
		firstTimer.Stop()
		resetLater()
	}
	return ctx, reportBlock, func() {
		firstTimer.Stop()
		stopLater()
		cancel(nil)
	}
}
