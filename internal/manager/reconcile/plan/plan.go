// Package plan decides what one extent needs: which copies, how urgently, and which removals. It reads the catalog and the
// manager's directory, and changes nothing. The reconciler, the reclaimer and the status all rest on it.
package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Priority orders work; a lower value is more urgent. An extent below k has
// the number of its surviving sites as its priority.
type Priority uint8

// The priorities with a name.
const (
	PriorityLastReplica  Priority = 1
	priorityDisplacement Priority = math.MaxUint8 - 2 // a move that makes room for a repair
	PriorityPolicy       Priority = math.MaxUint8 - 1 // a copy for an extent that is at k
	PriorityRemoval      Priority = math.MaxUint8
)

// IsRepair reports whether the work serves an extent below k.
func (p Priority) IsRepair() bool { return p < PriorityPolicy }

// Work is the work that one extent needs. Replicas are named by their index in the extent.
type Work struct {
	Priority Priority

	MissingCount int           // replicas short of the target
	MissingPins  []exnode.Site // pinned sites without a replica
	CoveredSites []exnode.Site // sites that need no copy
	Sources      []int
	// LastingSites have a replica that counts or is awaited, and is not being drained. If they are fewer
	// than k, a copy is essential: it may use an excluded site, and replicas above k give way to it.
	LastingSites []exnode.Site
	IsEssential  bool

	// Only SpaceMap.DecideWork sets these.
	TargetSites []exnode.Site
	IsBlocked   bool // none of TargetSites has room

	// The surplus replicas can be removed once the survivors have been re-read.
	Survivors, Surplus []int
}

func (w Work) needsCopy() bool { return len(w.Sources) > 0 && w.MissingCount+len(w.MissingPins) > 0 }

// CanCopy reports whether a copy is needed, and has a source and room.
func (w Work) CanCopy() bool { return w.needsCopy() && !w.IsBlocked }

// CanStart reports whether there is a copy or a removal that can start.
func (w Work) CanStart() bool { return w.CanCopy() || len(w.Surplus) > 0 }

// IsBelowK reports whether the copy is a repair. A drain's copy is essential too, but its extent is still at k.
func (w Work) IsBelowK() bool { return w.IsEssential && w.Priority < priorityDisplacement }

// GetPriority returns the priority of the work that can start.
func (w Work) GetPriority() Priority {
	if w.IsBlocked {
		return PriorityRemoval
	}
	return w.Priority
}

// DecideWork decides what to copy and what to remove. It does no I/O.
func DecideWork(extent *Extent) Work {
	var result Work
	policy := extent.File.Policy
	var keptSites, awaitedSites []exnode.Site
	for index, replica := range extent.Resolved {
		isVerified := replica.State == exnode.StateVerified
		if isVerified {
			result.Sources = append(result.Sources, index)
		}
		if isVerified && extent.mayStay(index) {
			keptSites = append(keptSites, replica.Depot.Site)
		} else if extent.isAwaited(index) {
			awaitedSites = append(awaitedSites, replica.Depot.Site)
		}
	}

	result.Survivors = extent.chooseSurvivors(result.Sources)
	if len(result.Sources) == 0 {
		result.Sources = extent.listUnreadableReplicas()
	}

	health := exnode.AssessHealth(extent.Resolved, 0)
	result.CoveredSites = ListDistinctSites(keptSites, awaitedSites)
	result.LastingSites = ListDistinctSites(extent.ListVerifiedLastingSites(), awaitedSites)
	// An outage is waited out only if the extent has a replica to spare and needs no copy anyway.
	if extent.FindAffectedReplica() >= 0 && (len(health.Sites) == 1 || len(result.CoveredSites) < policy.TargetReplicas) {
		result.CoveredSites, result.LastingSites = ListDistinctSites(keptSites), extent.ListVerifiedLastingSites()
	}
	result.IsEssential = len(result.LastingSites) < policy.MinReplicas
	result.MissingCount = max(0, policy.TargetReplicas-len(result.CoveredSites))
	if extent.IsDisplaced() && !result.IsEssential {
		result.MissingCount = 0 // a move is useful only to its own target, which is pinned
	}
	result.MissingPins = exnode.SubtractSites(policy.PinnedSites, result.CoveredSites)
	result.Surplus = extent.listSurplus(result.Survivors)

	switch {
	case !result.needsCopy():
		result.Priority = PriorityRemoval
	case health.Satisfies(policy.MinReplicas) && extent.IsUrgent:
		result.Priority = priorityDisplacement
	case health.Satisfies(policy.MinReplicas):
		result.Priority = PriorityPolicy
	default:
		result.Priority = max(PriorityLastReplica, Priority(min(len(health.Sites), int(priorityDisplacement-1))))
	}
	return result
}

// ListDistinctSites returns the union of lists, in order.
func ListDistinctSites(lists ...[]exnode.Site) []exnode.Site {
	sites := slices.Concat(lists...)
	slices.Sort(sites)
	return slices.Compact(sites)
}

// listUnreadableReplicas returns the reachable replicas whose last read failed, and those on running depots that are kept offline.
// The fault may be transient or partial, and the target of a copy verifies every block, so they are the sources of last resort.
func (e *Extent) listUnreadableReplicas() (indexes []int) {
	for index, replica := range e.Resolved {
		if replica.State == exnode.StateUnknown && e.Replicas[index].State == exnode.StateUnknown || slices.Contains(e.blockedIndexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListVerifiedLastingSites returns the sites with a verified replica that is not being drained.
func (e *Extent) ListVerifiedLastingSites() []exnode.Site {
	sites := make([]exnode.Site, 0, len(e.Resolved))
	for index, replica := range e.Resolved {
		if replica.State == exnode.StateVerified && e.Conditions[e.Replicas[index].Depot] != ConditionDraining && !slices.Contains(sites, replica.Depot.Site) {
			sites = append(sites, replica.Depot.Site)
		}
	}
	return sites
}

// isLeaving reports whether a replica is being drained or displaced.
func (e *Extent) isLeaving(index int) bool {
	depot := e.Replicas[index].Depot
	return e.Conditions[depot] == ConditionDraining || slices.Contains(e.displacedDepots, depot)
}

// mayStay reports whether a replica is neither leaving nor at an excluded site.
func (e *Extent) mayStay(index int) bool {
	return !e.isLeaving(index) && !slices.Contains(e.File.Policy.ExcludedSites, e.Resolved[index].Depot.Site)
}

func (e *Extent) isPinned(index int) bool {
	return slices.Contains(e.File.Policy.PinnedSites, e.Resolved[index].Depot.Site)
}

// GetSurvivorPenalty returns the penalty of the depot of the replica at index.
func (e *Extent) GetSurvivorPenalty(index int) time.Duration {
	return e.SurvivorPenalties[e.Resolved[index].Depot.ID]
}

// isAwaited reports whether a replica does not count now, but is expected to count again soon.
func (e *Extent) isAwaited(index int) bool {
	stored, state := e.Replicas[index], e.Resolved[index].State
	return stored.State == exnode.StateVerified && (state == exnode.StateUnknown || state == exnode.StateUnreachable) &&
		e.Conditions[stored.Depot] != ConditionFailed && e.mayStay(index)
}

// chooseSurvivors returns up to the target count of the verified replicas, at
// distinct sites: pinned ones first and those that may not stay last; within
// each rank, those with the least penalty, then those that no rule has released, and then the oldest.
func (e *Extent) chooseSurvivors(verified []int) []int {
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
	formerSites := e.File.FormerRuleSites
	compareReplicas := func(a, b int) int {
		return cmp.Or(rankReplica(a)-rankReplica(b), cmp.Compare(e.GetSurvivorPenalty(a), e.GetSurvivorPenalty(b)),
			slices.Index(formerSites, e.Resolved[a].Depot.Site)-slices.Index(formerSites, e.Resolved[b].Depot.Site))
	}
	var survivors []int
	var sites []exnode.Site
	for _, index := range slices.SortedStableFunc(slices.Values(verified), compareReplicas) {
		if site := e.Resolved[index].Depot.Site; len(survivors) < e.File.Policy.TargetReplicas && !slices.Contains(sites, site) {
			survivors, sites = append(survivors, index), append(sites, site)
		}
	}
	return survivors
}

// listSurplus returns the replicas that survivors make needless. One that may
// still be good stays until the target is met without it, and a bad one until k is.
func (e *Extent) listSurplus(survivors []int) []int {
	if len(survivors) < e.File.Policy.MinReplicas {
		return nil
	}
	var surplus []int
	for index, replica := range e.Resolved {
		isBad := replica.State == exnode.StateCorrupt || replica.State == exnode.StateAbsent
		isNeeded := slices.Contains(survivors, index) || len(survivors) < e.File.Policy.TargetReplicas || e.isPinned(index) && e.isAwaited(index)
		if isBad || !isNeeded {
			surplus = append(surplus, index)
		}
	}
	return surplus
}
