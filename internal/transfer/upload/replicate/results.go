package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// minOfferInterval keeps refusals by nearby depots from becoming a busy loop.
	minOfferInterval = 10 * time.Millisecond
	// failureAvoidance applies to a depot that answers this client, but is full or fails with other nodes. It doubles
	// if that recurs. The first period is short, because the only alternative may be a slow site.
	failureAvoidance = 4 * time.Second
)

// The methods in this file require s.mutex.

// finishHop gives the extents their new replicas, or frees all of them if one is missing, so that the batch stays uniform.
func (s *Scheduler) finishHop(b *batch, h *hop, outcomes []outcome) {
	err := s.applyOutcomes(b, h, outcomes)
	b.removeEndedExtents()
	isKept := err == nil && !s.isCorrupt(h.target.ID) && b.hasLiveExtent() &&
		!slices.Contains(b.extents[0].Sites, h.target.Site) && len(b.extents[0].Sites) < s.countRequiredSites(b)
	switch {
	case isKept:
		s.keepReplicas(b, h)
	case errors.Is(err, depotclient.ErrBusy):
		s.leases.stopRefreshing(h.replicas)
		b.refusedAt = cmp.Or(b.refusedAt, h.startedAt)
		b.nextOfferAt = h.startedAt.Add(minOfferInterval + h.startedAt.Sub(b.refusedAt)/4)
	default:
		s.leases.discard(h.replicas)
		b.cancelDownstream(h)
		if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, depotclient.ErrUnknown) && s.ctx.Err() == nil {
			s.recordFailure(b, h, err)
		}
	}
	if h.method == methodStore {
		s.finishStream(h)
	}
	if s.setUnreportedBytes(h, 0); isKept {
		s.pool.FinishTransfer(h.target.ID, 0)
	} else {
		s.pool.RecordPlaced(h.target.ID, -len(h.extents), -b.byteCount)
		s.pool.FinishTransfer(h.target.ID, b.byteCount)
	}
	h.cancel()
	b.hops = slices.DeleteFunc(b.hops, func(other *hop) bool { return other == h })
}

// applyOutcomes records what concerns single extents, and returns the first error among those that go on.
func (s *Scheduler) applyOutcomes(b *batch, h *hop, outcomes []outcome) (err error) {
	var sentBytes, repeatedBytes int64
	var hasCorruptSource bool
	for index, extent := range h.extents {
		result := &outcomes[index]
		sent, repeated := extent.recordSent(result.readBytes, h.isDuplicate)
		sentBytes, repeatedBytes = sentBytes+sent, repeatedBytes+repeated
		if dataErr := cmp.Or(result.dataErr, extent.setDigest(result.digest)); dataErr != nil {
			s.failJob(extent.job, dataErr)
		}
		if isIncomplete := errors.Is(result.err, depotclient.ErrIncomplete); !h.isChained && (isIncomplete || result.err == nil) {
			extent.hasFailedPull = isIncomplete
		}
		hasCorruptSource = s.applySourceErrors(b, extent, result) || hasCorruptSource
		if !extent.hasEnded() {
			err = cmp.Or(err, result.err)
		}
	}
	s.config.OnSent(sentBytes, repeatedBytes)
	if err != nil && hasCorruptSource {
		return context.Canceled // the target is not the cause
	}
	return err
}

// recordSent returns the bytes to report for a hop that has read readBytes of the extent, and how many of them are repeats.
// A duplicate reports only what no hop has sent before, because the first hop may be cancelled before it has sent that.
func (e *Extent) recordSent(readBytes int64, isDuplicate bool) (sentBytes, repeatedBytes int64) {
	newBytes := max(0, min(readBytes, e.Length)-e.SentLength)
	if e.SentLength += newBytes; isDuplicate {
		e.advanceBytes += newBytes
		return newBytes, 0
	}
	repeatedBytes, e.advanceBytes = max(0, readBytes-newBytes-e.advanceBytes), 0
	return newBytes + repeatedBytes, repeatedBytes
}

func (s *Scheduler) applySourceErrors(b *batch, extent *Extent, result *outcome) (hasCorruptSource bool) {
	for index, err := range result.sourceErrs {
		switch source := result.sources[index]; {
		case errors.Is(err, depotclient.ErrCorrupt):
			hasCorruptSource = true
			s.recordCorruption(b, source)
			fallthrough
		case errors.Is(err, depotclient.ErrAbsent), errors.Is(err, depotclient.ErrIncomplete):
			extent.Sources = slices.DeleteFunc(slices.Clone(extent.Sources), func(other exnode.Replica) bool { return other == source })
		case errors.Is(err, depotclient.ErrUnreachable):
			s.health.RequireProbe(source.Depot)
		}
	}
	if result.err != nil && extent.Data == nil && len(extent.Sources) == 0 {
		s.markMissing(extent)
	}
	return hasCorruptSource
}

func (s *Scheduler) keepReplicas(b *batch, h *hop) {
	s.recordProgress(b, h, b.byteCount)
	s.health.RecordSuccess(h.target.ID, !h.isLate)
	if s.endProbation(h); !h.isLocal && s.slowSites[h.target.Site] == nil {
		s.hopTime = statistics.UpdateMovingAverage(s.hopTime, time.Since(h.startedAt))
	}
	for index, extent := range h.extents {
		replica := h.replicas[index]
		if extent.hasEnded() {
			s.leases.discard([]Replica{replica})
			continue
		}
		extent.Replicas, extent.Sites = append(extent.Replicas, replica), append(slices.Clip(extent.Sites), h.target.Site)
		extent.Sources = append(slices.Clip(extent.Sources), replica.toSource())
	}
	for _, other := range b.hops {
		if other.upstream == h {
			other.upstream = nil
		}
		if other != h && other.target.Site == h.target.Site {
			other.cancel()
		} else if other.hasLateUpstream() && !h.isLocal { // it may be about to finish
			other.isLate = true
		}
	}
}

func (s *Scheduler) recordFailure(b *batch, h *hop, err error) {
	b.lastErr = err
	switch {
	case errors.Is(err, depotclient.ErrNoSpace):
		s.health.Avoid(h.target.ID, failureAvoidance)
		s.suspectDepot(h.target.Depot, err)
	case !errors.Is(err, depotclient.ErrIncomplete):
		b.failureCount++
		s.suspectDepot(h.target.Depot, err)
	case h.method == methodPull:
		// Either end may be the cause: a site that cannot connect outward reaches no source.
		b.failureCount, b.failedPullCount, b.lastErr = b.failureCount+1, b.failedPullCount+1, errSourcesUnreachable
		if b.nextOfferAt = h.startedAt.Add(tickInterval); b.hasPartlyFailed() {
			b.cancelHops() // so that it can be split
		}
		s.health.RecordLate(h.target.ID)
	}
}

func (s *Scheduler) suspectDepot(depot exnode.Depot, cause error) {
	if failure := depotclient.ClassifyFailure(cause); s.health.RecordFailure(depot, failure) && failure != link.FailureRefused {
		s.probeSite(depot.Site)
	}
}

// probeSite has every depot of a site answer a probe before it takes more data. Sites fail as a
// whole, and finding their depots dead one at a time would cost a timeout each.
func (s *Scheduler) probeSite(site exnode.Site) {
	for _, candidate := range s.known {
		if candidate.Site == site {
			s.health.RequireProbe(candidate.Depot)
		}
	}
}
