package reconcile

import (
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
)

// A depot may be much slower than its site's link. So each has a window of its own, and does not fill
// the one that faster depots have earned. Nor does the longest queue at a site keep repairs from its other depots.

// depotQueue is one depot's part of the fields of its [siteLink] that have the same names.
type depotQueue struct {
	queuedCost, newCost atomic.Int64
	recentCost          float64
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

// updateDepots sets laggingCost to the longest queue of a depot that needs more than windowTime for it.
func (l *siteLink) updateDepots(decay float64) {
	l.laggingCost = 0
	for _, depot := range l.depots {
		depot.recentCost = depot.recentCost*decay + float64(depot.newCost.Swap(0))
		if queuedCost := depot.queuedCost.Load(); float64(queuedCost) > depot.recentCost {
			l.laggingCost = max(l.laggingCost, queuedCost)
		}
	}
}

// admitsDepot reports whether target's own queue is within windowShare of its window.
func (p *pacer) admitsDepot(target exnode.Depot, work urgency, windowShare float64) bool {
	depot := p.getDepotQueue(target)
	return float64(depot.queuedCost.Load()) < windowShare*p.computeWindow(target.Site, depot.recentCost, work)
}
