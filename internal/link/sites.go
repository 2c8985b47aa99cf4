package link

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	// rateRetention is how long the measured rate of an unused site or depot stands, before it is tried again.
	rateRetention = 15 * time.Second
	// directTrialInterval is how often a reader beside busy local depots tries a stream to another site.
	directTrialInterval = 2 * meterTimeConstant
	// continuationGain is how many times faster another site must be to take over a part of an extent that one has begun to send.
	continuationGain = 2
)

// siteMeter measures the streams of a site's link, and those of each depot, which has a link and a disk of its own.
type siteMeter struct {
	meter
	depots map[exnode.Depot]*meter
}

// addMeters returns the meters of a depot and its site, which it creates if necessary. It requires f.mutex.
func (f *Flow) addMeters(depot exnode.Depot) (*siteMeter, *meter) {
	site := f.sites[depot.Site]
	if site == nil {
		site = &siteMeter{depots: map[exnode.Depot]*meter{}}
		f.sites[depot.Site] = site
	}
	if site.depots[depot] == nil {
		site.depots[depot] = &meter{}
		f.limit.AddDepot()
	}
	return site, site.depots[depot]
}

// getMeters returns up-to-date copies, which are zero for a site or a depot that has had no stream. It requires f.mutex.
func (f *Flow) getMeters(depot exnode.Depot) (site, host meter) {
	if measured := f.sites[depot.Site]; measured != nil {
		site, host = measured.meter, *cmp.Or(measured.depots[depot], &meter{})
	}
	now := time.Now()
	site.advanceTime(now)
	host.advanceTime(now)
	return site, host
}

// isMeasured requires f.mutex.
func (f *Flow) isMeasured(measured meter) bool {
	return measured.totalActiveSeconds >= f.limit.GetInterval().Seconds() && time.Since(measured.updatedAt) < rateRetention
}

// isStarting reports whether streams may still be waiting for their connections, or those to a cache for its tracker. Readers have not
// filled the link by then, so a direct stream would look much faster than a cache. It requires f.mutex.
func (f *Flow) isStarting(measured meter) bool {
	return measured.totalActiveSeconds < coldIntervals*f.limit.GetInterval().Seconds()
}

// EstimateCost orders the depots from which byteCount bytes could come. It is the seconds that a stream takes there, so
// streams run at similar rates everywhere: a slow site or depot gets a share that fits it, and is no long tail.
// It grows weakly with a site's streams, which spreads them over the sites that are equally fast. The streams of a depot
// share what it has delivered so far, unless isContinuation: it has been asked for the bytes before these.
func (f *Flow) EstimateCost(depot exnode.Depot, byteCount int64, isContinuation bool) float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	site, host := f.getMeters(depot)
	rate := cmp.Or(f.remote.getStreamRate(), initialRate)
	if f.isMeasured(site) {
		rate = site.predictStreamRate()
	}
	switch {
	case isContinuation:
	case f.isMeasured(host):
		rate = min(rate, host.getGoodput()/float64(1+host.streamCount))
	default:
		rate /= float64(1 + host.streamCount)
	}
	seconds := f.paths.getRoundTrip(depot.Site).Seconds() + float64(byteCount)/max(rate, 1)
	if isContinuation {
		seconds /= continuationGain
	}
	return seconds * math.Cbrt(float64(1+site.streamCount))
}

// HasDiskWaits reports whether a depot has lately made a long request wait.
func (f *Flow) HasDiskWaits() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Since(f.queuedAt) < rateRetention
}

// IsLocalDepotSlow reports whether the next stream of a bulk read should go to another site although a local depot could serve it:
// that depot's streams are much slower than the remote ones. If none of those has run lately while the site's link has room, one
// is started to find out. On a full link both kinds are equally slow, so readers stay with their site's cache.
// A cache that mayWaitForPeers often looks slow without being so, and needs stronger evidence.
func (f *Flow) IsLocalDepotSlow(depot exnode.Depot, mayWaitForPeers bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, host := f.getMeters(depot)
	f.remote.advanceTime(time.Now())
	switch sinceDirect := time.Since(f.remote.updatedAt); {
	case host.streamCount < minStreams || !f.isMeasured(host) || f.isStarting(host): // these keep its rate current
		return false
	case time.Since(f.queuedAt) < rateRetention && host.totalActiveSeconds < f.getMaxQueueTime().Seconds(): // its disk may be reading
		return false
	case mayWaitForPeers && f.unstartedBytes < int64(f.limit.Get())*minUnitBytes: // only a reader with a backlog is limited
		return false
	case sinceDirect < directTrialInterval, mayWaitForPeers && sinceDirect < rateRetention:
		return idleLateFactor*host.predictStreamRate() < f.remote.getCurrentStreamRate()
	default:
		return (f.hasClearPaths || f.hasRemoteRoom && !mayWaitForPeers) && host.getStreamRate()*f.GetRoundTrip().Seconds() < maxWindow
	}
}

// chooseProbeTarget prefers a depot of the same site that has no stream at present. A queue on the path to it is on a link
// that all streams share, whereas one stream can fill the link of its own depot. It requires f.mutex.
func (f *Flow) chooseProbeTarget(farEnd exnode.Depot) exnode.Depot {
	site, idleCount := f.sites[farEnd.Site], 0
	if site == nil {
		return farEnd
	}
	for depot, host := range site.depots {
		if host.streamCount == 0 && host.byteCount > 0 && time.Since(host.updatedAt) < rateRetention {
			if idleCount++; rand.IntN(idleCount) == 0 {
				farEnd = depot
			}
		}
	}
	return farEnd
}

// RecordPulledBytes counts bytes that a depot at site has received for this flow from another depot.
func (f *Flow) RecordPulledBytes(site exnode.Site, byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.siteBytes[site] += byteCount
}

// CountBytes returns the bytes of the flow's streams so far, and those that went to or came from the depots of each site.
func (f *Flow) CountBytes() (streamBytes int64, siteBytes map[exnode.Site]int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.all.totalBytes, maps.Clone(f.siteBytes)
}
