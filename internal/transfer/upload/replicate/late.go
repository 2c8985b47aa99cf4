package replicate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	// A hop is late if it needs this many times as long as a new one. While the window keeps the writer's link busy, a slow hop costs nothing.
	idleLateFactor, busyLateFactor = 2, 8
	// minAssumedGoodput, in bytes per second, applies until the upload has measured its own.
	minAssumedGoodput = 256 << 10
	minHopTime        = 1500 * time.Millisecond // allows for handshakes and slow start
	// A wait for a disk is expected to last at most maxWaitExtrapolation times as long again, since the backlog includes later fills.
	maxWaitExtrapolation = 4
	maxLateTime          = time.Hour
	// A preferred site is another user's choice, so its hop is late once it has taken preferredLateFactor times as long as is usual.
	preferredLateFactor, minPreferredHopTime = 3, 250 * time.Millisecond
)

// The methods in this file require s.mutex.

// replaceLateHops marks the hops that are worth a duplicate elsewhere. They go on, and the first to finish counts.
func (s *Scheduler) replaceLateHops(now time.Time) {
	if len(s.batches) == 0 {
		return
	}
	unsentBytes, diskTime := s.countUnsentBytes(), s.pool.EstimateDiskTime(now, s.batches[0].byteCount)
	factor := time.Duration(busyLateFactor)
	if len(s.queue) == 0 || unsentBytes < s.computeWindowBytes(s.batches[0].byteCount)*3/4 {
		factor = idleLateFactor
	}
	for _, b := range s.batches {
		sendTime := computeDuration(unsentBytes+b.byteCount, cmp.Or(s.goodput.GetRate(), minAssumedGoodput))
		sendTime = max(sendTime, computeDuration(b.byteCount, cmp.Or(s.pool.GetIntakeRate(now), math.Inf(1))))
		// Each replacement must be twice as late as the last, so slow depots are waited for in the end.
		newTime := wait.ComputeBackoff(max(sendTime+s.answerTime+diskTime, minHopTime), b.lateCount, maxLateTime)
		maxSilence := wait.ComputeBackoff(s.health.GetStallTimeout()+2*s.answerTime, b.lateCount, maxLateTime)
		for _, h := range b.hops {
			if h.isWaitingForStream() {
				h.progressedAt = now
			}
			factor := factor
			if h.receivedBytes == b.byteCount { // its file's commit waits, and the duplicate does not need the writer's link
				factor = idleLateFactor
			}
			isSilent := now.Sub(cmp.Or(h.answeredAt, h.startedAt)) > maxSilence
			isSlow := s.estimateHopTime(b, h, now) > min(factor*newTime, maxLateTime) && now.Sub(h.queuedAt) > wire.QueueReportTimeout &&
				(now.Sub(h.startedAt) > factor*s.hopTime || !s.mayOtherDisksBeAsSlow(b, h, now, diskTime))
			if h.isCounted() && (isSilent || isSlow || s.isHopStalled(b, h, now) || s.isPreferredHopLate(b, h, now)) && s.markLate(b, h, now) {
				if unsentBytes += b.byteCount; isSilent {
					s.probeSite(h.target.Site)
				}
			}
		}
	}
}

// isPreferredHopLate applies only once the batch has a replica, and h waits for no other hop.
func (s *Scheduler) isPreferredHopLate(b *batch, h *hop, now time.Time) bool {
	return b.lateCount == 0 && s.hopTime > 0 && slices.Contains(b.extents[0].job.PreferredSites, h.target.Site) &&
		h.upstream == nil && len(b.extents[0].Sites) > 0 && now.Sub(h.startedAt) > max(preferredLateFactor*s.hopTime, minPreferredHopTime)
}

// mayOtherDisksBeAsSlow reports whether h waits for its depot's disk in a way that the typical diskTime does not allow for.
func (s *Scheduler) mayOtherDisksBeAsSlow(b *batch, h *hop, now time.Time, diskTime time.Duration) bool {
	if h.receivedBytes == b.byteCount {
		return diskTime == 0
	}
	return s.pool.IsSaturated(now, h.target.ID)
}

func computeDuration(byteCount int64, rate float64) time.Duration {
	return time.Duration(min(float64(byteCount)/rate, maxLateTime.Seconds()) * float64(time.Second))
}

// isHopStalled reports whether h has used up its share of Config.Timeout without progress, as on a depot whose disk hangs. The batch
// would otherwise fail before any estimate from the goodput made the hop late. A hop that waits for its upstream or in a queue is not stalled.
func (s *Scheduler) isHopStalled(b *batch, h *hop, now time.Time) bool {
	return now.Sub(h.progressedAt) > s.computeAttemptTimeout() &&
		(h.receivedBytes == b.byteCount || h.upstream == nil && !s.pool.IsSaturated(now, h.target.ID))
}

// countUnsentBytes returns the work ahead of the writer's link. A duplicate counts too, so each makes the next less attractive.
func (s *Scheduler) countUnsentBytes() (unsentBytes int64) {
	for _, b := range s.batches {
		unsentBytes += b.byteCount - b.sentBytes
		if slices.ContainsFunc(b.hops, func(h *hop) bool { return h.isLate }) {
			unsentBytes += b.byteCount
		}
	}
	return unsentBytes
}

// estimateHopTime returns the remaining time of h. It extrapolates the rate of the last one to two placement.QueueTime,
// but not beyond the age of the hop, which may still be in slow start. It returns zero for a hop that only waits for the
// client or for its upstream. It must be called at each tick.
func (s *Scheduler) estimateHopTime(b *batch, h *hop, now time.Time) time.Duration {
	byteCount := b.byteCount
	if now.Sub(h.samples[1].takenAt) >= placement.QueueTime {
		h.samples = [2]progressSample{h.samples[1], {now, h.receivedBytes}}
	}
	silence, recentBytes := now.Sub(h.progressedAt), h.receivedBytes-h.samples[0].receivedBytes
	switch {
	case h.receivedBytes == byteCount:
		waitedTime := now.Sub(h.completedAt)
		return max(waitedTime, min(s.pool.EstimateSlowBacklogTime(now, h.target.ID), maxWaitExtrapolation*waitedTime))
	case h.upstream != nil && 2*h.receivedBytes >= h.upstream.receivedBytes:
		return 0
	case recentBytes == 0 || len(h.unsent) > 0 && !s.hasIdleStream() || h.samples[0].takenAt.IsZero():
		return silence
	default:
		return min(now.Sub(h.startedAt), now.Sub(h.samples[0].takenAt)*time.Duration(byteCount-h.receivedBytes)/time.Duration(recentBytes))
	}
}

// markLate does nothing, and returns false, if no other depot could replace that of h, or only one at a slow site.
// While the writer's link has a backlog, a duplicate would only add to that, so h must have stalled.
func (s *Scheduler) markLate(b *batch, h *hop, now time.Time) bool {
	if s.isBacklogged() && !s.isHopStalled(b, h, now) {
		return false
	}
	h.isLate = true
	if len(b.listSites()) < s.countRequiredSites(b) {
		target, err := s.chooseTarget(b, now)
		if err != nil || s.slowSites[target.Site] != nil && s.slowSites[h.target.Site] != nil && h.receivedBytes > 0 {
			h.isLate = false
			return false
		}
	}
	// Either end of a pull may be the cause, unless one is known to be slow. A slow pull has not failed.
	isTargetSlow := s.slowSites[h.target.Site] != nil || h.receivedBytes == b.byteCount || !h.isReadable ||
		s.pool.IsSaturated(now, h.target.ID)
	if b.lateCount++; h.method == methodPull && !isTargetSlow {
		b.suspectSources = append(b.suspectSources, h.source.ID)
	}
	if 2*h.receivedBytes < b.byteCount { // otherwise they go on until the replacement has finished
		b.cancelDownstream(h)
	}
	if isTargetSlow || s.slowSites[h.source.Site] == nil {
		s.health.RecordLate(h.target.ID)
	}
	return true
}
