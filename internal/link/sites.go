package link

import (
	"cmp"
	"maps"
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// rateRetention is how long the measured rate of an unused site stands, before the site is tried again.
const rateRetention = 15 * time.Second

// EstimateCost orders the sites from which byteCount bytes could come. It is the time that a stream takes there,
// so streams run at similar rates everywhere: a slow site gets a share that fits its link, and is no long tail.
// It grows weakly with a site's streams, which spreads them over the sites that are equally fast.
func (f *Flow) EstimateCost(site exnode.Site, byteCount int64) float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rate, streamCount := cmp.Or(f.remote.getStreamRate(), initialRate), 0
	if measured := f.sites[site]; measured != nil {
		measured.advanceTime(time.Now())
		streamCount = measured.streamCount
		if measured.totalActiveSeconds >= f.limit.GetInterval().Seconds() && time.Since(measured.updatedAt) < rateRetention {
			rate = measured.predictStreamRate()
		}
	}
	return (f.paths.getRoundTrip(site).Seconds() + float64(byteCount)/max(rate, 1)) * math.Cbrt(float64(1+streamCount))
}

// IsLocalSiteSlow reports whether the next stream should go to another site although a local depot could serve it:
// the local streams are much slower than the others. If no other has run lately while the site's link has room, one
// is started to find out. On a full link both kinds are equally slow, so readers stay with their site's cache.
func (f *Flow) IsLocalSiteSlow() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.local.advanceTime(now)
	f.remote.advanceTime(now)
	switch {
	case f.local.streamCount < minStreams: // these keep the local rate current
		return false
	case f.unstartedBytes < int64(f.limit.Get())*minUnitBytes: // only a reader with a backlog is limited
		return false
	case now.Sub(f.remote.updatedAt) < rateRetention:
		return idleLateFactor*f.local.predictStreamRate() < f.remote.getCurrentStreamRate()
	default:
		return f.hasClearPaths && f.local.getStreamRate()*f.GetRoundTrip().Seconds() < maxWindow
	}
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
