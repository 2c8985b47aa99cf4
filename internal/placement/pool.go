package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Pool holds the candidates by site, corrected by the caller's own transfers
// since the directory was read. It is not safe for concurrent use.
type Pool struct {
	random        *rand.Rand
	sites         []*sitePool
	sitesByName   map[exnode.Site]*sitePool
	depots        map[exnode.DepotID]*pooledDepot
	ownTransfers  map[exnode.DepotID]int         // outlives Update
	states        map[exnode.DepotID]*depotState // outlives Update
	transferCount int                            // the sum of ownTransfers
	maxLinkRate   float64
	longLease     time.Duration // the median MaxLease
	penalties     map[exnode.DepotID]time.Duration
	total         usage
	typical       typicalRates
	probes        map[exnode.Site]rateProbe // outlives Update
	probedAt      time.Time
	placedCount   int   // the sum of the extent counts of RecordPlaced
	uploadBytes   int64 // the highest Request.RemainingBytes of ChooseTarget so far
}

type sitePool struct {
	usage
	name   exnode.Site
	depots []*pooledDepot
	// linkRate is the highest rate that one of its depots has reported, in bytes per second.
	linkRate float64
	// intakeRate is the median of its depots' intake rates.
	intakeRate float64
}

type pooledDepot struct {
	usage
	*depotState
	candidate Candidate
	site      *sitePool
}

// usage is the space and load of a depot, or their sum over a site.
type usage struct {
	capacityBytes int64
	freeBytes     int64
	transfers     int
}

func (u *usage) add(other usage) {
	u.capacityBytes += other.capacityBytes
	u.freeBytes += other.freeBytes
	u.transfers += other.transfers
}

// computeCost grows with load, and without bound as the space runs out.
func (u *usage) computeCost() float64 {
	return float64(1+u.transfers) / u.getFreeShare()
}

func (u *usage) getFreeShare() float64 {
	return float64(max(u.freeBytes, 1)) / float64(max(u.capacityBytes, 1))
}

// NewPool returns a pool of the given candidates, which draws from random.
func NewPool(candidates []Candidate, random *rand.Rand) *Pool {
	pool := &Pool{random: random, ownTransfers: map[exnode.DepotID]int{}, states: map[exnode.DepotID]*depotState{}}
	pool.probes = map[exnode.Site]rateProbe{}
	pool.Update(candidates)
	return pool
}

// Update replaces the candidates by those of a newer directory.
func (p *Pool) Update(candidates []Candidate) {
	p.sites, p.depots = nil, make(map[exnode.DepotID]*pooledDepot, len(candidates))
	sitesByName, lastUsedAt := map[exnode.Site]*sitePool{}, p.typical.computedAt
	p.sitesByName, p.maxLinkRate, p.total, p.typical = sitesByName, 0, usage{}, typicalRates{}
	leases := make([]time.Duration, 0, len(candidates))
	for _, candidate := range candidates {
		site := sitesByName[candidate.Site]
		if site == nil {
			site = &sitePool{name: candidate.Site}
			sitesByName[candidate.Site], p.sites = site, append(p.sites, site)
		}
		if p.states[candidate.ID] == nil {
			p.states[candidate.ID] = &depotState{}
		}
		depot := &pooledDepot{depotState: p.states[candidate.ID], candidate: candidate, site: site}
		site.depots, p.depots[candidate.ID] = append(site.depots, depot), depot
		p.addUsage(candidate.ID, usage{
			capacityBytes: candidate.CapacityBytes,
			freeBytes:     candidate.FreeBytes,
			transfers:     candidate.ActiveTransfers + p.ownTransfers[candidate.ID],
		})
		p.raiseLinkRate(site, max(candidate.LinkRate, depot.getLoad(lastUsedAt, reportRetention).GetLinkRate()))
		leases = append(leases, candidate.MaxLease)
	}
	if len(leases) > 0 {
		slices.Sort(leases)
		p.longLease = leases[len(leases)/2]
	}
}

// SetPenalties makes [Pool.Choose] take, at each site, a usable depot with the least penalty. It outlives Update.
func (p *Pool) SetPenalties(penalties map[exnode.DepotID]time.Duration) { p.penalties = penalties }

// HasSpace reports whether depot is a candidate with length bytes free.
func (p *Pool) HasSpace(depot exnode.DepotID, length int64) bool {
	pooled := p.depots[depot]
	return pooled != nil && pooled.freeBytes >= length
}

// StartTransfer charges depot with length bytes, until the next Update, and
// with one transfer, until FinishTransfer.
func (p *Pool) StartTransfer(depot exnode.DepotID, length int64) {
	p.transferCount++
	p.ownTransfers[depot]++
	p.addUsage(depot, usage{freeBytes: -length, transfers: 1})
}

// ChargeSpace adds length bytes to a transfer that has been started.
func (p *Pool) ChargeSpace(depot exnode.DepotID, length int64) {
	p.addUsage(depot, usage{freeBytes: -length})
}

// FinishTransfer ends a transfer, and returns to depot the unusedBytes that it did not store.
func (p *Pool) FinishTransfer(depot exnode.DepotID, unusedBytes int64) {
	p.transferCount--
	p.ownTransfers[depot]--
	if p.ownTransfers[depot] <= 0 {
		delete(p.ownTransfers, depot)
	}
	p.addUsage(depot, usage{freeBytes: unusedBytes, transfers: -1})
}

func (p *Pool) addUsage(depot exnode.DepotID, change usage) {
	if pooled := p.depots[depot]; pooled != nil {
		pooled.add(change)
		pooled.site.add(change)
		p.total.add(change)
	}
}
