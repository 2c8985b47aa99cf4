package reconcile

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
)

const (
	// A site's window is what it has received in about windowTime, and at least minWindowCost. So each site
	// is given copies as fast as it completes them, and all sites finish within windowTime of each other.
	windowTime    = 3 * time.Second
	minWindowCost = 16 << 20
	// busyHoldTime bridges the gaps between a user's transfers, and between heartbeats.
	busyHoldTime = 2 * time.Second
	// minRepairRate, in bytes per second, keeps a small loss from being spread over the whole repair window.
	minRepairRate = 512 << 10
)

// urgency says how a copy may compete with users.
type urgency struct {
	priority priority
	// A repair is paced to end by deadline, and must end by windowEnd. They are zero if the age of the damage is unknown.
	deadline, windowEnd time.Time
	isHedge             bool
}

func (u urgency) isBackground() bool { return u.priority != priorityLastReplica }

// pacer decides when a site gets another copy; the receiving depot decides how to read it. At a site with user
// transfers, repair runs at the lowest rate that meets its deadline. It does no I/O and is not safe for concurrent use.
type pacer struct {
	now          time.Time
	repairWindow time.Duration
	bytesPerSite int64       // the repair backlog, if it were spread evenly
	backlog      siteBacklog // as of the last complete scans
	sites        map[exnode.Site]*siteLink
	// samples is replaced by each update. Any goroutine may read it, with getSamples.
	samples atomic.Pointer[map[exnode.Site]linkSample]
}

// siteLink is the reconciler's use of one site's link. Running copies change its atomic fields.
type siteLink struct {
	queuedCost, newCost atomic.Int64 // not yet received; received since the last update
	recentCost          float64      // a sum that decays over windowTime
	busyUntil           time.Time
	userTransferCount   int
	// Every update since queuedSince has found a queue, and sampledCost was received meanwhile.
	queuedSince    time.Time
	sampledCost    int64
	depots         map[exnode.DepotID]*depotQueue
	intervalCost   int64 // received since takeQueuedRates
	farBehindCount int   // consecutive control intervals
	slots          depotSlots
	// A direction admits a copy while its bucket is full.
	inbound, outbound *rate.Limiter
}

func (l *siteLink) updateSample(now time.Time, newCost int64) linkSample {
	switch {
	case l.queuedCost.Load() <= 0:
		l.queuedSince = time.Time{}
		return linkSample{}
	case l.queuedSince.IsZero():
		l.queuedSince, l.sampledCost = now, 0
	default:
		l.sampledCost += newCost
	}
	return linkSample{cost: l.sampledCost, duration: now.Sub(l.queuedSince)}
}

func newPacer() *pacer { return &pacer{sites: map[exnode.Site]*siteLink{}} }

func (p *pacer) getLink(site exnode.Site) *siteLink {
	if p.sites[site] == nil {
		p.sites[site] = &siteLink{
			inbound: rate.NewLimiter(minRepairRate, exnode.MaxExtentSize), outbound: rate.NewLimiter(minRepairRate, exnode.MaxExtentSize),
			depots: map[exnode.DepotID]*depotQueue{},
		}
	}
	return p.sites[site]
}

// update sets the time, the repair backlog, and the count of user transfers at each online site.
func (p *pacer) update(now time.Time, backlogBytes int64, userTransfers map[exnode.Site]int) {
	decay := math.Exp(-now.Sub(p.now).Seconds() / windowTime.Seconds())
	samples := map[exnode.Site]linkSample{}
	for site, link := range p.sites {
		newCost := link.newCost.Swap(0)
		link.recentCost = link.recentCost*decay + float64(newCost)
		link.updateDepots(decay)
		link.intervalCost += newCost
		if samples[site] = link.updateSample(now, newCost); samples[site].duration == 0 {
			link.slots = depotSlots{updatedAt: now}
		}
		link.slots.update(now, newCost, getLongestObservation(p.repairWindow))
	}
	p.samples.Store(&samples)
	p.now, p.bytesPerSite = now, backlogBytes/int64(max(len(userTransfers), 1))
	for site, transferCount := range userTransfers {
		p.getLink(site).userTransferCount = transferCount
		if transferCount > 0 {
			p.getLink(site).busyUntil = now.Add(busyHoldTime)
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
	return work.priority != priorityLastReplica && work.priority.isRepair() && !work.isHedge && p.isBusy(site) && p.now.Before(work.deadline)
}

// isDue allows for the time until the next round.
func (p *pacer) isDue(direction *rate.Limiter) bool {
	return direction.TokensAt(p.now.Add(pollInterval)) >= float64(direction.Burst())
}

// admitsSource reports whether site may send another copy now.
func (p *pacer) admitsSource(site exnode.Site, work urgency) bool {
	return !p.isPaced(site, work) || p.isDue(p.getLink(site).outbound)
}

// computeWindow returns the window of site, or of one of its depots, that has received recentCost.
func (p *pacer) computeWindow(site exnode.Site, recentCost float64, work urgency) float64 {
	window := max(recentCost, minWindowCost)
	switch {
	case !work.isBackground():
		window = 2*window + exnode.MaxExtentSize // the most urgent copies wait for no others
	case !work.priority.isRepair() && p.isBusy(site):
		window = minWindowCost / 4
	}
	return window
}

// takeQueuedRates returns the bytes per second, at least 1, of each site that has had a queue ever since the previous call at previousAt.
func (p *pacer) takeQueuedRates(previousAt time.Time) map[exnode.Site]float64 {
	rates := map[exnode.Site]float64{}
	for site, link := range p.sites {
		if !link.queuedSince.IsZero() && !link.queuedSince.After(previousAt) {
			rates[site] = max(1, float64(link.intervalCost)/p.now.Sub(previousAt).Seconds())
		}
		link.intervalCost = 0
	}
	return rates
}

// chargeRates charges target with a copy of length bytes, and each of sources with an equal part of it.
func (p *pacer) chargeRates(sources []exnode.Replica, target exnode.Site, length int64, work urgency) {
	p.chargeRate(target, p.getLink(target).inbound, length, p.backlog.inbound[target], work)
	for _, source := range sources {
		p.chargeRate(source.Depot.Site, p.getLink(source.Depot.Site).outbound, length/int64(len(sources)), p.backlog.outbound[source.Depot.Site], work)
	}
}

func (p *pacer) chargeRate(site exnode.Site, direction *rate.Limiter, length, backlogBytes int64, work urgency) {
	if p.isPaced(site, work) {
		// A link that has more than its share falls behind, and the rate rises as the deadline nears.
		direction.SetLimitAt(p.now, rate.Limit(max(float64(max(p.bytesPerSite, backlogBytes, length))/work.deadline.Sub(p.now).Seconds(), minRepairRate)))
		direction.ReserveN(p.now, int(length))
	}
}
