package lease

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// Observation is one sweep or confirmation, in the form that managers exchange.
type Observation struct {
	// Sequence orders the observations of the manager that made them.
	Sequence uint64
	Depot    exnode.DepotID
	// IsConfirmation limits the observation to the replicas that Revision
	// itself added. StartedAt and Absent are then unused.
	IsConfirmation bool
	Sweep
}

// ListObservations returns, in sequence order, this manager's own observations
// after afterSequence that no later sweep has superseded. Merged observations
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

// ListMergedSweeps returns the other managers' sweeps, for a manager that has
// restarted and lost its own. It omits those with absences, whose size has no bound.
func (t *Table) ListMergedSweeps() (observations []Observation) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for depot, leases := range t.depots {
		for _, sweep := range leases.sweeps {
			if sweep.sequence == 0 && len(sweep.Absent) == 0 {
				observations = append(observations, Observation{Depot: depot, Sweep: sweep.Sweep})
			}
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
	if observation.IsConfirmation {
		leases.addConfirmation(observation.Revision, observation.Deadline, 0)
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
	for _, added := range d.additions {
		if added.sequence > afterSequence {
			observations = append(observations, Observation{
				Sequence:       added.sequence,
				Depot:          depot,
				IsConfirmation: true,
				Sweep:          Sweep{Revision: added.revision, Deadline: added.deadline},
			})
		}
	}
	return observations
}
