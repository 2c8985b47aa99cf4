package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

type recordedSweep struct {
	Sweep
	sequence uint64 // zero unless this manager made the sweep
}

// depotLeases is the lease knowledge for one depot.
type depotLeases struct {
	// sweeps ascends by Revision and descends by StartedAt. It has more than
	// one element only after a manager with a lagging catalog has swept.
	sweeps []recordedSweep
	// additions ascends by revision, and each element ends after every sweep.
	additions []additions
	// absent has the replicas of additions that a refresh has found absent, with the revision of that refresh.
	absent map[exnode.ManageKey]exnode.Version
	// previous holds the sweeps and additions from before the last sweep, for
	// catalog views that are older than that sweep.
	previous *depotLeases
	// lastAdded is the latest revision that listed a replica in the local catalog.
	lastAdded exnode.Version
	// lastSequence is the sequence number of the latest local observation, and refreshSequence that of the latest RecordRefresh.
	lastSequence, refreshSequence uint64
}

func (s Sweep) covers(other Sweep) bool {
	return s.Revision >= other.Revision && !s.StartedAt.Before(other.StartedAt)
}

func (d *depotLeases) addSweep(sweep Sweep, sequence uint64) {
	if slices.ContainsFunc(d.sweeps, func(kept recordedSweep) bool { return kept.covers(sweep) }) {
		return
	}
	d.previous = &depotLeases{sweeps: slices.Clone(d.sweeps), additions: slices.Clone(d.additions), absent: maps.Clone(d.absent)}
	d.sweeps = slices.DeleteFunc(d.sweeps, func(kept recordedSweep) bool { return sweep.covers(kept.Sweep) })
	d.sweeps = append(d.sweeps, recordedSweep{Sweep: sweep, sequence: sequence})
	slices.SortFunc(d.sweeps, func(a, b recordedSweep) int { return cmp.Compare(a.Revision, b.Revision) })
	d.additions = slices.DeleteFunc(d.additions, func(added additions) bool { return added.last <= sweep.Revision })
	if len(d.additions) > 0 && d.additions[0].lastUnknown <= sweep.Revision {
		d.additions[0].lastUnknown, d.additions[0].unknownKeys = 0, nil
	}
	maps.DeleteFunc(d.absent, func(_ exnode.ManageKey, revision exnode.Version) bool { return revision <= sweep.Revision })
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

// getFullestSweep returns the sweep with the highest revision, or the zero value.
func (d *depotLeases) getFullestSweep() Sweep {
	if len(d.sweeps) == 0 {
		return Sweep{}
	}
	return d.sweeps[len(d.sweeps)-1].Sweep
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
	return d.getAdditionStatus(replica)
}

func (d *depotLeases) getCoverage() Coverage {
	if sweep := d.findSweep(d.lastAdded); sweep != nil {
		return Coverage{EarliestDeadline: sweep.Deadline, SweptAt: sweep.StartedAt}
	}
	sweep := d.getFullestSweep()
	coverage := Coverage{EarliestDeadline: sweep.Deadline, SweptAt: sweep.StartedAt}
	for _, added := range d.additions {
		coverage.EarliestDeadline = minNonZeroTime(coverage.EarliestDeadline, added.deadline)
		if added.lastUnknown != 0 {
			coverage.UnknownSince = minNonZeroTime(coverage.UnknownSince, added.listedAt)
		}
	}
	coverage.HasUnknownKeys = !coverage.UnknownSince.IsZero() && !slices.ContainsFunc(d.additions, additions.lacksKeys)
	return coverage
}

func minNonZeroTime(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}
