package reconcile

import (
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// displacement takes an extent's replica off a depot to make room. It is a move if it
// has a target, and otherwise the eviction of a replica above k.
//
// An extent has one move at a time, or any number of evictions, in order of falling siteCount.
//
// It works as a temporary change of the extent's policy, known only to the leader.
// So it is carried out by the same copy and the same checked removal as any other change.
type displacement struct {
	depot       catalog.DepotNumber
	target      catalog.DepotNumber // for the accounting of space; any depot of targetSite may be chosen
	targetSite  exnode.Site
	siteCount   int // with a replica, once it has finished
	length      int64
	isEssential bool // it makes room for an essential copy
}

// applyDisplacement returns the extent with the policy that next implies. It has no effect once the replica is gone.
func (e *extentState) applyDisplacement(next displacement) *extentState {
	index := e.findReplicaOn(next.depot)
	if index < 0 {
		return e
	}
	displaced := *e
	policy := &displaced.content.Policy
	displaced.displacedDepots, displaced.isUrgent = append(slices.Clip(e.displacedDepots), next.depot), next.isEssential
	policy.TargetReplicas = max(policy.MinReplicas, next.siteCount)
	policy.PinnedSites = slices.DeleteFunc(slices.Clone(policy.PinnedSites), func(site exnode.Site) bool {
		return site == e.resolved[index].Depot.Site || !slices.ContainsFunc(e.resolved, func(replica exnode.Replica) bool { return replica.Depot.Site == site })
	})
	policy.ExcludedSites = nil
	if next.targetSite != "" {
		policy.PinnedSites = append(policy.PinnedSites, next.targetSite)
	}
	return &displaced
}

func (e *extentState) findReplicaOn(depot catalog.DepotNumber) int {
	return slices.IndexFunc(e.Replicas, func(replica catalog.Replica) bool { return replica.Depot == depot })
}

// displacementTable holds the running displacements, and the sites that are reserved for essential copies.
type displacementTable struct {
	mutex         sync.Mutex
	entries       map[catalog.ExtentID][]runningDisplacement
	abandoned     map[catalog.ExtentID]bool
	reservedSites []exnode.Site // replaced, never modified
}

type runningDisplacement struct {
	displacement
	policyVersion exnode.Version
	expiresAt     time.Time
}

// applyTo returns the extent with its displacements, unless its policy has changed since.
func (t *displacementTable) applyTo(extent *extentState) *extentState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, running := range t.entries[extent.ExtentID] {
		if running.policyVersion == extent.content.PolicyVersion {
			extent = extent.applyDisplacement(running.displacement)
		}
	}
	return extent
}

// abandonDisplacement ends one whose target has no room any more or whose survivors cannot be read, so that another can be planned.
func (t *displacementTable) abandonDisplacement(id catalog.ExtentID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.abandoned == nil {
		t.abandoned = map[catalog.ExtentID]bool{}
	}
	t.abandoned[id] = true
}

func (t *displacementTable) takeAbandoned() (abandoned map[catalog.ExtentID]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	abandoned, t.abandoned = t.abandoned, nil
	return abandoned
}

func (t *displacementTable) getReservedSites() []exnode.Site {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.reservedSites
}

// replaceState publishes entries, which the caller must not modify afterwards.
func (t *displacementTable) replaceState(entries map[catalog.ExtentID][]runningDisplacement, reservedSites []exnode.Site) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries, t.reservedSites = entries, reservedSites
}
