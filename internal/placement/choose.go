package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// ErrTooFewSites means that too few sites have a usable depot with enough free space.
var ErrTooFewSites = errors.New("too few sites have a reachable depot with free space")

// Neither its speed nor a writer makes a site preferred once less than 1/reserveDivisor of it is free, which leaves room for repair.
const reserveDivisor = 10

func (s *sitePool) hasReserve() bool { return s.freeBytes >= s.capacityBytes/reserveDivisor }

// minWriterFreeShare is the least free share at which the writer's site is preferred, relative to that of the pool.
const minWriterFreeShare = 0.6

// hasRoomForWriter keeps one writer from filling its own site while the others are half empty.
func (p *Pool) hasRoomForWriter(site *sitePool) bool {
	return site.hasReserve() && site.getFreeShare() >= minWriterFreeShare*p.total.getFreeShare()
}

// Request describes the replicas needed by one extent, or by a batch of
// extents that travel together. Only Count and Length are required.
type Request struct {
	Count  int   // depots to choose, each at a different site
	Length int64 // bytes that each must have free

	// ExcludedSites are never chosen. They must include the sites that already hold a replica.
	ExcludedSites []exnode.Site
	// PinnedSites are chosen first. One that has no usable depot is replaced by another site.
	PinnedSites []exnode.Site
	// WriterSite is chosen next, unless it is nearly full or much fuller than the pool, and is returned first.
	WriterSite exnode.Site
	// RemainingBytes is what the caller has yet to place, before replication.
	// When that barely fits, the sites with room for most of it are chosen, so
	// that the free space does not end up at fewer than Count sites. That takes
	// precedence over WriterSite.
	RemainingBytes int64
	// IsUsable, if set, rejects depots that the caller has found dead.
	IsUsable func(exnode.DepotID) bool
}

// Choose returns Count depots at distinct sites. If there are too few it returns those that it
// found, and an error that wraps [ErrTooFewSites]. It charges nothing: see [Pool.StartTransfer].
func (p *Pool) Choose(request Request) ([]Candidate, error) {
	sites, others, err := p.listSites(&request)
	for len(sites) < request.Count && len(others) > 0 {
		site := chooseBestOfTwo(p.random, others, p.getAssumedRate, (*sitePool).computeCost)
		sites, others = append(sites, site), removeValue(others, site)
	}
	chosen := make([]Candidate, len(sites))
	for index, site := range sites {
		depots := p.keepLeastPenalized(p.listDepots(site, &request, false))
		chosen[index] = chooseBestOfTwo(p.random, depots, func(*pooledDepot) float64 { return 1 }, (*pooledDepot).computeCost).candidate
	}
	return chosen, err
}

func (p *Pool) keepLeastPenalized(depots []*pooledDepot) []*pooledDepot {
	getPenalty := func(depot *pooledDepot) time.Duration { return p.penalties[depot.candidate.ID] }
	least := getPenalty(slices.MinFunc(depots, func(a, b *pooledDepot) int { return cmp.Compare(getPenalty(a), getPenalty(b)) }))
	return keepPreferred(depots, func(depot *pooledDepot) bool { return getPenalty(depot) == least })
}

// IsLeaseLong reports whether depot grants at least the median lease of the pool.
// One such lease for each extent lengthens the manager outage that a file survives.
func (p *Pool) IsLeaseLong(depot Candidate) bool { return depot.MaxLease >= p.longLease }

// CanChoose reports whether Choose would find at least one depot.
func (p *Pool) CanChoose(request Request) bool {
	return slices.ContainsFunc(p.sites, request.acceptsSite)
}

// listSites returns up to Count sites that pins, space or the writer require, and the other sites that could be used.
func (p *Pool) listSites(request *Request) (required, others []*sitePool, err error) {
	others = slices.DeleteFunc(slices.Clone(p.sites), func(site *sitePool) bool { return !request.acceptsSite(site) })
	if len(others) < request.Count {
		err = fmt.Errorf("%w: found %d for %d bytes, need %d", ErrTooFewSites, len(others), request.Length, request.Count)
	}
	requireSites := func(isRequired func(*sitePool) bool) {
		others = slices.DeleteFunc(others, func(site *sitePool) bool {
			if len(required) == request.Count || !isRequired(site) {
				return false
			}
			required = append(required, site)
			return true
		})
	}
	isScarce := request.isSpaceScarce(others)
	requireSites(func(site *sitePool) bool { return slices.Contains(request.PinnedSites, site.name) })
	if isScarce {
		slices.SortStableFunc(others, func(a, b *sitePool) int { return cmp.Compare(b.freeBytes, a.freeBytes) })
	}
	// A site holds one replica of each extent, so only one with room for about all that remains can be left with space that is of no use.
	requireSites(func(site *sitePool) bool { return isScarce && site.freeBytes >= request.RemainingBytes/2 })
	requireSites(func(site *sitePool) bool { return site.name == request.WriterSite && p.hasRoomForWriter(site) })
	if index := slices.IndexFunc(required, func(site *sitePool) bool { return site.name == request.WriterSite }); index > 0 {
		required[0], required[index] = required[index], required[0]
	}
	return required, others, err
}

// listDepots returns the depots of site that could be used, in the order of [Pool.OrderDepots].
func (p *Pool) listDepots(site *sitePool, request *Request, prefersLongLease bool) []*pooledDepot {
	depots := keepPreferred(site.depots, request.acceptsDepot)
	if prefersLongLease {
		depots = keepPreferred(depots, func(depot *pooledDepot) bool { return p.IsLeaseLong(depot.candidate) })
	}
	return depots
}

func (r *Request) acceptsSite(site *sitePool) bool {
	return !slices.Contains(r.ExcludedSites, site.name) && slices.ContainsFunc(site.depots, r.acceptsDepot)
}

func (r *Request) acceptsDepot(depot *pooledDepot) bool {
	return depot.freeBytes >= r.Length && (r.IsUsable == nil || r.IsUsable(depot.candidate.ID))
}

// isSpaceScarce reports whether sites have less than half a replica of
// RemainingBytes to spare, given that each holds at most one whole replica.
func (r *Request) isSpaceScarce(sites []*sitePool) bool {
	var usableBytes float64
	for _, site := range sites {
		usableBytes += float64(min(site.freeBytes, r.RemainingBytes))
	}
	return usableBytes < (float64(r.Count)+0.5)*float64(r.RemainingBytes)
}

func removeValue[T comparable](options []T, value T) []T {
	return slices.DeleteFunc(slices.Clone(options), func(option T) bool { return option == value })
}

// keepPreferred returns the options that satisfy isPreferred, or all of them if none does.
func keepPreferred[T any](options []T, isPreferred func(T) bool) []T {
	preferred := slices.DeleteFunc(slices.Clone(options), func(option T) bool { return !isPreferred(option) })
	if len(preferred) == 0 {
		return options
	}
	return preferred
}

// chooseBestOfTwo returns the cheaper of two options that are drawn by weight. Always taking the
// cheapest would send every client with the same directory to the same depot.
func chooseBestOfTwo[T comparable](random *rand.Rand, options []T, getWeight, getCost func(T) float64) T {
	first := drawByWeight(random, options, getWeight)
	if len(options) == 1 {
		return first
	}
	if second := drawByWeight(random, removeValue(options, first), getWeight); getCost(second) < getCost(first) {
		return second
	}
	return first
}

func drawByWeight[T any](random *rand.Rand, options []T, getWeight func(T) float64) T {
	drawn, totalWeight := options[0], 0.0
	for _, option := range options {
		weight := getWeight(option)
		if totalWeight += weight; random.Float64()*totalWeight < weight {
			drawn = option
		}
	}
	return drawn
}
