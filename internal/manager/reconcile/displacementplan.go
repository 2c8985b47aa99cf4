package reconcile

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	// maxDisplacements bounds the memory of the running displacements. Later passes plan the rest.
	maxDisplacements = 1 << 15
	// marginDivisor gives the part by which the room for a repair exceeds its need.
	marginDivisor = 4
)

// displacementPlanner chooses the displacements that make room for blocked copies. It does no I/O of its own.
//
// It is a breadth-first search for the augmenting paths of a maximum flow. If the sites that
// could take a copy are full, a replica there is evicted or moved to a site with free space.
// If none can be, the search goes on to the sites to which those replicas could move. A pass
// plans only the last step of each path, and a later pass finds the step before it possible.
type displacementPlanner struct {
	space *spaceMap
	// overloadedSites are no use as the target of a move, which would wait behind their repairs.
	overloadedSites []exnode.Site
	// scanDepot iterates over the extents with a replica on a depot.
	scanDepot func(depot catalog.DepotNumber, isEssential bool) iter.Seq[*extentState]
	// running has the extents that earlier passes have displaced. New moves are added to it.
	running map[catalog.ExtentID]bool
	// evictedSites has the evictions of this pass. One extent may give way at many sites.
	evictedSites map[catalog.ExtentID][]exnode.Site
	planned      []plannedDisplacement
	// reservedSites are those that a search for an essential copy has reached.
	reservedSites map[exnode.Site]bool

	scans map[scanKey]*depotScan
}

type plannedDisplacement struct {
	displacement
	extent *extentState
}

type scanKey struct {
	depot       catalog.DepotNumber
	isEssential bool
}

// depotScan is shared by the searches of a pass, so that each replica is read once however many there are.
type depotScan struct {
	readNext    func() (*extentState, bool)
	stop        func()
	isExhausted bool
	// reachable holds the sites to which replicas could move if there were room, each with the least length of those replicas.
	reachable map[exnode.Site]int64
}

func (p *displacementPlanner) ensureScan(depot catalog.DepotNumber, isEssential bool) *depotScan {
	key := scanKey{depot, isEssential}
	if p.scans[key] == nil {
		readNext, stop := iter.Pull(p.scanDepot(depot, isEssential))
		p.scans[key] = &depotScan{readNext: readNext, stop: stop, reachable: map[exnode.Site]int64{}}
	}
	return p.scans[key]
}

func (p *displacementPlanner) stopScans() {
	for _, scan := range p.scans {
		scan.stop()
	}
}

// search is the state of the search for one shortage.
type search struct {
	isEssential    bool
	remainingBytes int64
	// lengths has each site that was reached, and the contiguous space that is useful there.
	lengths map[exnode.Site]int64
	// fullSites are no use as the target of a move.
	fullSites []exnode.Site
}

// planDisplacements serves shortages in order, and then the depots that list more than their capacity.
func (p *displacementPlanner) planDisplacements(shortages []shortage) {
	p.scans, p.reservedSites, p.evictedSites = map[scanKey]*depotScan{}, map[exnode.Site]bool{}, map[catalog.ExtentID][]exnode.Site{}
	defer p.stopScans()
	isShort := isRepairShort(shortages)
	for _, next := range shortages {
		if !next.isEssential && (isShort || len(p.reservedSites) > 0) {
			break // other copies must not delay the pass, nor use the links, while a repair is short of space
		}
		if current := startSearch(p.space, next); current.remainingBytes > 0 {
			p.runSearch(current, p.space.listDepots(next.sites))
		}
	}
	p.addMargin()
	for _, depot := range p.space.listDepots(p.space.sites) {
		// Replicas above k are evicted only if they cannot be moved.
		for _, isEssential := range []bool{false, true} {
			if excessBytes := -depot.freeBytes - depot.vacatedBytes; excessBytes > 0 {
				current := &search{isEssential: isEssential, remainingBytes: excessBytes, lengths: map[exnode.Site]int64{}}
				if p.vacateDepot(current, depot, 0, excessBytes) == 0 {
					p.runSearch(current, p.expandSearch(current, []*depotSpace{depot}))
				}
			}
		}
	}
}

// addMargin displaces more from each depot than was planned for repairs, because uploads take some of
// the space before the repair does, and a further pass would cost seconds. Nothing moves to a reserved site for it.
func (p *displacementPlanner) addMargin() {
	plannedBytes := map[catalog.DepotNumber]int64{}
	for _, next := range p.planned {
		if next.isEssential {
			plannedBytes[next.depot] += next.length
		}
	}
	margin := &search{isEssential: true, fullSites: slices.Collect(maps.Keys(p.reservedSites))}
	for _, depot := range p.space.listDepots(p.space.sites) {
		if byteCount := plannedBytes[depot.number]; byteCount > 0 {
			p.vacateDepot(margin, depot, 0, byteCount/marginDivisor)
		}
	}
}

// startSearch takes from space what a shortage can use of it, on the emptiest depots first.
func startSearch(space *spaceMap, next shortage) *search {
	current := &search{isEssential: next.isEssential, remainingBytes: next.byteCount, lengths: map[exnode.Site]int64{}}
	for _, site := range next.sites {
		current.lengths[site] = next.length
	}
	depots := space.listDepots(next.sites)
	slices.SortStableFunc(depots, func(a, b *depotSpace) int { return cmp.Compare(b.freeBytes, a.freeBytes) })
	for _, depot := range depots {
		current.claimSpace(depot)
	}
	return current
}

func (p *displacementPlanner) runSearch(current *search, depots []*depotSpace) {
	for len(depots) > 0 && current.remainingBytes > 0 {
		if !p.vacateDepots(current, depots) {
			depots = p.expandSearch(current, depots)
		}
	}
	for site := range current.lengths {
		if current.isEssential {
			p.reservedSites[site] = true
		}
	}
}

// vacateDepots spreads the remaining bytes over depots. It reports whether it planned anything.
func (p *displacementPlanner) vacateDepots(current *search, depots []*depotSpace) (hasPlanned bool) {
	for index, depot := range depots {
		if current.remainingBytes <= 0 {
			break
		}
		minBytes := current.lengths[depot.site] - depot.freeBytes - depot.vacatedBytes
		if p.vacateDepot(current, depot, minBytes, max(minBytes, current.remainingBytes/int64(len(depots)-index))) > 0 {
			current.claimSpace(depot)
			hasPlanned = true
		}
	}
	return hasPlanned
}

// expandSearch returns the depots of the new sites to which the replicas on depots could move.
func (p *displacementPlanner) expandSearch(current *search, depots []*depotSpace) []*depotSpace {
	current.fullSites = slices.Collect(maps.Keys(current.lengths))
	for _, depot := range depots {
		for site, length := range p.ensureScan(depot.number, current.isEssential).reachable {
			length = max(length, current.lengths[depot.site])
			if !slices.Contains(current.fullSites, site) {
				current.lengths[site] = min(length, cmp.Or(current.lengths[site], length))
			}
		}
	}
	reached := exnode.SubtractSites(slices.Sorted(maps.Keys(current.lengths)), current.fullSites)
	current.fullSites = append(current.fullSites, reached...)
	depots = p.space.listDepots(reached)
	for _, depot := range depots {
		if depot.vacatedBytes > 0 {
			current.claimSpace(depot)
		}
	}
	return depots
}

// claimSpace counts what a depot has or will have free toward the search, in whole extents.
func (s *search) claimSpace(depot *depotSpace) {
	length := max(s.lengths[depot.site], 1)
	if availableBytes := depot.freeBytes + depot.vacatedBytes; availableBytes >= length && s.remainingBytes > 0 {
		claimedBytes := min(availableBytes/length*length, max(s.remainingBytes, length))
		s.remainingBytes, depot.vacatedBytes = s.remainingBytes-claimedBytes, depot.vacatedBytes-claimedBytes
		if depot.vacatedBytes < 0 {
			depot.freeBytes, depot.vacatedBytes = depot.freeBytes+depot.vacatedBytes, 0
		}
	}
}

// vacateDepot plans to displace targetBytes from a depot, or as much as it can. If that
// is less than minBytes, it plans nothing: the space would be of no use to a copy.
func (p *displacementPlanner) vacateDepot(current *search, depot *depotSpace, minBytes, targetBytes int64) (vacatedBytes int64) {
	scan := p.ensureScan(depot.number, current.isEssential)
	if scan.isExhausted || p.isAtLimit() {
		return 0
	}
	firstIndex, targetBytes := len(p.planned), max(1, targetBytes)
	var targets []*depotSpace
	for extent, hasNext := scan.readNext(); hasNext; extent, hasNext = scan.readNext() {
		if p.running[extent.ExtentID] {
			continue
		}
		next, target, found := p.chooseDisplacement(current, extent, depot, scan.reachable)
		if !found {
			continue
		}
		p.planned, targets = append(p.planned, plannedDisplacement{next, extent}), append(targets, target)
		if target != nil {
			p.running[extent.ExtentID] = true
		} else {
			p.evictedSites[extent.ExtentID] = append(p.evictedSites[extent.ExtentID], depot.site)
		}
		vacatedBytes += extent.Length
		if vacatedBytes >= targetBytes || vacatedBytes >= minBytes && p.isAtLimit() {
			depot.vacatedBytes += vacatedBytes
			return vacatedBytes
		}
	}
	scan.isExhausted = true
	if vacatedBytes >= minBytes {
		depot.vacatedBytes += vacatedBytes
		return vacatedBytes
	}
	for index, undone := range p.planned[firstIndex:] {
		if id := undone.extent.ExtentID; targets[index] != nil {
			delete(p.running, id)
			targets[index].freeBytes += undone.length
		} else {
			p.evictedSites[id] = p.evictedSites[id][:len(p.evictedSites[id])-1]
		}
	}
	p.planned = p.planned[:firstIndex]
	return 0
}

func (p *displacementPlanner) isAtLimit() bool {
	return len(p.running)+len(p.planned) >= maxDisplacements
}

// chooseDisplacement finds a way to take an extent off a depot, and charges its target, if any.
// If the extent could move but no site has room, it adds those sites to reachable.
func (p *displacementPlanner) chooseDisplacement(current *search, extent *extentState, depot *depotSpace, reachable map[exnode.Site]int64) (_ displacement, target *depotSpace, found bool) {
	policy, evictedSites := extent.content.Policy, p.evictedSites[extent.ExtentID]
	keptSites := exnode.SubtractSites(extent.listVerifiedLastingSites(), evictedSites)
	readableCount := len(exnode.SubtractSites(keptSites, p.space.penalizedSites))
	next := displacement{depot: depot.number, siteCount: len(keptSites), length: extent.Length, isEssential: current.isEssential}
	switch {
	case len(keptSites) < policy.MinReplicas || len(keptSites) > policy.TargetReplicas || !slices.Contains(keptSites, depot.site):
		return next, nil, false // the extent has other work, which comes first
	case current.isEssential && readableCount > policy.MinReplicas:
		next.siteCount--
		return next, nil, true
	case readableCount < len(keptSites):
		return next, nil, false // its survivors could probably not be re-read
	case len(evictedSites) > 0:
		return next, nil, false // a later pass may move it
	}
	sites := exnode.SubtractSites(p.space.sites, slices.Concat(keptSites, p.space.penalizedSites, p.overloadedSites))
	if !current.isEssential {
		sites = exnode.SubtractSites(sites, slices.Concat(policy.ExcludedSites, p.space.reservedSites))
		if slices.Contains(policy.PinnedSites, depot.site) {
			sites = nil
		}
	}
	if depot.freeBytes < 0 {
		sites = append(sites, depot.site) // another depot there can take the excess
	}
	usefulSites := exnode.SubtractSites(sites, current.fullSites)
	target = cmp.Or(p.space.findEmptiestDepot(exnode.SubtractSites(usefulSites, policy.ExcludedSites), extent.Length), p.space.findEmptiestDepot(usefulSites, extent.Length))
	if target == nil {
		for _, site := range sites {
			reachable[site] = min(extent.Length, cmp.Or(reachable[site], extent.Length))
		}
		return next, nil, false
	}
	target.freeBytes -= extent.Length
	next.target, next.targetSite = target.number, target.site
	return next, target, true
}
