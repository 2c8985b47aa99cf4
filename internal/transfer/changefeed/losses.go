package changefeed

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// reportLoss takes a revision by which the entry had left. A restore of an earlier backup can bring it back, undelivered.
func (f *Feed) reportLoss(path string, isApproximate bool, revision exnode.Version) {
	f.withLock(func() { f.history.BaseRevision = max(f.history.BaseRevision, revision) })
	f.consumer.ReportLoss(path, isApproximate)
}

// tookPartOfUnit reports whether a removal may have taken undelivered data out of a directory unit that is in the backlog.
func (f *Feed) tookPartOfUnit(removal *pb.Removal) bool {
	source := f.decodePath(removal.GetPath())
	lacksData := func(i *item) bool {
		return i != nil && !i.IsUnreadable && exnode.Version(removal.GetVersion()) > i.After
	}
	switch unit := f.consumer.FindUnit(source, removal.GetIsDirectory()); {
	case unit == "" && removal.GetIsApproximate() && removal.GetVersion() != 0:
		return f.hasItem(func(i *item) bool {
			return lacksData(i) && exnode.IsWithin(string(i.Path), source) && f.consumer.FindUnit(string(i.Path), true) != ""
		})
	case unit == source && !removal.GetIsApproximate():
		return false
	default:
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return lacksData(f.backlog[unit])
	}
}

// reportDeselectedMove reports what a move has taken, before its delivery, to a path at which the consumer does not select it.
func (f *Feed) reportDeselectedMove(removal *pb.Removal, isIncomplete bool, undelivered []*item) {
	source, destination, isDirectory := f.decodePath(removal.GetPath()), f.decodePath(removal.GetDestination()), removal.GetIsDirectory()
	if !f.consumer.IsRequired(destination, isDirectory) || f.consumer.FindUnit(source, isDirectory) != "" && f.consumer.FindUnit(destination, isDirectory) == "" {
		if isIncomplete || len(undelivered) > 0 || f.tookPartOfUnit(removal) {
			f.reportLoss(source, false, exnode.Version(removal.GetRevision()))
		}
		return
	}
	for _, item := range undelivered {
		newPath := listing.ReplaceRoot(string(item.Path), source, destination)
		if f.consumer.FindUnit(newPath, false)+f.consumer.FindUnit(newPath, true) == "" && (!item.IsUnreadable || !f.consumer.IsRequired(newPath, true)) {
			f.reportLoss(string(item.Path), false, exnode.Version(removal.GetRevision()))
		}
	}
}

// reportDeselectedUnit is reportDeselectedMove for a unit below the moved directory that never reached the backlog.
func (f *Feed) reportDeselectedUnit(e entry) {
	m, formerPath := f.findMove(e)
	if formerPath != "" && formerPath != m.source && m.isNewEntry(e) &&
		f.consumer.FindUnit(formerPath, e.isDirectory()) == formerPath && f.consumer.FindUnit(e.Path, e.isDirectory()) == "" {
		f.reportLoss(formerPath, false, m.revision)
	}
}
