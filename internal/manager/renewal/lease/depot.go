package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// addition is one revision that listed new replicas on a depot. The local
// apply and the confirmation arrive in either order.
type addition struct {
	revision exnode.Version
	listedAt time.Time // zero until the local catalog applies the revision
	deadline time.Time // zero until the confirmation arrives
	sequence uint64    // zero unless this manager made the confirmation

	loggedDeadline time.Time // see [Status]
}

type recordedSweep struct {
	Sweep
	sequence uint64 // zero unless this manager made the sweep
}

// depotLeases is the lease knowledge for one depot.
type depotLeases struct {
	// sweeps ascends by Revision and descends by StartedAt. It has more than
	// one element only after a manager with a lagging catalog has swept.
	sweeps []recordedSweep
	// additions ascends by revision and holds only revisions after every sweep.
	additions []addition
	// previous holds the sweeps and additions from before the last sweep, for
	// catalog views that are older than that sweep.
	previous *depotLeases
	// loaded stands for all additions from before the catalog was opened or
	// restored, which were not observed one by one.
	loaded addition
	// lastListedRevision is the latest addition that the local catalog applied.
	lastListedRevision exnode.Version
	// lastSequence is the sequence number of the latest local observation.
	lastSequence uint64
}

func (s Sweep) supersedes(other Sweep) bool {
	return s.Revision >= other.Revision && !s.StartedAt.Before(other.StartedAt)
}

func (d *depotLeases) addSweep(sweep Sweep, sequence uint64) {
	if slices.ContainsFunc(d.sweeps, func(kept recordedSweep) bool { return kept.supersedes(sweep) }) {
		return
	}
	d.previous = &depotLeases{sweeps: slices.Clone(d.sweeps), additions: slices.Clone(d.additions)}
	d.sweeps = slices.DeleteFunc(d.sweeps, func(kept recordedSweep) bool { return sweep.supersedes(kept.Sweep) })
	d.sweeps = append(d.sweeps, recordedSweep{Sweep: sweep, sequence: sequence})
	slices.SortFunc(d.sweeps, func(a, b recordedSweep) int { return cmp.Compare(a.Revision, b.Revision) })
	d.additions = slices.DeleteFunc(d.additions, func(a addition) bool { return a.revision <= sweep.Revision })
	d.lastSequence = max(d.lastSequence, sequence)
}

func (d *depotLeases) addListing(revision exnode.Version) {
	if revision <= d.lastListedRevision {
		return
	}
	d.lastListedRevision = revision
	if d.findSweep(revision) == nil {
		d.ensureAddition(revision).listedAt = time.Now()
	}
}

func (d *depotLeases) addConfirmation(revision exnode.Version, deadline time.Time, sequence uint64) {
	if d.findSweep(revision) != nil {
		return
	}
	added := d.ensureAddition(revision)
	added.deadline = minNonZeroTime(added.deadline, deadline)
	added.sequence = max(added.sequence, sequence)
	d.lastSequence = max(d.lastSequence, sequence)
}

// findSweep returns the most recent sweep that covers revision, or nil.
func (d *depotLeases) findSweep(revision exnode.Version) *Sweep {
	for i := range d.sweeps {
		if d.sweeps[i].Revision >= revision {
			return &d.sweeps[i].Sweep
		}
	}
	return nil
}

func (d *depotLeases) searchAdditions(revision exnode.Version) (index int, found bool) {
	return slices.BinarySearchFunc(d.additions, revision, func(a addition, target exnode.Version) int {
		return cmp.Compare(a.revision, target)
	})
}

func (d *depotLeases) ensureAddition(revision exnode.Version) *addition {
	index, found := d.searchAdditions(revision)
	if !found {
		d.additions = slices.Insert(d.additions, index, addition{revision: revision})
	}
	return &d.additions[index]
}

func (d *depotLeases) getStatus(replica Replica) Status {
	if d == nil {
		return Status{}
	}
	if sweep := d.findSweep(replica.Added); sweep != nil {
		if sweep.Revision > replica.ListedAt {
			// The replica may have been delisted by then, and so left out of the sweep.
			return d.previous.getStatus(replica)
		}
		if _, absent := slices.BinarySearchFunc(sweep.Absent, replica.Key, compareKeys); absent {
			return Status{Absent: true}
		}
		return Status{Deadline: sweep.Deadline}
	}
	if index, found := d.searchAdditions(replica.Added); found {
		added := d.additions[index]
		return Status{Deadline: added.deadline, AppliedAt: added.listedAt, LoggedDeadline: added.loggedDeadline}
	}
	return Status{}
}

func (d *depotLeases) getLastAdded() exnode.Version {
	return max(d.lastListedRevision, d.loaded.revision)
}

// getCoverage ignores revisions that the local catalog has not applied: a
// local sweep could not cover them, so they must not make the depot due.
func (d *depotLeases) getCoverage() Coverage {
	if sweep := d.findSweep(d.getLastAdded()); sweep != nil {
		return Coverage{EarliestDeadline: sweep.Deadline, SweptAt: sweep.StartedAt}
	}
	var sweep Sweep
	if len(d.sweeps) > 0 {
		sweep = d.sweeps[len(d.sweeps)-1].Sweep
	}
	coverage := Coverage{EarliestDeadline: sweep.Deadline, SweptAt: sweep.StartedAt}
	if sweep.Revision < d.loaded.revision {
		coverage.UnknownSince = d.loaded.listedAt
	}
	for _, added := range d.additions {
		if added.listedAt.IsZero() {
			continue
		}
		coverage.AdditionCount++
		coverage.EarliestDeadline = minNonZeroTime(coverage.EarliestDeadline, added.deadline)
		if added.deadline.IsZero() {
			coverage.UnknownSince = minNonZeroTime(coverage.UnknownSince, added.listedAt)
		}
	}
	return coverage
}

func minNonZeroTime(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}
