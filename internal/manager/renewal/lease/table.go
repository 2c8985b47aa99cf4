// Package lease holds what one manager knows about the leases of listed
// replicas. The knowledge is soft state: it is never written to disk or to the
// Raft log, and its size depends on the depot count, not the replica count.
//
// Every deadline is a lower bound on this process's monotonic clock. A passed
// deadline does not prove expiry, because an unreachable manager may have
// renewed the lease since.
package lease

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/consensus"
)

// Sweep is the result of refreshing every replica that the catalog listed on
// one depot at one revision.
type Sweep struct {
	Revision  exnode.Version
	StartedAt time.Time
	// Deadline bounds the lease of every such replica that is not in Absent.
	// It is zero if no lease was granted.
	Deadline time.Time
	// Absent lists the allocations that the depot no longer holds.
	Absent []exnode.ManageKey
}

// Replica is an allocation that the catalog listed from revision Added to at least revision ListedAt.
type Replica struct {
	Key             exnode.ManageKey
	Added, ListedAt exnode.Version
}

// Status is what is known about the lease of one replica.
type Status struct {
	// Deadline is zero if the lease is unknown or the replica is absent.
	Deadline time.Time
	Absent   bool
	// AppliedAt is when the local catalog listed the replica. It is set only until a sweep covers the replica.
	AppliedAt time.Time
}

// IsKnown reports whether the lease is known, or the replica absent.
func (s Status) IsKnown() bool { return s.Absent || !s.Deadline.IsZero() }

// Coverage summarises the leases of all replicas that the local catalog copy
// lists on one depot.
type Coverage struct {
	// EarliestDeadline is the minimum over the known leases, or zero if there is none.
	EarliestDeadline time.Time
	// SweptAt is the start of the covering sweep, or zero if there is none.
	SweptAt time.Time
	// UnknownSince is when the oldest replica with an unknown lease was listed,
	// or zero if every lease is known.
	UnknownSince time.Time
	// HasUnknownKeys means that [Table.ListUnknownKeys] has every replica with an unknown lease, so they need no sweep.
	HasUnknownKeys bool
}

// Table maps a depot and the revision that added a replica to a lease
// deadline. It is safe for concurrent use.
type Table struct {
	// UnrenewedDepots has the IDs of the depots whose sweeps this manager is repeating in vain, for its peers.
	UnrenewedDepots atomic.Pointer[[][]byte]

	mutex  sync.RWMutex
	depots map[exnode.DepotID]*depotLeases
	// sequence numbers the local observations for ListObservations.
	sequence uint64
	// epochStart identifies the epoch of the local catalog.
	epochStart uint64
	revision   exnode.Version // of the local catalog
	onLease    func(exnode.DepotID, time.Time)

	clockID      uint64
	createdAt    time.Time
	clockOrigins *lru.Cache[uint64, time.Time] // the earliest local time at which each other clock can have started
}

// NewTable returns a table for an empty catalog.
func NewTable() *Table {
	clockOrigins, _ := lru.New[uint64, time.Time](maxClockCount) // fails only for a size below 1
	table := &Table{
		depots: make(map[exnode.DepotID]*depotLeases), onLease: func(exnode.DepotID, time.Time) {},
		clockID: rand.Uint64(), createdAt: time.Now(), clockOrigins: clockOrigins,
	}
	table.UnrenewedDepots.Store(new([][]byte))
	return table
}

// SetLeaseObserver sets a function that receives the deadline of every later
// observation, local or merged. It must not block or use the table.
func (t *Table) SetLeaseObserver(onLease func(depot exnode.DepotID, deadline time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.onLease = onLease
}

// ObserveRevision tells the table the revision of the local catalog. A catalog
// that was rebuilt or restored from a backup starts a new epoch, and may list
// replicas that the previous one had dropped. So all leases become unknown.
func (t *Table) ObserveRevision(revision exnode.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.revision = revision
	if t.isInEpoch(revision) {
		return
	}
	t.epochStart = consensus.GetEpochStart(uint64(revision))
	for _, leases := range t.depots {
		*leases = depotLeases{lastAdded: leases.lastAdded}
		leases.load(leases.lastAdded)
	}
}

// GetRevision returns the argument of the last call of ObserveRevision.
func (t *Table) GetRevision() exnode.Version {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.revision
}

func (t *Table) isInEpoch(revision exnode.Version) bool {
	return consensus.GetEpochStart(uint64(revision)) == t.epochStart
}

// ObserveLoad tells the table that the catalog was opened or restored, and may
// list replicas on depot from any revision up to lastAdded.
func (t *Table) ObserveLoad(depot exnode.DepotID, lastAdded exnode.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ensureDepot(depot).load(lastAdded)
}

// ObserveAddition tells the table that revision lists new replicas on depot, whose leases last at least
// until deadline. If that is zero, their leases are unknown, and the table takes ownership of their keys.
func (t *Table) ObserveAddition(depot exnode.DepotID, revision exnode.Version, deadline time.Time, unknownKeys []exnode.ManageKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ensureDepot(depot).addListing(revision, deadline, unknownKeys)
	t.onLease(depot, deadline)
}

// ListUnknownKeys returns the replicas with an unknown lease that were added on depot up to revision.
// isComplete is false if there are others, whose keys the table does not have.
func (t *Table) ListUnknownKeys(depot exnode.DepotID) (keys []exnode.ManageKey, revision exnode.Version, isComplete bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	leases := t.findDepot(depot)
	for _, added := range leases.additions {
		keys = append(keys, added.unknownKeys...)
	}
	return keys, leases.lastAdded, !slices.ContainsFunc(leases.additions, additions.lacksKeys)
}

// RecordRefresh records that this manager has refreshed a complete result of ListUnknownKeys. StartedAt is unused.
func (t *Table) RecordRefresh(depot exnode.DepotID, refresh Sweep) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The catalog may have been restored meanwhile.
	if leases := t.ensureDepot(depot); t.isInEpoch(refresh.Revision) && !slices.ContainsFunc(leases.additions, additions.lacksKeys) {
		t.sequence++
		leases.resolveUnknownLeases(0, refresh)
		leases.refreshSequence, leases.lastSequence = t.sequence, t.sequence
		t.onLease(depot, refresh.Deadline)
	}
}

// RecordSweep records a complete sweep of depot by this manager. It takes
// ownership of sweep.Absent.
func (t *Table) RecordSweep(depot exnode.DepotID, sweep Sweep) {
	slices.SortFunc(sweep.Absent, compareKeys)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isInEpoch(sweep.Revision) {
		t.sequence++
		t.ensureDepot(depot).addSweep(sweep, t.sequence)
		t.onLease(depot, sweep.Deadline)
	}
}

// GetStatus returns the lease of a replica on depot.
func (t *Table) GetStatus(depot exnode.DepotID, replica Replica) Status {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findDepot(depot).getStatus(replica)
}

// GetLastDeadline returns the last known deadline of a replica that is still
// listed, even if the latest sweep found it absent. It is zero if there is none.
func (t *Table) GetLastDeadline(depot exnode.DepotID, key exnode.ManageKey, added exnode.Version) time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	leases, replica := t.findDepot(depot), Replica{Key: key, Added: added, ListedAt: math.MaxUint64}
	if status := leases.getStatus(replica); !status.Absent {
		return status.Deadline
	}
	return leases.previous.getStatus(replica).Deadline
}

// GetLastSweeps returns the most recent sweep of each depot, if that has granted a lease.
func (t *Table) GetLastSweeps() map[exnode.DepotID]Sweep {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	sweeps := map[exnode.DepotID]Sweep{}
	for depot, leases := range t.depots {
		if len(leases.sweeps) > 0 && !leases.sweeps[0].Deadline.IsZero() {
			sweeps[depot] = leases.sweeps[0].Sweep
		}
	}
	return sweeps
}

// GetCoverage summarises the leases on depot.
func (t *Table) GetCoverage(depot exnode.DepotID) Coverage {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findDepot(depot).getCoverage()
}

// DeleteDepots deletes the depots for which isForgotten holds at revision.
func (t *Table) DeleteDepots(revision exnode.Version, isForgotten func(exnode.DepotID) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.depots, func(id exnode.DepotID, leases *depotLeases) bool {
		return leases.lastAdded <= revision && isForgotten(id)
	})
}

func (t *Table) findDepot(depot exnode.DepotID) *depotLeases {
	if leases, found := t.depots[depot]; found {
		return leases
	}
	return &depotLeases{}
}

func (t *Table) ensureDepot(depot exnode.DepotID) *depotLeases {
	leases, found := t.depots[depot]
	if !found {
		leases = &depotLeases{}
		t.depots[depot] = leases
	}
	return leases
}

func compareKeys(a, b exnode.ManageKey) int { return bytes.Compare(a[:], b[:]) }
