package reconcile

import "time"

// Work in flight is measured in cost: an extent's length, limited to the range
// below. One batch, which is one TCP stream, holds up to streamCost.
const (
	minCopyCost = 4 << 10
	streamCost  = 2 << 20

	minWindow = 4 * streamCost
	maxWindow = 64 * streamCost // at 80 ms, about 40 streams fill 10 Gbit/s
)

// A stream that is slower than this, after its set-up, shares a saturated link.
const (
	streamSetupTime         = 2 * time.Second
	minStreamBytesPerSecond = 12 << 20
)

func getCopyCost(length int64) int64 { return min(max(length, minCopyCost), streamCost) }

// window limits the copies in flight on one link, whose capacity is unknown.
// Too few leave a fast link idle. Too many overflow a slow link's queue, and
// tie work to it that another link could have finished.
type window struct {
	inFlight, limit int64 // in cost
}

// finishBatch releases a batch, and adapts the limit to how long it took.
func (w *window) finishBatch(cost, byteCount int64, duration time.Duration) {
	if (duration - streamSetupTime).Seconds() > float64(byteCount)/minStreamBytesPerSecond {
		w.limit = max(w.limit-cost/2, minWindow)
	} else if 2*w.inFlight >= w.limit {
		w.limit = min(w.limit+cost/2, maxWindow)
	}
	w.inFlight -= cost
}
