package changefeed

import (
	"cmp"
	"maps"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// History has the revisions that decide whether a restore of the catalog needs a scan, and from where.
type History struct {
	// SkippedRevision is the one up to which the user has asked for nothing.
	SkippedRevision exnode.Version `json:"skipped_revision,omitempty"`
	// LastChange is that of the last poll that had a change, or zero if that is unknown.
	LastChange exnode.Version `json:"last_change,omitempty"`
}

func (h *History) recordPoll(after exnode.Version, response *pb.PollChangesResponse) {
	if h.LastChange = cmp.Or(h.LastChange, after); len(response.GetFiles())+len(response.GetChangedTrees())+len(response.GetRemovals()) > 0 {
		h.LastChange = exnode.Version(response.GetRevision())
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
		for _, item := range f.backlog {
			if item.LossRevision > restored {
				item.LossRevision = 0
			}
		}
		f.history.SkippedRevision = min(f.history.SkippedRevision, restored)
		f.queueScan(f.root, f.history.SkippedRevision)
	})
}
