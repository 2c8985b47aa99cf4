package replicate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/placement"
)

// A small transfer takes a few round trips, so the stall timeout of one silent depot multiplies its
// latency, and the retry may meet another. When one is overdue, its depots and some spare ones are
// therefore probed together. The spares show how long an answer takes, and receive the retry.
// See journal/put-latency.md.
const (
	minOverdueAge   = 250 * time.Millisecond
	spareChainCount = 2
	// A depot is silent if its probe takes this many times as long as those of the spares, and a tick more.
	silenceFactor = 3
)

var errSilentDepot = errors.New("a depot of the chain was silent while spare depots answered")

// probeRound is the probes for one overdue transfer. The scheduler's mutex guards it.
type probeRound struct {
	transfer    *transfer
	startedAt   time.Time
	hasAnswered map[exnode.DepotID]bool
	// silenceTimeout is set once as many spares have answered as the chain has depots.
	silenceTimeout     time.Duration
	answeredSpareCount int
}

// checkOverdueTransfers advances the current round, or starts one. It requires s.mutex.
func (s *Scheduler) checkOverdueTransfers() {
	if round := s.chains.probes; round != nil {
		isRunning := s.isRunning(round.transfer)
		if isRunning {
			s.cancelIfSilent(round)
		}
		if isRunning || time.Since(round.startedAt) < minOverdueAge {
			return
		}
	}
	overdueAge := max(minOverdueAge, 2*s.stragglers.getQueueingTimeout())
	for t := range s.transfers {
		// A retry is left to its timeout, so that slow depots are waited for in the end.
		if t.route == (route{}) && t.byteCount < smallBatchBytes && time.Since(t.startedAt) > overdueAge {
			s.startProbeRound(t)
			return
		}
	}
}

func (s *Scheduler) startProbeRound(t *transfer) {
	round := &probeRound{transfer: t, startedAt: time.Now(), hasAnswered: map[exnode.DepotID]bool{}}
	s.chains.probes = round
	spares, hopCount := s.chains.chooseSpares(t), len(t.chain.depots)
	if len(spares) < hopCount {
		return
	}
	for index, depot := range slices.Concat(spares, t.chain.depots) {
		s.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
			defer cancel()
			if _, err := s.config.Depots.GetStatus(ctx, depot.Depot); err != nil {
				return
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			round.recordAnswer(depot.ID, index < len(spares))
		})
	}
}

func (r *probeRound) recordAnswer(id exnode.DepotID, isSpare bool) {
	if r.hasAnswered[id] = true; !isSpare {
		return
	}
	if r.answeredSpareCount++; r.answeredSpareCount == len(r.transfer.chain.depots) {
		r.silenceTimeout = silenceFactor*time.Since(r.startedAt) + tickInterval
	}
}

// cancelIfSilent ends the round's transfer if one of its depots has neither reported progress nor answered its probe.
func (s *Scheduler) cancelIfSilent(round *probeRound) {
	if round.silenceTimeout == 0 || time.Since(round.startedAt) < round.silenceTimeout {
		return
	}
	for hop, progress := range round.transfer.getProgress() {
		if depot := round.transfer.chain.depots[hop]; progress.ReceivedBytes == 0 && !round.hasAnswered[depot.ID] {
			s.config.Detector.recordFailure(depot.Depot, depotclient.ErrUnreachable)
			round.transfer.cancel(errSilentDepot)
		}
	}
}

// chooseSpares returns depots that could replace those of t. A pinned site has no replacement.
func (p *chainPool) chooseSpares(t *transfer) []placement.Candidate {
	if len(p.config.Policy.PinnedSites) > 0 {
		return nil
	}
	depots := slices.Clone(t.chain.depots)
	request := placement.Request{
		Count: len(depots), Length: t.byteCount, ExcludedSites: p.config.Policy.ExcludedSites,
		WriterSite: p.config.WriterSite, RemainingBytes: p.config.GetRemainingBytes(),
		IsUsable: func(id exnode.DepotID) bool {
			return !slices.ContainsFunc(depots, func(depot placement.Candidate) bool { return depot.ID == id }) && p.config.Detector.isHealthy(id)
		},
	}
	for range spareChainCount {
		spares, _ := p.pool.Choose(request) // a partial chain is useful too
		depots = append(depots, spares...)
	}
	return depots[len(t.chain.depots):]
}

// chooseDepots is [placement.Pool.Choose], but for a retry it prefers depots that have just answered a probe.
func (p *chainPool) chooseDepots(r route, request placement.Request) ([]placement.Candidate, error) {
	if r.isRetry && p.probes != nil && time.Since(p.probes.startedAt) < 2*baseStallTimeout {
		probed := request
		probed.IsUsable = func(id exnode.DepotID) bool { return p.probes.hasAnswered[id] && request.IsUsable(id) }
		if depots, err := p.pool.Choose(probed); err == nil {
			return depots, nil
		}
	}
	return p.pool.Choose(request)
}
