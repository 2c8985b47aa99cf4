package replicate

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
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
	depots          []placement.Candidate
	includesAvoided bool // there was no alternative to a depot that is avoided
	reusableBytes   int64
	reusableUntil   time.Time // zero for a chain that only completes existing replica sets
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
	config Config
	known  map[exnode.DepotID]placement.Candidate // every depot that has been a candidate
	pool   *placement.Pool
	idle   []*chain // the last is reused first
}

func newChainPool(config Config) *chainPool {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	chains := &chainPool{config: config, known: map[exnode.DepotID]placement.Candidate{}, pool: placement.NewPool(nil, random)}
	chains.updateCandidates(config.Candidates)
	return chains
}

func (p *chainPool) updateCandidates(candidates []placement.Candidate) {
	p.pool.Update(candidates)
	for _, candidate := range candidates {
		p.known[candidate.ID] = candidate
	}
}

func (p *chainPool) getCondition(id exnode.DepotID) link.Condition {
	return p.config.Network.Health.GetCondition(p.known[id].Depot)
}

// acquire returns a chain for byteCount bytes that already have replicas at heldSites.
func (p *chainPool) acquire(r route, heldSites, slowSites []exnode.Site, byteCount int64) (*chain, error) {
	var acquired *chain
	if r == (route{}) {
		acquired = p.takeIdle(byteCount, slowSites)
	}
	if acquired == nil {
		var err error
		if acquired, err = p.chooseChain(r, heldSites, slowSites, byteCount); err != nil {
			return nil, err
		}
	}
	acquired.reusableBytes -= byteCount
	for _, depot := range acquired.depots {
		p.pool.StartTransfer(depot.ID, byteCount)
	}
	return acquired, nil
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

func (p *chainPool) takeIdle(byteCount int64, slowSites []exnode.Site) *chain {
	isUnsuitable := func(depot placement.Candidate) bool {
		return !p.pool.HasSpace(depot.ID, byteCount) || p.getCondition(depot.ID) != link.Healthy || slices.Contains(slowSites, depot.Site)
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

func (p *chainPool) chooseChain(r route, heldSites, slowSites []exnode.Site, byteCount int64) (*chain, error) {
	policy := p.config.Policy
	requiredCount := policy.MinReplicas - len(heldSites)
	request := placement.Request{
		Count: max(policy.TargetReplicas-len(heldSites), requiredCount), Length: byteCount,
		ExcludedSites: slices.Concat(heldSites, policy.ExcludedSites), PinnedSites: policy.PinnedSites,
		WriterSite: p.config.WriterSite, SlowSites: slowSites,
		RemainingBytes: p.config.GetRemainingBytes(), IsUsable: func(id exnode.DepotID) bool { return p.getCondition(id) == link.Healthy },
	}
	if r.method == methodCopy {
		request.WriterSite = ""
	}
	chosen := &chain{reusableBytes: math.MaxInt64}
	var err error
	if chosen.depots, _ = p.chooseDepots(request); len(chosen.depots) < request.Count {
		request.IsUsable = func(id exnode.DepotID) bool { return p.getCondition(id) <= link.Avoided }
		if chosen.depots, err = p.chooseDepots(request); len(chosen.depots) < requiredCount {
			return nil, err
		}
	}
	if r.method == methodCopy && r.isRetry {
		chosen.depots = chosen.depots[:1] // a copy reports no progress per hop, so a chain would hide which target is slow
	}
	for _, depot := range chosen.depots {
		chosen.reusableBytes = min(chosen.reusableBytes, depot.FreeBytes/chainSpaceDivisor)
		chosen.includesAvoided = chosen.includesAvoided || p.getCondition(depot.ID) != link.Healthy
	}
	if r == (route{}) {
		// Jitter keeps the chains of one upload from all going cold together.
		chosen.reusableUntil = time.Now().Add(maxChainAge - rand.N(maxChainAge/2))
	}
	return chosen, nil
}

// chooseDepots is [placement.Pool.Choose], but if slow sites are needed, it takes the least slow ones, which come last.
func (p *chainPool) chooseDepots(request placement.Request) ([]placement.Candidate, error) {
	for {
		depots, err := p.pool.Choose(request)
		if !slices.ContainsFunc(depots, func(depot placement.Candidate) bool {
			return slices.Contains(request.SlowSites, depot.Site) && !slices.Contains(request.PinnedSites, depot.Site)
		}) {
			return depots, err
		}
		request.SlowSites = request.SlowSites[:len(request.SlowSites)-1]
	}
}
