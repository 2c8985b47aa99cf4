package reclaim

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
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
	space *plan.SpaceMap
	// overloadedSites are no use as the target of a move, which would wait behind their repairs.
	overloadedSites []exnode.Site
	// scanDepot iterates over the extents with a replica on a depot.
	scanDepot func(depot catalog.DepotNumber, isEssential bool) iter.Seq[*plan.Extent]
	// running has the extents that earlier passes have displaced. New moves are added to it.
	running map[catalog.ExtentID]bool
	// evictedSites has the evictions of this pass. One extent may give way at many sites.
	evictedSites map[catalog.ExtentID][]exnode.Site
	planned      []plannedDisplacement
	// reservedSites are those that a search for an essential copy has reached.
	reservedSites []exnode.Site

	scans map[scanKey]*depotScan
}

type plannedDisplacement struct {
	runningDisplacement
	extent      *plan.Extent
	targetSpace *plan.DepotSpace // nil for an eviction
}

type scanKey struct {
	depot       catalog.DepotNumber
	isEssential bool
}

// depotScan is shared by the searches of a pass, so that each replica is read once however many there are.
type depotScan struct {
	readNext    func() (*plan.Extent, bool)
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
func (p *displacementPlanner) planDisplacements(shortages []Shortage) {
	p.scans, p.evictedSites = map[scanKey]*depotScan{}, map[catalog.ExtentID][]exnode.Site{}
	defer func() {
		for _, scan := range p.scans {
			scan.stop()
		}
	}()
	isShort := isRepairShort(shortages)
	for _, next := range shortages {
		if !next.IsEssential && (isShort || len(p.reservedSites) > 0) {
			break // other copies must not delay the pass, nor use the links, while a repair is short of space
		}
		if current := startSearch(p.space, next); current.remainingBytes > 0 {
			p.runSearch(current, p.space.ListDepots(next.Sites))
		}
	}
	p.addMargin()
	for _, depot := range p.space.ListDepots(p.space.Sites) {
		// Replicas above k are evicted only if they cannot be moved.
		for _, isEssential := range []bool{false, true} {
			if excessBytes := -depot.FreeBytes - depot.VacatedBytes; excessBytes > 0 {
				current := &search{isEssential: isEssential, remainingBytes: excessBytes, lengths: map[exnode.Site]int64{}}
				if p.vacateDepot(current, depot, 0, excessBytes) == 0 {
					p.runSearch(current, p.expandSearch(current, []*plan.DepotSpace{depot}))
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
		if next.IsEssential {
			plannedBytes[next.Depot] += next.length
		}
	}
	margin := &search{isEssential: true, fullSites: p.reservedSites}
	for _, depot := range p.space.ListDepots(p.space.Sites) {
		if byteCount := plannedBytes[depot.Number]; byteCount > 0 {
			p.vacateDepot(margin, depot, 0, byteCount/marginDivisor)
		}
	}
}

// startSearch takes from space what a shortage can use of it, on the emptiest depots first.
func startSearch(space *plan.SpaceMap, next Shortage) *search {
	current := &search{isEssential: next.IsEssential, remainingBytes: next.ByteCount, lengths: map[exnode.Site]int64{}}
	for _, site := range next.Sites {
		current.lengths[site] = next.Length
	}
	depots := space.ListDepots(next.Sites)
	slices.SortStableFunc(depots, func(a, b *plan.DepotSpace) int { return cmp.Compare(b.FreeBytes, a.FreeBytes) })
	for _, depot := range depots {
		current.claimSpace(depot)
	}
	return current
}

func (p *displacementPlanner) runSearch(current *search, depots []*plan.DepotSpace) {
	for len(depots) > 0 && current.remainingBytes > 0 {
		if !p.vacateDepots(current, depots) {
			depots = p.expandSearch(current, depots)
		}
	}
	if current.isEssential {
		p.reservedSites = plan.ListDistinctSites(p.reservedSites, slices.Collect(maps.Keys(current.lengths)))
	}
}

// vacateDepots spreads the remaining bytes over depots. It reports whether it planned anything.
func (p *displacementPlanner) vacateDepots(current *search, depots []*plan.DepotSpace) (hasPlanned bool) {
	for index, depot := range depots {
		if current.remainingBytes <= 0 {
			break
		}
		minBytes := current.lengths[depot.Site] - depot.FreeBytes - depot.VacatedBytes
		if p.vacateDepot(current, depot, minBytes, max(minBytes, current.remainingBytes/int64(len(depots)-index))) > 0 {
			current.claimSpace(depot)
			hasPlanned = true
		}
	}
	return hasPlanned
}

// expandSearch returns the depots of the new sites to which the replicas on depots could move.
func (p *displacementPlanner) expandSearch(current *search, depots []*plan.DepotSpace) []*plan.DepotSpace {
	current.fullSites = slices.Collect(maps.Keys(current.lengths))
	for _, depot := range depots {
		for site, length := range p.ensureScan(depot.Number, current.isEssential).reachable {
			length = max(length, current.lengths[depot.Site])
			if !slices.Contains(current.fullSites, site) {
				current.lengths[site] = min(length, cmp.Or(current.lengths[site], length))
			}
		}
	}
	reached := exnode.SubtractSites(slices.Sorted(maps.Keys(current.lengths)), current.fullSites)
	current.fullSites = append(current.fullSites, reached...)
	depots = p.space.ListDepots(reached)
	for _, depot := range depots {
		if depot.VacatedBytes > 0 {
			current.claimSpace(depot)
		}
	}
	return depots
}

// claimSpace counts what a depot has or will have free toward the search, in whole extents.
func (s *search) claimSpace(depot *plan.DepotSpace) {
	length := max(s.lengths[depot.Site], 1)
	if availableBytes := depot.FreeBytes + depot.VacatedBytes; availableBytes >= length && s.remainingBytes > 0 {
		claimedBytes := min(availableBytes/length*length, max(s.remainingBytes, length))
		s.remainingBytes, depot.VacatedBytes = s.remainingBytes-claimedBytes, depot.VacatedBytes-claimedBytes
		if depot.VacatedBytes < 0 {
			depot.FreeBytes, depot.VacatedBytes = depot.FreeBytes+depot.VacatedBytes, 0
		}
	}
}

// vacateDepot plans to displace targetBytes from a depot, or as much as it can. If that
// is less than minBytes, it plans nothing: the space would be of no use to a copy.
func (p *displacementPlanner) vacateDepot(current *search, depot *plan.DepotSpace, minBytes, targetBytes int64) (vacatedBytes int64) {
	scan := p.ensureScan(depot.Number, current.isEssential)
	if scan.isExhausted || p.isAtLimit() {
		return 0
	}
	firstIndex, targetBytes := len(p.planned), max(1, targetBytes)
	for extent, hasNext := scan.readNext(); hasNext; extent, hasNext = scan.readNext() {
		if p.running[extent.ExtentID] {
			continue
		}
		next, found := p.chooseDisplacement(current, extent, depot, scan.reachable)
		if !found {
			continue
		}
		p.planned = append(p.planned, next)
		if next.targetSpace != nil {
			p.running[extent.ExtentID] = true
		} else {
			p.evictedSites[extent.ExtentID] = append(p.evictedSites[extent.ExtentID], depot.Site)
		}
		vacatedBytes += extent.Length
		if vacatedBytes >= targetBytes || vacatedBytes >= minBytes && p.isAtLimit() {
			depot.VacatedBytes += vacatedBytes
			return vacatedBytes
		}
	}
	scan.isExhausted = true
	if vacatedBytes >= minBytes {
		depot.VacatedBytes += vacatedBytes
		return vacatedBytes
	}
	for _, undone := range p.planned[firstIndex:] {
		if id := undone.extent.ExtentID; undone.targetSpace != nil {
			delete(p.running, id)
			undone.targetSpace.FreeBytes += undone.length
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
func (p *displacementPlanner) chooseDisplacement(
	current *search, extent *plan.Extent, depot *plan.DepotSpace, reachable map[exnode.Site]int64,
) (next plannedDisplacement, found bool) {
	policy, evictedSites := extent.File.Policy, p.evictedSites[extent.ExtentID]
	keptSites := exnode.SubtractSites(extent.ListVerifiedLastingSites(), evictedSites)
	readableCount := len(exnode.SubtractSites(keptSites, p.space.PenalizedSites))
	next.Displacement = plan.Displacement{Depot: depot.Number, SiteCount: len(keptSites), IsEssential: current.isEssential}
	next.extent, next.length, next.policyVersion = extent, extent.Length, extent.File.PolicyVersion
	switch {
	case len(keptSites) < policy.MinReplicas || len(keptSites) > policy.TargetReplicas || !slices.Contains(keptSites, depot.Site):
		return next, false // the extent has other work, which comes first
	case current.isEssential && readableCount > policy.MinReplicas:
		next.SiteCount--
		return next, true
	case readableCount < len(keptSites):
		return next, false // its survivors could probably not be re-read
	case len(evictedSites) > 0:
		return next, false // a later pass may move it
	}
	sites := exnode.SubtractSites(p.space.Sites, slices.Concat(keptSites, p.space.PenalizedSites, p.overloadedSites))
	if !current.isEssential {
		sites = exnode.SubtractSites(sites, slices.Concat(policy.ExcludedSites, p.space.ReservedSites))
		if slices.Contains(policy.PinnedSites, depot.Site) {
			sites = nil
		}
	}
	if depot.FreeBytes < 0 {
		sites = append(sites, depot.Site) // another depot there can take the excess
	}
	usefulSites := exnode.SubtractSites(sites, current.fullSites)
	target := cmp.Or(p.space.FindEmptiestDepot(exnode.SubtractSites(usefulSites, policy.ExcludedSites), extent.Length),
		p.space.FindEmptiestDepot(usefulSites, extent.Length))
	if target == nil {
		for _, site := range sites {
			reachable[site] = min(extent.Length, cmp.Or(reachable[site], extent.Length))
		}
		return next, false
	}
	target.FreeBytes -= extent.Length
	next.targetSpace, next.target, next.TargetSite = target, target.Number, target.Site
	return next, true
}
