package replicate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

// minAttemptCount is how many stalled fills, one after another, fit in Config.Timeout.
const minAttemptCount = maxFailedPulls + 1

var errNoBytes = errors.New("no bytes reach the depots")

// The methods in this file require s.mutex.

// checkIdleBatches adds a tick to the batches in which nothing moves, fails those that have timed out, and unblocks the others.
func (s *Scheduler) checkIdleBatches(now time.Time) {
	s.blockedErr = nil
	isIdle := len(s.batches) > 0
	for _, b := range s.batches {
		// The time that the source takes is no fault of the depots.
		isReadingSource := b.isHashing || slices.ContainsFunc(b.hops, func(h *hop) bool { return h.activeReadCount.Load() > 0 })
		if !isReadingSource {
			s.cancelStalledFills(b, now)
		}
		isMoving := isReadingSource || slices.ContainsFunc(b.hops, func(h *hop) bool {
			return (h.receivedBytes > 0 || b.lastErr == nil) && now.Sub(h.progressedAt) < link.BaseStallTimeout
		})
		isWaitingForStream := len(b.hops) == 0 && b.blockedErr == nil && !s.mayStore(b.byteCount) ||
			slices.ContainsFunc(b.hops, func(h *hop) bool { return h.isWaitingForStream() && h.isCounted() && h.writeFailureCount == 0 })
		// Batches share the writer's link, so one may get none of it while others advance.
		isWaitingForLink := b.needsWriterLink() && now.Sub(s.sentAt) < s.config.Timeout
		if isMoving || isWaitingForStream || s.splitBatch(b, now) {
			isIdle = false
		} else if b.idleTime += tickInterval; b.idleTime > s.config.Timeout && !isWaitingForLink {
			s.failBatch(b)
		}
		if b.blockedErr != nil {
			s.unblockBatch(b)
		}
	}
	if isIdle {
		s.idleTime += tickInterval
	}
}

// cancelStalledFills ends the fills whose depots answer but receive nothing. A late hop
// is replaced only at another depot, and there may be none.
func (s *Scheduler) cancelStalledFills(b *batch, now time.Time) {
	for _, h := range b.hops {
		if !h.isReadable || !h.isCounted() || h.upstream != nil || h.isWaitingForStream() || h.receivedBytes == b.byteCount || s.pool.IsSaturated(now, h.target.ID) {
			continue
		}
		maxStalledTime := s.computeIdleTimeout(b, h)
		if h.method == methodPull && !h.isChained {
			// The depot ends this fill itself, and only its response tells which extents have no source.
			maxStalledTime += s.health.GetStallTimeout()
		}
		if h.stalledTime += tickInterval; h.stalledTime > maxStalledTime {
			h.cancel()
			s.recordFailure(b, h, depotclient.ErrIncomplete)
		}
	}
}

func (s *Scheduler) computeAttemptTimeout() time.Duration {
	return max(s.config.Timeout/minAttemptCount, link.BaseStallTimeout)
}

// computeIdleTimeout returns how long the fill of h may receive no byte.
func (s *Scheduler) computeIdleTimeout(b *batch, h *hop) time.Duration {
	timeout := s.computeAttemptTimeout()
	if h.method == methodPull {
		return min(timeout, s.computeStallTimeout(b))
	}
	return timeout
}

func (s *Scheduler) failBatch(b *batch) {
	cause := cmp.Or(b.blockedErr, b.lastErr, errNoBytes)
	if len(s.corruptAt) > 0 {
		cause = fmt.Errorf("%d depots have returned wrong bytes: %w", len(s.corruptAt), cause)
	}
	for _, extent := range b.extents {
		if extent.Data != nil || !errors.Is(cause, errSourcesUnreachable) {
			s.failJob(extent.job, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("no progress for %v with replicas at %d of %d sites: %w",
				s.config.Timeout, len(extent.Sites), s.config.Policy.MinReplicas, cause)))
		} else if extent.hasFailedPull || b.blockedErr != nil {
			s.markMissing(extent)
		}
	}
}

func (s *Scheduler) unblockBatch(b *batch) {
	for _, extent := range b.extents {
		if extent.job.FailFast {
			s.failJob(extent.job, connect.NewError(connect.CodeResourceExhausted, b.blockedErr))
		}
	}
	s.blockedErr, b.blockedErr = b.blockedErr, nil
}

// splitBatch divides a batch of which only a part can go on, because of its sources or of the depots' space. It reports whether it did.
func (s *Scheduler) splitBatch(b *batch, now time.Time) bool {
	var parts [2][]*Extent
	switch {
	case len(b.hops) > 0 || len(b.extents) < 2:
		return false
	case b.hasPartlyFailed():
		parts[0] = slices.DeleteFunc(slices.Clone(b.extents), func(extent *Extent) bool { return extent.hasFailedPull })
		parts[1] = slices.DeleteFunc(b.extents, func(extent *Extent) bool { return !extent.hasFailedPull })
	case errors.Is(b.blockedErr, placement.ErrTooFewSites) && !s.canPlace(b, now) && s.canPlace(b.newPart(b.extents[:1]), now):
		parts[0], parts[1] = b.extents[:len(b.extents)/2], b.extents[len(b.extents)/2:]
	default:
		return false
	}
	s.batches = append(s.batches, b.newPart(parts[1]))
	*b = *b.newPart(parts[0])
	s.goodput.Record(now, 0, 1)
	return true
}

func (s *Scheduler) canPlace(b *batch, now time.Time) bool {
	_, err := s.chooseTarget(b, now)
	return err == nil
}
