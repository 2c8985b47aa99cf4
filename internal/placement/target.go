package placement

import (
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// An upload binds each replica just before it is transferred. It offers the replica to one depot, which
// takes it only if its queue is short, so the figures here need only be hints (journal/late-binding.md).

const (
	// QueueTime is how much work, in time at its peak rate, a link should have ahead of it.
	QueueTime = time.Second
	// relayPreference makes a site without a writer likelier to feed another site, and less likely to be the last.
	relayPreference = 5
	// Until it has been refused, a replica joins no queue of more than maxQueueSeconds. That holds for every site:
	// a measured rate is only a lower bound, and a shorter queue at a seemingly slow site would keep its rate from rising.
	maxQueueSeconds = 4
	// A site is passed over if it would take over maxSlowdown times as long as the best, and over half of QueueTime.
	// For a replica that feeds another, that also applies to its link alone.
	maxSlowdown = 2
	// While disks are the limit, the factor is maxDiskSlowdown. Their rates are measured exactly, and an idle one is time lost.
	maxDiskSlowdown = 1.15
	// Nor may it take longer than the rest of the upload and endingSlowdown times the best, because it would be the tail.
	endingSlowdown = 1.2
	// A site is slow if the fastest has over slowSiteFactor times its rate. It gets no replica while it has readers, and none that feeds
	// another while the fast sites suffice, because followers may need its uplink. Toward the end its time counts slowSiteMargin
	// times: its link is full at its measured rate, while the estimates of the others are too high.
	slowSiteFactor, slowSiteMargin = 4, 2
	// While the fast sites do not suffice, their rates are those of full links, whereas readers lower that of their site.
	// Those are then protected only beyond busyPoolSlowFactor, or sites of a third of the best rate would stay idle.
	busyPoolSlowFactor = 8
)

func (p *Pool) areDisksTheLimit(now time.Time) bool {
	return p.getTypicalRates(now).diskSeconds > QueueTime.Seconds()/2
}

func (p *Pool) isSlow(site *sitePool) bool {
	return slowSiteFactor*p.getAssumedRate(site) < p.maxLinkRate
}

// TargetRequest describes the replicas that an upload still has to start for one batch of extents.
type TargetRequest struct {
	Request
	// LocalSite is where the upload runs, even if it is not preferred as Request.WriterSite.
	LocalSite exnode.Site
	// AvoidsLocalSite means that the bytes start there, so that a later replica there would cross its link again.
	AvoidsLocalSite bool
	// IsReachable, if set, rejects the depots that cannot be coordinators. It should depend little on the client.
	IsReachable func(exnode.DepotID) bool
	// PrefersLongLease is set for the last replica if no other has a long lease.
	PrefersLongLease bool
	// PreferredSites get the last replicas, for which no other waits, unless they are too slow or too full to be drawn.
	PreferredSites []exnode.Site
	// RemainingTime is how long the upload will go on placing replicas, or zero if that is unknown.
	RemainingTime time.Duration
	// RefusedTime is how long depots have been refusing this replica. It is added to the queue that the
	// replica may join, so that the user who has waited longest is admitted first.
	RefusedTime time.Duration
}

// Target is the depot to offer a replica to.
type Target struct {
	Candidate
	// The limits on the queues of the site and of the depot are nil if there is no alternative, so that the depot must not refuse.
	MaxQueuedBytes, MaxUnsealedBytes *int64
	// Coordinator is the depot with which those of the site exchange their loads.
	// It is zero for a replica that is too small to matter to the site's load.
	Coordinator exnode.Depot
}

// ChooseTarget returns the depot for the first of request.Count replicas. The error wraps [ErrTooFewSites].
func (p *Pool) ChooseTarget(now time.Time, request TargetRequest) (Target, error) {
	required, others, err := p.listSites(&request.Request)
	if err != nil {
		return Target{}, err
	}
	p.uploadBytes = max(p.uploadBytes, request.RemainingBytes)
	p.advanceProbes(now, request.RemainingTime)
	var site *sitePool
	var target Target
	if len(required) > 0 {
		site = required[0]
	} else if site = p.drawSite(now, others, request); len(others) > request.Count {
		// A site without a rate may have one batch queued.
		rate := float64(request.Length) / maxQueueSeconds
		if site.linkRate > 0 {
			rate = p.getAssumedRate(site)
		}
		// No other site would have a queue shorter than its share of the transfers of this upload, or of all at its site.
		ownBytes := request.Length * int64(p.transferCount)
		if local := p.sitesByName[request.LocalSite]; local != nil {
			ownBytes = max(ownBytes, 2*p.sumLoads(now, local).outboundBytes)
		}
		target.MaxQueuedBytes = new(max(int64(rate*(maxQueueSeconds+request.RefusedTime.Seconds())), ownBytes/int64(len(others))))
	}
	if request.Length >= MinMeasuredSize {
		target.Coordinator = site.findCoordinator(request.IsReachable)
	}
	depots := p.listTargets(now, site, request)
	depot := p.chooseDepot(now, depots, request.Length)
	if target.Candidate = depot.candidate; len(depots) > 1 && request.RefusedTime < QueueTime {
		// The depot refuses if another upload has come first.
		expectedBytes := depot.getLoad(now, reportRetention).GetUnsealedBytes() + depot.unreportedBytes
		target.MaxUnsealedBytes = new(expectedBytes + max(request.Length/2, negligibleBytes))
	}
	return target, nil
}

func (p *Pool) drawSite(now time.Time, sites []*sitePool, request TargetRequest) *sitePool {
	loads := make(map[*sitePool]siteLoad, len(sites))
	for _, site := range sites {
		loads[site] = p.sumLoads(now, site)
	}
	estimateLinkSeconds := func(site *sitePool, byteCount int64) float64 {
		if request.Count > 1 {
			byteCount += byteCount + loads[site].outboundBytes
		}
		return float64(loads[site].queuedBytes+byteCount) / p.getAssumedRate(site)
	}
	estimateSeconds := func(site *sitePool, byteCount int64) float64 {
		// Fills that share a link end together, and only then wait for the disks. So a queue there costs more.
		return max(estimateLinkSeconds(site, byteCount), loads[site].diskSeconds/2)
	}
	keepQuick := func(estimate func(*sitePool, int64) float64, factor float64) {
		leastSeconds := math.Inf(1)
		for _, site := range sites {
			leastSeconds = min(leastSeconds, estimate(site, request.Length))
		}
		sites = keepPreferred(sites, func(site *sitePool) bool {
			endSeconds := endingSlowdown*leastSeconds + request.RemainingTime.Seconds()
			if p.isSlow(site) {
				endSeconds /= slowSiteMargin
			}
			return estimate(site, request.Length) <= max(min(factor*leastSeconds, endSeconds), QueueTime.Seconds()/2)
		})
	}
	if slices.ContainsFunc(sites, func(site *sitePool) bool { return site.hasReserve() && estimateSeconds(site, 0) < maxQueueSeconds/2 }) {
		sites = keepPreferred(sites, (*sitePool).hasReserve)
	}
	if len(sites) > request.Count {
		sites = keepPreferred(sites, func(site *sitePool) bool { return !request.AvoidsLocalSite || site.name != request.LocalSite })
	}
	sites = keepPreferred(sites, func(site *sitePool) bool {
		if p.getTypicalRates(now).spareRelayRate > 0 {
			return !p.isSlow(site) || request.Count == 1 && !loads[site].hasReader
		}
		return !loads[site].hasReader || busyPoolSlowFactor*p.getAssumedRate(site) >= p.maxLinkRate
	})
	if keepQuick(estimateSeconds, maxSlowdown); request.Count > 1 {
		keepQuick(estimateLinkSeconds, maxSlowdown)
	}
	if p.areDisksTheLimit(now) {
		keepQuick(estimateSeconds, maxDiskSlowdown)
	}
	if request.Count <= len(request.PreferredSites) {
		sites = keepPreferred(sites, func(site *sitePool) bool { return slices.Contains(request.PreferredSites, site.name) })
	}
	getWeight := func(site *sitePool) float64 {
		weight := p.getAssumedRate(site)
		if estimateSeconds(site, request.Length) <= QueueTime.Seconds()/2 { // its rate then shows only how much it has been used
			weight = max(weight, p.maxLinkRate/maxSlowdown)
		}
		weight *= site.getFreeShare()
		if isLast := request.Count == 1; loads[site].hasWriter == isLast {
			weight *= relayPreference
		}
		return weight
	}
	getCost := func(site *sitePool) float64 {
		return (estimateSeconds(site, 0) + QueueTime.Seconds()) / site.getFreeShare()
	}
	return chooseBestOfTwo(p.random, sites, getWeight, getCost)
}
