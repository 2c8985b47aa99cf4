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
	// orderPeriod is how long the order of each site's depots stays the same.
	orderPeriod = 10 * time.Minute
	// relayPreference makes a site without a writer likelier to feed another site, and less likely to be the last.
	relayPreference = 5
	// A replica joins no queue of more than maxQueueSeconds until it has been refused.
	maxQueueSeconds = 2
	// A site is avoided if it would take more than remainingTimeShare of the upload's remaining time, and twice as long as the best.
	remainingTimeShare = 0.33
)

// siteLink is what is known of the link of a site.
type siteLink struct {
	listedRate, reportedRate float64 // bytes per second, from the directory and from a depot itself
	load                     *pb.DepotLoad
	reportedAt, writerSeenAt time.Time
}

func (l *siteLink) getRate() float64 { return max(l.listedRate, l.reportedRate) }

// getAssumedRate takes a site without a rate for fast, so that it gets measured.
func (p *Pool) getAssumedRate(site *sitePool) float64 {
	return cmp.Or(site.link.getRate(), p.maxLinkRate, 1)
}

// estimateSeconds returns the times in which site would receive, and then send, its queues and byteCount more bytes.
func (p *Pool) estimateSeconds(now time.Time, link *siteLink, byteCount int64) (inbound, outbound float64) {
	rate, load := cmp.Or(link.getRate(), p.maxLinkRate, 1), link.load
	if now.Sub(link.reportedAt) > reportRetention {
		load = nil
	}
	return float64(load.GetQueuedBytes()+byteCount) / rate, float64(load.GetOutboundBytes()+byteCount) / rate
}

// EstimateSendTime returns how long site would take to send its queue, which includes a replica of byteCount bytes. It is zero if that is unknown.
func (p *Pool) EstimateSendTime(now time.Time, site exnode.Site, byteCount int64) time.Duration {
	if p.GetLinkRate(site) == 0 {
		return 0
	}
	_, seconds := p.estimateSeconds(now, p.links[site], 0)
	return time.Duration(max(seconds, float64(byteCount)/p.GetLinkRate(site)) * float64(time.Second))
}

// RecordLoad takes a depot's own report.
func (p *Pool) RecordLoad(now time.Time, depot exnode.Depot, load *pb.DepotLoad) {
	link := p.links[depot.Site]
	link.load, link.reportedAt = load, now
	link.reportedRate = cmp.Or(float64(load.GetLinkRate()), link.reportedRate)
	p.maxLinkRate = max(p.maxLinkRate, link.reportedRate)
	if load.GetHasWriter() {
		link.writerSeenAt = now
	}
	if delete(p.saturatedAt, depot.ID); load.GetSaturated() {
		p.saturatedAt[depot.ID] = now
	}
}

// GetLinkRate returns the bytes per second that site is known to receive, or zero.
func (p *Pool) GetLinkRate(site exnode.Site) float64 {
	return cmp.Or(p.links[site], &siteLink{}).getRate()
}

// IsSaturated reports whether depot has lately been limited by its own disk or rate limit.
func (p *Pool) IsSaturated(now time.Time, depot exnode.DepotID) bool {
	return now.Sub(p.saturatedAt[depot]) < QueueTime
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
	// RemainingTime is how long the upload would take on the writer's link alone. Slower sites are avoided.
	RemainingTime time.Duration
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
		rate := cmp.Or(site.link.getRate(), float64(request.Length)/maxQueueSeconds)
		maxQueuedBytes = int64(rate * (maxQueueSeconds + request.RefusedTime.Seconds()))
	}
	depots := p.listDepots(site, &request.Request, request.PrefersLongLease)
	for _, depot := range depots {
		if !p.IsSaturated(now, depot.candidate.ID) {
			return Target{depot.candidate, &maxQueuedBytes}, nil
		}
	}
	return Target{Candidate: slices.MinFunc(depots, func(a, b *pooledDepot) int { return cmp.Compare(a.transfers, b.transfers) }).candidate}, nil
}

func (p *Pool) drawSite(now time.Time, sites []*sitePool, request TargetRequest) *sitePool {
	estimateSeconds := func(site *sitePool, byteCount int64) float64 {
		inbound, outbound := p.estimateSeconds(now, site.link, byteCount)
		if request.Count == 1 {
			return inbound
		}
		return inbound + outbound
	}
	leastSeconds := math.Inf(1)
	for _, site := range sites {
		leastSeconds = min(leastSeconds, estimateSeconds(site, request.Length))
	}
	sites = keepPreferred(sites, func(site *sitePool) bool {
		return estimateSeconds(site, request.Length) <= max(remainingTimeShare*request.RemainingTime.Seconds(), 2*leastSeconds, QueueTime.Seconds()/2)
	})
	getWeight := func(site *sitePool) float64 {
		weight := p.getAssumedRate(site) * float64(site.freeBytes) / float64(max(site.capacityBytes, 1))
		if hasWriter, isLast := now.Sub(site.link.writerSeenAt) < reportRetention, request.Count == 1; hasWriter == isLast {
			weight *= relayPreference
		}
		return weight
	}
	return chooseBestOfTwo(p.random, sites, getWeight, func(site *sitePool) float64 { return estimateSeconds(site, 0) })
}

// ListFirstDepots returns the depot that comes first at each site that request could use.
func (p *Pool) ListFirstDepots(request Request) (depots []exnode.Depot) {
	for _, site := range p.sites {
		if index := slices.IndexFunc(site.depots, request.acceptsDepot); index >= 0 && !slices.Contains(request.ExcludedSites, site.name) {
			depots = append(depots, site.depots[index].candidate.Depot)
		}
	}
	return depots
}
