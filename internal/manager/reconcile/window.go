package reconcile

import (
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// Each site's link and each depot has a window in each direction: what it carries in a few seconds. So every one of them
// gets copies as fast as it completes them, and no capacity needs to be known. Slow depots can fill their site's window
// while fast ones are idle, so an idle depot takes a repair beyond it (journal/repair-on-many-hosts.md).

const (
	// A site starts with initialWindowCost, which its depots divide. A measured window of repairs can fall to minWindowCost.
	initialWindowCost, minWindowCost = 4 << 20, 1 << 20
	// A large repair starts with this part of each site's share, up to maxInitialFactor times initialWindowCost.
	initialBacklogDivisor, maxInitialFactor = 12, 4
	// A window covers this part of the rest of the repair, but from averagingTime to maxWindowTime.
	// A long one fills paths whose copies take seconds to start, and a short one lets all sites finish together.
	windowTimeShare = 2.0 / 3
	maxWindowTime   = 3 * averagingTime
	probeInterval   = 3 * maxWindowTime // see needsProbe
	// The window of a target depot is this many times longer, because its copies wait in the other queues too.
	depotWindowFactor = 2
	// A batch is opened only while less than openingShare of the windows is in use, so that it can be large.
	openingShare = 0.75
	// Beyond its window and minBatchCount, a meter needs minBatchRate for each batch. Slower ones would seem silent and time out.
	minBatchCount, minBatchRate = 4, 2 * exnode.BlockSize
	// A site may receive one batch of copies above k for this many of its user transfers, of which
	// at most one for each depot counts. More copies take half of a full link (journal/standing-rules.md).
	userTransfersPerCopy = 4
	// maxDepotBatches bounds the batches that wait for one depot's syncs.
	maxDepotBatches = 64
	// maxUnlistedCopies makes copies wait for the catalog. A copy counts until its commit, except
	// from unconfirmedTime until its confirmation, so that a few hung depots cannot stop all others.
	maxUnlistedCopies = 1 << 15
	unconfirmedTime   = 10 * time.Second
)

// computeWindow returns the window of measured, which starts from leastCost.
func (p *pacer) computeWindow(measured *meter, leastCost float64, work urgency) float64 {
	if work.priority.IsRepair() && work.isBackground() {
		leastCost *= min(max(1, float64(p.bytesPerSite)/initialBacklogDivisor/initialWindowCost), maxInitialFactor)
		if measured.recentSeconds > 1 {
			leastCost = minWindowCost
		}
	}
	window := max(measured.getRate()*p.windowTime.Seconds(), leastCost)
	if !work.isBackground() {
		window = 2*window + 8*leastCost // the most urgent copies wait for no others
	}
	return window
}

// hasSiteRoom reports whether less than share of the inbound window of site is in use.
func (p *pacer) hasSiteRoom(site exnode.Site, share float64, work urgency) bool {
	inbound := &p.getLink(site).inbound
	return inbound.limitingCost < share*p.computeWindow(inbound, initialWindowCost, work) || p.needsProbe(inbound, work) ||
		p.isBelowFairShare(site, work)
}

// isBelowFairShare reports whether a copy above k may exceed the window of site. Users can slow
// a copy so much that the window, which follows the rate, would never admit a second one.
func (p *pacer) isBelowFairShare(site exnode.Site, work urgency) bool {
	link := p.getLink(site)
	return !work.priority.IsRepair() && link.inbound.hasRateForBatch() &&
		link.inbound.receivingCount*userTransfersPerCopy < min(link.userTransferCount, link.depotCount)
}

// hasDepotRoom reports whether less than share of the inbound window of target is in use.
func (r *round) hasDepotRoom(target exnode.Depot, share float64, work urgency) bool {
	inbound := &r.pacer.getDepotLoad(target).inbound
	leastCost := max(initialWindowCost/max(1, len(r.snapshot.Space.Depots[target.Site])), minWindowCost)
	window := r.pacer.computeWindow(inbound, float64(leastCost), work)
	if work.priority.IsRepair() {
		window = max(window, depotWindowFactor*inbound.getRate()*r.pacer.windowTime.Seconds())
	}
	return inbound.limitingCost < share*window
}

// hasSourceRoom reports whether source and its site can send another copy.
func (p *pacer) hasSourceRoom(source exnode.Depot, work urgency) bool {
	hasRoom := func(outbound *meter) bool {
		return outbound.limitingCost < p.computeWindow(outbound, initialWindowCost, work) ||
			p.needsProbe(outbound, work) || outbound.hasRateForBatch() && minSpeedup*outbound.bestBatchRate >= p.bestBatchRate
	}
	return hasRoom(&p.getDepotLoad(source).outbound) && hasRoom(&p.getLink(source.Site).outbound)
}

// needsProbe reports whether a repair may exceed a window that has long admitted none. One hung depot at the other end may have filled it.
func (p *pacer) needsProbe(measured *meter, work urgency) bool {
	return work.priority.IsRepair() && p.now.Sub(measured.lastChargedAt) > probeInterval && measured.hasRateForBatch()
}

func (m *meter) hasRateForBatch() bool {
	return float64(m.receivingCount) < minBatchCount+m.getRate()/minBatchRate
}

// admitsIdleDepots reports whether the idle depots at site may take a repair beyond its window. If the site's link is the
// limit, that only lengthens its queue. So the queue may grow, doubling each second, up to the site's share of the backlog
// among the sites that could take the copy, which together receive totalRate.
func (p *pacer) admitsIdleDepots(site exnode.Site, cost int64, totalRate float64) bool {
	link := p.getLink(site)
	rate, queuedCost := link.inbound.getRate(), link.inbound.queuedCost+float64(cost)
	return !link.queuedSince.IsZero() && link.inbound.hasRateForBatch() &&
		queuedCost <= initialWindowCost*math.Exp2(p.now.Sub(link.queuedSince).Seconds()) &&
		(totalRate <= rate || queuedCost*totalRate <= p.remainingBytes*rate)
}

func countUnlistedCopies(batches []*copyBatch) (count int) {
	for _, batch := range batches {
		if batch.isConfirmed.Load() || time.Since(batch.startedAt) < unconfirmedTime {
			count += len(batch.items)
		}
	}
	return count
}

// admitsUnlistedCopy starts no copies until there is room for a whole batch, and keeps room for last replicas.
func (r *round) admitsUnlistedCopy(level plan.Priority) bool {
	limit := maxUnlistedCopies
	if level == plan.PriorityLastReplica {
		limit *= 2
	}
	if len(r.copies) == 0 {
		limit -= 2 * maxBatchItems
	}
	return r.unlistedCount < limit
}

// estimateRepairTime returns how long the backlog takes at the sum of getRate over the sites.
func (p *pacer) estimateRepairTime(getRate func(*meter) float64) time.Duration {
	totalRate := 1.0
	for _, link := range p.sites {
		totalRate += getRate(&link.inbound)
	}
	return scaleDuration(time.Second, p.remainingBytes/totalRate)
}
