package link

import (
	"cmp"
	"math"
	"time"
)

const (
	// minStreams is safe for each of many clients that share one link.
	minStreams = 2
	// A new flow starts with one stream for each roundTripPerStream. On a long path slow start takes
	// many round trips, and streams go through it side by side.
	roundTripPerStream = 2 * time.Millisecond
	// The limit exceeds one stream for each minRoundTripPerStream, which at 0.1% loss is about 3 Gbit/s, only while the streams are fast.
	minRoundTripPerStream = 150 * time.Microsecond

	// An interval is this long, so that it averages over TCP's own oscillation.
	intervalRoundTrips = 8
	minInterval        = 100 * time.Millisecond

	// In its first startupIntervals, a flow that is ending gets no raise: the new connections would be its tail. Later
	// it does, because little work in view can also be the window of a long stream (journal/round-trips.md).
	startupIntervals = 2

	minRaise, maxRaise = 1.15, 2.0
	// additiveRaise, a part of the initial streams, makes the limits of clients that share a link converge.
	additiveRaise = 0.25
	// A raise is useful if goodput rises by this part of it.
	usefulGain = 0.25
	// After a useless raise, the limit decays for backoffIntervals, unless goodput falls below backoffTolerance of what it was.
	backoffIntervals     = 8
	backoffTolerance     = 0.9
	decayFactor          = 0.95
	queueMemoryIntervals = 4
	// peakDecay is how fast the highest recent goodput and queue are forgotten, per interval.
	peakDecay = 0.99
	// A link that is nearly full has brief queues. It counts as full if its queue has fullQueueShare of the
	// deepest recent one, or fullQueueRoundTrips of the round trip if that is less, as it is with a deep buffer.
	fullQueueShare, fullQueueRoundTrips = 0.5, 0.25
	// busyShare of the limit must be in use for an interval to say anything about the limit.
	busyShare = 0.7

	// Bytes in flight on each stream. TCP recovers badly from a loss with only a few packets in flight, and
	// so few are a sign of congestion, whatever the probes show.
	minClearWindow  = 8 << 10
	minQueuedWindow = 20 << 10
	// maxWindow is what a stream is expected to keep in flight while it competes for a full link.
	maxWindow = 512 << 10
)

// Interval is what the streams of a link did during about [Limit.GetInterval].
type Interval struct {
	Goodput     float64 // bytes per second
	MeanStreams float64
	// QueueDelay is the queueing that nearly all paths in use had.
	QueueDelay time.Duration
	// IsEnding means that little work is left for each stream.
	IsEnding bool
}

// Limit decides how many streams to run. It reads no clock and is not safe for concurrent use.
//
// Random loss and a full link both give each stream a low rate, but only a full link has a queue. So
// the limit falls while there is a queue, and rises while there is none. A raise that gains no goodput
// shows a bottleneck without a queue, such as a disk, a CPU or a shallow buffer, and is taken back.
type Limit struct {
	baseStreams, maxStreams float64
	roundTrip               time.Duration
	value                   float64
	depotCount              int

	intervalCount    int
	peakGoodput      float64
	peakQueueSeconds float64
	hasFoundCapacity bool
	// isSettling skips the interval in which new streams shake hands and go through slow start.
	isSettling bool
	// raiseFactor is that of a raise that has not been judged yet, or zero.
	raiseFactor  float64
	backoffCount int // intervals
	// queueMemory counts down the intervals in which a recent queue explains a useless raise: other clients rose too.
	queueMemory int
	// referenceGoodput is the goodput before the raise, or at the start of the backoff.
	referenceGoodput float64
}

// NewLimit returns a limit that reaches baseStreams whenever there is no queue. maxStreams may be zero for no bound.
func NewLimit(baseStreams, maxStreams int) *Limit {
	return &Limit{baseStreams: float64(baseStreams), maxStreams: float64(cmp.Or(maxStreams, 1<<20)), value: minStreams}
}

// Get returns the number of streams, which is at least 1.
func (l *Limit) Get() int { return int(min(l.value, l.maxStreams)) }

// GetInterval returns how often Update should be called.
func (l *Limit) GetInterval() time.Duration { return max(minInterval, intervalRoundTrips*l.roundTrip) }

// SetRoundTrip takes the typical round trip without queues.
func (l *Limit) SetRoundTrip(roundTrip time.Duration) { l.roundTrip = roundTrip }

// AddDepot allows further streams for a depot that has not been used before, which may be a host and a disk of its own.
func (l *Limit) AddDepot() { l.depotCount++ }

// RecordIdlePath takes evidence that a path has no queue. Before the capacity is known, that starts the initial streams.
func (l *Limit) RecordIdlePath() {
	if !l.hasFoundCapacity {
		l.value = max(l.value, l.getInitialStreams())
	}
}

// SkipStartup is for streams that cross no link, and so cannot congest one.
func (l *Limit) SkipStartup() { l.value = max(l.value, l.baseStreams) }

func (l *Limit) getInitialStreams() float64 {
	return minStreams + float64(l.roundTrip)/float64(roundTripPerStream)
}

// countStreams returns the streams that carry goodput with windowBytes in flight on each.
func (l *Limit) countStreams(goodput, windowBytes float64) float64 {
	return minStreams + goodput*max(l.roundTrip, time.Millisecond).Seconds()/windowBytes
}

// Update adjusts the limit after an interval.
func (l *Limit) Update(measured Interval) {
	goodput := measured.Goodput
	l.peakGoodput = max(goodput, peakDecay*l.peakGoodput)
	if l.intervalCount == 0 {
		l.peakQueueSeconds = l.roundTrip.Seconds() * fullQueueRoundTrips / fullQueueShare // the buffer's depth is unknown
	}
	l.peakQueueSeconds = max(measured.QueueDelay.Seconds(), peakDecay*l.peakQueueSeconds)
	l.intervalCount++
	if l.isSettling {
		l.isSettling = false
		return
	}
	raiseFactor := l.raiseFactor
	l.raiseFactor, l.queueMemory = 0, max(0, l.queueMemory-1)
	switch {
	case l.isFull(measured.QueueDelay):
		l.yieldToQueue()
	case measured.MeanStreams < busyShare*float64(l.Get()):
	case maxRaise*l.value <= l.baseStreams:
		// Large windows show that few others share the link, even if no probe has found it idle.
		l.value = max(maxRaise*l.value, min(l.getInitialStreams(), l.countStreams(goodput, minQueuedWindow)))
	case measured.IsEnding && l.intervalCount <= startupIntervals:
	case raiseFactor > 0 && l.queueMemory == 0 && goodput < l.referenceGoodput*(1+usefulGain*(raiseFactor-1)):
		if goodput >= backoffTolerance*l.referenceGoodput { // otherwise the path has changed, and the raise may have been right
			l.value = max(l.value/math.Sqrt(raiseFactor), l.baseStreams)
		}
		l.hasFoundCapacity, l.backoffCount, l.referenceGoodput, l.peakGoodput = true, backoffIntervals, goodput, goodput
	case l.backoffCount > 0 && goodput >= backoffTolerance*l.referenceGoodput:
		l.backoffCount--
		l.value = max(decayFactor*l.value, l.baseStreams)
	default:
		l.raise(goodput)
	}
}

func (l *Limit) isFull(queueDelay time.Duration) bool {
	return queueDelay > queueThreshold && queueDelay.Seconds() >= min(fullQueueShare*l.peakQueueSeconds, fullQueueRoundTrips*l.roundTrip.Seconds())
}

// yieldToQueue keeps a share that grows with the round trip, as the share of TCP itself does not. The share of
// a slow flow is more than proportional to its goodput, so the clients of one link converge to equal rates.
func (l *Limit) yieldToQueue() {
	share := max(l.getInitialStreams(), l.countStreams(l.peakGoodput, maxWindow))
	l.value = min(max(decayFactor*l.value, share), l.countStreams(l.peakGoodput, minQueuedWindow))
	l.hasFoundCapacity, l.backoffCount, l.queueMemory = true, 0, queueMemoryIntervals
}

// raise aims above the recent peak. New connections are faster than old ones on a lossy path, so the
// peak shows early what the link can carry.
func (l *Limit) raise(goodput float64) {
	factor := maxRaise
	if l.hasFoundCapacity {
		factor = min(minRaise*max(l.peakGoodput, 1)/max(goodput, 1), maxRaise)
	}
	ceiling := max(2*l.baseStreams+float64(l.roundTrip)/float64(minRoundTripPerStream), float64(minStreams*l.depotCount))
	ceiling = min(l.maxStreams, max(ceiling, l.countStreams(goodput, maxWindow)))
	raised := min(factor*l.value+additiveRaise*l.getInitialStreams(), ceiling, max(l.baseStreams, l.countStreams(goodput, minClearWindow)))
	if raised > l.value {
		l.raiseFactor, l.referenceGoodput, l.isSettling = raised/l.value, goodput, true
	}
	l.value, l.backoffCount = raised, 0
}
