package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

var errSourcesUnreachable = errors.New("no depot that holds the data is reachable")

// The methods in this file require s.mutex.

// startTransfer sends the first extents of group, or returns the reason why it cannot.
func (s *Scheduler) startTransfer(group *group) error {
	if !s.isSourceUsable(group.route) {
		return errSourcesUnreachable
	}
	t, err := s.placeBatch(group)
	if err != nil {
		return err
	}
	group.resetBlockedTime()
	s.runTransfer(t)
	return nil
}

// runTransfer starts the request of a transfer that has its chain and extents.
func (s *Scheduler) runTransfer(t *transfer) {
	for _, extent := range t.extents {
		t.failureCount = max(t.failureCount, extent.failureCount)
	}
	// The first retry keeps the short timeout: its cause is usually a dead depot, not a slow path.
	t.stallTimeout = wait.ComputeBackoff(s.health.GetStallTimeout(), max(0, t.failureCount-1), link.MaxStallTimeout)
	t.fansOut = s.shouldFanOut(t.byteCount)
	t.spreadTime = s.flow.GetSpreadTime(t.countUplinkBytes())
	t.isReplaceable = t.spreadTime == 0 && !t.chain.includesAvoided && s.health.GetCondition(t.route.source) == link.Healthy
	t.flow, t.progress = s.flow, make([]depotclient.HopProgress, len(t.chain.depots))
	t.stream, t.progressedAt = s.flow.StartStream(t.chain.listDepots(), t.byteCount), time.Now()
	s.pacer.lastStartTime = t.progressedAt
	s.inFlightBytes += t.byteCount
	s.flow.Charge(t.countUplinkBytes())

	ctx, cancel := context.WithCancelCause(s.ctx)
	t.cancel, s.transfers[t] = cancel, struct{}{}
	s.goroutines.Go(func() {
		defer cancel(nil)
		outcomes := t.run(ctx, s.config.Depots, s.leases, s.config.Epoch)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.finishTransfer(t, outcomes)
		s.dispatchTransfers()
	})
}

// placeBatch takes the largest batch from group for which some chain has space.
func (s *Scheduler) placeBatch(group *group) (*transfer, error) {
	maxBytes := min(s.chooseUnit(), MaxBatchBytes)
	for maxCount := MaxBatchExtents; ; {
		extentCount, byteCount := group.measureBatch(maxCount, maxBytes)
		chain, err := s.chains.acquire(group.route, group.extents[0].Sites, s.listSlowSites(), byteCount)
		if err == nil {
			return &transfer{route: group.route, chain: chain, extents: group.removeFirst(extentCount), byteCount: byteCount}, nil
		}
		if maxCount = extentCount / 2; maxCount == 0 {
			return nil, err
		}
	}
}

func (s *Scheduler) finishTransfer(t *transfer, outcomes []outcome) {
	unusedBytes := s.recordDepotResults(t, outcomes)
	s.chains.release(t.chain, unusedBytes)
	hasSucceeded := slices.Max(unusedBytes) == 0
	t.stream.Finish(hasSucceeded)
	if hasSucceeded {
		s.storedBytes += t.byteCount
		s.repeatBudget += t.byteCount / repeatDivisor
	}
	s.inFlightBytes -= t.byteCount
	delete(s.transfers, t)

	s.reportSentBytes(t, outcomes)
	for index, extent := range t.extents {
		s.applyOutcome(t, extent, &outcomes[index])
		s.advanceExtent(extent)
	}
}

func (s *Scheduler) reportSentBytes(t *transfer, outcomes []outcome) {
	var sentBytes, repeatedBytes int64
	for index, extent := range t.extents {
		readBytes := outcomes[index].readBytes
		sentBytes += readBytes
		repeatedBytes += min(readBytes, extent.SentLength)
		extent.SentLength = max(readBytes, extent.SentLength)
	}
	s.config.OnSent(sentBytes, repeatedBytes)
}

// recordDepotResults updates the health of the depots, and returns the bytes that each hop did not store.
func (s *Scheduler) recordDepotResults(t *transfer, outcomes []outcome) (unusedBytes []int64) {
	unusedBytes = make([]int64, len(t.chain.depots))
	for hop, depot := range t.chain.depots {
		var depotErr error
		for index := range outcomes {
			err := outcomes[index].hops[hop].Err
			if err == nil {
				continue
			}
			unusedBytes[hop] += t.extents[index].Length
			if outcomes[index].dataErr == nil && !errors.Is(err, depotclient.ErrUnknown) {
				depotErr = err
			}
		}
		switch {
		case t.route.method == methodCopy && errors.Is(depotErr, depotclient.ErrUnreachable):
			// Either end may be the cause: a site that cannot connect outward reaches no target.
			s.health.Avoid(t.getSender(hop).ID, failedLinkAvoidance)
			s.health.RequireProbe(depot.Depot)
		case depotErr != nil:
			s.suspectDepot(depot.Depot, depotErr)
		case unusedBytes[hop] == 0:
			s.health.RecordSuccess(depot.ID, t.stream.IsPrompt())
		}
	}
	if index := slices.IndexFunc(outcomes, func(o outcome) bool {
		return errors.Is(o.sourceErr, depotclient.ErrUnreachable) || errors.Is(o.sourceErr, depotclient.ErrIO)
	}); index >= 0 {
		s.suspectDepot(t.route.source, outcomes[index].sourceErr)
	}
	return unusedBytes
}

func (s *Scheduler) suspectDepot(depot exnode.Depot, cause error) {
	if failure := depotclient.ClassifyFailure(cause); s.health.RecordFailure(depot, failure) && failure != link.FailureRefused {
		s.probeSite(depot.Site)
	}
}

// probeSite has every depot of a site answer a probe before it takes more data. Sites fail as a
// whole, and finding their depots dead one at a time would cost a timeout each.
func (s *Scheduler) probeSite(site exnode.Site) {
	for _, candidate := range s.chains.known {
		if candidate.Site == site {
			s.health.RequireProbe(candidate.Depot)
		}
	}
}

// applyOutcome gives extent the replicas that completed, and frees those that may exist but cannot count.
func (s *Scheduler) applyOutcome(t *transfer, extent *Extent, outcome *outcome) {
	if outcome.dataErr != nil {
		s.failJob(extent.job, outcome.dataErr)
	}
	previousCount := len(extent.Replicas)
	firstErr := outcome.sourceErr
	for hop, replica := range outcome.replicas {
		result := outcome.hops[hop]
		firstErr = cmp.Or(firstErr, result.Err)
		if result.Err != nil || extent.job.err != nil {
			s.leases.discard([]Replica{replica})
			continue
		}
		extent.Digest = outcome.digest
		extent.Replicas, extent.Sites = append(extent.Replicas, replica), append(extent.Sites, replica.Depot.Site)
	}
	if len(extent.Sites) >= s.config.Policy.MinReplicas {
		return
	}

	if isReplicaLost(outcome.sourceErr) {
		index := t.findSource(extent)
		extent.Sources = slices.Concat(extent.Sources[:index], extent.Sources[index+1:])
	}
	for _, replica := range extent.Replicas[previousCount:] {
		extent.Sources = append(slices.Clip(extent.Sources), exnode.Replica{Depot: replica.Depot.Depot, ReadKey: replica.Key.ReadKey()})
		extent.blockedTime = 0
	}
	if firstErr != nil {
		extent.failureCount++
		extent.lastErr = firstErr
		extent.blockedTime += min(time.Since(t.progressedAt), t.stallTimeout) // anything longer was a suspension of this process
	}
}

func isReplicaLost(err error) bool {
	return errors.Is(err, depotclient.ErrAbsent) || errors.Is(err, depotclient.ErrIncomplete) || errors.Is(err, depotclient.ErrCorrupt)
}
