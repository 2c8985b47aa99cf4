package reconcile

import "time"

// A batch is one TCP stream. Its size is measured in cost: an extent's length, but at least minCopyCost.
const (
	minCopyCost  = 4 << 10
	minBatchCost = 1 << 20
	maxBatchCost = 4 << 20
)

const (
	minStreams = 6  // enough that some send while others wait for round trips
	maxStreams = 64 // at 80 ms, about 40 streams fill 10 Gbit/s
)

// A stream that is slower than this, after its set-up, shares a saturated link.
const (
	streamSetupTime         = 2 * time.Second
	minStreamBytesPerSecond = 12 << 20
)

func getCopyCost(length int64) int64 { return max(length, minCopyCost) }

// computeBatchLimit returns the cost up to which a batch is filled. Large batches
// spread their round trips over more bytes, but the last ones must be small to end together.
func computeBatchLimit(queuedCostPerSite int64) int64 {
	return min(max(queuedCostPerSite/(2*minStreams), minBatchCost), maxBatchCost)
}

// window limits the streams on one link, whose capacity is unknown.
// Too few leave a fast link idle. Too many overflow a slow link's queue, and
// tie work to it that another link could have finished.
type window struct {
	streamCount int
	streamLimit float64
}

// finishStream releases a batch's stream. A full batch moves the limit by half a stream.
func (w *window) finishStream(cost, byteCount int64, duration time.Duration) {
	step := float64(min(cost, maxBatchCost)) / maxBatchCost / 2
	if (duration - streamSetupTime).Seconds() > float64(byteCount)/minStreamBytesPerSecond {
		w.streamLimit = max(w.streamLimit-step, minStreams)
	} else if float64(2*w.streamCount) >= w.streamLimit {
		w.streamLimit = min(w.streamLimit+step, maxStreams)
	}
	w.streamCount--
}
