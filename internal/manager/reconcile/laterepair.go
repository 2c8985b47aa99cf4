package reconcile

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// The links that repair shares with users have an unknown capacity, and their queues are in routers. So the leader
// projects the end of repair from the rates that it gets, and lowers the user transfers on the links of a late repair
// until it is on time (journal/late-repair.md).

const (
	// The projection is made once in this part of the repair window, but depots must have had the time to apply the last limits.
	controlDivisor, controlHeartbeats = 128, 2
	// A limit starts from the site's user transfers, but at least from minInitialTransfers, and ends when it exceeds them.
	minInitialTransfers      = 16
	limitDecrease, limitRise = 4, 2
	// With minTransfers, users have the link to themselves for a quarter of the time, whatever TCP gives repair beside them.
	minTransfers = 0.25
	// The limit is suspended if repair is not minLimitGain times faster after trialIntervals at minTransfers.
	minLimitGain, trialIntervals = 1.25, 8
	suspensionDivisor            = 4
	// A site is far behind if its repairs need this many times the time that is left, or than half of the window.
	farBehindFactor = 2
)

// linkDirection is one direction of a site's wide-area link.
type linkDirection struct {
	site      exnode.Site
	isInbound bool
}

// linkDemand is what the repairs that use a link need from it.
type linkDemand struct {
	isLate      bool    // otherwise they are behind their deadline, but will end within the window
	isFarBehind bool    // see farBehindFactor
	rate        float64 // the sum over their target sites
}

// userLimit is the controller of one link.
type userLimit struct {
	transferCount float64 // zero while suspended
	rate          float64 // a moving average of that of repair
	// referenceRate is rate before the limit or, while it is suspended, at its end.
	referenceRate  float64
	trialCount     int // intervals at minTransfers without a gain
	suspendedUntil time.Time
}

// update reports whether the limit goes on. demand is nil if repair is on time.
func (l *userLimit) update(demand *linkDemand, maxCount float64, repairWindow time.Duration) bool {
	if demand != nil {
		l.rate = statistics.UpdateMovingAverage(l.rate, demand.rate)
	}
	if l.transferCount == 0 {
		isSuspended := time.Now().Before(l.suspendedUntil)
		if demand == nil || !demand.isLate || isSuspended && l.rate*minLimitGain >= l.referenceRate {
			return isSuspended
		}
		*l = userLimit{transferCount: maxCount, rate: l.rate, referenceRate: l.rate}
	}
	switch {
	case demand == nil:
		l.transferCount, l.trialCount = l.transferCount*limitRise, 0
	case !demand.isLate:
	case l.transferCount > minTransfers && demand.isFarBehind:
		l.transferCount = minTransfers
	case l.transferCount > minTransfers:
		l.transferCount = max(l.transferCount/limitDecrease, minTransfers)
	case l.rate > l.referenceRate*minLimitGain:
		l.trialCount = 0
	default:
		if l.trialCount++; l.trialCount == trialIntervals { // users are not the cause
			*l = userLimit{rate: l.rate, referenceRate: l.rate, suspendedUntil: time.Now().Add(repairWindow / suspensionDivisor)}
		}
	}
	return l.transferCount <= maxCount
}

// projection is when the repairs that wait for one site will end.
type projection struct {
	seconds   float64 // from now
	windowEnd time.Time
}

// getTimeLimits returns the remaining times beyond which a repair is behind, and late. Pacing aims
// at the deadline, so a repair is late only if it would also use half of the reserve that follows it.
func getTimeLimits(windowEnd time.Time, repairWindow time.Duration) (behind, late time.Duration) {
	timeLeft := time.Until(windowEnd)
	behind = timeLeft - getRepairReserve(repairWindow)
	return behind, timeLeft - min(timeLeft, getRepairReserve(repairWindow))/2
}

// controlUsers projects the end of repair once in each control interval, and publishes the limits for users.
func (r *round) controlUsers() {
	repairWindow, now := r.snapshot.View.Settings().RepairWindow, time.Now()
	interval := max(repairWindow/controlDivisor, controlHeartbeats*r.config.Resolver.Directory.GetHeartbeatInterval(), averagingTime)
	if now.Sub(r.controlledAt) < interval {
		return
	}
	rates := r.pacer.takeQueuedRates(r.controlledAt)
	r.controlledAt = now
	projections, lateness := r.projectBacklog(rates, repairWindow)
	demands := r.listDemands(projections, rates, interval, repairWindow)
	for link := range demands {
		if r.userLimits[link] == nil {
			r.userLimits[link] = &userLimit{}
		}
	}
	transferCounts := map[linkDirection]float64{}
	maps.DeleteFunc(r.userLimits, func(link linkDirection, limit *userLimit) bool {
		maxCount := float64(max(r.pacer.getLink(link.site).userTransferCount, minInitialTransfers))
		isKept := limit.update(demands[link], maxCount, repairWindow)
		if isKept && limit.transferCount > 0 {
			transferCounts[link] = limit.transferCount
		}
		return !isKept
	})
	r.config.LateRepair.publish(transferCounts, lateness, 2*interval)
}

// projectBacklog covers the repairs for which every possible site has had a queue since the last call. Another site could take more.
func (r *round) projectBacklog(rates map[exnode.Site]float64, repairWindow time.Duration) (map[exnode.Site]*projection, plan.Delay) {
	groups := slices.DeleteFunc(r.listTargetGroups(), func(group targetGroup) bool {
		return slices.ContainsFunc(group.sites, func(site exnode.Site) bool { return rates[site] == 0 })
	})
	projections := map[exnode.Site]*projection{}
	for _, group := range groups {
		var totalRate float64
		for _, site := range group.sites {
			totalRate += rates[site]
		}
		for _, site := range group.sites {
			if projections[site] == nil {
				projections[site] = &projection{windowEnd: r.pacer.getLink(site).queuedSince.Add(repairWindow)}
			}
			projections[site].seconds += float64(group.ByteCount) / totalRate
			projections[site].windowEnd = getEarlierTime(projections[site].windowEnd, group.windowEnd)
		}
	}
	for _, batch := range r.batches {
		if projected := projections[batch.target.Site]; projected != nil && batch.isRepair {
			projected.seconds -= float64(batch.receivedBytes.Load()) / rates[batch.target.Site]
		}
	}
	var missed plan.Delay
	for _, group := range groups {
		if projected := projections[group.sites[0]]; projected.seconds > time.Until(projected.windowEnd).Seconds() {
			missed.ExtentCount, missed.ByteCount = missed.ExtentCount+group.ExtentCount, missed.ByteCount+group.ByteCount
		}
	}
	return projections, missed
}

// listDemands returns the links of the running repairs whose site is behind, or that have been overdue for interval without a hedge.
func (r *round) listDemands(
	projections map[exnode.Site]*projection, rates map[exnode.Site]float64, interval, repairWindow time.Duration,
) map[linkDirection]*linkDemand {
	demands, isCounted := map[linkDirection]*linkDemand{}, map[[2]linkDirection]bool{}
	for _, batch := range r.batches {
		site := batch.target.Site
		if !batch.isReceiving() || batch.isTrial || !batch.isRepair {
			continue
		}
		isLate := batch.isOverdue() && time.Since(batch.overdueSince) >= interval &&
			slices.ContainsFunc(batch.items, func(item copyItem) bool { return r.lacksTimelyCopy(item.task.ExtentID) })
		isBehind, isFarBehind := isLate, false
		if projected := projections[site]; projected != nil {
			behindTime, lateTime := getTimeLimits(projected.windowEnd, repairWindow)
			isLate, isBehind = isLate || projected.seconds > lateTime.Seconds(), isBehind || projected.seconds > behindTime.Seconds()
			isFarBehind = projected.seconds > farBehindFactor*max(time.Until(projected.windowEnd), repairWindow/2).Seconds()
		}
		if !isBehind && !isLate {
			continue
		}
		for _, link := range batch.listLinks() {
			if demands[link] == nil {
				demands[link] = &linkDemand{}
			}
			demands[link].isLate = demands[link].isLate || isLate
			demands[link].isFarBehind = demands[link].isFarBehind || isFarBehind
			if pair := [2]linkDirection{link, {site, true}}; !isCounted[pair] {
				demands[link].rate, isCounted[pair] = demands[link].rate+rates[site], true
			}
		}
	}
	return demands
}

func (b *copyBatch) listLinks() []linkDirection {
	links := []linkDirection{{b.target.Site, true}}
	for _, site := range b.sourceSites {
		links = append(links, linkDirection{site, false})
	}
	return links
}
