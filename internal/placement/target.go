package placement

import (
	"cmp"
	"math"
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
	maxSlowdown = 2
	// A site with readers is passed over if the fastest site has over maxReaderSlowdown times its rate.
	maxReaderSlowdown = 4
)

// getAssumedRate takes a site without a rate for just fast enough to be tried.
func (p *Pool) getAssumedRate(site *sitePool) float64 {
	return cmp.Or(site.linkRate, p.maxLinkRate/maxSlowdown, 1)
}

// TargetRequest describes the replicas that an upload still has to start for one batch of extents.
type TargetRequest struct {
	Request
	// IsReachable, if set, rejects the depots that cannot be coordinators. It should depend little on the client.
	IsReachable func(exnode.DepotID) bool
	// PrefersLongLease is set for the last replica if no other has a long lease.
	PrefersLongLease bool
	// RefusedTime is how long depots have been refusing this replica. It is added to the queue that the
	// replica may join, so that the user who has waited longest is admitted first.
	RefusedTime time.Duration
}

// Target is the depot to offer a replica to.
type Target struct {
	Candidate
	// The limits on the queues of the site and of the depot are nil if there is no alternative, so that the depot must not refuse.
	MaxQueuedBytes, MaxUnsealedBytes *int64
	// Coordinator is the depot with which those of the site exchange their loads. It is zero for a replica that is too small to matter to the site's load.
	Coordinator exnode.Depot
}

// ChooseTarget returns the depot for the first of request.Count replicas. The error wraps [ErrTooFewSites].
func (p *Pool) ChooseTarget(now time.Time, request TargetRequest) (Target, error) {
	required, others, err := p.listSites(&request.Request)
	if err != nil {
		return Target{}, err
	}
	p.uploadBytes = max(p.uploadBytes, request.RemainingBytes)
	var site *sitePool
	var target Target
	if len(required) > 0 {
		site = required[0]
	} else if site = p.drawSite(now, others, request); len(others) > request.Count {
		// A site without a rate may have one batch queued.
		rate := cmp.Or(site.linkRate, float64(request.Length)/maxQueueSeconds)
		// No other site would have a queue shorter than its share of this upload's own transfers.
		ownBytes := request.Length * int64(p.transferCount) / int64(len(others))
		target.MaxQueuedBytes = new(max(int64(rate*(maxQueueSeconds+request.RefusedTime.Seconds())), ownBytes))
	}
	if request.Length >= minMeasuredFillSize {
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
	estimateSeconds := func(site *sitePool, byteCount int64) float64 {
		load := loads[site]
		if request.Count > 1 {
			byteCount += byteCount + load.outboundBytes
		}
		return max(float64(load.queuedBytes+byteCount)/p.getAssumedRate(site), load.diskSeconds)
	}
	sites = keepPreferred(sites, (*sitePool).hasReserve)
	sites = keepPreferred(sites, func(site *sitePool) bool {
		return !loads[site].hasReader || maxReaderSlowdown*p.getAssumedRate(site) >= p.maxLinkRate
	})
	leastSeconds := math.Inf(1)
	for _, site := range sites {
		leastSeconds = min(leastSeconds, estimateSeconds(site, request.Length))
	}
	sites = keepPreferred(sites, func(site *sitePool) bool {
		return estimateSeconds(site, request.Length) <= max(maxSlowdown*leastSeconds, QueueTime.Seconds()/2)
	})
	getWeight := func(site *sitePool) float64 {
		weight := p.getAssumedRate(site) * site.getFreeShare()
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
