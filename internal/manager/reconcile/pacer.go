package reconcile

import (
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
)

const (
	// busyDuration bridges the gaps between a user's transfers, and between heartbeats.
	busyDuration = 2 * time.Second
	// minRepairRate, in bytes per second, keeps a small loss from being spread over the whole repair window.
	minRepairRate = 512 << 10
)

// pacer measures the sites and depots, and decides when a site gets another copy; the receiving depot decides how to read it.
// At a site with user transfers, repair runs at the lowest rate that meets its deadline. It does no I/O and is not safe for concurrent use.
type pacer struct {
	now          time.Time
	repairWindow time.Duration
	bytesPerSite int64       // the repair backlog, if it were spread evenly
	backlog      siteBacklog // as of the last complete scans
	// remainingBytes is the repair backlog without what the running batches have received.
	remainingBytes  float64
	repairTime      time.Duration // for remainingBytes, at the present rates
	leastRepairTime time.Duration // the same at the peak rates
	bestBatchRate   float64       // of all meters
	windowTime      time.Duration // see windowTimeShare
	sites           map[exnode.Site]*siteLink
	// samples is replaced by each update. Any goroutine may read it, with getSamples.
	samples atomic.Pointer[map[exnode.Site]linkSample]
}

// siteLink is the reconciler's use of one site's link.
type siteLink struct {
	inbound, outbound meter
	depots            map[exnode.DepotID]*depotLoad
	busyUntil         time.Time
	userTransferCount int
	depotCount        int // that accept new replicas
	// Every update since queuedSince has found an inbound queue.
	queuedSince time.Time
	// receivedCost only grows. It was sampleStartCost at queuedSince, and intervalStartCost at the last takeQueuedRates.
	receivedCost, sampleStartCost, intervalStartCost int64
	// A direction admits a copy while its bucket is full.
	inboundBucket, outboundBucket *rate.Limiter
}

func (l *siteLink) updateSample(now time.Time) linkSample {
	switch {
	case l.inbound.queuedCost == 0:
		l.queuedSince = time.Time{}
		return linkSample{}
	case l.queuedSince.IsZero():
		l.queuedSince, l.sampleStartCost = now, l.receivedCost
	}
	return linkSample{cost: l.receivedCost - l.sampleStartCost, duration: now.Sub(l.queuedSince)}
}

func newPacer() *pacer { return &pacer{sites: map[exnode.Site]*siteLink{}} }

func (p *pacer) getLink(site exnode.Site) *siteLink {
	if p.sites[site] == nil {
		p.sites[site] = &siteLink{
			inboundBucket:  rate.NewLimiter(minRepairRate, exnode.MaxExtentSize),
			outboundBucket: rate.NewLimiter(minRepairRate, exnode.MaxExtentSize),
			depots:         map[exnode.DepotID]*depotLoad{},
		}
	}
	return p.sites[site]
}

// update takes the time, the repair backlog, the count of user transfers at each online site, and the running batches.
func (p *pacer) update(now time.Time, backlogBytes int64, userTransfers map[exnode.Site]int, batches []*copyBatch) {
	elapsed := now.Sub(p.now)
	for _, link := range p.sites {
		link.inbound.advance(elapsed, p.repairWindow)
		link.outbound.advance(elapsed, p.repairWindow)
		maps.DeleteFunc(link.depots, func(_ exnode.DepotID, load *depotLoad) bool { return load.isUnused(p.repairWindow) })
		for _, load := range link.depots {
			load.inbound.advance(elapsed, p.repairWindow)
			load.outbound.advance(elapsed, p.repairWindow)
		}
	}
	p.now, p.bytesPerSite, p.remainingBytes = now, backlogBytes/int64(max(len(userTransfers), 1)), float64(backlogBytes)
	for _, batch := range batches {
		batch.creditMeters()
	}
	for _, batch := range batches {
		batch.reportQueue()
		if batch.isRepair && !batch.isHedge {
			p.remainingBytes = max(0, p.remainingBytes-float64(min(batch.creditedCost, batch.byteCount)))
		}
	}
	p.repairTime = p.estimateRepairTime((*meter).getRate)
	p.leastRepairTime = p.estimateRepairTime(func(inbound *meter) float64 { return inbound.peakRate })
	p.windowTime = min(max(scaleDuration(p.repairTime, windowTimeShare), averagingTime), maxWindowTime)
	p.bestBatchRate = 0
	samples := map[exnode.Site]linkSample{}
	for site, link := range p.sites {
		p.bestBatchRate = max(p.bestBatchRate, link.inbound.bestBatchRate)
		samples[site] = link.updateSample(now)
	}
	p.samples.Store(&samples)
	for site, transferCount := range userTransfers {
		p.getLink(site).userTransferCount = transferCount
		if transferCount > 0 {
			p.getLink(site).busyUntil = now.Add(busyDuration)
		}
	}
}

func (p *pacer) getSamples() map[exnode.Site]linkSample {
	if samples := p.samples.Load(); samples != nil {
		return *samples
	}
	return nil
}

func (p *pacer) isBusy(site exnode.Site) bool { return p.now.Before(p.getLink(site).busyUntil) }

func (p *pacer) isPaced(site exnode.Site, work urgency) bool {
	return work.isBackground() && work.priority.IsRepair() && !work.isOverdue && p.isBusy(site) && p.now.Before(work.deadline)
}

// isDue allows for the time until the next round.
func (p *pacer) isDue(bucket *rate.Limiter) bool {
	return bucket.TokensAt(p.now.Add(pollInterval)) >= float64(bucket.Burst())
}

// admitsSource reports whether the pace lets site send another copy now.
func (p *pacer) admitsSource(site exnode.Site, work urgency) bool {
	return !p.isPaced(site, work) || p.isDue(p.getLink(site).outboundBucket)
}

// admitsTarget reports whether the pace lets site receive another copy now.
func (p *pacer) admitsTarget(site exnode.Site, work urgency) bool {
	return !p.isPaced(site, work) || p.isDue(p.getLink(site).inboundBucket)
}

// takeQueuedRates returns the bytes per second, at least 1, of each site that has had a queue ever since the previous call at previousAt.
func (p *pacer) takeQueuedRates(previousAt time.Time) map[exnode.Site]float64 {
	rates := map[exnode.Site]float64{}
	for site, link := range p.sites {
		if !link.queuedSince.IsZero() && !link.queuedSince.After(previousAt) {
			rates[site] = max(1, float64(link.receivedCost-link.intervalStartCost)/p.now.Sub(previousAt).Seconds())
		}
		link.intervalStartCost = link.receivedCost
	}
	return rates
}

// chargeRates charges target with a copy of length bytes, and each of sources with an equal part of it.
func (p *pacer) chargeRates(sources []exnode.Replica, target exnode.Site, length int64, work urgency) {
	p.chargeRate(target, p.getLink(target).inboundBucket, length, p.backlog.inbound[target], work)
	for _, source := range sources {
		site := source.Depot.Site
		p.chargeRate(site, p.getLink(site).outboundBucket, length/int64(len(sources)), p.backlog.outbound[site], work)
	}
}

func (p *pacer) chargeRate(site exnode.Site, bucket *rate.Limiter, length, backlogBytes int64, work urgency) {
	if p.isPaced(site, work) {
		// A link that has more than its share falls behind, and the rate rises as the deadline nears.
		neededRate := float64(max(p.bytesPerSite, backlogBytes, length)) / work.deadline.Sub(p.now).Seconds()
		bucket.SetLimitAt(p.now, rate.Limit(max(neededRate, minRepairRate)))
		bucket.ReserveN(p.now, int(length))
	}
}
