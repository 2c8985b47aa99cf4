package reconcile

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// A copy runs for as long as its target answers. If it is slow, its extents get another copy, a hedge, and the first that is listed
// cancels the others. A straggler would end after the rest of the repair, and is hedged only at a depot that is known to be much faster.
// An overdue copy would end after the repair window, and is hedged at unknown depots too. A hedge that is no faster is cancelled.

const (
	// A copy may take this part of the time that is left. The rest is for its commit, and for errors of the projection.
	timeLeftShare = 7.0 / 8
	// A copy of a last replica may take this part of the repair window.
	lastReplicaDivisor = 4
	// A hedge needs a depot that is unknown, or this many times faster than the running copies.
	minSpeedup = 2
	// A copy that shares its site with others is overdue only if their queue needs this many times the time that is left.
	overdueQueueFactor = 1.25
	// Copies on one full link differ this much in their rates, because they have different numbers of streams.
	maxShareRatio = 4
	// Cancelled hedges may receive this part of a batch's bytes. From then on, each is followed by a pause.
	wasteDivisor = 4
	// A batch is compared with the catalog this many times in each observation time.
	reviewsPerObservation = 8

	never = time.Duration(math.MaxInt64 / 4)
)

// batchReview is the dispatcher's last judgement of a running batch.
type batchReview struct {
	reviewedAt, overdueSince time.Time
	remainingTime            time.Duration
	isStraggler, isHedged    bool
	// wastedBytes were received by the batch's cancelled hedges. No other starts before nextHedgeAt.
	wastedBytes float64
	hedgePause  time.Duration
	nextHedgeAt time.Time
}

func (r *batchReview) isOverdue() bool { return !r.overdueSince.IsZero() }

func (r *batchReview) needsHedge() bool {
	return (r.isOverdue() || r.isStraggler) && !time.Now().Before(r.nextHedgeAt)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(min(float64(duration)*factor, float64(never)))
}

// getLongestObservation returns how long a copy is watched before it counts as overdue, while much of repairWindow is left.
func getLongestObservation(repairWindow time.Duration) time.Duration {
	return max(repairWindow/plan.GraceDivisor, averagingTime)
}

// computeAllowedTime returns how long a copy with this urgency may still take. Near the end
// of the window and after it, a copy is not replaced by another that would end only a little sooner.
func (u urgency) computeAllowedTime(repairWindow time.Duration) time.Duration {
	allowed := scaleDuration(max(0, time.Until(cmp.Or(u.windowEnd, time.Now().Add(repairWindow)))), timeLeftShare)
	if u.priority == plan.PriorityLastReplica {
		allowed = min(allowed, repairWindow/lastReplicaDivisor)
	}
	return max(allowed, getLongestObservation(repairWindow))
}

// estimateRemainingTime extrapolates the batch's rate. It is never if the batch has made no progress for maxSilence.
func (b *copyBatch) estimateRemainingTime(maxSilence time.Duration) time.Duration {
	receivedBytes, age := b.receivedBytes.Load(), time.Since(b.startedAt)
	silence := age - time.Duration(b.progressAge.Load())
	partialBytes := 1 + min(2*exnode.BlockSize, b.byteCount/8) // only whole blocks are reported
	switch {
	case b.isConfirmed.Load(): // a slow commit is no reason for another copy
		return 0
	case silence >= maxSilence:
		return never
	default:
		return max(silence, scaleDuration(age, float64(b.byteCount-receivedBytes)/float64(receivedBytes+partialBytes)))
	}
}

// getStallTime returns how long the batch has waited for its next block.
func (b *copyBatch) getStallTime() time.Duration {
	if !b.isReceiving() {
		return 0
	}
	return time.Since(b.startedAt) - time.Duration(b.progressAge.Load())
}

// reviewBatches finds the slow batches and queues their hedges. It cancels those that are of no more use.
func (r *round) reviewBatches() {
	repairWindow := r.snapshot.View.Settings().RepairWindow
	longestPeriod := getLongestObservation(repairWindow) / reviewsPerObservation
	stragglerTime := max(averagingTime, r.pacer.leastRepairTime)
	for _, batch := range r.batches {
		batch.load.overdueLength = 0
	}
	for _, batch := range r.batches {
		age, period := time.Since(batch.startedAt), longestPeriod
		batch.isStraggler = batch.isRepair && age >= averagingTime && batch.estimateRemainingTime(never) > stragglerTime
		if batch.isStraggler || batch.isHedge {
			period = min(period, time.Second)
		}
		if age >= averagingTime && time.Since(batch.reviewedAt) >= period {
			batch.reviewedAt = time.Now()
			r.reviewBatch(batch, repairWindow)
		}
		if batch.isOverdue() && !r.waitsForFailedSource(batch) {
			batch.load.overdueLength = max(batch.load.overdueLength, batch.maxLength)
		}
		if site := batch.target.Site; batch.isReceiving() && batch.progressAge.Load() > 0 { // a slow copy must not keep its site's penalty
			batch.isTrial = false
			r.peers.recordSiteProgress(site, batch.startedAt.Add(time.Duration(batch.progressAge.Load())))
		}
	}
	sites := slices.DeleteFunc(slices.Clone(r.snapshot.Space.Sites), func(site exnode.Site) bool { return !r.isSlowSite(site) })
	r.slowSites.Store(&sites)
}

// waitsForFailedSource reports whether the batch may be slow because of a source that is offline or has failed to answer.
// That is not charged to its target.
func (r *round) waitsForFailedSource(batch *copyBatch) bool {
	return batch.isReceiving() && slices.ContainsFunc(batch.items, func(item copyItem) bool {
		return !slices.ContainsFunc(item.sources, func(source exnode.Replica) bool {
			return r.currentPenalties[source.Depot.ID] == 0 && r.config.Resolver.Directory.Get(source.Depot.ID).Online
		})
	})
}

// reviewBatch plans the batch's extents again, because one may have fallen below k or have been repaired meanwhile.
func (r *round) reviewBatch(batch *copyBatch, repairWindow time.Duration) {
	var hedges []task
	pace := urgency{priority: plan.PriorityRemoval, windowEnd: batch.startedAt.Add(repairWindow)}
	for _, item := range batch.items {
		extent, err := r.snapshot.ReadExtent(item.task.ExtentID)
		if err != nil {
			return // the scanners log it
		} else if extent == nil {
			continue
		}
		// Without a source, this copy may be the last.
		if work := plan.DecideWork(r.reclaimer.ApplyDisplacements(extent)); work.MissingCount+len(work.MissingPins) > 0 {
			hedges, pace.priority = append(hedges, newTask(extent, work.Priority).asHedge()), min(pace.priority, work.Priority)
			pace.windowEnd = getEarlierTime(pace.windowEnd, getUrgency(r.snapshot, extent, work.Priority).windowEnd)
		}
	}
	observation := min(max(time.Until(pace.windowEnd)/4, averagingTime), getLongestObservation(repairWindow))
	batch.isRepair = pace.priority.IsRepair()
	if !batch.project(pace, observation, r.pacer.repairTime, repairWindow) || len(hedges) == 0 {
		batch.overdueSince = time.Time{}
	} else if !batch.isOverdue() {
		batch.overdueSince = time.Now()
	}
	switch {
	case batch.isConfirmed.Load():
	case len(hedges) == 0:
		if batch.isHedge || batch.isHedged || batch.remainingTime == never {
			batch.cancel()
		}
	case r.isUselessHedge(batch, hedges):
		batch.cancel()
		r.chargeWaste(batch)
	case batch.needsHedge():
		r.queue.addTasks(hedges)
	}
}

// project updates the estimates for the batch and its target, and reports whether the batch is overdue.
func (b *copyBatch) project(pace urgency, observation, repairTime, repairWindow time.Duration) bool {
	// If the site's link is the limit, the batch speeds up as the others end. If it is not, the site's rate falls then.
	queueTime, maxSilence := b.link.inbound.estimateDrainTime(), getLongestObservation(repairWindow)
	isQueueLate := !b.isReceiving() || !pace.isBackground() || queueTime > scaleDuration(time.Until(pace.windowEnd), overdueQueueFactor)
	if isQueueLate {
		maxSilence = observation
	}
	age, ownTime := time.Since(b.startedAt), b.estimateRemainingTime(maxSilence)
	b.remainingTime = ownTime
	if ownTime > averagingTime {
		b.load.lastCopy = copySample{b.byteCount, min(age+ownTime, never), time.Now()}
	}
	if ownTime == never || !b.isRepair || !b.isReceiving() {
		return ownTime == never
	}
	b.remainingTime = min(ownTime, max(queueTime, repairTime))
	return age >= observation && ownTime > pace.computeAllowedTime(repairWindow) && isQueueLate
}

// isUselessHedge reports whether batch is a hedge that will end after an earlier copy of each of extents.
func (r *round) isUselessHedge(batch *copyBatch, extents []task) bool {
	hasStarted := batch.receivedBytes.Load() > 0 || time.Since(batch.startedAt) >= 2*averagingTime
	return batch.isHedge && hasStarted && batch.isReceiving() && !slices.ContainsFunc(extents, func(extent task) bool {
		return !slices.ContainsFunc(r.batchesByExtent[extent.ExtentID], func(other *copyBatch) bool {
			return other.startedAt.Before(batch.startedAt) && !other.isTrial && other.remainingTime < never &&
				other.estimateRemainingTime(never) <= batch.estimateRemainingTime(never)
		})
	})
}

// chargeWaste divides the bytes of a cancelled hedge among the other copies of its extents, and may postpone their next hedge.
// If they are at another site, they have only the sources in common with it, and further hedges would probably slow them as well.
func (r *round) chargeWaste(hedge *copyBatch) {
	for _, item := range hedge.items {
		for _, rival := range r.batchesByExtent[item.task.ExtentID] {
			rival.wastedBytes += float64(hedge.receivedBytes.Load()) / float64(len(hedge.items))
			if rival.needsHedge() && (rival.link != hedge.link || rival.wastedBytes > float64(rival.byteCount)/wasteDivisor) {
				rival.hedgePause = 2 * max(rival.hedgePause, averagingTime)
				rival.nextHedgeAt = time.Now().Add(rival.hedgePause)
			}
		}
	}
}

// isSlowSite reports whether each depot at site is overdue, or lacks the space for the extents of those that are.
func (r *round) isSlowSite(site exnode.Site) bool {
	link, length := r.pacer.getLink(site), int64(0)
	for _, load := range link.depots {
		length = max(length, load.overdueLength)
	}
	return length > 0 && !slices.ContainsFunc(r.snapshot.Space.Depots[site], func(space *plan.DepotSpace) bool {
		depot, _ := r.snapshot.View.Depots().Get(space.Number)
		return space.FreeBytes >= length && r.pacer.getDepotLoad(depot.Depot).overdueLength == 0
	})
}

// isCopying reports whether next must be dropped because of the running copies of its extent.
func (d *dispatcher) isCopying(next task) bool {
	return slices.ContainsFunc(d.batchesByExtent[next.ExtentID], func(batch *copyBatch) bool {
		return !batch.isTrial && (!next.isHedge || !batch.needsHedge())
	})
}

// lacksTimelyCopy reports whether every running copy of an extent is overdue.
func (d *dispatcher) lacksTimelyCopy(id catalog.ExtentID) bool {
	return !slices.ContainsFunc(d.batchesByExtent[id], func(batch *copyBatch) bool { return !batch.isTrial && !batch.isOverdue() })
}

// newTargetTests returns a test for the depots that are expected to store extent in time, and one for those that may take it otherwise.
// For a hedge, these must be much faster than the running copies. If those are overdue, an unknown depot that is idle will do.
func (r *round) newTargetTests(extent *plan.Extent, sourceIndexes []int, pace urgency) (isTimely, isAllowed func(exnode.Depot) bool) {
	repairWindow := r.snapshot.View.Settings().RepairWindow
	allowedTime := pace.computeAllowedTime(repairWindow)
	estimate := func(depot exnode.Depot) (_ time.Duration, isKnown bool) {
		load := r.pacer.getDepotLoad(depot)
		if load.overdueLength > 0 {
			return never, true
		}
		return load.lastCopy.estimateCopyTime(extent.Length+int64(load.inbound.queuedCost), repairWindow)
	}
	if !pace.isHedge {
		return func(depot exnode.Depot) bool {
			copyTime, _ := estimate(depot)
			return copyTime <= min(allowedTime, max(r.pacer.repairTime, averagingTime))
		}, func(exnode.Depot) bool { return true }
	}
	rivalTime, stallTime, sourceWait := never, never, time.Duration(0)
	for _, rival := range r.batchesByExtent[extent.ExtentID] {
		if !rival.isTrial {
			rivalTime, stallTime = min(rivalTime, rival.remainingTime), min(stallTime, rival.getStallTime())
		}
		if !rival.isTrial && !pace.isOverdue { // its rate says little until it has run for as long as the hedge would
			rivalTime = min(rivalTime, minSpeedup*time.Since(rival.startedAt))
		}
	}
	for _, index := range sourceIndexes {
		sourceWait = max(sourceWait, r.pacer.getLink(extent.Resolved[index].Depot.Site).outbound.estimateWait(extent.Length))
	}
	isFaster := func(depot exnode.Depot, limit time.Duration) bool {
		copyTime, isKnown := estimate(depot)
		if !pace.isOverdue { // the links may be the cause
			link := r.pacer.getLink(depot.Site)
			// A connection can stay in its retransmission backoff long after the links have emptied. The depot's last copy shared them.
			if load := r.pacer.getDepotLoad(depot); stallTime >= averagingTime && link.inbound.queuedCost == 0 && load.batchCount == 0 &&
				float64(minSpeedup*extent.Length) <= load.inbound.peakRate*stallTime.Seconds() && sourceWait <= stallTime {
				return true
			}
			copyTime = max(copyTime, sourceWait, link.inbound.estimateWait(extent.Length))
			if minSpeedup*link.inbound.getRate() > link.inbound.peakRate &&
				slices.ContainsFunc(r.batchesByExtent[extent.ExtentID], func(rival *copyBatch) bool { return rival.link == link }) {
				copyTime = scaleDuration(copyTime, maxShareRatio)
			}
		}
		return isKnown && copyTime <= min(limit, rivalTime/minSpeedup)
	}
	return func(depot exnode.Depot) bool { return isFaster(depot, allowedTime) }, func(depot exnode.Depot) bool {
		_, isKnown := estimate(depot)
		isOpen := slices.ContainsFunc(r.copies, func(batch *copyBatch) bool { return batch.target.ID == depot.ID })
		return isFaster(depot, never) || pace.isOverdue && !isKnown && (isOpen || r.pacer.getDepotLoad(depot).batchCount == 0)
	}
}
