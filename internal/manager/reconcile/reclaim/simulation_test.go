package reclaim

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/admission/admissiontest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/placement"
)

// simulation runs the admission rule and the reconciler's decisions on a model of depots. Every
// choice that they leave open is made at random, so no result depends on a good placement.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	depots     []*simulatedDepot // at the depot's number minus one
	extents    []*plan.Extent
	conditions plan.Conditions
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
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), conditions: plan.Conditions{}, maxLength: maxLength}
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

func (s *simulation) readSpace() *plan.SpaceMap {
	var depots []*plan.DepotSpace
	for index, depot := range s.depots {
		if number := catalog.DepotNumber(index + 1); s.conditions[number] == plan.ConditionUsable {
			depots = append(depots, &plan.DepotSpace{Number: number, Site: depot.site, FreeBytes: depot.capacityBytes - depot.usedBytes})
		}
	}
	space := plan.NewSpaceMap(depots)
	space.ReservedSites = s.reserved
	return space
}

func (s *simulation) readPool() admission.Pool {
	pool, space := admission.Pool{DefaultReplicas: 3, Stored: s.demand}, s.readSpace()
	for _, name := range space.Sites {
		site := admission.SiteSpace{Site: name}
		for _, depot := range space.Depots[name] {
			capacityBytes := s.depots[depot.Number-1].capacityBytes
			site.CapacityBytes, site.FreeBytes = site.CapacityBytes+capacityBytes, site.FreeBytes+depot.FreeBytes
			if s.maxLength > 1 {
				site.SlackBytes += placement.GetExtentLimit(capacityBytes)
			}
		}
		pool.Sites = append(pool.Sites, site)
	}
	return pool
}

// addReplica copies an extent to a random depot with room at sites.
func (s *simulation) addReplica(extent *plan.Extent, sites []exnode.Site) bool {
	depots := slices.DeleteFunc(s.readSpace().ListDepots(sites), func(depot *plan.DepotSpace) bool { return depot.FreeBytes < extent.Length })
	if len(depots) == 0 {
		return false
	}
	depot := depots[s.random.IntN(len(depots))]
	s.depots[depot.Number-1].usedBytes += extent.Length
	extent.Replicas = append(extent.Replicas, catalog.Replica{Depot: depot.Number, State: exnode.StateVerified})
	extent.Resolved = append(extent.Resolved, exnode.Replica{Depot: exnode.Depot{Site: depot.Site}, State: exnode.StateVerified})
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
		extent := &plan.Extent{File: catalog.Content{Policy: policy}, Conditions: s.conditions}
		extent.Content, extent.Length = exnode.ContentID(len(s.extents)+1), length
		for range policy.TargetReplicas {
			s.addReplica(extent, exnode.SubtractSites(s.readSpace().Sites, extent.ListVerifiedLastingSites()))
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
func (s *simulation) applyPlan(extent *plan.Extent, work plan.Work) bool {
	if work.CanCopy() {
		allowed := exnode.SubtractSites(work.TargetSites, extent.File.Policy.ExcludedSites)
		return s.addReplica(extent, allowed) || s.addReplica(extent, work.TargetSites)
	}
	for _, index := range slices.Backward(work.Surplus) {
		s.depots[extent.Replicas[index].Depot-1].usedBytes -= extent.Length
		extent.Replicas, extent.Resolved = slices.Delete(extent.Replicas, index, index+1), slices.Delete(extent.Resolved, index, index+1)
	}
	if len(work.Surplus) > 0 {
		require.True(s.t, exnode.AssessHealth(extent.Resolved, 0).Satisfies(extent.File.Policy.MinReplicas), "a removal went below k")
	}
	return len(work.Surplus) > 0
}

func (s *simulation) scanDepot(depot catalog.DepotNumber, _ bool) iter.Seq[*plan.Extent] {
	return func(yield func(*plan.Extent) bool) {
		for _, extent := range s.extents {
			if extent.FindReplicaOn(depot) >= 0 && !yield(extent) {
				return
			}
		}
	}
}

// reconcile works until nothing more is planned, which must happen.
func (s *simulation) reconcile() {
	for range 300 {
		findings, hasWorked := &Findings{groups: map[shortageKey]Shortage{}, undrainedSiteCount: len(s.depots)}, false
		for _, index := range s.random.Perm(len(s.extents)) {
			extent := s.extents[index]
			findings.Space = s.readSpace()
			work := findings.Space.DecideWork(extent)
			findings.AddExtent(extent, work)
			hasWorked = s.applyPlan(extent, work) || hasWorked
		}
		if hasWorked {
			continue
		}
		planner := displacementPlanner{space: s.readSpace(), scanDepot: s.scanDepot, running: map[catalog.ExtentID]bool{}}
		findings.ComputeShortages()
		planner.planDisplacements(findings.Shortages)
		for _, next := range planner.planned {
			for range 2 { // the copy and the removal
				s.applyPlan(next.extent, s.readSpace().DecideWork(next.extent.ApplyDisplacement(next.Displacement)))
			}
		}
		previous := s.reserved
		if !findings.HasEssentialWork {
			s.reserved = nil
		}
		s.reserved = plan.ListDistinctSites(s.reserved, planner.reservedSites)
		if len(planner.planned) == 0 && slices.Equal(previous, s.reserved) {
			return
		}
	}
	s.t.Fatal("the reconciler does not come to rest")
}

func (s *simulation) setCondition(site exnode.Site, next plan.Condition) {
	for index, depot := range s.depots {
		if depot.site == site {
			s.conditions[catalog.DepotNumber(index+1)] = next
		}
	}
	for _, extent := range s.extents {
		for index := range extent.Resolved {
			if next == plan.ConditionFailed && extent.Resolved[index].Depot.Site == site {
				extent.Resolved[index].State = exnode.StateUnreachable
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
		s.setCondition(site.Site, plan.ConditionFailed)
		if s.random.IntN(2) == 0 {
			s.reconcile()
		}
	}
	s.reconcile()
}

func (s *simulation) countExtentsBelowK() (count int) {
	for _, extent := range s.extents {
		if len(extent.ListVerifiedLastingSites()) < extent.File.Policy.MinReplicas {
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
			sites := s.readSpace().Sites
			s.setCondition(sites[s.random.IntN(len(sites))], []plan.Condition{plan.ConditionFailed, plan.ConditionDraining}[s.random.IntN(2)])
			s.reconcile()
			isPossible = s.canPlaceAtK(len(s.extents), 0)
			require.Equal(s.t, isPossible, s.countExtentsBelowK() == 0)
			for number, state := range s.conditions {
				require.False(s.t, isPossible && state == plan.ConditionDraining && s.depots[number-1].usedBytes > 0, "depot %d is not drained", number)
			}
		}
	})
}

func TestOverfullPoolOfMixedLengthsComesToRest(t *testing.T) {
	runSeeds(t, 15, 64, func(s *simulation) {
		s.fillPool(true)
		for sites := s.readSpace().Sites; len(sites) > 3; sites = s.readSpace().Sites {
			s.setCondition(sites[s.random.IntN(len(sites))], plan.ConditionFailed)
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
