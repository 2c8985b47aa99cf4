package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// ErrTooFewSites means that too few sites have a usable depot with enough free space.
var ErrTooFewSites = errors.New("too few sites have a reachable depot with free space")

// writerReserveDivisor stops a writer from preferring its own site once less
// than this part of the site's capacity is free, which leaves room for repair.
const writerReserveDivisor = 10

// Request describes the replicas needed by one extent, or by a batch of
// extents that travel together. Only Count and Length are required.
type Request struct {
	Count  int   // depots to choose, each at a different site
	Length int64 // bytes that each must have free

	// ExcludedSites are never chosen. They must include the sites that already hold a replica.
	ExcludedSites []exnode.Site
	// PinnedSites are chosen first. One that has no usable depot is replaced by another site.
	PinnedSites []exnode.Site
	// WriterSite is chosen next, unless it is slow or nearly full, and is the first hop.
	WriterSite exnode.Site
	// SlowSites are chosen only if pinned or if there are no others, and are the last hops.
	SlowSites []exnode.Site
	// RemainingBytes is what the caller has yet to place, before replication.
	// When that barely fits, the sites with the most free space are chosen, so
	// that the free space does not end up at fewer than Count sites. That takes
	// precedence over WriterSite and SlowSites.
	RemainingBytes int64
	// IsUsable, if set, rejects depots that the caller has found dead.
	IsUsable func(exnode.DepotID) bool
}

// Choose returns Count depots at distinct sites, in the order of a forwarding
// chain. If there are too few it returns those that it found, and an error
// that wraps [ErrTooFewSites]. It charges nothing: see [Pool.StartTransfer].
func (p *Pool) Choose(request Request) ([]Candidate, error) {
	sites := slices.DeleteFunc(slices.Clone(p.sites), func(site *sitePool) bool { return !request.acceptsSite(site) })
	isScarce := request.isSpaceScarce(sites)
	chosen := make([]Candidate, 0, request.Count)
	hasLongLease := false
	for len(chosen) < request.Count && len(sites) > 0 {
		site := p.chooseSite(sites, &request, isScarce)
		sites = slices.DeleteFunc(sites, func(other *sitePool) bool { return other == site })
		// One long lease per extent lengthens the manager outage that a file survives.
		needsLongLease := !hasLongLease && len(chosen) > 0 && len(chosen) == request.Count-1
		depot := p.chooseDepot(site, &request, needsLongLease)
		hasLongLease = hasLongLease || depot.MaxLease >= p.longLease
		chosen = append(chosen, depot)
	}
	slices.SortStableFunc(chosen, func(a, b Candidate) int {
		return cmp.Compare(request.rankHop(a.Site), request.rankHop(b.Site))
	})
	if len(chosen) < request.Count {
		return chosen, fmt.Errorf("%w: found %d for %d bytes, need %d", ErrTooFewSites, len(chosen), request.Length, request.Count)
	}
	return chosen, nil
}

// CanChoose reports whether Choose would find at least one depot.
func (p *Pool) CanChoose(request Request) bool {
	return slices.ContainsFunc(p.sites, request.acceptsSite)
}

func (p *Pool) chooseSite(sites []*sitePool, request *Request, isScarce bool) *sitePool {
	for _, site := range sites {
		if slices.Contains(request.PinnedSites, site.name) {
			return site
		}
	}
	if isScarce {
		return slices.MaxFunc(sites, func(a, b *sitePool) int { return cmp.Compare(a.freeBytes, b.freeBytes) })
	}
	sites = keepPreferred(sites, func(site *sitePool) bool { return !slices.Contains(request.SlowSites, site.name) })
	for _, site := range sites {
		if site.name == request.WriterSite && site.freeBytes >= site.capacityBytes/writerReserveDivisor {
			return site
		}
	}
	return chooseBestOfTwo(p.random, p.drawSites(sites))
}

func (p *Pool) chooseDepot(site *sitePool, request *Request, needsLongLease bool) Candidate {
	depots := keepPreferred(site.depots, request.acceptsDepot)
	if needsLongLease {
		depots = keepPreferred(depots, func(depot *pooledDepot) bool { return depot.candidate.MaxLease >= p.longLease })
	}
	return chooseBestOfTwo(p.random, depots).candidate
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

func (r *Request) rankHop(site exnode.Site) int {
	switch {
	case site == r.WriterSite:
		return 0
	case slices.Contains(r.SlowSites, site):
		return 2
	default:
		return 1
	}
}

// keepPreferred returns the options that satisfy isPreferred, or all of them if none does.
func keepPreferred[T any](options []T, isPreferred func(T) bool) []T {
	preferred := slices.DeleteFunc(slices.Clone(options), func(option T) bool { return !isPreferred(option) })
	if len(preferred) == 0 {
		return options
	}
	return preferred
}

// chooseBestOfTwo returns the cheaper of two random options. Always taking the
// cheapest would send every client with the same directory to the same depot.
func chooseBestOfTwo[T interface{ computeCost() float64 }](random *rand.Rand, options []T) T {
	if len(options) == 1 {
		return options[0]
	}
	firstIndex := random.IntN(len(options))
	secondIndex := (firstIndex + 1 + random.IntN(len(options)-1)) % len(options)
	if options[secondIndex].computeCost() < options[firstIndex].computeCost() {
		return options[secondIndex]
	}
	return options[firstIndex]
}
