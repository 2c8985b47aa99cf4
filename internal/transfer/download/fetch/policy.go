package fetch

import (
	"cmp"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

const (
	// initialStallTimeout covers TCP and TLS handshakes and slow start at 80 ms.
	initialStallTimeout = 600 * time.Millisecond
	minStallTimeout     = 250 * time.Millisecond
	maxStallTimeout     = 5 * time.Second
	// A bulk request fills the link, so it meets retransmission timeouts, and
	// cancelling it discards a full window. It is given longer before a hedge.
	minBulkBlocks       = 16
	bulkStallRoundTrips = 15
	maxBulkStallFloor   = 1200 * time.Millisecond
	// initialStreamRate, in bytes per second, is assumed until a large request completes.
	initialStreamRate = 8e6
	// slowRateRatio is how many times slower than its peers a request may run before it is hedged.
	slowRateRatio = 6
)

// baseline describes the requests that completed recently, at the local site or at all others.
// A request is judged against it, so a slow link or a busy client, which slows
// every request alike, causes no hedging.
type baseline struct {
	requestCount int           // in flight
	latency      time.Duration // of the wide-area links in use; zero for the local site
	// silence and silenceDeviation estimate a request's longest wait for a block, as TCP estimates round-trip time.
	silence, silenceDeviation time.Duration
	streamRate                float64 // bytes per second
}

func (b *baseline) addSilenceSample(sample time.Duration) {
	sample = min(sample, 2*b.getStallTimeout()) // one long pause must not blind the next detection
	b.silenceDeviation = statistics.UpdateMovingAverage(b.silenceDeviation, (sample - cmp.Or(b.silence, sample/2)).Abs())
	b.silence = statistics.UpdateMovingAverage(b.silence, sample)
}

func (b baseline) getStallTimeout() time.Duration {
	if b.silence == 0 {
		return initialStallTimeout
	}
	return min(max(2*b.silence+4*b.silenceDeviation, minStallTimeout), maxStallTimeout)
}

// estimateTransferTime returns the time that one stream takes for byteCount bytes at rate, which may be unknown.
func estimateTransferTime(byteCount int64, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / cmp.Or(rate, initialStreamRate) * float64(time.Second))
}

// pace classifies the progress of a request.
type pace int

const (
	paceNormal  pace = iota
	paceSlow         // it delivers, but far slower than its peers
	paceStalled      // it has delivered nothing for the stall timeout
)

// classifyPace counts a short block as a full one, since each may cost the depot a seek.
func (b baseline) classifyPace(age, silence time.Duration, blockCount, expectedBlocks int) pace {
	stallTimeout := b.getStallTimeout()
	if expectedBlocks >= minBulkBlocks {
		stallTimeout = max(stallTimeout, min(bulkStallRoundTrips*b.latency, maxBulkStallFloor))
	}
	allowedTime := estimateTransferTime(int64(blockCount)*exnode.BlockSize, b.streamRate)
	// With few requests in flight, as at the end of a download, a hedge uses capacity that would be idle.
	if b.requestCount > MinStreams/2 || b.streamRate == 0 {
		allowedTime *= slowRateRatio
	}
	switch {
	case silence >= stallTimeout:
		return paceStalled
	case age >= stallTimeout+allowedTime:
		return paceSlow
	default:
		return paceNormal
	}
}
