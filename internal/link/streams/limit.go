package streams

import (
	"math/bits"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// The measurements behind these values are in journal/stream-limit.md.
const (
	// demandGain is the ratio of the demand to the number of streams that the present goodput needs.
	demandGain = 2
	minDemand  = 8
	// A path is assumed to need one stream for each roundTripPerStream before any has completed.
	roundTripPerStream = 5 * time.Millisecond

	// initialCeiling is safe for each of many clients that start at once on one link.
	initialCeiling = 2
	// Each probe multiplies the ceiling by one of these. Start-up ends at the first queue.
	startupGrowth = 1.25
	steadyGrowth  = 1.1
	queuedDecay   = 0.9
	// A long path takes longer to probe, so each startupRoundTripUnit adds 1 to startupGrowth.
	startupRoundTripUnit = 50 * time.Millisecond

	// shareRoundTrips is how many round trips of goodput a client keeps in flight on a full link.
	// With fewer, the link idles while streams wait for replies and recover from loss. It is the
	// same for both directions, or a follower would lose its downlink to the upload's chains.
	shareRoundTrips = 28
	// nominalRequestBytes converts bytes in flight to streams.
	nominalRequestBytes = 4 << 20
)

// Range is that of the limit after start-up, unless a link is full.
type Range struct{ BaseStreams, MaxStreams int }

// limit decides the number of streams from three quantities. It does no I/O and reads no clock.
//
// The demand is the number that can add goodput, sized as BBR sizes a window. By Little's law, the
// present rate of completions needs that rate times the duration of a request that does not queue.
// While the bottleneck has spare capacity that is every stream, so the demand keeps growing.
//
// The ceiling is the number that the network can bear, and follows the probes. Goodput cannot show
// it: on a shared link a client gains from each stream that it adds, even while the total collapses.
//
// The share is the number that the client keeps however full the link is: one more than a value
// proportional to its goodput. The total of all clients thus depends on the link's capacity, and
// the added stream makes their rates converge.
type limit struct {
	Range
	demand        int
	ceiling       float64
	hasSeenQueue  bool
	baseRoundTrip time.Duration // typical of the paths in use, without queues

	completed progress
	// Moving averages over recent requests. Goodput must come from completed bytes: estimated from
	// the streams in flight, it would feed back into the share and make it oscillate.
	neededStreams   float64
	duration        time.Duration
	concurrentBytes int64 // that completed during the request, its own included
	// Round trips dominate a short request, so rates are compared within a power of two of size.
	ratesBySize [64]struct{ average, best float64 }
}

// progress counts the requests that have succeeded.
type progress struct {
	requestCount int
	byteCount    int64
}

func newLimit(streamRange Range) limit {
	return limit{Range: streamRange, demand: minDemand, neededStreams: minDemand, ceiling: initialCeiling}
}

func (l *limit) getValue() int {
	goodput := statistics.ComputeRate(l.concurrentBytes, l.duration)
	share := 1 + int(goodput*shareRoundTrips*l.baseRoundTrip.Seconds()/nominalRequestBytes)
	return min(max(share, min(l.getUsefulStreams(), int(l.ceiling))), l.MaxStreams)
}

func (l *limit) getUsefulStreams() int {
	return max(l.demand, l.BaseStreams, int(l.baseRoundTrip/roundTripPerStream))
}

// recordRequest takes a request of byteCount > 0 bytes that succeeded, and l.completed as it was at its start.
func (l *limit) recordRequest(byteCount int64, duration time.Duration, atStart progress) {
	if !l.hasSeenQueue {
		l.raiseCeiling(startupGrowth) // a fast path completes requests sooner than probes
	}
	l.completed.requestCount++
	l.completed.byteCount += byteCount
	l.concurrentBytes = statistics.UpdateMovingAverage(l.concurrentBytes, l.completed.byteCount-atStart.byteCount)
	l.duration = statistics.UpdateMovingAverage(l.duration, duration)
	l.updateDemand(byteCount, duration, l.completed.requestCount-atStart.requestCount)
}

func (l *limit) updateDemand(byteCount int64, duration time.Duration, concurrency int) {
	rate, rates := statistics.ComputeRate(byteCount, duration), &l.ratesBySize[bits.Len64(uint64(byteCount-1))]
	rates.average = statistics.UpdateMovingAverage(rates.average, rate)
	rates.best = max(rates.best, rates.average)
	l.neededStreams = statistics.UpdateMovingAverage(l.neededStreams, float64(concurrency)*rate/rates.best)
	switch target := demandGain * l.neededStreams; {
	case target > float64(l.demand):
		l.demand = min(l.demand+1, l.MaxStreams)
	case target < float64(l.demand-1) && l.demand > minDemand:
		l.demand--
	case target < minDemand:
		rates.best = rates.average // the path itself may have become slower
	}
}

// recordSpareCapacity takes a probe that met no queue.
func (l *limit) recordSpareCapacity() {
	if l.hasSeenQueue {
		l.raiseCeiling(steadyGrowth)
	} else {
		l.raiseCeiling(startupGrowth + float64(l.baseRoundTrip)/float64(startupRoundTripUnit))
	}
}

func (l *limit) raiseCeiling(factor float64) {
	l.ceiling = min(l.ceiling*factor, float64(l.MaxStreams))
}

// recordQueue takes a probe that met a queue.
func (l *limit) recordQueue() {
	l.hasSeenQueue = true
	l.ceiling = max(1, queuedDecay*min(l.ceiling, float64(l.getUsefulStreams())))
}
