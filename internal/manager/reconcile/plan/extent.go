package plan

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// Extent is an extent with everything that a decision about it depends on.
type Extent struct {
	catalog.Extent
	File       catalog.Content
	IsRemoved  bool             // its file is in the trash, or IsPurged
	IsPurged   bool             // its file has left the trash, and awaits collection
	Resolved   []exnode.Replica // the effective state of each of Replicas
	Conditions Conditions
	// blockedIndexes are those of the unreachable replicas whose depots still send heartbeats.
	blockedIndexes []int
	// Displacements set these.
	displacedDepots []catalog.DepotNumber
	IsUrgent        bool
	// SurvivorPenalties holds the depots whose re-read has just stalled or failed. Only the dispatcher sets it.
	SurvivorPenalties map[exnode.DepotID]time.Duration
}

// IsDisplaced reports whether e is a result of ApplyDisplacement.
func (e *Extent) IsDisplaced() bool { return len(e.displacedDepots) > 0 }

// IsLost reports whether every replica is corrupt or absent. One that is unreachable, or whose last read failed, may still be good.
func (e *Extent) IsLost() bool {
	health := exnode.AssessHealth(e.Resolved, 0)
	return health.IsLost() && health.Uncertain == 0
}

// MayClaimSpace reports whether room is made for the essential copies of e. Those of the trash use only
// space that nothing else needs, unless a drain waits for them.
func (e *Extent) MayClaimSpace() bool { return !e.IsRemoved || e.FindDrainingReplica() >= 0 }

// FindAffectedReplica returns the index of the first replica on a depot that is not usable, or -1.
func (e *Extent) FindAffectedReplica() int {
	return slices.IndexFunc(e.Replicas, func(replica catalog.Replica) bool { return e.Conditions[replica.Depot] != ConditionUsable })
}

// FindDrainingReplica returns the index of the first replica on a draining depot, or -1.
func (e *Extent) FindDrainingReplica() int {
	return slices.IndexFunc(e.Replicas, func(replica catalog.Replica) bool { return e.Conditions[replica.Depot] == ConditionDraining })
}

// FindReplicaOn returns the index of the first replica on depot, or -1.
func (e *Extent) FindReplicaOn(depot catalog.DepotNumber) int {
	return slices.IndexFunc(e.Replicas, func(replica catalog.Replica) bool { return replica.Depot == depot })
}

// SelectReplicas returns the extent with only the replicas at the given indexes.
func (e *Extent) SelectReplicas(indexes ...int) catalog.Extent {
	selection := e.Extent
	selection.Replicas = make([]catalog.Replica, len(indexes))
	for position, index := range indexes {
		selection.Replicas[position] = e.Replicas[index]
	}
	return selection
}

// Displacement takes an extent's replica off a depot to make room. It is a move if it has a TargetSite, and otherwise the eviction of a
// replica above k. It works as a temporary change of the extent's policy, known only to the leader. So it is carried out by the same
// copy and the same checked removal as any other change.
type Displacement struct {
	Depot       catalog.DepotNumber
	TargetSite  exnode.Site
	SiteCount   int  // with a replica, once it has finished
	IsEssential bool // it makes room for an essential copy
}

// ApplyDisplacement returns the extent with the policy that next implies. It has no effect once the replica is gone.
func (e *Extent) ApplyDisplacement(next Displacement) *Extent {
	index := e.FindReplicaOn(next.Depot)
	if index < 0 {
		return e
	}
	displaced := *e
	policy := &displaced.File.Policy
	displaced.displacedDepots, displaced.IsUrgent = append(slices.Clip(e.displacedDepots), next.Depot), next.IsEssential
	policy.TargetReplicas = max(policy.MinReplicas, next.SiteCount)
	policy.PinnedSites = slices.DeleteFunc(slices.Clone(policy.PinnedSites), func(site exnode.Site) bool {
		return site == e.Resolved[index].Depot.Site || !slices.ContainsFunc(e.Resolved, func(replica exnode.Replica) bool { return replica.Depot.Site == site })
	})
	policy.ExcludedSites = nil
	if next.TargetSite != "" {
		policy.PinnedSites = append(policy.PinnedSites, next.TargetSite)
	}
	return &displaced
}
