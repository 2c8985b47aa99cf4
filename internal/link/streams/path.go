package streams

import (
	"slices"
	"time"
)

const (
	// queueThreshold is the added delay that shows a full link. It exceeds the jitter of an idle one.
	queueThreshold = 10 * time.Millisecond
	// initialQueueThreshold applies to the first samples, which can raise the limit the most.
	initialQueueThreshold = 4 * time.Millisecond
	// pathSampleCount samples span about half a minute, so a longer route is soon the new base.
	pathSampleCount = 128
)

// path is the recent round-trip times to one site.
type path struct {
	roundTrips []time.Duration // oldest first
}

type pathState int

const (
	pathUnknown pathState = iota
	pathClear
	pathQueued
)

// addSample returns what roundTrip shows, given the earlier samples.
func (p *path) addSample(roundTrip time.Duration) pathState {
	p.roundTrips = append(p.roundTrips[max(0, len(p.roundTrips)+1-pathSampleCount):], roundTrip)
	threshold := queueThreshold
	switch len(p.roundTrips) {
	case 1:
		return pathUnknown
	case 2, 3:
		// A client that starts on a full link has not seen its base. There, any variation shows a queue.
		roundTrip, threshold = slices.Max(p.roundTrips), initialQueueThreshold
	}
	if roundTrip-p.getBaseRoundTrip() > threshold {
		return pathQueued
	}
	return pathClear
}

// getBaseRoundTrip requires a sample.
func (p *path) getBaseRoundTrip() time.Duration { return slices.Min(p.roundTrips) }
