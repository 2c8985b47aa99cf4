package reconcile

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// priority orders work; a lower value is more urgent. An extent below k has
// the number of its surviving sites as its priority.
type priority uint8

const (
	priorityLastReplica  priority = 1
	priorityDisplacement priority = math.MaxUint8 - 2 // a move that makes room for a repair
	priorityPolicy       priority = math.MaxUint8 - 1 // a copy for an extent that is at k
	priorityRemoval      priority = math.MaxUint8
)

func (p priority) isRepair() bool { return p < priorityPolicy }

// plan is the work that one extent needs. Replicas are named by their index in the extent.
type plan struct {
	priority priority

	missingCount int           // replicas short of the target
	missingPins  []exnode.Site // pinned sites without a replica
	heldSites    []exnode.Site // sites that need no copy
	sources      []int
	// lastingSites have a replica that counts or is awaited, and is not being drained. If they are fewer
	// than k, a copy is essential: it may use an excluded site, and replicas above k give way to it.
	lastingSites []exnode.Site
	isEssential  bool

	// Only planWithinSpace sets these.
	targetSites []exnode.Site
	isBlocked   bool // none of targetSites has room

	// The surplus replicas can be removed once the survivors have been re-read.
	survivors, surplus []int
}

func (p plan) needsCopy() bool { return len(p.sources) > 0 && p.missingCount+len(p.missingPins) > 0 }
func (p plan) canCopy() bool   { return p.needsCopy() && !p.isBlocked }
func (p plan) needsWork() bool { return p.canCopy() || len(p.surplus) > 0 }

// isBelowK reports whether the copy is a repair. A drain's copy is essential too, but its extent is still at k.
func (p plan) isBelowK() bool { return p.isEssential && p.priority < priorityDisplacement }

// getPriority returns the priority of the work that can start.
func (p plan) getPriority() priority {
	if p.isBlocked {
		return priorityRemoval
	}
	return p.priority
}

// planExtent decides what to copy and what to remove. It does no I/O.
func planExtent(extent *extentState) plan {
	var result plan
	policy := extent.content.Policy
	var keptSites, awaitedSites []exnode.Site
	for index, replica := range extent.resolved {
		isVerified := replica.State == exnode.StateVerified
		if isVerified {
			result.sources = append(result.sources, index)
		}
		if isVerified && extent.mayStay(index) {
			keptSites = append(keptSites, replica.Depot.Site)
		} else if extent.isAwaited(index) {
			awaitedSites = append(awaitedSites, replica.Depot.Site)
		}
	}

	result.survivors = extent.chooseSurvivors(result.sources)
	if len(result.sources) == 0 {
		result.sources = extent.listUnreadableReplicas()
	}

	health := exnode.AssessHealth(extent.resolved, 0)
	result.heldSites = listDistinctSites(keptSites, awaitedSites)
	result.lastingSites = listDistinctSites(extent.listVerifiedLastingSites(), awaitedSites)
	// An outage is waited out only if the extent has a replica to spare and needs no copy anyway.
	if extent.findAffectedReplica() >= 0 && (len(health.Sites) == 1 || len(result.heldSites) < policy.TargetReplicas) {
		result.heldSites, result.lastingSites = listDistinctSites(keptSites), extent.listVerifiedLastingSites()
	}
	result.isEssential = len(result.lastingSites) < policy.MinReplicas
	result.missingCount = max(0, policy.TargetReplicas-len(result.heldSites))
	if extent.isDisplaced() && !result.isEssential {
		result.missingCount = 0 // a move is useful only to its own target, which is pinned
	}
	result.missingPins = exnode.SubtractSites(policy.PinnedSites, result.heldSites)
	result.surplus = extent.listSurplus(result.survivors)

	switch {
	case !result.needsCopy():
		result.priority = priorityRemoval
	case health.Satisfies(policy.MinReplicas) && extent.isUrgent:
		result.priority = priorityDisplacement
	case health.Satisfies(policy.MinReplicas):
		result.priority = priorityPolicy
	default:
		result.priority = max(priorityLastReplica, priority(min(len(health.Sites), int(priorityDisplacement-1))))
	}
	return result
}

func listDistinctSites(lists ...[]exnode.Site) []exnode.Site {
	sites := slices.Concat(lists...)
	slices.Sort(sites)
	return slices.Compact(sites)
}

// listUnreadableReplicas returns the reachable replicas whose last read failed, and those on running depots that are kept offline.
// The fault may be transient or partial, and the target of a copy verifies every block, so they are the sources of last resort.
func (e *extentState) listUnreadableReplicas() (indexes []int) {
	for index, replica := range e.resolved {
		if replica.State == exnode.StateUnknown && e.Replicas[index].State == exnode.StateUnknown || slices.Contains(e.blockedIndexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listVerifiedLastingSites returns the sites with a verified replica that is not being drained.
func (e *extentState) listVerifiedLastingSites() []exnode.Site {
	sites := make([]exnode.Site, 0, len(e.resolved))
	for index, replica := range e.resolved {
		if replica.State == exnode.StateVerified && e.conditions[e.Replicas[index].Depot] != conditionDraining && !slices.Contains(sites, replica.Depot.Site) {
			sites = append(sites, replica.Depot.Site)
		}
	}
	return sites
}

// isLeaving reports whether a replica is being drained or displaced.
func (e *extentState) isLeaving(index int) bool {
	depot := e.Replicas[index].Depot
	return e.conditions[depot] == conditionDraining || slices.Contains(e.displacedDepots, depot)
}

// mayStay reports whether a replica is neither leaving nor at an excluded site.
func (e *extentState) mayStay(index int) bool {
	return !e.isLeaving(index) && !slices.Contains(e.content.Policy.ExcludedSites, e.resolved[index].Depot.Site)
}

func (e *extentState) isPinned(index int) bool {
	return slices.Contains(e.content.Policy.PinnedSites, e.resolved[index].Depot.Site)
}

func (e *extentState) getSurvivorPenalty(index int) time.Duration {
	return e.survivorPenalties[e.resolved[index].Depot.ID]
}

// isAwaited reports whether a replica does not count now, but is expected to count again soon.
func (e *extentState) isAwaited(index int) bool {
	stored, state := e.Replicas[index], e.resolved[index].State
	return stored.State == exnode.StateVerified && (state == exnode.StateUnknown || state == exnode.StateUnreachable) &&
		e.conditions[stored.Depot] != conditionFailed && e.mayStay(index)
}

// chooseSurvivors returns up to the target count of the verified replicas, at
// distinct sites: pinned ones first and those that may not stay last; within
// each rank, those with the least penalty, then those that no rule has released, and then the oldest.
func (e *extentState) chooseSurvivors(verified []int) []int {
	rankReplica := func(index int) int {
		switch {
		case e.isLeaving(index):
			return 3
		case !e.mayStay(index):
			return 2
		case e.isPinned(index):
			return 0
		default:
			return 1
		}
	}
	formerSites := e.content.FormerRuleSites
	compareReplicas := func(a, b int) int {
		return cmp.Or(rankReplica(a)-rankReplica(b), cmp.Compare(e.getSurvivorPenalty(a), e.getSurvivorPenalty(b)),
			slices.Index(formerSites, e.resolved[a].Depot.Site)-slices.Index(formerSites, e.resolved[b].Depot.Site))
	}
	var survivors []int
	var sites []exnode.Site
	for _, index := range slices.SortedStableFunc(slices.Values(verified), compareReplicas) {
		if site := e.resolved[index].Depot.Site; len(survivors) < e.content.Policy.TargetReplicas && !slices.Contains(sites, site) {
			survivors, sites = append(survivors, index), append(sites, site)
		}
	}
	return survivors
}

// listSurplus returns the replicas that survivors make needless. One that may
// still be good stays until the target is met without it, and a bad one until k is.
func (e *extentState) listSurplus(survivors []int) []int {
	if len(survivors) < e.content.Policy.MinReplicas {
		return nil
	}
	var surplus []int
	for index, replica := range e.resolved {
		isBad := replica.State == exnode.StateCorrupt || replica.State == exnode.StateAbsent
		isNeeded := slices.Contains(survivors, index) || len(survivors) < e.content.Policy.TargetReplicas || e.isPinned(index) && e.isAwaited(index)
		if isBad || !isNeeded {
			surplus = append(surplus, index)
		}
	}
	return surplus
}
