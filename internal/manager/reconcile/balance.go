package reconcile

import (
	"math"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// A repair ends when its last uplink does. The targets' windows decide when a copy starts, and the rules here which site sends it,
// so that no site runs out of replicas early and none is left with a queue (journal/repair-balance.md).

// These limit a site's queue time in the first offer of a task, as parts of the mean of all uplinks.
const shortQueueShare, longQueueShare = 0.8, 1.1

// uplinkForecast is what a site has left to send. Its times are zero if the site has yet to be tried.
type uplinkForecast struct {
	outbound *meter
	// finishSeconds is for its queue and one more copy, and backlogSeconds for its part of the extents that it holds.
	finishSeconds, backlogSeconds float64
	// hasSpareTime means that it can send all of those extents before the repair ends.
	hasSpareTime, isNearlyIdle bool
}

func (p *pacer) forecastUplink(site exnode.Site, length int64, sourceCount int) uplinkForecast {
	outbound := &p.getLink(site).outbound
	rate := outbound.peakRate
	if outbound.queuedCost > 0 {
		rate = max(1, min(rate, minSpeedup*outbound.getRate())) // so no copy waits long for a site that has stalled
	} else if rate == 0 {
		return uplinkForecast{outbound: outbound, isNearlyIdle: true}
	}
	backlogSeconds := float64(p.backlog.outbound[site]) / rate
	return uplinkForecast{
		outbound: outbound, finishSeconds: (outbound.queuedCost + float64(length)) / rate, backlogSeconds: backlogSeconds,
		hasSpareTime: rate > 1 && backlogSeconds*float64(sourceCount) < p.leastRepairTime.Seconds() && !p.isBusy(site),
		isNearlyIdle: outbound.limitingCost <= rate*averagingTime.Seconds(),
	}
}

// balanceSources returns those of ready, a subset of the replicas at indexes, that should send a repair.
//
// A site with spare time keeps its extents from the others, unless they are nearly idle. A site whose queue would outlast the repair
// gets one only if it would deliver first. And the first offer of a task admits only short queues; see offerSkippedTasks.
func (r *round) balanceSources(extent *plan.Extent, indexes, ready []int) []int {
	forecasts, best := make([]uplinkForecast, len(extent.Resolved)), uplinkForecast{finishSeconds: math.Inf(1), backlogSeconds: math.Inf(1)}
	for _, index := range indexes {
		next := r.pacer.forecastUplink(extent.Resolved[index].Depot.Site, extent.Length, len(indexes))
		best.finishSeconds, best.backlogSeconds = min(best.finishSeconds, next.finishSeconds), min(best.backlogSeconds, next.backlogSeconds)
		forecasts[index], best.hasSpareTime = next, best.hasSpareTime || next.hasSpareTime
	}
	ready = slices.DeleteFunc(ready, func(index int) bool {
		next := forecasts[index]
		isLate := next.finishSeconds > max(best.finishSeconds, r.pacer.leastRepairTime.Seconds())
		return !next.hasSpareTime && (isLate || best.hasSpareTime && !next.isNearlyIdle)
	})
	if r.isSecondOffer || len(ready) == 0 {
		return ready
	}
	totalCost, totalRate := 0.0, 1.0
	for _, link := range r.pacer.sites {
		totalCost, totalRate = totalCost+link.outbound.limitingCost, totalRate+link.outbound.peakRate
	}
	ready = slices.DeleteFunc(ready, func(index int) bool {
		next, share := forecasts[index], longQueueShare
		if next.backlogSeconds > best.backlogSeconds {
			share = shortQueueShare
		}
		return next.outbound.limitingCost*totalRate > share*totalCost*next.outbound.peakRate
	})
	r.hasSkippedSource = len(ready) == 0
	return ready
}
