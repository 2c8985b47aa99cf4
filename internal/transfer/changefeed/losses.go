package changefeed

import (
	"cmp"
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// findRemovalUnit returns the unit that the source of a removal was, or was in.
func (f *Feed) findRemovalUnit(removal *pb.Removal) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.findUnit(f.decodePath(removal.GetPath()), removal.GetIsDirectory(), f.decodeOutputPath(string(removal.GetOutputPath())))
}

// reportLoss reports a removal of undelivered data. A directory unit that had that data is incomplete from then on.
func (f *Feed) reportLoss(removal *pb.Removal) {
	source := f.decodePath(removal.GetPath())
	if unit := f.findRemovalUnit(removal); unit != "" && unit != source {
		f.withLock(func() {
			incomplete := f.addItem(unit, f.revision)
			incomplete.LossRevision, incomplete.dueAt = exnode.Version(removal.GetRevision()), time.Now()
		})
	}
	f.consumer.ReportLoss(source, false)
}

// updateLoss finds the loss of an undelivered directory unit that no manager could name, and
// clears a loss after which data has been saved. The caller holds the mutex.
func (f *Feed) updateLoss(e entry, after exnode.Version) {
	switch known := f.backlog[e.unit]; {
	case known == nil:
	case !e.isDirectory():
		if cmp.Or(e.RelativeLinkRevision, e.LinkRevision) >= known.LossRevision {
			known.LossRevision = 0
		}
	case e.unit == e.Path && after != 0 && e.LastRemoval > max(after, e.LinkRevision) && f.overlapsUnnamedRemoval(e.Path):
		known.LossRevision = e.LastRemoval
	}
}

// tookPartOfUnit reports whether a removal may have taken undelivered data out of a directory unit that is in the backlog.
func (f *Feed) tookPartOfUnit(removal *pb.Removal) bool {
	source := f.decodePath(removal.GetPath())
	lacksData := func(i *item) bool {
		return i != nil && !i.IsUnreadable && exnode.Version(removal.GetVersion()) > i.After
	}
	switch unit := f.findRemovalUnit(removal); {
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
			f.reportLoss(removal)
		}
		return
	}
	for _, item := range undelivered {
		newPath := listing.ReplaceRoot(string(item.Path), source, destination)
		// A published output that the patterns select only in part is judged by its files, in reportDeselectedUnit.
		mayContainSelected := (item.IsUnreadable || !f.isConsumerUnit(string(item.Path))) && f.consumer.IsRequired(newPath, true)
		if !f.isConsumerUnit(newPath) && !mayContainSelected {
			f.consumer.ReportLoss(string(item.Path), false)
		}
	}
}

func (f *Feed) isConsumerUnit(entryPath string) bool {
	return f.consumer.FindUnit(entryPath, false)+f.consumer.FindUnit(entryPath, true) != ""
}

// reportDeselectedUnit is reportDeselectedMove for a unit below the moved directory that never reached the backlog.
func (f *Feed) reportDeselectedUnit(e entry) {
	for _, move := range f.moves {
		if move.Revision != e.LinkRevision || !exnode.IsWithin(path.Dir(e.Path), string(move.Destination)) {
			continue
		}
		formerPath, wasDelivered := listing.ReplaceRoot(e.Path, string(move.Destination), string(move.Source)), false
		f.withLock(func() {
			wasDelivered = f.records.getRecord(e.Path).Digest|f.records.getRecord(cmp.Or(e.OutputPath, e.Path)).Digest != 0
		})
		wasUnit := f.consumer.FindUnit(formerPath, e.isDirectory()) == formerPath
		if wasUnit && !wasDelivered && f.consumer.FindUnit(e.Path, e.isDirectory()) == "" {
			f.consumer.ReportLoss(formerPath, false)
		}
	}
}
