package replicate

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
)

// Few batches are open at a time: followers cannot read them yet, and an interrupt loses them.
const (
	// The open batches have windowTime of work left for the writer's link, which allows for the wait in other sites' queues.
	// It is longer, up to maxWindowTime, if that would be too few batches for the link, because each goes at the rate of one depot.
	windowTime, maxWindowTime        = 2500 * time.Millisecond, 10 * time.Second
	windowGain                       = 1.5
	minWindowBytes, minWindowBatches = 32 << 20, 2
	// Until the link has a rate, the window is a share of the upload, or the bytes that the client's streams move in slow start.
	initialWindowShare, initialStreamBytes, maxInitialWindowBytes = 1.0 / 6, 3 << 20, 128 << 20
	maxInitialBatches                                             = 8 // replaces a smaller maxInitialWindowBytes
	// The client sends to pushGain times as many depots at once as would fill the link, so that its rate can rise, and to at least
	// minPushCount.
	pushGain, minPushCount = 3, 2
	// While most disks have a backlog, the open batches shrink by diskWindowDecay a second. Otherwise they may grow by
	// diskWindowGrowth and one batch, which makes the shares of several uploads converge.
	diskWindowDecay, diskWindowGrowth = 0.1, 0.05
	// Once the open batches have been more than maxBacklogTime of work for the writer's link for minBackloggedTime, the later ones wait.
	maxBacklogTime, minBackloggedTime = 2 * maxWindowTime, 5 * time.Second
	// The later hops may lag by maxLagFactor windows.
	maxLagFactor = 4
	// Beyond one batch for each stream, the window has room for maxIdleBatches, and one more for each bytesPerIdleBatch in it.
	maxIdleBatches, bytesPerIdleBatch = 64, 1 << 20
	// A batch that is not full waits batchingDelay for each open batch after the first, so that extents that arrive one by one share requests.
	batchingDelay = time.Millisecond
	// A store takes at most about maxStoreTime, because no other depot can pull its batch before it ends.
	maxStoreTime = 250 * time.Millisecond
	// These units let one extent use many connections, each of which is slow on a long or lossy path.
	minWideAreaUnit, slowStreamUnit = 256 << 10, 1 << 20
	minWideAreaRoundTrip            = 2 * time.Millisecond
)

// The methods in this file require s.mutex.

// chooseUnit returns the most bytes that one request of this client should carry.
func (s *Scheduler) chooseUnit() int64 {
	unit := min(s.flow.ChooseUnit(s.countUnplacedBytes()), MaxBatchBytes)
	if rate := min(s.pushed.GetRate(), s.pool.GetIntakeRate(time.Now())); rate > 0 && s.flow.GetRoundTrip() > 0 {
		unit = min(unit, units.RoundDownToPowerOfTwo(max(int64(rate*maxStoreTime.Seconds()), slowStreamUnit)))
	}
	if s.flow.GetRoundTrip() >= minWideAreaRoundTrip {
		streamShare := s.computeWindowBytes(0) / int64(s.flow.GetLimit())
		if streamShare > slowStreamUnit {
			streamShare = max(streamShare/2, slowStreamUnit)
		}
		return min(unit, units.RoundDownToPowerOfTwo(max(streamShare, minWideAreaUnit)))
	}
	return unit
}

// openBatch takes the next batch from the queue. It returns nil if there is none, or no room for one.
func (s *Scheduler) openBatch(now time.Time, unit int64) *batch {
	for len(s.queue) > 0 && s.queue[0].hasEnded() {
		s.queue = s.queue[1:]
	}
	if len(s.queue) == 0 {
		return nil
	}
	extentCount, byteCount := measureBatch(s.queue, min(unit, s.batchLimit))
	if byteCount <= unit && !s.mayStore(byteCount) {
		return nil // the batch may be larger if it is formed later
	} else if !s.hasRoomInWindow(byteCount) || byteCount > unit && s.queue[0].Data != nil && !s.hasRoomForPush(now, byteCount) {
		return nil
	}
	isFull := extentCount < len(s.queue) || extentCount == MaxBatchExtents || 2*byteCount > unit
	if dueAt := s.openedAt.Add(time.Duration(len(s.batches)-1) * batchingDelay); !isFull && now.Before(dueAt) {
		s.dispatchAt(dueAt)
		return nil
	}
	b := &batch{
		extents: slices.Clone(s.queue[:extentCount]), byteCount: byteCount, isRanged: byteCount > unit, isDeferred: s.isBacklogged(),
		idleTime: min(s.idleTime, now.Sub(s.queue[extentCount-1].job.submittedAt)),
	}
	clear(s.queue[:extentCount])
	s.queue, s.batches, s.openedAt = s.queue[extentCount:], append(s.batches, b), now
	s.goodput.Record(now, 0, 1)
	return b
}

// computeWindowBytes returns the window for batches of batchBytes.
func (s *Scheduler) computeWindowBytes(batchBytes int64) int64 {
	rate := s.getLinkRate()
	if rate == 0 {
		remainingBytes := s.config.GetRemainingBytes()
		initialBytes := int64(initialWindowShare * float64(remainingBytes))
		if !s.isPushingLocally || remainingBytes <= maxInitialWindowBytes { // otherwise a slow site link would delay all first extents
			initialBytes = max(initialBytes, int64(s.flow.GetLimit())*initialStreamBytes)
		}
		return max(min(initialBytes, max(maxInitialWindowBytes, maxInitialBatches*batchBytes)), minWindowBytes)
	}
	seconds := windowTime.Seconds()
	if depotRate := s.pool.GetIntakeRate(time.Now()); depotRate > 0 {
		seconds = min(max(seconds, windowGain*float64(batchBytes)/depotRate), maxWindowTime.Seconds())
	}
	return max(int64(rate*seconds), minWindowBytes)
}

// computePushLimit returns how many batches of batchBytes the client should hash, offer or send at once, if all go to its own site or
// all to others.
func (s *Scheduler) computePushLimit(now time.Time, batchBytes int64, isLocal bool) (count float64, isMeasured bool) {
	depotRate := s.pool.GetIntakeRateAt(now, func(site exnode.Site) bool { return site == s.config.WriterSite == isLocal })
	if depotRate == 0 {
		return minPushCount, false
	}
	seconds := float64(batchBytes) / depotRate
	if !isLocal {
		seconds += startupRoundTrips * s.flow.GetRoundTrip().Seconds()
	}
	return max(minPushCount, pushGain*s.pushed.GetRate()*seconds/float64(batchBytes)+1), true
}

// hasRoomForPush reports whether a further batch that the client sends in ranges could soon start.
// Opening it no earlier binds its first replica late, and keeps the time short until the older ones are complete.
func (s *Scheduler) hasRoomForPush(now time.Time, batchBytes int64) bool {
	localLimit, _ := s.computePushLimit(now, batchBytes, true)
	remoteLimit, isMeasured := s.computePushLimit(now, batchBytes, false)
	var usedShare float64
	var waitingCount int
	for _, b := range s.batches {
		if !b.isPushing() {
			continue
		}
		if len(b.hops) == 0 && s.isPushingLocally || len(b.hops) > 0 && b.hops[0].isLocal {
			usedShare += 1 / localLimit
		} else {
			usedShare += 1 / remoteLimit
		}
		if !slices.ContainsFunc(b.hops, func(h *hop) bool { return len(h.writing) > 0 }) {
			waitingCount++
		}
	}
	return usedShare < 1 || waitingCount < maxInitialBatches && s.canUseIdleStreams(isMeasured)
}

// canUseIdleStreams reports whether streams that the link layer allows should carry further batches.
// On a full link those would only delay the older ones, and within a site its limit says little.
func (s *Scheduler) canUseIdleStreams(isPushLimitMeasured bool) bool {
	switch {
	case !s.hasIdleStream():
		return false
	case s.flow.GetRoundTrip() == 0:
		return true
	default:
		return (!s.isPushingLocally || s.isSendingDirectly()) && (!isPushLimitMeasured || s.flow.HasClearPaths())
	}
}

// hasRoomInWindow reports whether the open batches may soon leave the writer's link idle, so that one of batchBytes should follow.
func (s *Scheduler) hasRoomInWindow(batchBytes int64) bool {
	windowBytes := s.computeWindowBytes(batchBytes)
	var openBytes, unsentBytes, unstoredBytes int64
	var unsentCount int
	for _, b := range s.batches {
		openBytes += b.byteCount
		unstoredBytes += b.byteCount - b.storedBytes/int64(s.config.Policy.MinReplicas)
		if b.sentBytes < b.byteCount {
			unsentBytes, unsentCount = unsentBytes+b.byteCount-b.sentBytes, unsentCount+1
		}
	}
	isWithinLag := unstoredBytes < maxLagFactor*windowBytes && (s.diskWindowBytes == 0 || float64(openBytes) < s.diskWindowBytes)
	return len(s.batches) < s.flow.GetLimit()+maxIdleBatches+int(unstoredBytes/bytesPerIdleBatch) &&
		(unsentBytes < windowBytes || unsentCount < minWindowBatches) &&
		(isWithinLag || len(s.batches) < maxLagFactor*minWindowBatches)
}

// adjustDiskWindow must be called at each tick. A depot receives faster than it stores, so the other limits do not show slow disks.
func (s *Scheduler) adjustDiskWindow(now time.Time) {
	var openBytes float64
	for _, b := range s.batches {
		openBytes += float64(b.byteCount)
	}
	batchBytes := openBytes / float64(max(len(s.batches), 1))
	switch {
	case s.diskWindowBytes > 2*openBytes:
		s.diskWindowBytes = 0
	case s.pool.AreDisksBehind(now, int64(batchBytes)):
		s.diskWindowBytes = cmp.Or(s.diskWindowBytes, openBytes) * (1 - diskWindowDecay*tickInterval.Seconds())
	case s.diskWindowBytes > 0:
		s.diskWindowBytes += (diskWindowGrowth*s.diskWindowBytes + batchBytes) * tickInterval.Seconds()
	}
}

// deferBatches must be called at each tick. The writer's site takes minWindowBytes at once, however slow its link is,
// and so many pulls would stall each other. Each deferred batch waits for older ones, which keep the link busy.
func (s *Scheduler) deferBatches() {
	maxAheadBytes := int64(cmp.Or(s.getLinkRate(), minAssumedGoodput) * maxBacklogTime.Seconds())
	var aheadBytes int64
	var aheadCount int
	isBacklogged := false
	for _, b := range s.batches {
		isBehind := b.needsWriterLink() && aheadCount >= minWindowBatches && aheadBytes > maxAheadBytes
		isBacklogged = isBacklogged || isBehind
		// The link layer limits the client's own streams. A batch also goes on once half of it has crossed the link.
		b.isDeferred = isBehind && s.isBacklogged() && slices.Contains(b.listSites(), s.config.WriterSite) && 2*b.sentBytes < b.byteCount
		if b.isDeferred {
			b.deferHops()
		}
		if b.needsWriterLink() {
			aheadBytes, aheadCount = aheadBytes+b.byteCount-b.sentBytes, aheadCount+1
		}
	}
	if s.backloggedTime += tickInterval; !isBacklogged {
		s.backloggedTime = 0
	}
}

func (s *Scheduler) isBacklogged() bool { return s.backloggedTime >= minBackloggedTime }

// getLinkRate returns the bytes per second that the writer's link is known to carry, or zero.
func (s *Scheduler) getLinkRate() float64 {
	return max(s.goodput.GetRate(), s.pool.GetLinkRate(s.config.WriterSite))
}
