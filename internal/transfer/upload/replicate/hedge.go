package replicate

import (
	"errors"
	"time"
)

// Once an upload has nothing more to send, it waits for its slowest transfers while the link and
// its warm chains are idle. A hedge sends such a transfer's extents again on one of those chains.
const (
	// minHedgeAge lets a transfer's handshakes end before its rate is judged.
	minHedgeAge = 750 * time.Millisecond
	// Hedges add at most 1/hedgeBudgetDivisor to the bytes that an upload sends.
	hedgeBudgetDivisor = 40
)

var errRedundant = errors.New("another chain was faster")

// The methods in this file require s.mutex.

// startHedges repeats the transfers that an idle chain is expected to overtake.
func (s *Scheduler) startHedges() {
	for t := range s.transfers {
		if !s.isEnding() {
			return
		}
		elapsed := time.Since(t.startedAt)
		if t.route != (route{}) || t.rival != nil || !t.isReplaceable || elapsed < minHedgeAge || t.byteCount > s.hedgeBudget {
			continue
		}
		hops := t.getProgress()
		deliveredBytes := hops[findBottleneck(hops, t.byteCount)].ReceivedBytes
		if chain := s.chains.acquireFasterThan(computeBreakEvenRate(deliveredBytes, t.byteCount, elapsed), t.byteCount); chain != nil {
			s.hedgeBudget -= t.byteCount
			t.rival = &transfer{chain: chain, extents: t.extents, byteCount: t.byteCount, rival: t}
			s.runTransfer(t.rival)
		}
	}
}

// isEnding reports whether most streams are idle for lack of extents.
func (s *Scheduler) isEnding() bool {
	return len(s.transfers) <= (s.config.Streams.GetLimit()+1)/2 && s.queue.findReadyGroup() == nil
}

func (s *Scheduler) isRunning(t *transfer) bool {
	_, isRunning := s.transfers[t]
	return isRunning
}

// chooseWinner takes a transfer that has ended, and returns the one whose outcomes count for its
// extents. That is nil until its rival has ended too, since the rival still reads the extents.
func (s *Scheduler) chooseWinner(t *transfer) *transfer {
	if t.rival == nil {
		return t
	}
	if s.isRunning(t.rival) {
		if t.hasSucceeded {
			t.rival.cancel(errRedundant)
		}
		return nil
	}
	winner, loser := t, t.rival
	if loser.hasSucceeded {
		winner, loser = loser, winner
	}
	for _, outcome := range loser.outcomes {
		s.leases.discard(outcome.replicas)
	}
	return winner
}
