package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An upload binds each replica just before it is transferred. It offers the replica to one depot, which
// takes it only if its queue is short, so the figures here need only be hints (journal/late-binding.md).

const (
	// QueueTime is how much work, in time at its peak rate, a link should have ahead of it.
	QueueTime = time.Second
	// A depot is passed over once it has room for fewer than minFreeExtents. Its report of that stands for spaceRetention, which exceeds the age of a directory.
	minFreeExtents = 2
	spaceRetention = 30 * time.Second
	// orderPeriod is how long the order of each site's depots stays the same.
	orderPeriod = 10 * time.Minute
	// relayPreference makes a site without a writer likelier to feed another site, and less likely to be the last.
	relayPreference = 5
	// Until it has been refused, a replica joins no queue of more than maxQueueSeconds. That holds for every site:
	// a measured rate is only a lower bound, and a shorter queue at a seemingly slow site would keep its rate from rising.
	maxQueueSeconds = 4
	// A site is passed over if it would take over maxSlowdown times as long as the best, and over half of QueueTime.
	maxSlowdown = 2
)

// report is the last load that a depot has sent.
type report struct {
	load       *pb.DepotLoad
	receivedAt time.Time
}

// RecordLoad takes a depot's own report.
func (p *Pool) RecordLoad(now time.Time, depot exnode.DepotID, load *pb.DepotLoad) {
	if pooled := p.depots[depot]; pooled != nil && load != nil {
		if _, exists := p.reports[depot]; !exists {
			pooled.site.reporting = append(pooled.site.reporting, depot)
		}
		p.reports[depot] = report{load, now}
		p.raiseLinkRate(pooled.site, load.GetLinkRate())
	}
}

// getLoad returns nil unless the depot's last report is younger than maxAge.
func (p *Pool) getLoad(now time.Time, depot exnode.DepotID, maxAge time.Duration) *pb.DepotLoad {
	if reported := p.reports[depot]; now.Sub(reported.receivedAt) < maxAge {
		return reported.load
	}
	return nil
}

func (p *Pool) raiseLinkRate(site *sitePool, rate int64) {
	site.linkRate = max(site.linkRate, float64(rate))
	p.maxLinkRate = max(p.maxLinkRate, site.linkRate)
}

// GetLinkRate returns the bytes per second that the link of site is known to carry, or zero.
func (p *Pool) GetLinkRate(site exnode.Site) float64 {
	return cmp.Or(p.sitesByName[site], &sitePool{}).linkRate
}

// getAssumedRate takes a site without a rate for just fast enough to be tried.
func (p *Pool) getAssumedRate(site *sitePool) float64 {
	return cmp.Or(site.linkRate, p.maxLinkRate/maxSlowdown, 1)
}

// siteLoad is the sum of the recent reports of a site's depots.
type siteLoad struct {
	queuedBytes, outboundBytes int64
	hasWriter                  bool
}

func (p *Pool) sumLoads(now time.Time, site *sitePool) (sum siteLoad) {
	for _, id := range site.reporting {
		load := p.getLoad(now, id, reportRetention)
		sum = siteLoad{sum.queuedBytes + load.GetQueuedBytes(), sum.outboundBytes + load.GetOutboundBytes(), sum.hasWriter || load.GetHasWriter()}
	}
	return sum
}

// EstimateSendTime returns how long site would take to send its queue, which includes a replica of byteCount bytes. It is zero if that is unknown.
func (p *Pool) EstimateSendTime(now time.Time, site exnode.Site, byteCount int64) time.Duration {
	rate := p.GetLinkRate(site)
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(max(p.sumLoads(now, p.sitesByName[site]).outboundBytes, byteCount)) / rate * float64(time.Second))
}

// IsSaturated reports whether depot has lately been limited by its own disk or rate limit.
func (p *Pool) IsSaturated(now time.Time, depot exnode.DepotID) bool {
	return p.getLoad(now, depot, QueueTime).GetSaturated()
}

// listTargets is listDepots without those that other uploads are about to fill, unless all are.
func (p *Pool) listTargets(now time.Time, site *sitePool, request TargetRequest) []*pooledDepot {
	return keepPreferred(p.listDepots(site, &request.Request, request.PrefersLongLease), func(depot *pooledDepot) bool {
		freeBytes := depot.freeBytes
		if load := p.getLoad(now, depot.candidate.ID, spaceRetention); load != nil {
			freeBytes = min(freeBytes, load.GetFreeBytes())
		}
		return freeBytes >= minFreeExtents*GetExtentLimit(depot.capacityBytes)
	})
}

// OrderDepots puts each site's depots in the order that all clients agree on at about that time. They use the first
// one that has room, which therefore sees the site's whole queue and keeps warm connections. It must follow each Update.
func (p *Pool) OrderDepots(now time.Time) {
	period := uint64(now.UnixNano() / int64(orderPeriod))
	// In weighted rendezvous hashing, a depot comes first in proportion to its capacity.
	ranks := make(map[*pooledDepot]float64, len(p.depots))
	for id, depot := range p.depots {
		ranks[depot] = rand.New(rand.NewPCG(period, binary.BigEndian.Uint64(id[:]))).ExpFloat64() / float64(depot.capacityBytes)
	}
	for _, site := range p.sites {
		slices.SortFunc(site.depots, func(a, b *pooledDepot) int { return cmp.Compare(ranks[a], ranks[b]) })
	}
}

// TargetRequest describes the replicas that an upload still has to start for one batch of extents.
type TargetRequest struct {
	Request
	// PrefersLongLease is set for the last replica if no other has a long lease.
	PrefersLongLease bool
	// RefusedTime is how long depots have been refusing this replica. It is added to the queue that the
	// replica may join, so that the user who has waited longest is admitted first.
	RefusedTime time.Duration
}

// Target is the depot to offer a replica to.
type Target struct {
	Candidate
	// MaxQueuedBytes is nil if there is no alternative, so that the depot must not refuse.
	MaxQueuedBytes *int64
}

// ChooseTarget returns the depot for the first of request.Count replicas. The error wraps [ErrTooFewSites].
func (p *Pool) ChooseTarget(now time.Time, request TargetRequest) (Target, error) {
	required, others, err := p.listSites(&request.Request)
	if err != nil {
		return Target{}, err
	}
	var site *sitePool
	maxQueuedBytes := int64(math.MaxInt64)
	if len(required) > 0 {
		site = required[0]
	} else if site = p.drawSite(now, others, request); len(others) > request.Count {
		// A site without a rate may have one batch queued.
		rate := cmp.Or(site.linkRate, float64(request.Length)/maxQueueSeconds)
		maxQueuedBytes = int64(rate * (maxQueueSeconds + request.RefusedTime.Seconds()))
		// No other site would have a queue shorter than its share of this upload's own transfers.
		maxQueuedBytes = max(maxQueuedBytes, request.Length*int64(p.transferCount)/int64(len(others)))
	}
	depots := p.listTargets(now, site, request)
	for _, depot := range depots {
		if !p.IsSaturated(now, depot.candidate.ID) {
			return Target{depot.candidate, &maxQueuedBytes}, nil
		}
	}
	return Target{Candidate: slices.MinFunc(depots, func(a, b *pooledDepot) int { return cmp.Compare(a.transfers, b.transfers) }).candidate}, nil
}

func (p *Pool) drawSite(now time.Time, sites []*sitePool, request TargetRequest) *sitePool {
	estimateSeconds := func(site *sitePool, byteCount int64) float64 {
		load := p.sumLoads(now, site)
		if request.Count > 1 {
			byteCount += byteCount + load.outboundBytes
		}
		return float64(load.queuedBytes+byteCount) / p.getAssumedRate(site)
	}
	sites = keepPreferred(sites, (*sitePool).hasReserve)
	leastSeconds := math.Inf(1)
	for _, site := range sites {
		leastSeconds = min(leastSeconds, estimateSeconds(site, request.Length))
	}
	sites = keepPreferred(sites, func(site *sitePool) bool {
		return estimateSeconds(site, request.Length) <= max(maxSlowdown*leastSeconds, QueueTime.Seconds()/2)
	})
	getWeight := func(site *sitePool) float64 {
		weight := p.getAssumedRate(site) * site.getFreeShare()
		if isLast := request.Count == 1; p.sumLoads(now, site).hasWriter == isLast {
			weight *= relayPreference
		}
		return weight
	}
	getCost := func(site *sitePool) float64 {
		return (estimateSeconds(site, 0) + QueueTime.Seconds()) / site.getFreeShare()
	}
	return chooseBestOfTwo(p.random, sites, getWeight, getCost)
}

// ListFirstDepots returns the depot that comes first at each site that request could use.
func (p *Pool) ListFirstDepots(now time.Time, request Request) (depots []exnode.Depot) {
	for _, site := range p.sites {
		if request.acceptsSite(site) {
			depots = append(depots, p.listTargets(now, site, TargetRequest{Request: request})[0].candidate.Depot)
		}
	}
	return depots
}
