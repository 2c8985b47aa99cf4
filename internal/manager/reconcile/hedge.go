package reconcile

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// A copy runs for as long as its target answers. If it will not end within the repair window, it is overdue, and its extents get
// another copy, a hedge. The first that is listed cancels the others. A hedge adds load if the sources are the cause, so each source
// site serves one at a time: a fast one soon makes way for the next, and one that gains nothing is cancelled (journal/hedged-repair.md).

const (
	// A copy may take this part of the time that is left. The rest is for its commit, and for errors of the projection.
	timeLeftShare = 7.0 / 8
	// A copy of a last replica may take this part of the repair window.
	lastReplicaDivisor = 4
	// A hedge needs a depot that is unknown, or this many times faster than the running copies.
	minSpeedup = 2
	// A hedge that receives bytes is judged sooner, because one that gains nothing may delay the other copies.
	hedgeObservationDivisor = 4
	// A depot that receives less than this part of its site's bytes may be slowed by the others.
	maxLoneShare = 0.75
	// A batch is compared with the catalog this many times in each observation time.
	reviewsPerObservation = 8

	never = time.Duration(math.MaxInt64 / 4)
)

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(min(float64(duration)*factor, float64(never)))
}

// getLongestObservation returns how long a copy is watched before it counts as overdue, while much of repairWindow is left.
func getLongestObservation(repairWindow time.Duration) time.Duration {
	return max(repairWindow/graceDivisor, windowTime)
}

// computeAllowedTime returns how long a copy with this urgency may still take. Near the end
// of the window and after it, a copy is not replaced by another that would end only a little sooner.
func (u urgency) computeAllowedTime(repairWindow time.Duration) time.Duration {
	allowed := scaleDuration(max(0, time.Until(cmp.Or(u.windowEnd, time.Now().Add(repairWindow)))), timeLeftShare)
	if u.priority == priorityLastReplica {
		allowed = min(allowed, repairWindow/lastReplicaDivisor)
	}
	return max(allowed, getLongestObservation(repairWindow))
}

// estimateRemainingTime extrapolates the batch's rate. It is never if the batch has made no progress for maxSilence.
func (b *copyBatch) estimateRemainingTime(maxSilence time.Duration) time.Duration {
	receivedBytes, age := b.receivedBytes.Load(), time.Since(b.startedAt)
	switch {
	case b.isConfirmed.Load(): // a slow commit is no reason for another copy
		return 0
	case age-time.Duration(b.progressAge.Load()) >= maxSilence:
		return never
	default:
		return scaleDuration(age, float64(max(0, b.byteCount-receivedBytes))/float64(max(receivedBytes, 1)))
	}
}

// reviewBatches finds the overdue batches and queues their hedges. It cancels those that are of no more use.
func (r *round) reviewBatches() {
	repairWindow := r.snapshot.view.Settings().RepairWindow
	period := getLongestObservation(repairWindow) / reviewsPerObservation
	for _, batch := range r.batches {
		r.pacer.getDepotQueue(batch.target.Depot).overdueLength = 0
	}
	for _, batch := range r.batches {
		if time.Since(batch.startedAt) >= windowTime && time.Since(batch.reviewedAt) >= period {
			batch.reviewedAt = time.Now()
			r.reviewBatch(batch, repairWindow)
		}
		if queue := r.pacer.getDepotQueue(batch.target.Depot); batch.isOverdue() {
			queue.overdueLength = max(queue.overdueLength, batch.maxLength)
		}
		if site := batch.target.Site; batch.isReceiving() && batch.progressAge.Load() > 0 { // a slow copy must not keep its site's penalty
			batch.isTrial = false
			r.peers.recordSiteProgress(site, batch.startedAt.Add(time.Duration(batch.progressAge.Load())))
		}
		if batch.isHedge && batch.isReceiving() && !batch.isOverdue() {
			r.addHedgeSources(batch, batch.items...)
		}
	}
	sites := slices.DeleteFunc(slices.Clone(r.snapshot.space.sites), func(site exnode.Site) bool { return !r.isSlowSite(site) })
	r.slowSites.Store(&sites)
}

// reviewBatch plans the batch's extents again, because one may have fallen below k or have been repaired meanwhile.
func (r *round) reviewBatch(batch *copyBatch, repairWindow time.Duration) {
	var hedges []task
	pace := urgency{priority: priorityRemoval, windowEnd: batch.startedAt.Add(repairWindow)}
	for _, item := range batch.items {
		extent, err := r.snapshot.readExtent(item.task.ExtentID)
		if err != nil {
			return // the scanners log it
		} else if extent == nil {
			continue
		}
		// Without a source, this copy may be the last.
		if work := planExtent(r.displacements.applyTo(extent)); work.missingCount+len(work.missingPins) > 0 {
			hedges, pace.priority = append(hedges, newTask(extent, work.priority).asHedge()), min(pace.priority, work.priority)
			pace.windowEnd = getEarlierTime(pace.windowEnd, r.snapshot.getUrgency(extent, work.priority).windowEnd)
		}
	}
	observation := min(max(time.Until(pace.windowEnd)/4, windowTime), getLongestObservation(repairWindow))
	batch.isRepair = pace.priority.isRepair()
	isOverdue := len(hedges) > 0 && r.projectBatch(batch, observation, pace.computeAllowedTime(repairWindow))
	switch {
	case batch.isConfirmed.Load():
	case len(hedges) == 0 && (batch.isOverdue() || batch.isHedge):
		batch.cancel()
	case isOverdue && batch.isHedge && batch.isReceiving() &&
		!slices.ContainsFunc(hedges, func(next task) bool { return r.isFastest(batch, next) }):
		batch.cancel()
		r.nextProbeAt = time.Now().Add(observation)
	}
	if isOverdue {
		batch.overdueSince = cmp.Or(batch.overdueSince, time.Now())
		r.queue.addTasks(hedges)
	} else {
		batch.overdueSince = time.Time{}
	}
}

// projectBatch updates the estimates for the batch and its target, and reports whether the batch is overdue.
func (r *round) projectBatch(batch *copyBatch, observation, allowedTime time.Duration) bool {
	age := time.Since(batch.startedAt)
	batch.remainingTime = batch.estimateRemainingTime(observation)
	if batch.isHedge && batch.receivedBytes.Load() > 0 {
		observation /= hedgeObservationDivisor
	}
	if age < observation {
		return false
	}
	if batch.remainingTime > 0 {
		batch.queue.lastCopy = copySample{batch.byteCount, min(age+batch.remainingTime, never), time.Now()}
	}
	return batch.remainingTime == never || batch.isRepair && batch.remainingTime > allowedTime
}

// isFastest reports whether batch is expected to end before the other copies of an extent.
func (r *round) isFastest(batch *copyBatch, extent task) bool {
	return !slices.ContainsFunc(r.batchesByExtent[extent.ExtentID], func(other *copyBatch) bool {
		return other != batch && other.isOverdue() && other.startedAt.Before(batch.startedAt) && other.remainingTime <= batch.remainingTime
	})
}

// isSlowSite reports whether each depot at site is overdue, or lacks the space for the extents of those that are.
func (r *round) isSlowSite(site exnode.Site) bool {
	link, length := r.pacer.getLink(site), int64(0)
	for _, queue := range link.depots {
		length = max(length, queue.overdueLength)
	}
	return length > 0 && !slices.ContainsFunc(r.snapshot.space.depots[site], func(space *depotSpace) bool {
		depot, _ := r.snapshot.view.Depots().Get(space.number)
		return space.freeBytes >= length && r.pacer.getDepotQueue(depot.Depot).overdueLength == 0
	})
}

func (r *round) addHedgeSources(batch *copyBatch, items ...copyItem) {
	for _, item := range items {
		for _, source := range item.sources {
			r.hedgeBySource[source.Depot.Site] = batch
		}
	}
}

// isCopying reports whether next must be dropped because of the running copies of its extent.
func (d *dispatcher) isCopying(next task) bool {
	return slices.ContainsFunc(d.batchesByExtent[next.ExtentID], func(batch *copyBatch) bool {
		return !batch.isTrial && (!next.isHedge || !batch.isOverdue())
	})
}

// newTargetTests returns a test for the depots that are expected to store extent in time, and one for those that may take it otherwise.
// For a hedge, these must be much faster than the overdue copies, or else unknown and idle.
func (r *round) newTargetTests(extent *extentState, pace urgency) (isTimely, isAllowed func(exnode.Depot) bool) {
	repairWindow, rivalTime := r.snapshot.view.Settings().RepairWindow, never
	allowedTime := pace.computeAllowedTime(repairWindow)
	var sharedSites []exnode.Site
	for _, rival := range r.batchesByExtent[extent.ExtentID] {
		if rival.isOverdue() {
			rivalTime = min(rivalTime, rival.remainingTime)
		}
		if rival.queue.recentCost < maxLoneShare*rival.link.recentCost {
			sharedSites = append(sharedSites, rival.target.Site)
		}
	}
	estimate := func(depot exnode.Depot) (_ time.Duration, isKnown bool) {
		queue := r.pacer.getDepotQueue(depot)
		if queue.overdueLength > 0 {
			return never, true
		}
		return queue.lastCopy.estimateCopyTime(extent.Length+queue.queuedCost.Load(), max(repairWindow, penaltyDuration))
	}
	// A copy that is a little late beside others at its site probably shares a link with them, which a hedge would share too.
	sharesLink := func(depot exnode.Depot) bool {
		return rivalTime < minSpeedup*allowedTime && slices.Contains(sharedSites, depot.Site) && !r.pacer.outrunsSite(depot)
	}
	isTimely = func(depot exnode.Depot) bool {
		copyTime, isKnown := estimate(depot)
		return copyTime <= min(allowedTime, rivalTime/minSpeedup) && (!pace.isHedge || isKnown && !sharesLink(depot))
	}
	return isTimely, func(depot exnode.Depot) bool {
		if !pace.isHedge || sharesLink(depot) {
			return !pace.isHedge
		} else if copyTime, isKnown := estimate(depot); isKnown {
			return copyTime <= rivalTime/minSpeedup
		}
		isOpen := slices.ContainsFunc(r.copies, func(batch *copyBatch) bool { return batch.target.ID == depot.ID })
		return !r.pacer.now.Before(r.nextProbeAt) && (isOpen || r.pacer.getDepotQueue(depot).batchCount == 0)
	}
}
