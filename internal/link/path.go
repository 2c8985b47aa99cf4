package link

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

const (
	// pathSampleCount samples span at least several seconds, after which a longer route is the new base.
	pathSampleCount  = 256
	firstSampleCount = 3
	// A round trip within 1/rememberedToleranceDivisor of the remembered one has met no queue. The remembered
	// one rises by at most that part in each process, so that a process on a full link does not spoil it.
	rememberedToleranceDivisor = 8
	maxLANRoundTrip            = 500 * time.Microsecond
)

// RoundTrips has the round trip to each site without queues.
type RoundTrips map[exnode.Site]time.Duration

func (r RoundTrips) getTolerated(site exnode.Site) time.Duration {
	if r[site] == 0 {
		return 0
	}
	return r[site] + max(r[site]/rememberedToleranceDivisor, time.Millisecond) // less would be lost in rounding
}

// path is the recent round-trip times to one site, oldest first.
type path struct{ roundTrips []time.Duration }

// pathTable separates the round trips to each site into distance and queueing. It is safe for concurrent use.
type pathTable struct {
	// scheduling measures the queue that all paths share.
	scheduling schedulingMeter

	mutex  sync.Mutex
	bySite map[exnode.Site]*path
	// remembered has the round trips without queues that earlier processes found.
	remembered RoundTrips
	// typicalRoundTrip is a moving average of the base round trips of the paths in use.
	typicalRoundTrip time.Duration
	// typicalQueueDelay is a moving average of what queues add to them.
	typicalQueueDelay time.Duration
}

// addSample returns how much of roundTrip was queueing. The first sample of a site cannot show that.
func (t *pathTable) addSample(site exnode.Site, roundTrip time.Duration) (queueDelay time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.bySite[site]
	if isKnown = p != nil; !isKnown {
		p = &path{}
		t.bySite[site] = p
	}
	p.roundTrips = append(p.roundTrips[max(0, len(p.roundTrips)+1-pathSampleCount):], roundTrip)
	base := slices.Min(p.roundTrips)
	if isKnown || t.typicalRoundTrip == 0 { // a first sample may include a repeated SYN
		t.typicalRoundTrip = statistics.UpdateMovingAverage(t.typicalRoundTrip, base)
	}
	if len(p.roundTrips) <= firstSampleCount {
		// A process that starts on a full link has not seen the base. There, any variation shows a queue.
		roundTrip = slices.Max(p.roundTrips)
	}
	if isKnown {
		t.typicalQueueDelay = statistics.UpdateMovingAverage(t.typicalQueueDelay, roundTrip-base)
	}
	return roundTrip - base, isKnown
}

// getRoundTrip returns a site's round trip without queues, or the typical one if it has no samples.
func (t *pathTable) getRoundTrip(site exnode.Site) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.bySite[site]; p != nil {
		return slices.Min(p.roundTrips)
	}
	return t.typicalRoundTrip
}

// isOnLAN is false for a site that has no samples.
func (t *pathTable) isOnLAN(site exnode.Site) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.bySite[site] != nil && slices.Min(t.bySite[site].roundTrips) < maxLANRoundTrip
}

// getTypicalRoundTrip is zero before the first sample.
func (t *pathTable) getTypicalRoundTrip() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.typicalRoundTrip
}

// getQueueDelay returns the typical queueing. Timeouts grow with it, so that a congested
// network does not cause the retries that would congest it further.
func (t *pathTable) getQueueDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.typicalQueueDelay
}

// listRoundTrips returns the remembered round trips, corrected by this process's samples.
func (t *pathTable) listRoundTrips() RoundTrips {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	roundTrips := RoundTrips{}
	maps.Copy(roundTrips, t.remembered)
	for site, p := range t.bySite {
		base := slices.Min(p.roundTrips)
		roundTrips[site] = min(base, cmp.Or(t.remembered.getTolerated(site), base)).Round(time.Millisecond)
	}
	return roundTrips
}

// isAsRemembered reports whether roundTrip shows that the path to site has no queue.
func (t *pathTable) isAsRemembered(site exnode.Site, roundTrip time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return roundTrip < t.remembered.getTolerated(site)
}
