package replicate

import (
	"cmp"
	"math/bits"
	"time"
)

const (
	minStreams = 8
	maxStreams = 256

	// streamGain is the ratio of the limit to the number of streams that the present rate needs.
	streamGain = 2
	// smoothingWeight is the weight of a new sample in a moving average.
	smoothingWeight = 0.125
)

// streamLimit adapts the number of concurrent transfers to the path, as BBR sizes a window. By
// Little's law, the present rate of completions needs that rate times the duration of a transfer
// that does not queue. While the bottleneck has spare capacity that is every stream, so the limit
// keeps growing; afterwards it stays. More streams would only cause packet loss and delay each
// extent, and with it the readers that follow the upload.
type streamLimit struct {
	value          int
	completedCount int
	neededStreams  movingAverage
	// Round trips dominate a short transfer, so rates are compared within a power of two of size.
	ratesBySize [64]struct {
		average movingAverage
		best    float64
	}
}

func newStreamLimit() streamLimit { return streamLimit{value: minStreams, neededStreams: minStreams} }

// recordTransfer takes a successful transfer, which started when completedCount was
// completedAtStart. isLimiting says that extents are waiting for a stream.
func (l *streamLimit) recordTransfer(byteCount int64, duration time.Duration, completedAtStart int, isLimiting bool) {
	l.completedCount++
	rate := computeRate(byteCount, duration)
	rates := &l.ratesBySize[bits.Len64(uint64(byteCount-1))]
	rates.best = max(rates.best, rates.average.addSample(rate))

	target := streamGain * l.neededStreams.addSample(float64(l.completedCount-completedAtStart)*rate/rates.best)
	switch {
	case target > float64(l.value) && isLimiting:
		l.value = min(l.value+1, maxStreams)
	case target < float64(l.value-1) && l.value > minStreams:
		l.value--
	case target < minStreams:
		rates.best = float64(rates.average) // the path itself may have become slower
	}
}

// getStreamLimit requires s.mutex.
func (s *Scheduler) getStreamLimit() int {
	return min(s.limit.value, cmp.Or(max(s.config.MaxStreams, 0), maxStreams))
}

// movingAverage is exponentially weighted. The zero value has no samples.
type movingAverage float64

func (a *movingAverage) addSample(sample float64) float64 {
	previous := cmp.Or(float64(*a), sample)
	*a = movingAverage(previous + smoothingWeight*(sample-previous))
	return float64(*a)
}

// computeRate returns bytes per second.
func computeRate(byteCount int64, duration time.Duration) float64 {
	return float64(byteCount) / max(duration, time.Microsecond).Seconds()
}
