package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	// maxRangeCount bounds the elements of depotLeases.additions. A range then spans at most 1/16 of the time
	// since the last sweep. That is how much a sweep that ends inside a range can advance the next one.
	maxRangeCount = 33
	// maxUnknownKeyCount is the number of unknown leases on one depot beyond which they need a sweep.
	maxUnknownKeyCount = 1 << 15
)

// additions stands for the replicas that a range of revisions has listed on one depot.
type additions struct {
	first, last exnode.Version // first is zero for those from before the catalog was opened or restored
	listedAt    time.Time      // when the local catalog applied first
	deadline    time.Time      // the earliest of the known leases, or zero
	// lastUnknown is the last revision whose leases are unknown, or zero. unknownKeys has all such replicas, or is nil.
	lastUnknown exnode.Version
	unknownKeys []exnode.ManageKey
}

func (a additions) lacksKeys() bool { return a.lastUnknown != 0 && a.unknownKeys == nil }

// extendTo returns the range from a to next.
func (a additions) extendTo(next additions) additions {
	keys := slices.Concat(a.unknownKeys, next.unknownKeys)
	if a.lacksKeys() || next.lacksKeys() {
		keys = nil
	}
	return additions{
		first: a.first, last: next.last, listedAt: a.listedAt, deadline: minNonZeroTime(a.deadline, next.deadline),
		lastUnknown: max(a.lastUnknown, next.lastUnknown), unknownKeys: keys,
	}
}

// load makes every lease unknown that no sweep covers.
func (d *depotLeases) load(lastAdded exnode.Version) {
	d.lastAdded, d.additions = lastAdded, nil
	if lastAdded != 0 && d.findSweep(lastAdded) == nil {
		d.additions = []additions{{last: lastAdded, listedAt: time.Now(), lastUnknown: lastAdded}}
	}
}

func (d *depotLeases) addListing(revision exnode.Version, deadline time.Time, unknownKeys []exnode.ManageKey) {
	if revision <= d.lastAdded {
		return
	}
	if d.lastAdded = revision; d.findSweep(revision) != nil {
		return
	}
	added := additions{first: revision, last: revision, listedAt: time.Now(), deadline: deadline}
	if deadline.IsZero() {
		keyCount := len(unknownKeys)
		for _, earlier := range d.additions {
			keyCount += len(earlier.unknownKeys)
		}
		if added.lastUnknown = revision; keyCount <= maxUnknownKeyCount {
			added.unknownKeys = unknownKeys
		}
	}
	if d.additions = append(d.additions, added); len(d.additions) > maxRangeCount {
		d.mergeShortestRanges()
	}
}

// mergeShortestRanges merges the two adjacent ranges that together span the least time. The newest stays by itself.
func (d *depotLeases) mergeShortestRanges() {
	getSpan := func(index int) time.Duration { return d.additions[index+2].listedAt.Sub(d.additions[index].listedAt) }
	shortest, shortestSpan := 0, getSpan(0)
	for index := 1; index+2 < len(d.additions); index++ {
		if span := getSpan(index); span < shortestSpan {
			shortest, shortestSpan = index, span
		}
	}
	d.additions = slices.Replace(d.additions, shortest, shortest+2, d.additions[shortest].extendTo(d.additions[shortest+1]))
}

// resolveUnknownLeases takes a bound on the unknown leases of the revisions after afterRevision, up to bound.Revision.
func (d *depotLeases) resolveUnknownLeases(afterRevision exnode.Version, bound Sweep) {
	sweptRevision := d.getFullestSweep().Revision
	for index := range d.additions {
		added := &d.additions[index]
		if added.lastUnknown != 0 && added.lastUnknown <= bound.Revision && max(added.first, sweptRevision+1) > afterRevision {
			added.deadline, added.lastUnknown, added.unknownKeys = minNonZeroTime(added.deadline, bound.Deadline), 0, nil
		}
	}
	if d.absent == nil && len(bound.Absent) > 0 {
		d.absent = map[exnode.ManageKey]exnode.Version{}
	}
	for _, key := range bound.Absent {
		d.absent[key] = max(d.absent[key], bound.Revision)
	}
}

// summarizeAdditions returns one bound for the revisions from the fullest sweep up to the first unknown lease.
func (d *depotLeases) summarizeAdditions(depot exnode.DepotID) (summary Observation, found bool) {
	summary = Observation{Sequence: d.refreshSequence, Depot: depot, AfterRevision: new(d.getFullestSweep().Revision)}
	for _, added := range d.additions {
		if added.lastUnknown != 0 {
			break
		}
		summary.Revision, summary.Deadline = added.last, minNonZeroTime(summary.Deadline, added.deadline)
	}
	summary.Absent = slices.SortedFunc(maps.Keys(d.absent), compareKeys)
	return summary, !summary.Deadline.IsZero()
}

// getAdditionStatus is getStatus for a replica that no sweep covers.
func (d *depotLeases) getAdditionStatus(replica Replica) (status Status) {
	if _, status.Absent = d.absent[replica.Key]; status.Absent {
		return status
	}
	index, _ := slices.BinarySearchFunc(d.additions, replica.Added, func(added additions, revision exnode.Version) int {
		return cmp.Compare(added.last, revision)
	})
	if index == len(d.additions) || d.additions[index].first > replica.Added {
		return status
	}
	added := &d.additions[index]
	if added.first != 0 {
		status.AppliedAt = added.listedAt
	}
	if replica.Added > added.lastUnknown {
		status.Deadline = added.deadline
	}
	return status
}
