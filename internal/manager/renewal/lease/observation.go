package lease

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// Observation is a sweep or another bound, in the form that managers exchange.
type Observation struct {
	// Sequence orders the observations of the manager that made them.
	Sequence uint64
	Depot    exnode.DepotID
	// AfterRevision is nil for a sweep. Otherwise the bound is for the replicas
	// that were added after it and up to Revision, and StartedAt is unused.
	AfterRevision *exnode.Version
	Sweep
}

// ListObservations returns, in sequence order, this manager's own observations
// after afterSequence that no later sweep has replaced. Merged observations
// are not among them, so a deadline is aged by at most one round trip.
func (t *Table) ListObservations(afterSequence uint64) []Observation {
	var observations []Observation
	t.mutex.RLock()
	for depot, leases := range t.depots {
		if leases.lastSequence > afterSequence {
			observations = leases.appendObservations(observations, depot, afterSequence)
		}
	}
	t.mutex.RUnlock()
	slices.SortFunc(observations, func(a, b Observation) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return observations
}

// ListIndirectObservations returns the other managers' sweeps and a bound on the later additions, for a manager that
// has restarted or could not convert this one's deadlines. It omits those with absences, whose size has no bound.
func (t *Table) ListIndirectObservations() (observations []Observation) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for depot, leases := range t.depots {
		for _, sweep := range leases.sweeps {
			if sweep.sequence == 0 && len(sweep.Absent) == 0 {
				observations = append(observations, Observation{Depot: depot, Sweep: sweep.Sweep})
			}
		}
		if summary, found := leases.summarizeAdditions(depot); found && len(summary.Absent) == 0 {
			observations = append(observations, summary)
		}
	}
	return observations
}

// MergeObservation records an element of another manager's ListObservations,
// whose times the caller has converted to the local clock.
func (t *Table) MergeObservation(observation Observation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isInEpoch(observation.Revision) {
		return
	}
	t.onLease(observation.Depot, observation.Deadline)
	leases := t.ensureDepot(observation.Depot)
	if observation.AfterRevision != nil {
		leases.resolveUnknownLeases(*observation.AfterRevision, observation.Sweep)
	} else {
		leases.addSweep(observation.Sweep, 0)
	}
}

func (d *depotLeases) appendObservations(observations []Observation, depot exnode.DepotID, afterSequence uint64) []Observation {
	for _, sweep := range d.sweeps {
		if sweep.sequence > afterSequence {
			observations = append(observations, Observation{Sequence: sweep.sequence, Depot: depot, Sweep: sweep.Sweep})
		}
	}
	if d.refreshSequence > afterSequence {
		if summary, found := d.summarizeAdditions(depot); found {
			observations = append(observations, summary)
		}
	}
	return observations
}
