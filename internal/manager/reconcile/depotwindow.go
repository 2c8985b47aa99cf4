package reconcile

import (
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// A depot may be much slower than its site's link. So each has a window of its own, and does not fill
// the one that faster depots have earned. Nor does the longest queue at a site keep repairs from its other depots.

// depotQueue has one depot's part of the fields of its [siteLink] that have the same names.
type depotQueue struct {
	queuedCost, newCost atomic.Int64
	recentCost          float64
	// slowRate, in bytes per second, is that of a batch that was still receiving after minSlowCopyTime. It expires at slowUntil.
	slowRate  float64
	slowUntil time.Time
}

func (p *pacer) getDepotQueue(target exnode.Depot) *depotQueue {
	link := p.getLink(target.Site)
	if link.depots == nil {
		link.depots = map[exnode.DepotID]*depotQueue{}
	}
	if link.depots[target.ID] == nil {
		link.depots[target.ID] = &depotQueue{}
	}
	return link.depots[target.ID]
}

// getBatchQueue returns the queue that batch counts toward. A source trial counts toward no window.
func (p *pacer) getBatchQueue(batch *copyBatch) *depotQueue {
	if batch.trialSource != nil {
		return &depotQueue{}
	}
	return p.getDepotQueue(batch.target.Depot)
}

// updateDepots sets laggingCost to the longest queue of a depot that needs more than windowTime for it, and totalLaggingCost to the sum of those queues.
func (l *siteLink) updateDepots(decay float64) {
	l.laggingCost, l.totalLaggingCost = 0, 0
	for _, depot := range l.depots {
		depot.recentCost = depot.recentCost*decay + float64(depot.newCost.Swap(0))
		if queuedCost := depot.queuedCost.Load(); float64(queuedCost) > depot.recentCost {
			l.laggingCost = max(l.laggingCost, queuedCost)
			l.totalLaggingCost += queuedCost
		}
	}
}

// admitsDepot reports whether target's own queue is within windowShare of its window.
func (p *pacer) admitsDepot(target exnode.Depot, work urgency, windowShare float64) bool {
	depot := p.getDepotQueue(target)
	return float64(depot.queuedCost.Load()) < windowShare*p.computeWindow(target.Site, depot.recentCost, work)
}

// recordSlowRate sets the slowRate of the target of a running batch.
func (p *pacer) recordSlowRate(batch *copyBatch, receivedBytes int64, duration time.Duration) {
	if duration >= minSlowCopyTime && receivedBytes < batch.byteCount {
		depot := p.getBatchQueue(batch)
		depot.slowRate, depot.slowUntil = float64(receivedBytes)/duration.Seconds(), time.Now().Add(penaltyDuration)
	}
}

// hasFasterNeighbor reports whether another depot of target's site is receiving so fast that it would complete
// its queue and taskCount copies of length bytes before target completes one. That depot has a queue, so the site is not idle.
func (p *pacer) hasFasterNeighbor(target exnode.Depot, length int64, taskCount int) bool {
	depot, cost := p.getDepotQueue(target), getCopyCost(length)
	if !p.now.Before(depot.slowUntil) {
		return false
	}
	for _, other := range p.getLink(target.Site).depots {
		queuedCost := other.queuedCost.Load()
		speedup := max(minSpeedup, float64(taskCount)+float64(queuedCost)/float64(cost))
		if other != depot && queuedCost > 0 && other.recentCost/windowTime.Seconds() > speedup*depot.slowRate {
			return true
		}
	}
	return false
}
