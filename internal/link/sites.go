package link

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	// A site limits its streams if they get less than laggingStreamShare of the mean stream's rate.
	laggingStreamShare = 0.7
	// A site is slow if one more stream would leave each of its streams less than slowSiteShare of what the flow can give one.
	slowSiteShare = 0.5
	// slowSiteRetention is how long an unused site stays slow before it is measured again.
	slowSiteRetention = 15 * time.Second
)

// ListSlowSites returns, slowest first, the sites that should get no further stream while another site will do. Streams
// thus run at similar rates everywhere: a slow site takes a share that fits its link, and never the tail of a transfer.
func (f *Flow) ListSlowSites() []exnode.Site { return f.listSlowSites(false) }

// ListTailSites is ListSlowSites for the last units of a transfer that cannot resume them elsewhere.
// It also has the lagging sites that have room for a stream, which would end after all others.
func (f *Flow) ListTailSites() []exnode.Site { return f.listSlowSites(true) }

func (f *Flow) listSlowSites(includesLagging bool) (sites []exnode.Site) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The present mean would not do: once most streams cross a slow site, it is that site's own.
	attainableRate := f.remote.getPeakGoodput() / float64(max(f.limit.Get(), f.remote.streamCount))
	now := time.Now()
	for site, measured := range f.sites {
		measured.advanceTime(now)
		if site == f.config.Site || measured.totalActiveSeconds < f.limit.GetInterval().Seconds() || now.Sub(measured.updatedAt) > slowSiteRetention {
			continue
		}
		if f.predictStreamRate(measured) < slowSiteShare*attainableRate || includesLagging && f.isLagging(measured) {
			sites = append(sites, site)
		}
	}
	slices.SortFunc(sites, func(a, b exnode.Site) int {
		return cmp.Compare(f.predictStreamRate(f.sites[a]), f.predictStreamRate(f.sites[b]))
	})
	return sites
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
	case now.Sub(f.remote.updatedAt) < slowSiteRetention:
		return f.local.getStreamRate() < slowSiteShare*f.remote.getStreamRate()
	default:
		return f.hasClearPaths && f.local.getStreamRate()*f.GetRoundTrip().Seconds() < maxWindow
	}
}

func (f *Flow) isLagging(site *meter) bool {
	return site.getStreamRate() < laggingStreamShare*f.remote.getStreamRate()
}

// predictStreamRate returns what a site could give each of its streams if it had one more. Unless it lags,
// its present goodput may be limited elsewhere, such as at another hop of its chains.
func (f *Flow) predictStreamRate(site *meter) float64 {
	capacity := site.getPeakGoodput()
	if f.isLagging(site) {
		capacity = site.getGoodput()
	}
	return capacity / float64(site.streamCount+1)
}

// DrawByGoodput returns one of depots, which must not be empty, with a probability in proportion to
// the goodput of its site. A site that has not been used counts as the fastest.
func (f *Flow) DrawByGoodput(depots []exnode.Depot) (drawn exnode.Depot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var totalWeight float64
	for _, depot := range depots {
		weight := 1 + f.all.getGoodput()
		if measured := f.sites[depot.Site]; measured != nil {
			weight = 1 + measured.getGoodput()
		}
		totalWeight += weight
		if rand.Float64()*totalWeight <= weight {
			drawn = depot
		}
	}
	return drawn
}
