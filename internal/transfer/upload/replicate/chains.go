package replicate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/placement"
)

// A chain is reused, because its connections are warm, until it is maxChainAge old or has taken
// 1/chainSpaceDivisor of the free space of one of its depots. Placement then rebalances.
const (
	maxChainAge       = 30 * time.Second
	chainSpaceDivisor = 64
)

// chain is the depots that receive one transfer, in forwarding order.
type chain struct {
	depots        []placement.Candidate
	includesSlow  bool    // there was no alternative to a depot that is known to be slow
	lastRate      float64 // of its last transfer, in bytes per second
	reusableBytes int64
	reusableUntil time.Time // zero for a chain that only completes existing replica sets
}

func (c *chain) listDepots() []exnode.Depot {
	depots := make([]exnode.Depot, len(c.depots))
	for hop, candidate := range c.depots {
		depots[hop] = candidate.Depot
	}
	return depots
}

// chainPool chooses chains and accounts for their load. It is not safe for concurrent use.
type chainPool struct {
	config     Config
	probes     *probeRound // the latest, or nil
	candidates []placement.Candidate
	numbers    map[exnode.DepotID]uint32 // of every depot that has been a candidate
	pool       *placement.Pool
	siteRates  map[exnode.Site]float64 // moving averages over the chains through each site
	idle       []*chain                // the last is reused first
}

func newChainPool(config Config) *chainPool {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	chains := &chainPool{config: config, numbers: map[exnode.DepotID]uint32{}, pool: placement.NewPool(nil, random)}
	chains.siteRates = map[exnode.Site]float64{}
	chains.updateCandidates(config.Candidates)
	return chains
}

func (p *chainPool) updateCandidates(candidates []placement.Candidate) {
	p.candidates = candidates
	p.pool.Update(candidates)
	for _, candidate := range candidates {
		p.numbers[candidate.ID] = candidate.Number
		p.config.Detector.recordAddress(candidate.Depot)
	}
}

// acquire returns a chain for byteCount bytes that already have replicas at heldSites.
func (p *chainPool) acquire(r route, heldSites []exnode.Site, byteCount int64) (*chain, error) {
	var acquired *chain
	if r == (route{}) {
		acquired = p.takeIdle(byteCount)
	}
	if acquired == nil {
		var err error
		if acquired, err = p.chooseChain(r, heldSites, byteCount); err != nil {
			return nil, err
		}
	}
	p.chargeTransfer(acquired, byteCount)
	return acquired, nil
}

// acquireFasterThan returns the fastest idle chain, or nil unless its last rate exceeds minRate.
func (p *chainPool) acquireFasterThan(minRate float64, byteCount int64) *chain {
	slices.SortFunc(p.idle, func(a, b *chain) int { return cmp.Compare(a.lastRate, b.lastRate) })
	fastest := p.takeIdle(byteCount)
	if fastest == nil {
		return nil
	}
	if fastest.lastRate <= minRate {
		p.idle = append(p.idle, fastest)
		return nil
	}
	p.chargeTransfer(fastest, byteCount)
	return fastest
}

func (p *chainPool) chargeTransfer(acquired *chain, byteCount int64) {
	acquired.reusableBytes -= byteCount
	for _, depot := range acquired.depots {
		p.pool.StartTransfer(depot.ID, byteCount)
	}
}

// recordRate takes the bytes per second of a transfer that succeeded.
func (p *chainPool) recordRate(used *chain, rate float64) {
	used.lastRate = rate
	for _, depot := range used.depots {
		p.siteRates[depot.Site] = statistics.UpdateMovingAverage(p.siteRates[depot.Site], rate)
	}
}

// orderHops puts the slower of the sites after the writer's last. A site whose link is full, as a
// reader's is, drops packets, and those should not have used the writer's uplink.
func (p *chainPool) orderHops(depots []placement.Candidate) {
	if len(depots) > 2 && depots[0].Site == p.config.WriterSite {
		slices.SortStableFunc(depots[1:], func(a, b placement.Candidate) int { return cmp.Compare(p.siteRates[b.Site], p.siteRates[a.Site]) })
	}
}

// release ends a transfer in which each depot failed to store the given number of bytes.
func (p *chainPool) release(released *chain, unusedBytes []int64) {
	for hop, depot := range released.depots {
		p.pool.FinishTransfer(depot.ID, unusedBytes[hop])
	}
	if slices.Max(unusedBytes) == 0 && time.Now().Before(released.reusableUntil) {
		p.idle = append(p.idle, released)
	}
}

func (p *chainPool) takeIdle(byteCount int64) *chain {
	isUnsuitable := func(depot placement.Candidate) bool {
		return !p.pool.HasSpace(depot.ID, byteCount) || !p.config.Detector.isHealthy(depot.ID)
	}
	for len(p.idle) > 0 {
		last := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if last.reusableBytes >= byteCount && !slices.ContainsFunc(last.depots, isUnsuitable) {
			return last
		}
	}
	return nil
}

func (p *chainPool) chooseChain(r route, heldSites []exnode.Site, byteCount int64) (*chain, error) {
	policy, detector := p.config.Policy, p.config.Detector
	requiredCount := policy.MinReplicas - len(heldSites)
	request := placement.Request{
		Count: max(policy.TargetReplicas-len(heldSites), requiredCount), Length: byteCount,
		ExcludedSites: slices.Concat(heldSites, policy.ExcludedSites), PinnedSites: policy.PinnedSites,
		WriterSite: p.config.WriterSite, SlowSites: detector.listSlowSites(),
		RemainingBytes: p.config.GetRemainingBytes(), IsUsable: detector.isHealthy,
	}
	if r.method == methodCopy {
		request.WriterSite = ""
	}
	chosen := &chain{reusableBytes: math.MaxInt64}
	var err error
	if chosen.depots, _ = p.chooseDepots(r, request); len(chosen.depots) < request.Count {
		request.IsUsable = detector.isUsable
		if chosen.depots, err = p.pool.Choose(request); len(chosen.depots) < requiredCount {
			return nil, err
		}
	}
	if r.method == methodCopy && r.isRetry {
		chosen.depots = chosen.depots[:1] // a copy reports no progress per hop, so a chain would hide which target is slow
	}
	p.orderHops(chosen.depots)
	for _, depot := range chosen.depots {
		chosen.reusableBytes = min(chosen.reusableBytes, depot.FreeBytes/chainSpaceDivisor)
		chosen.includesSlow = chosen.includesSlow || detector.isSlow(depot.ID)
	}
	if r == (route{}) {
		// Jitter keeps the chains of one upload from all going cold together.
		chosen.reusableUntil = time.Now().Add(maxChainAge - rand.N(maxChainAge/2))
	}
	return chosen, nil
}
