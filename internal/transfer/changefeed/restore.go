package changefeed

import (
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// History has the revisions that decide how much of the copy a restore of the catalog has outdated.
type History struct {
	// SkippedRevision is the one up to which the user has asked for nothing.
	SkippedRevision exnode.Version `json:"skipped_revision,omitempty"`
	// LastChange is that of the last poll that had a change, or zero if that is unknown.
	LastChange exnode.Version `json:"last_change,omitempty"`
	// BaseRevision is that of the first poll, or of the last retirement or loss. The copy may lack what had left the tree by then.
	BaseRevision exnode.Version `json:"base_revision,omitempty"`
	// ForkRevision is the last one that the feed is known to have seen before its present epoch, or zero.
	ForkRevision exnode.Version `json:"fork_revision,omitempty"`
	// EarlierForks has the same for each epoch that led to that of ForkRevision, oldest first. It is never modified in place.
	EarlierForks []exnode.Version `json:"earlier_forks,omitempty"`
}

func getEpoch(revision exnode.Version) uint64 { return uint64(revision) >> pb.EpochShift }

// findLastCommonRevision returns the revision up to which a feed at position has seen all of a catalog that has gone
// back to restored, or zero if that is unknown. A backup of an earlier epoch may be newer than the one that began the feed's.
// It also returns the forks that precede that revision.
func (h *History) findLastCommonRevision(position, restored exnode.Version) (common exnode.Version, earlierForks []exnode.Version) {
	forks := slices.DeleteFunc(append(slices.Clone(h.EarlierForks), h.ForkRevision), func(fork exnode.Version) bool { return fork == 0 })
	if getEpoch(position) == getEpoch(restored) {
		return restored, forks
	}
	for index, fork := range slices.Backward(forks) {
		if getEpoch(fork) == getEpoch(restored) {
			return min(fork, restored), forks[:index]
		}
	}
	return 0, nil
}

func (h *History) recordPoll(after exnode.Version, response *pb.PollChangesResponse) {
	if h.LastChange = cmp.Or(h.LastChange, after); len(response.GetFiles())+len(response.GetChangedTrees())+len(response.GetRemovals()) > 0 {
		h.LastChange = exnode.Version(response.GetRevision())
	}
	if after == 0 {
		h.BaseRevision = exnode.Version(response.GetRevision())
	} else if getEpoch(after) != getEpoch(exnode.Version(response.GetRevision())) {
		h.ForkRevision, h.EarlierForks = h.findLastCommonRevision(after, cmp.Or(exnode.Version(response.GetRestoredRevision()), after))
	}
}

// applyRestore queues a scan of the whole tree if the catalog has gone back to a revision before the feed's last change.
// The entries that it has got back have their old link revisions, so no poll shows them. It ignores a zero revision.
func (f *Feed) applyRestore(restored exnode.Version) {
	if restored == 0 || cmp.Or(f.history.LastChange, f.revision) <= restored {
		return
	}
	f.consumer.ReportRestore()
	f.consumer.WaitForDeliveries()
	f.uncheckedTrees = append(f.uncheckedTrees, Path(f.root))
	f.withLock(func() {
		maps.DeleteFunc(f.vacancies, func(_ string, revision exnode.Version) bool { return revision > restored })
		scan := &Scan{Path: Path(f.root), After: min(f.history.SkippedRevision, restored)}
		if f.history.BaseRevision <= restored {
			scan.DeliveredRevision, _ = f.history.findLastCommonRevision(f.revision, restored)
		}
		f.scans[f.root] = scan
	})
}

// getScanStart returns the revision after which a scan takes an entry for new. The caller holds the mutex.
func (f *Feed) getScanStart(e entry, scan *Scan) exnode.Version {
	if e.linkRevision <= scan.DeliveredRevision && scan.DeliveredRevision > scan.After {
		if unit := f.consumer.FindUnit(e.Path, e.isDirectory()); unit == "" || !f.consumer.NeedsAgain(unit, true) {
			return scan.DeliveredRevision
		}
	}
	return scan.After
}
