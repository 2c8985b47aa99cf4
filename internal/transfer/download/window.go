package download

import (
	"time"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/fetch"
)

// The measurements behind these values are in journal/s3-gateway.md.
const (
	minWindowBytes    = fetch.MaxRequestBytes
	maxWindowSegments = 64
	maxWindowBytes    = maxWindowSegments * fetch.MaxRequestBytes
	// A window covers one round trip at windowRate bytes per second without having to grow. From about
	// 20 ms, that is more than the stream limit allows at first.
	windowRate = 4 << 30
	// minSegmentsPerWindow keeps requests in flight while a segment is written.
	minSegmentsPerWindow = 4
	// A window doubles if its bytes were awaited for more than 1/toleratedWaitDivisor of the time that writing them took.
	toleratedWaitDivisor = 4
)

// streamWindow limits the bytes that a stream has requested but not yet written. It grows only while
// the output waits for depots, so a stream from near depots to a slower output holds little memory.
// The zero value is ready to use.
type streamWindow struct {
	grownBytes int64 // beyond minWindowBytes
	round      windowRound
}

// windowRound is the segments that were written since the window could last grow.
type windowRound struct {
	byteCount           int64
	waitTime, writeTime time.Duration
}

// recordSegment takes the time that a stream spent waiting for a segment, and then writing it.
func (w *streamWindow) recordSegment(length int, waitTime, writeTime time.Duration) {
	w.round.byteCount += int64(length)
	w.round.waitTime += waitTime
	w.round.writeTime += writeTime
	windowBytes, _ := w.getLimits(0)
	if w.round.byteCount < windowBytes {
		return
	}
	if w.round.waitTime > w.round.writeTime/toleratedWaitDivisor && windowBytes < maxWindowBytes {
		w.grownBytes += windowBytes
	}
	w.round = windowRound{}
}

// getLimits returns the size of the window and that of its segments, which is a size class of bufferPools.
func (w *streamWindow) getLimits(roundTrip time.Duration) (windowBytes, segmentBytes int64) {
	windowBytes = min(minWindowBytes+int64(roundTrip.Seconds()*windowRate)+w.grownBytes, maxWindowBytes)
	return windowBytes, min(units.RoundDownToPowerOfTwo(windowBytes/minSegmentsPerWindow), fetch.MaxRequestBytes)
}
