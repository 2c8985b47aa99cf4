package replicate

import (
	"math/bits"
	"time"
)

const (
	minStreams     = 4
	initialStreams = 8
	maxStreams     = 256

	// saturationRatio is the share of its best rate below which a stream counts as queueing.
	saturationRatio = 0.5
	// rateSmoothing is the weight of a new sample in the moving average.
	rateSmoothing = 0.25
)

// streamLimit adapts the number of concurrent transfers to the path, as TCP Vegas adapts a window.
// While the bottleneck has spare capacity, another stream does not slow the others, and the limit
// doubles with each round of transfers. It settles where a stream gets half of its best rate,
// which is about twice the count that fills the bottleneck. More streams would only delay each
// extent, and with it the readers that follow the upload.
type streamLimit struct {
	value int
	// Round trips dominate a short transfer, so rates are compared within a power of two of size.
	ratesBySize [64]struct{ average, best float64 }
}

func newStreamLimit() streamLimit { return streamLimit{value: initialStreams} }

// recordTransfer takes a successful transfer. isLimiting says that extents are waiting for a stream.
func (l *streamLimit) recordTransfer(byteCount int64, duration time.Duration, isLimiting bool) {
	rate := computeRate(byteCount, duration)
	rates := &l.ratesBySize[bits.Len64(uint64(byteCount-1))]
	if rates.average == 0 {
		rates.average = rate
	}
	rates.average += rateSmoothing * (rate - rates.average)
	rates.best = max(rates.best, rates.average)

	switch isQueueing := rates.average < saturationRatio*rates.best; {
	case isQueueing && l.value == minStreams:
		rates.best = rates.average // the path itself has become slower
	case isQueueing:
		l.value--
	case isLimiting:
		l.value = min(l.value+1, maxStreams)
	}
}

// computeRate returns bytes per second.
func computeRate(byteCount int64, duration time.Duration) float64 {
	return float64(byteCount) / max(duration, time.Microsecond).Seconds()
}
