package replicate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	// A batch of up to maxDirectBytes costs only round trips, so the client sends it to all its depots at once.
	maxDirectBytes = 32 << 10
	// After maxFailedPulls, the client sends a batch itself: it may reach depots that cannot reach each other.
	maxFailedPulls = 2
	// An upload that has moved no byte for maxRefusedTime joins queues of any length.
	maxRefusedTime = 8 * placement.QueueTime
)

var errSourcesUnreachable = errors.New("no depot that holds the data is reachable")

// The methods in this file require s.mutex.

// dispatch starts whatever can start, for the oldest batch first.
func (s *Scheduler) dispatch() {
	if s.ctx.Err() != nil {
		return
	}
	now, unit := time.Now(), s.chooseUnit()
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool { return s.closeBatch(b, now) })
	for _, b := range s.batches {
		s.startWrites(b, unit)
		s.startHops(b, now)
	}
	for b := s.openBatch(now, unit); b != nil; b = s.openBatch(now, unit) {
		s.startHops(b, now)
	}
	s.surveySites(now)
}

// countRequiredSites gives up on the replicas above k at the first difficulty, and leaves them to repair.
func (s *Scheduler) countRequiredSites(b *batch) int {
	if b.lastErr != nil {
		return s.config.Policy.MinReplicas
	}
	return max(s.config.Policy.MinReplicas, s.config.Policy.TargetReplicas)
}

// closeBatch reports whether b has ended. It waits for cancelled hops, which may still read the extents' Data.
func (s *Scheduler) closeBatch(b *batch, now time.Time) bool {
	if b.hasLiveExtent() && len(b.extents[0].Sites) < s.countRequiredSites(b) {
		return false
	}
	b.cancelHops()
	if len(b.hops) > 0 || b.isHashing {
		return false
	}
	s.goodput.Record(now, 0, -1)
	for _, extent := range b.extents {
		if extent.hashes = nil; !extent.hasEnded() {
			s.finishExtent(extent.job)
		}
	}
	return true
}

// startHops binds the replicas of b one after another, each once it has a source.
// s.ctx can end at any time, and no new hop counts after that.
func (s *Scheduler) startHops(b *batch, now time.Time) {
	for s.ctx.Err() == nil && b.blockedErr == nil && !b.isHashing && b.hasLiveExtent() && len(b.listSites()) < s.countRequiredSites(b) {
		if b.isDeferred && len(b.listSites()) > 0 {
			return
		} else if now.Before(b.nextOfferAt) {
			s.dispatchAt(b.nextOfferAt)
			return
		}
		h := s.planHop(b)
		if h == nil {
			return
		}
		var err error
		if h.target, err = s.chooseTarget(b, now); err == nil {
			if h.method != methodPull {
				s.isPushingLocally = h.target.Site == s.config.WriterSite
			}
			if h.method == methodStore && !s.mayStore(b.byteCount) { // which depends on isPushingLocally
				return
			}
			s.startHop(b, h, now)
		} else if b.lastErr = cmp.Or(b.lastErr, err); len(b.listSites()) < s.config.Policy.MinReplicas {
			_, b.blockedErr = s.chooseTarget(b, now) // fewer sites may now be required
		}
	}
}

// planHop returns the next hop of b, without its target. It returns nil if that hop must wait.
func (s *Scheduler) planHop(b *batch) *hop {
	if b.hasData() && b.byteCount <= maxDirectBytes {
		return s.planPush(b)
	}
	upstream := b.findLastHop(func(depot exnode.Depot) bool { return s.isSlowSource(depot, b) })
	if upstream != nil && !upstream.isReadable || b.hasPartlyFailed() {
		return nil
	}
	b.removeEndedExtents()
	switch {
	case b.hasData() && b.failedPullCount >= maxFailedPulls:
	case upstream != nil:
		return &hop{method: methodPull, upstream: upstream, isChained: true}
	case s.hasSealedSources(b):
		return &hop{method: methodPull}
	case !b.hasData():
		b.blockedErr, b.lastErr = errSourcesUnreachable, errSourcesUnreachable
		return nil
	}
	return s.planPush(b)
}

// planPush is planHop for bytes that the client sends itself.
func (s *Scheduler) planPush(b *batch) *hop {
	switch {
	case b.isRanged && b.extents[0].hashes == nil:
		s.startHashing(b)
	case b.isRanged:
		return &hop{method: methodWrite, unsent: []byteRange{{0, b.byteCount}}}
	case s.mayStore(b.byteCount):
		return &hop{method: methodStore}
	}
	return nil
}

// hasSealedSources reports whether every extent of b has a source, and some extent a usable one.
func (s *Scheduler) hasSealedSources(b *batch) bool {
	return !slices.ContainsFunc(b.extents, func(extent *Extent) bool { return len(extent.Sources) == 0 }) &&
		slices.ContainsFunc(b.extents, func(extent *Extent) bool { return len(s.listSources(b, extent)) > 0 })
}

// listSources returns the sealed replicas to pull extent from. Those beyond the writer's link spare it.
func (s *Scheduler) listSources(b *batch, extent *Extent) []exnode.Replica {
	usable := slices.DeleteFunc(slices.Clone(extent.Sources), func(source exnode.Replica) bool {
		return s.health.GetCondition(source.Depot) == link.Unreachable || s.isSlowSource(source.Depot, b)
	})
	remote := slices.DeleteFunc(slices.Clone(usable), func(source exnode.Replica) bool { return source.Depot.Site == s.config.WriterSite })
	if len(remote) > 0 && b.failedPullCount == 0 && b.hasData() {
		return remote
	}
	return usable
}

// isSlowSource reports whether the upload ends much sooner if b crosses the writer's link again than if it is pulled from source.
func (s *Scheduler) isSlowSource(source exnode.Depot, b *batch) bool {
	site := source.Site
	if b.hasData() && (s.slowSites[site] != nil || slices.Contains(b.suspectSources, source.ID)) {
		return true
	} else if site == s.config.WriterSite || !b.hasData() || s.getLinkRate() == 0 {
		return false
	}
	resendTime := time.Duration(float64(b.byteCount) / s.getLinkRate() * float64(time.Second))
	return s.pool.EstimateSendTime(time.Now(), site, b.byteCount) > max(s.estimateRemainingTime()+resendTime, placement.QueueTime)
}

// estimateRemainingTime returns how long the rest of the upload would take on the writer's link, or zero if that is unknown.
func (s *Scheduler) estimateRemainingTime() time.Duration {
	if s.getLinkRate() == 0 {
		return 0
	}
	return computeDuration(s.countUnplacedBytes(), s.getLinkRate())
}

// countUnplacedBytes returns the bytes of the upload that have yet to cross the writer's link.
func (s *Scheduler) countUnplacedBytes() int64 {
	unsentBytes := s.config.GetRemainingBytes()
	for _, b := range s.batches {
		unsentBytes -= b.sentBytes
	}
	return max(0, unsentBytes)
}

// chooseTarget uses an avoided depot only if there are too few others.
func (s *Scheduler) chooseTarget(b *batch, now time.Time) (target placement.Target, err error) {
	sites := b.listSites()
	request := placement.TargetRequest{Request: placement.Request{
		Count: s.countRequiredSites(b) - len(sites), Length: b.byteCount, RemainingBytes: s.config.GetRemainingBytes(),
		ExcludedSites: append(sites, s.config.Policy.ExcludedSites...), PinnedSites: s.config.Policy.PinnedSites,
	}}
	// In the middle of a chain, the writer's site would send the bytes a second time.
	isInMiddle := len(sites) > 0 && request.Count > 1 && b.byteCount > maxDirectBytes
	if b.hasData() && !isInMiddle && s.isWriterSiteKeepingUp(now, b.byteCount) {
		request.WriterSite = s.config.WriterSite
	}
	request.PrefersLongLease = request.Count == 1 && len(sites) > 0 && !s.hasLongLease(b)
	request.LocalSite, request.AvoidsLocalSite = s.config.WriterSite, b.hasData()
	request.IsReachable, request.RemainingTime = s.isReachable, max(0, s.estimateRemainingTime()-windowTime)
	request.RefusedTime = now.Sub(cmp.Or(b.refusedAt, now))
	if b.refusedAt.IsZero() && b.failureCount+b.lateCount == 0 {
		request.PreferredSites = exnode.SubtractSites(b.extents[0].job.PreferredSites, sites)
	}
	for _, worstCondition := range []link.Condition{link.Healthy, link.Avoided} {
		request.IsUsable = func(id exnode.DepotID) bool {
			isLate := slices.ContainsFunc(b.hops, func(h *hop) bool {
				// The depots of a site may share the storage that hangs. And a replacement there would end h, and with it the hops that it feeds.
				isSiteSuspect := worstCondition == link.Healthy && h.target.Site == s.known[id].Site
				return h.isLate && (h.target.ID == id ||
					isSiteSuspect && (!slices.Contains(s.config.Policy.PinnedSites, h.target.Site) || s.isHopStalled(b, h, now)))
			})
			isTooSlow := worstCondition == link.Healthy && (s.isSiteTooSlow(now, s.known[id].Site, request.Count) ||
				s.isUnconfirmedAt(b, s.known[id].Site))
			return !isLate && !isTooSlow && !s.isCorrupt(id) && s.health.GetCondition(s.known[id].Depot) <= worstCondition
		}
		if target, err = s.pool.ChooseTarget(now, request); err == nil {
			break
		}
	}
	if err != nil && len(s.config.Policy.ExcludedSites) > 0 && s.countRequiredSites(b) == s.config.Policy.MinReplicas {
		target, err = s.chooseDespiteExclusions(b, now, request)
	}
	// A queue may wait for a slow writer while its link is idle, so refusals must end before the timeout.
	if !b.refusedAt.IsZero() && (s.idleTime >= maxRefusedTime || b.idleTime >= s.config.Timeout/2) {
		b.ignoresQueues = true
	}
	if b.ignoresQueues {
		target.MaxQueuedBytes, target.MaxUnsealedBytes = nil, nil
	}
	return target, err
}

// isUnconfirmedAt reports whether b replaces a replica that a manager could not confirm at an unpinned site. The other depots there
// may be as slow, and each attempt at them would cost the manager's whole timeout.
func (s *Scheduler) isUnconfirmedAt(b *batch, site exnode.Site) bool {
	isUnconfirmed := func(source exnode.Replica) bool {
		return source.Depot.Site == site && source.State == exnode.StateUnreachable
	}
	return slices.ContainsFunc(b.extents[0].Sources, isUnconfirmed) && !slices.Contains(s.config.Policy.PinnedSites, site)
}

// chooseDespiteExclusions reaches k with excluded sites, as repair does, once b is at all the others.
func (s *Scheduler) chooseDespiteExclusions(b *batch, now time.Time, request placement.TargetRequest) (placement.Target, error) {
	relaxed := request
	relaxed.ExcludedSites, request.Count = b.listSites(), 1
	target, err := s.pool.ChooseTarget(now, relaxed)
	if allowed, allowedErr := s.pool.ChooseTarget(now, request); err == nil && allowedErr == nil {
		return allowed, nil
	}
	return target, err
}

func (s *Scheduler) hasLongLease(b *batch) bool {
	return slices.ContainsFunc(b.hops, func(h *hop) bool { return h.isCounted() && s.pool.IsLeaseLong(h.target.Candidate) }) ||
		slices.ContainsFunc(b.extents[0].Replicas, func(replica Replica) bool { return s.pool.IsLeaseLong(*replica.Depot) })
}
