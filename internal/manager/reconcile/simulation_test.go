package reconcile

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/admission/admissiontest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
)

// simulation runs the admission rule and the reconciler's decisions on a model of depots. Every
// choice that they leave open is made at random, so no result depends on a good placement.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	depots     []*simulatedDepot // at the depot's number minus one
	extents    []*extentState
	conditions depotConditions
	demand     admission.Demand
	reserved   []exnode.Site
	maxLength  int64
}

type simulatedDepot struct {
	site                     exnode.Site
	capacityBytes, usedBytes int64
}

// newSimulation draws 4 to 8 sites. With a maxLength of 1 there is no slack, so every answer must be exact.
func newSimulation(t *testing.T, seed uint64, maxLength int64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), conditions: depotConditions{}, maxLength: maxLength}
	minCapacity := int64(2)
	if maxLength > 1 {
		minCapacity = 16 * maxLength
	}
	for site := range 4 + s.random.IntN(5) {
		scale := []int64{1, 2, 10}[s.random.IntN(3)]
		for range 1 + s.random.IntN(2) {
			s.depots = append(s.depots, &simulatedDepot{site: exnode.Site(fmt.Sprint(site)), capacityBytes: scale*minCapacity + s.random.Int64N(minCapacity)})
		}
	}
	return s
}

func (s *simulation) readSpace() *spaceMap {
	var depots []*depotSpace
	for index, depot := range s.depots {
		if number := catalog.DepotNumber(index + 1); s.conditions[number] == conditionUsable {
			depots = append(depots, &depotSpace{number: number, site: depot.site, freeBytes: depot.capacityBytes - depot.usedBytes})
		}
	}
	space := newSpaceMap(depots)
	space.reservedSites = s.reserved
	return space
}

func (s *simulation) readPool() admission.Pool {
	pool, space := admission.Pool{DefaultReplicas: 3, Stored: s.demand}, s.readSpace()
	for _, name := range space.sites {
		site := admission.SiteSpace{Site: name}
		for _, depot := range space.depots[name] {
			capacityBytes := s.depots[depot.number-1].capacityBytes
			site.CapacityBytes, site.FreeBytes = site.CapacityBytes+capacityBytes, site.FreeBytes+depot.freeBytes
			if s.maxLength > 1 {
				site.SlackBytes += placement.GetExtentLimit(capacityBytes)
			}
		}
		pool.Sites = append(pool.Sites, site)
	}
	return pool
}

// addReplica copies an extent to a random depot with room at sites.
func (s *simulation) addReplica(extent *extentState, sites []exnode.Site) bool {
	depots := slices.DeleteFunc(s.readSpace().listDepots(sites), func(depot *depotSpace) bool { return depot.freeBytes < extent.Length })
	if len(depots) == 0 {
		return false
	}
	depot := depots[s.random.IntN(len(depots))]
	s.depots[depot.number-1].usedBytes += extent.Length
	extent.Replicas = append(extent.Replicas, catalog.Replica{Depot: depot.number, State: exnode.StateVerified})
	extent.resolved = append(extent.resolved, exnode.Replica{Depot: exnode.Depot{Site: depot.site}, State: exnode.StateVerified})
	return true
}

// fillPool requests uploads and augments until many have been refused.
func (s *simulation) fillPool(hasSurplus bool) {
	for refusalCount := 0; refusalCount < 20; {
		pool, policy, length := s.readPool(), exnode.Policy{MinReplicas: 3, TargetReplicas: 3}, 1+s.random.Int64N(s.maxLength)
		if hasSurplus && s.random.IntN(3) == 0 {
			policy.TargetReplicas += s.random.IntN(len(pool.Sites) - 2)
			policy.PinnedSites = []exnode.Site{pool.Sites[s.random.IntN(len(pool.Sites))].Site}[:s.random.IntN(2)]
		}
		if pool.CheckChange(admission.NewDemand(policy, length)) != nil {
			refusalCount++
			continue
		}
		s.demand.AddBytes(policy, length)
		extent := &extentState{content: catalog.Content{Policy: policy}, conditions: s.conditions}
		extent.Content, extent.Length = exnode.ContentID(len(s.extents)+1), length
		for range policy.TargetReplicas {
			s.addReplica(extent, exnode.SubtractSites(s.readSpace().sites, extent.listVerifiedLastingSites()))
		}
		s.extents = append(s.extents, extent)
		if len(extent.Replicas) == 0 {
			s.extents = s.extents[:len(s.extents)-1]
			s.demand.AddBytes(policy, -length)
			refusalCount++
		}
	}
	s.reconcile()
}

// applyPlan takes one step for an extent, and reports whether there was one.
func (s *simulation) applyPlan(extent *extentState, work plan) bool {
	if work.canCopy() {
		allowed := exnode.SubtractSites(work.targetSites, extent.content.Policy.ExcludedSites)
		return s.addReplica(extent, allowed) || s.addReplica(extent, work.targetSites)
	}
	for _, index := range slices.Backward(work.surplus) {
		s.depots[extent.Replicas[index].Depot-1].usedBytes -= extent.Length
		extent.Replicas, extent.resolved = slices.Delete(extent.Replicas, index, index+1), slices.Delete(extent.resolved, index, index+1)
	}
	if len(work.surplus) > 0 {
		require.True(s.t, exnode.AssessHealth(extent.resolved, 0).Satisfies(extent.content.Policy.MinReplicas), "a removal went below k")
	}
	return len(work.surplus) > 0
}

func (s *simulation) scanDepot(depot catalog.DepotNumber, _ bool) iter.Seq[*extentState] {
	return func(yield func(*extentState) bool) {
		for _, extent := range s.extents {
			if extent.findReplicaOn(depot) >= 0 && !yield(extent) {
				return
			}
		}
	}
}

// reconcile works until nothing more is planned, which must happen.
func (s *simulation) reconcile() {
	for range 300 {
		shortages, hasWorked, hasEssentialWork := shortageSet{}, false, false
		for _, index := range s.random.Perm(len(s.extents)) {
			extent := s.extents[index]
			space := s.readSpace()
			work := space.planWithinSpace(extent)
			hasEssentialWork = hasEssentialWork || work.isEssential && len(work.targetSites) > 0
			shortages.addCopies(space, work, extent)
			hasWorked = s.applyPlan(extent, work) || hasWorked
		}
		if hasWorked {
			continue
		}
		planner := displacementPlanner{space: s.readSpace(), scanDepot: s.scanDepot, running: map[catalog.ExtentID]bool{}}
		planner.planDisplacements(shortages.listShortages(s.readSpace()))
		for _, next := range planner.planned {
			for range 2 { // the copy and the removal
				s.applyPlan(next.extent, s.readSpace().planWithinSpace(next.extent.applyDisplacement(next.displacement)))
			}
		}
		previous := s.reserved
		if !hasEssentialWork {
			s.reserved = nil
		}
		s.reserved = listDistinctSites(s.reserved, slices.Collect(maps.Keys(planner.reservedSites)))
		if len(planner.planned) == 0 && slices.Equal(previous, s.reserved) {
			return
		}
	}
	s.t.Fatal("the reconciler does not come to rest")
}

func (s *simulation) setCondition(site exnode.Site, next condition) {
	for index, depot := range s.depots {
		if depot.site == site {
			s.conditions[catalog.DepotNumber(index+1)] = next
		}
	}
	for _, extent := range s.extents {
		for index := range extent.resolved {
			if next == conditionFailed && extent.resolved[index].Depot.Site == site {
				extent.resolved[index].State = exnode.StateUnreachable
			}
		}
	}
}

// loseSites fails as many sites as admission keeps room for: the largest, or random ones.
func (s *simulation) loseSites() {
	sites := s.readPool().Sites
	s.random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	if s.random.IntN(3) > 0 {
		slices.SortStableFunc(sites, func(a, b admission.SiteSpace) int { return int(b.CapacityBytes - a.CapacityBytes) })
	}
	for _, site := range sites[:min(2, len(sites)-3)] {
		s.setCondition(site.Site, conditionFailed)
		if s.random.IntN(2) == 0 {
			s.reconcile()
		}
	}
	s.reconcile()
}

func (s *simulation) countExtentsBelowK() (count int) {
	for _, extent := range s.extents {
		if len(extent.listVerifiedLastingSites()) < extent.content.Policy.MinReplicas {
			count++
		}
	}
	return count
}

// canPlaceAtK asks the oracle whether extentCount extents of length 1 fit at three sites after the loss of lostSet.
func (s *simulation) canPlaceAtK(extentCount int, lostSet uint) bool {
	var capacities []int64
	for _, site := range s.readPool().Sites {
		capacities = append(capacities, site.CapacityBytes)
	}
	capacities = admissiontest.ListSurvivors(capacities, lostSet)
	return len(capacities) >= 3 && admissiontest.CanPlace(capacities, slices.Repeat([]int{3}, extentCount))
}

func runSeeds(t *testing.T, seedCount uint64, maxLength int64, run func(*simulation)) {
	t.Parallel()
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(newSimulation(t, seed, maxLength)) })
	}
}

func requireRepairAfterLoss(s *simulation) {
	s.fillPool(s.random.IntN(2) == 0)
	require.NotEmpty(s.t, s.extents)
	require.Zero(s.t, s.countExtentsBelowK())
	s.loseSites()
	require.Zero(s.t, s.countExtentsBelowK())
}

func TestAdmittedExtentsReturnToK(t *testing.T) { runSeeds(t, 300, 1, requireRepairAfterLoss) }

func TestAdmittedExtentsOfMixedLengthsReturnToK(t *testing.T) {
	runSeeds(t, 30, 64, requireRepairAfterLoss)
}

func TestRefusedExtentWouldNotHaveBeenRepairable(t *testing.T) {
	runSeeds(t, 100, 1, func(s *simulation) {
		s.fillPool(false)
		siteCount, isRepairable := len(s.readPool().Sites), true
		for first := range siteCount {
			for second := range siteCount {
				if first == second || siteCount > 4 {
					isRepairable = isRepairable && s.canPlaceAtK(len(s.extents)+1, 1<<first|1<<second)
				}
			}
		}
		require.False(s.t, isRepairable)
	})
}

// Sites are lost or drained one by one, beyond what admission keeps room for.
func TestRepairSucceedsWheneverAPlacementExists(t *testing.T) {
	runSeeds(t, 200, 1, func(s *simulation) {
		s.fillPool(true)
		for isPossible := true; isPossible; {
			sites := s.readSpace().sites
			s.setCondition(sites[s.random.IntN(len(sites))], []condition{conditionFailed, conditionDraining}[s.random.IntN(2)])
			s.reconcile()
			isPossible = s.canPlaceAtK(len(s.extents), 0)
			require.Equal(s.t, isPossible, s.countExtentsBelowK() == 0)
			for number, state := range s.conditions {
				require.False(s.t, isPossible && state == conditionDraining && s.depots[number-1].usedBytes > 0, "depot %d is not drained", number)
			}
		}
	})
}

func TestOverfullPoolOfMixedLengthsComesToRest(t *testing.T) {
	runSeeds(t, 15, 64, func(s *simulation) {
		s.fillPool(true)
		for sites := s.readSpace().sites; len(sites) > 3; sites = s.readSpace().sites {
			s.setCondition(sites[s.random.IntN(len(sites))], conditionFailed)
			s.reconcile()
		}
	})
}

func TestExcessLeavesADepotWheneverAPlacementExists(t *testing.T) {
	runSeeds(t, 200, 1, func(s *simulation) {
		s.fillPool(true)
		depot := s.depots[s.random.IntN(len(s.depots))]
		depot.capacityBytes = 1 + s.random.Int64N(depot.capacityBytes)
		s.reconcile()
		require.Zero(s.t, s.countExtentsBelowK())
		require.Equal(s.t, s.canPlaceAtK(len(s.extents), 0), depot.usedBytes <= depot.capacityBytes)
	})
}
