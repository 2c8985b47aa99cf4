package placement

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// This file chooses among the depots of one site (journal/spreading.md).

const (
	// A depot is passed over once it has room for fewer than minFreeExtents.
	// Its report of that stands for spaceRetention, which exceeds the age of a directory.
	minFreeExtents = 2
	spaceRetention = 30 * time.Second
	// orderPeriod is how long the order of each site's depots stays the same.
	orderPeriod = 10 * time.Minute
	// Depots count as equally busy if their queues differ by less than negligibleBytes, or by less than half of the time to finish.
	negligibleBytes = 4 << 20
	// Among those, an upload stays with one, and so with its warm connections, for a quantum: its share of the upload, within these bounds.
	minQuantum, maxQuantum = 16 << 20, 1 << 30
	// minExtentWeight makes a quantum at least one batch of tiny extents, whose cost is in their number.
	minExtentWeight = 16 << 10
	// A depot gets more than maxUnevenness times its share of an upload's replicas at its site only if no other can take them.
	maxUnevenness = 1.7
	// A depot's share follows its capacity, and its free space within a factor of maxFreeSpaceFactor.
	maxFreeSpaceFactor = 1.5
)

// OrderDepots puts each site's depots in the order that all clients agree on at about that time. Short uploads use the first
// ones, which therefore have warm connections to each other. It must follow each Update.
func (p *Pool) OrderDepots(now time.Time) {
	period := uint64(now.UnixNano() / int64(orderPeriod))
	// In weighted rendezvous hashing, a depot comes first in proportion to its capacity.
	ranks := make(map[*pooledDepot]float64, len(p.depots))
	for id, depot := range p.depots {
		ranks[depot] = rand.New(rand.NewPCG(period, binary.BigEndian.Uint64(id[:]))).ExpFloat64() / float64(depot.capacityBytes)
	}
	for _, site := range p.sites {
		slices.SortFunc(site.depots, func(a, b *pooledDepot) int { return cmp.Compare(ranks[a], ranks[b]) })
	}
}

// ListFirstDepots returns the depot that comes first at each site that request could use.
func (p *Pool) ListFirstDepots(request Request) (depots []exnode.Depot) {
	for _, site := range p.sites {
		if request.acceptsSite(site) {
			depots = append(depots, site.depots[slices.IndexFunc(site.depots, request.acceptsDepot)].candidate.Depot)
		}
	}
	return depots
}

// ListCoordinators returns the coordinator of each site that request could use.
func (p *Pool) ListCoordinators(request Request) (depots []exnode.Depot) {
	for _, site := range p.sites {
		if request.acceptsSite(site) {
			depots = append(depots, site.findCoordinator(request.IsUsable))
		}
	}
	return depots
}

// findCoordinator returns the depot with the least ID that isUsable, which may be nil, accepts. It seldom changes, so a depot
// that only serves readers still knows it from an earlier fill.
func (s *sitePool) findCoordinator(isUsable func(exnode.DepotID) bool) (coordinator exnode.Depot) {
	for _, depot := range s.depots {
		isLess := coordinator == exnode.Depot{} || bytes.Compare(depot.candidate.ID[:], coordinator.ID[:]) < 0
		if isLess && (isUsable == nil || isUsable(depot.candidate.ID)) {
			coordinator = depot.candidate.Depot
		}
	}
	return coordinator
}

// CountSites returns the number of sites that have a candidate.
func (p *Pool) CountSites() int { return len(p.sites) }

// RecordPlaced takes the replicas of an upload that depot is about to get or, with negative counts, has not kept.
func (p *Pool) RecordPlaced(depot exnode.DepotID, extentCount int, byteCount int64) {
	p.placedCount += extentCount
	p.states[depot].placedWeight += byteCount + int64(extentCount)*minExtentWeight
}

// listTargets is listDepots without those that other uploads are about to fill, unless all are.
func (p *Pool) listTargets(now time.Time, site *sitePool, request TargetRequest) []*pooledDepot {
	return keepPreferred(p.listDepots(site, &request.Request, request.PrefersLongLease), func(depot *pooledDepot) bool {
		freeBytes := depot.freeBytes
		if load := depot.getLoad(now, spaceRetention); load != nil {
			freeBytes = min(freeBytes, load.GetFreeBytes())
		}
		return freeBytes >= minFreeExtents*GetExtentLimit(depot.capacityBytes)
	})
}

// getShare returns the part of its site's replicas that the depot should get.
func (d *pooledDepot) getShare() float64 {
	factor := min(max(d.getFreeShare()/d.site.getFreeShare(), 1/maxFreeSpaceFactor), maxFreeSpaceFactor)
	return factor * float64(max(d.capacityBytes, 1)) / float64(max(d.site.capacityBytes, 1))
}

// chooseDepot returns one of the depots that would finish a replica first.
func (p *Pool) chooseDepot(now time.Time, depots []*pooledDepot, length int64) *pooledDepot {
	site, typical := depots[0].site, p.getTypicalRates(now)
	var siteWeight int64
	for _, depot := range site.depots {
		siteWeight += depot.placedWeight
	}
	quantum := min(max(p.uploadBytes/int64(len(p.depots)), minQuantum), maxQuantum)
	depots = keepPreferred(depots, func(depot *pooledDepot) bool {
		return float64(depot.placedWeight) <= max(maxUnevenness*depot.getShare()*float64(siteWeight)-float64(length), float64(quantum))
	})
	intakeRate := cmp.Or(typical.intake, defaultDepotRate)
	estimateSeconds := func(depot *pooledDepot) float64 {
		load, addedBytes := depot.getLoad(now, reportRetention), depot.unreportedBytes+length
		// A depot's own peak may be low only because its sources were slow.
		linkRate := max(cmp.Or(float64(load.GetIntakeRate()), intakeRate), intakeRate/2)
		linkSeconds := float64(max(load.GetMissingBytes(), load.GetOutboundBytes(), load.GetUnsentBytes())+addedBytes) / min(linkRate, intakeRate)
		return max(linkSeconds, float64(load.GetUnsealedBytes()+addedBytes)/typical.getDiskRate(depot))
	}
	leastSeconds := math.Inf(1)
	for _, depot := range depots {
		leastSeconds = min(leastSeconds, estimateSeconds(depot))
	}
	depots = keepPreferred(depots, func(depot *pooledDepot) bool {
		return estimateSeconds(depot) < leastSeconds+max(negligibleBytes/intakeRate, min(leastSeconds, float64(length)/intakeRate)/2)
	})
	// An unused depot comes after those in their first quantum, and before those that have finished one.
	// The first depot is the exception, unless the upload has many replicas, which outweigh a handshake.
	getRank := func(depot *pooledDepot) int {
		quantumCount := float64(depot.placedWeight) / (float64(quantum) * depot.getShare() * float64(len(site.depots)))
		if depot.placedWeight == 0 && (depot != site.depots[0] || p.placedCount > minQuantum/minExtentWeight) {
			return 1
		}
		return 2 * int(quantumCount)
	}
	leastRank := getRank(slices.MinFunc(depots, func(a, b *pooledDepot) int { return getRank(a) - getRank(b) }))
	if depots = keepPreferred(depots, func(depot *pooledDepot) bool { return getRank(depot) == leastRank }); leastRank == 1 {
		return depots[p.random.IntN(len(depots))] // concurrent uploads would otherwise move on to the same depot
	}
	return depots[0]
}
