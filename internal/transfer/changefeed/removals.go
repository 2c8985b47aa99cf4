package changefeed

import (
	"bytes"
	"path"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// applyRemovals follows the moves within the tree, and reports the other removals if they took something undelivered.
func (f *Feed) applyRemovals(removals []*pb.Removal) {
	f.withLock(func() { f.moves = nil })
	unnamedVacancies := f.listUnnamedVacancies()
	f.setUnnamedRemovals(removals)
	for index, removal := range removals {
		source, isIncomplete := f.decodePath(removal.GetPath()), f.hadUnknownData(removal)
		f.withLock(func() { f.scanSkipped(path.Dir(source), "") })
		switch {
		case !f.consumer.IsRequired(source, removal.GetIsDirectory()):
			continue
		case removal.GetIsReplacement():
			// What is replaced is no loss, and the successor needs what is prefetched.
			isIncomplete = len(f.takeItems(source, removal.GetIsDirectory())) > 0 || isIncomplete
			if len(removal.GetDestination()) > 0 {
				f.followMove(source, removal, isIncomplete, overlapsAnyTree(source, unnamedVacancies))
			}
			f.withLock(func() { f.records.deleteTree(source) })
		case len(removal.GetDestination()) > 0:
			if f.followMove(source, removal, isIncomplete, overlapsAnyTree(source, unnamedVacancies)) {
				continue
			}
		case removal.GetIsApproximate():
			f.withLock(func() { f.scheduleRechecks(source) })
			if isIncomplete || f.tookPartOfUnit(removal) {
				f.consumer.ReportLoss(source, true)
			}
			continue
		case index+1 < len(removals) && removals[index+1].GetRevision() == removal.GetRevision() && bytes.Equal(removals[index+1].GetDestination(), removal.GetPath()):
			f.discardItems(source, removal.GetIsDirectory()) // what is replaced is no loss
		default:
			undelivered := f.discardItems(source, removal.GetIsDirectory())
			if isIncomplete || len(undelivered) > 0 || f.tookPartOfUnit(removal) {
				f.reportLoss(removal)
			}
		}
		if removal.GetIsDirectory() {
			f.addVacancy(source, exnode.Version(removal.GetRevision()))
		}
	}
}

// hadUnknownData reports whether a removal may have taken something that never reached the backlog.
func (f *Feed) hadUnknownData(removal *pb.Removal) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source := f.decodePath(removal.GetPath())
	if hiding := f.findUnreadable(source); hiding != nil && exnode.Version(removal.GetVersion()) > hiding.After {
		// Of the removals that cannot be named, the first is enough to report.
		isRepeated := hiding.hasLoss && removal.GetIsApproximate()
		hiding.hasLoss = hiding.hasLoss || source == string(hiding.Path)
		return !isRepeated
	}
	return removal.GetIsIncomplete() || f.wasMissedByScan(removal)
}

// isHidden reports whether an entry is below a directory that is still unreadable in the backlog. The
// scan that follows its opening must be the only one to admit the entry. The caller holds the mutex.
func (f *Feed) isHidden(entryPath string) bool {
	return entryPath != f.root && f.findUnreadable(path.Dir(entryPath)) != nil
}

// findUnreadable returns the unreadable item at or above entryPath that is furthest behind, or nil. The caller holds the mutex.
func (f *Feed) findUnreadable(entryPath string) (oldest *item) {
	for ; ; entryPath = path.Dir(entryPath) {
		if found := f.backlog[entryPath]; found != nil && found.IsUnreadable && (oldest == nil || found.After < oldest.After) {
			oldest = found
		}
		if entryPath == f.root {
			return oldest
		}
	}
}

// followMove reports whether the consumer has moved its copy. Everything at the destination
// is then offered again, with the records that it had at the source. No delivery may be running.
func (f *Feed) followMove(source string, removal *pb.Removal, isIncomplete, isOutdated bool) bool {
	destination, isDirectory, revision := f.decodePath(removal.GetDestination()), removal.GetIsDirectory(), exnode.Version(removal.GetRevision())
	isMoved := f.retireVacated(path.Dir(destination)) && f.findVacancy(source) == "" && f.consumer.IsRequired(destination, isDirectory) && f.consumer.MoveCopy(Move{
		Source: source, Destination: destination, Revision: revision, IsDirectory: isDirectory, IsReplacement: removal.GetIsReplacement(),
		IsOutdated: isOutdated || removal.GetIsMerge() || f.overlapsUnnamedRemoval(source) || f.overlapsUnnamedRemoval(destination) ||
			!isDirectory && (isIncomplete || f.backlog[source] != nil),
	})
	undelivered := f.discardItems(source, isDirectory)
	if !removal.GetIsReplacement() {
		f.reportDeselectedMove(removal, isIncomplete, undelivered)
	}
	if isMoved && (isDirectory || f.findVacancy(destination) != "") {
		f.moveVacancies(source, destination)
	} else if isDirectory && !removal.GetIsMerge() {
		f.copyVacancies(source, destination)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, item := range undelivered {
		newPath := listing.ReplaceRoot(string(item.Path), source, destination)
		if item.LossRevision != 0 && f.consumer.IsRequired(newPath, true) {
			item.Path, item.dueAt, item.wasAbsent, f.backlog[newPath] = Path(newPath), time.Now(), false, item
		}
	}
	if isMoved {
		f.records.moveTree(source, destination)
	} else if f.records.deleteTree(source); !removal.GetIsMerge() {
		f.records.deleteTree(destination) // the consumer may have retired either copy
	}
	if isMoved && isDirectory && !removal.GetIsReplacement() && (isIncomplete || len(undelivered) > 0) {
		f.moves = append(f.moves, FollowedMove{Source: Path(source), Destination: Path(destination), Revision: revision})
	}
	return isMoved
}

func (f *Feed) wasMissedByScan(removal *pb.Removal) bool {
	return slices.ContainsFunc(f.spans, func(span Span) bool { return span.hasMissed(removal) })
}

// takeItems takes a removed entry and its descendants out of the backlog. A running delivery stays, because it can still read from the trash.
func (f *Feed) takeItems(removed string, isDirectory bool) (taken []*item) {
	f.withLock(func() {
		candidates := f.backlog
		if !isDirectory {
			candidates = map[string]*item{removed: f.backlog[removed]}
		}
		for itemPath, item := range candidates {
			if item != nil && !item.isRunning && exnode.IsWithin(itemPath, removed) {
				taken = append(taken, item)
				delete(f.backlog, itemPath)
			}
		}
	})
	return taken
}

// discardItems is takeItems, and also frees what the consumer has prefetched of them.
func (f *Feed) discardItems(removed string, isDirectory bool) []*item {
	taken := f.takeItems(removed, isDirectory)
	for _, item := range taken {
		f.consumer.DiscardUnit(string(item.Path))
	}
	return taken
}
