package reconcile

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// baseStreams is enough that some send while others wait for round trips.
	baseStreams = 6
	// maxStreams bounds the requests that the leader keeps open for each link.
	maxStreams = 512

	roundTripSampleCount = 9
	roundTripInterval    = time.Minute
	roundTripTimeout     = 3 * time.Second
)

// streamLimiter feeds the [link.Limit] of one site link. The leader is on neither end of
// a copy and cannot see its queues, so the limit follows goodput alone.
type streamLimiter struct {
	limit       *link.Limit
	streamCount int
	// sentBytes counts the current interval. Running copies add to it concurrently.
	sentBytes                    atomic.Int64
	activeSeconds, streamSeconds float64
}

func newStreamLimiter() *streamLimiter {
	limit := link.NewLimit(baseStreams, maxStreams)
	limit.SkipStartup()
	return &streamLimiter{limit: limit}
}

// setRoundTrip starts the initial streams for roundTrip without evidence of an idle path, because the pacer keeps repair from crowding out users.
func (l *streamLimiter) setRoundTrip(roundTrip time.Duration) {
	l.limit.SetRoundTrip(roundTrip)
	l.limit.RecordIdlePath()
}

// advanceTime records that streamCount streams ran for elapsed, and updates the limit at the end of an interval.
func (l *streamLimiter) advanceTime(elapsed time.Duration) {
	if l.streamCount == 0 {
		return
	}
	l.activeSeconds += elapsed.Seconds()
	l.streamSeconds += elapsed.Seconds() * float64(l.streamCount)
	if l.activeSeconds >= l.limit.GetInterval().Seconds() {
		l.limit.Update(link.Interval{Goodput: float64(l.sentBytes.Swap(0)) / l.activeSeconds, MeanStreams: l.streamSeconds / l.activeSeconds})
		l.activeSeconds, l.streamSeconds = 0, 0
	}
}

// runRoundTripSampler keeps the pacer's round trip current, until ctx ends.
func (d *dispatcher) runRoundTripSampler(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = time.Second
		if roundTrip := d.measureTypicalRoundTrip(ctx); roundTrip > 0 {
			delay = roundTripInterval
			d.postEvent(ctx, func() { d.pacer.roundTrip = roundTrip })
		}
	}
}

// measureTypicalRoundTrip returns the median round trip to some online depots, which stands in for that between sites. It is zero if none answers.
func (r *Reconciler) measureTypicalRoundTrip(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, roundTripTimeout)
	defer cancel()
	depots := r.config.Resolver.Directory.ListOnline()
	rand.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	samples := make([]time.Duration, min(len(depots), roundTripSampleCount))
	var probes sync.WaitGroup
	for index := range samples {
		probes.Go(func() {
			if sample, err := r.config.MeasureRoundTrip(ctx, depots[index].Address); err == nil {
				samples[index] = sample
			}
		})
	}
	probes.Wait()
	if samples = slices.DeleteFunc(samples, func(sample time.Duration) bool { return sample == 0 }); len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[len(samples)/2]
}
