package changefeed

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// followedMove is a rename that the consumer has repeated. At revision after, the feed knew everything in its source.
type followedMove struct {
	source          string
	after, revision exnode.Version
	hasNewData      bool // the source gained entries between the two revisions
	// innerRevision is set if the rename was at that revision, and revision is that of a later one of a directory above it.
	innerRevision exnode.Version
}

// applyRemovals follows the moves within the tree, and reports the other removals if they took something undelivered.
func (f *Feed) applyRemovals(removals []*pb.Removal, pollRevision exnode.Version) {
	f.withLock(func() { clear(f.moves) })
	unnamedVacancies := f.listUnnamedVacancies()
	f.setUnnamedRemovals(removals)
	for index, removal := range removals {
		source, isIncomplete := f.decodePath(removal.GetPath()), f.hadUnknownData(removal)
		earlierMoves := f.takeMoves(source, removal)
		switch {
		case !f.consumer.IsRequired(source, removal.GetIsDirectory()):
			continue
		case len(removal.GetDestination()) > 0:
			if f.followMove(source, removal, isIncomplete, overlapsAnyTree(source, unnamedVacancies), earlierMoves) {
				continue
			}
		case removal.GetIsApproximate():
			f.withLock(func() { f.scheduleRechecks(source) })
			if isIncomplete || f.tookPartOfUnit(removal) {
				f.reportLoss(source, true, pollRevision)
			}
			continue
		case index+1 < len(removals) && removals[index+1].GetRevision() == removal.GetRevision() && bytes.Equal(removals[index+1].GetDestination(), removal.GetPath()):
			f.takeItems(source, removal.GetIsDirectory()) // what is replaced is no loss
		default:
			if undelivered := f.takeItems(source, removal.GetIsDirectory()); isIncomplete || len(undelivered) > 0 || f.tookPartOfUnit(removal) {
				f.reportLoss(source, false, exnode.Version(removal.GetRevision()))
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

// followMove reports whether the consumer has moved its copy. Unless the feed can tell what that lacks,
// the destination is left to be delivered as new. No delivery may be running.
func (f *Feed) followMove(source string, removal *pb.Removal, isIncomplete, isOutdated bool, earlierMoves map[string]followedMove) bool {
	destination, isDirectory, revision := f.decodePath(removal.GetDestination()), removal.GetIsDirectory(), exnode.Version(removal.GetRevision())
	move, wasInPlace := followedMove{source: source, after: f.revision, revision: revision, hasNewData: isIncomplete}, removal.GetWasInPlace()
	if formerPath, hasNewData := f.traceSource(source, removal, earlierMoves); formerPath != "" && f.knowsSource(removal) {
		move.source, move.hasNewData, isIncomplete, wasInPlace = formerPath, hasNewData, hasNewData, true
	}
	isMoved := f.retireVacated(path.Dir(destination)) && f.findVacancy(source) == "" && f.consumer.IsRequired(destination, isDirectory) && f.consumer.MoveCopy(Move{
		Source: source, Destination: destination, Revision: revision, IsDirectory: isDirectory,
		IsOutdated: isOutdated || removal.GetIsMerge() || f.overlapsUnnamedRemoval(source) || f.overlapsUnnamedRemoval(destination) ||
			!isDirectory && (isIncomplete || f.backlog[source] != nil),
	})
	undelivered := f.takeItems(source, isDirectory)
	f.reportDeselectedMove(removal, isIncomplete, undelivered)
	if isMoved && (isDirectory || f.findVacancy(destination) != "") {
		f.moveVacancies(source, destination)
	} else if isDirectory && !removal.GetIsMerge() {
		f.copyVacancies(source, destination)
	}
	if !isMoved || isIncomplete && (!wasInPlace || !f.knowsSource(removal)) {
		return isMoved
	}
	f.withLock(func() {
		f.moves[destination] = move
		for innerPath, inner := range earlierMoves {
			if innerPath != source && !inner.hasNewData {
				inner.innerRevision, inner.revision = cmp.Or(inner.innerRevision, inner.revision), revision
				f.moves[listing.ReplaceRoot(innerPath, source, destination)] = inner
			}
		}
		for _, item := range undelivered {
			item.Path, item.dueAt, item.wasAbsent = Path(listing.ReplaceRoot(string(item.Path), source, destination)), time.Now(), false
			f.backlog[string(item.Path)] = item
		}
	})
	return true
}

// traceSource returns the path that source had at the feed's revision, if followed moves have brought it from there, or else "".
// A manager takes all that they have brought for new data.
func (f *Feed) traceSource(source string, removal *pb.Removal, earlierMoves map[string]followedMove) (formerPath string, hasNewData bool) {
	version := exnode.Version(removal.GetVersion())
	if earlier, found := earlierMoves[source]; found && earlier.innerRevision == 0 {
		return earlier.source, earlier.hasNewData || version > earlier.revision
	} else if found {
		return "", false
	}
	outer, formerPath := f.findMove(entry{Entry: listing.Entry{File: exnode.File{Path: source}}, linkRevision: version})
	if outer.hasNewData || outer.innerRevision != 0 {
		return "", false
	}
	return formerPath, false
}

// takeMoves removes the followed moves whose destinations a removal has taken from their paths, and returns them.
func (f *Feed) takeMoves(source string, removal *pb.Removal) map[string]followedMove {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	taken := map[string]followedMove{}
	if removal.GetIsApproximate() { // no later move that overlaps it is followed
		return taken
	} else if removal.GetIsDirectory() {
		for destination, move := range f.moves {
			if exnode.IsWithin(destination, source) {
				taken[destination] = move
			}
		}
	} else if move, found := f.moves[source]; found {
		taken[source] = move
	}
	for destination := range taken {
		delete(f.moves, destination)
	}
	return taken
}

// knowsSource reports whether the feed knows all that the path of removal had at the feed's revision.
func (f *Feed) knowsSource(removal *pb.Removal) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.findUnreadable(f.decodePath(removal.GetPath())) == nil && !f.wasMissedByScan(removal)
}

func (f *Feed) wasMissedByScan(removal *pb.Removal) bool {
	return slices.ContainsFunc(f.spans, func(span Span) bool { return span.hasMissed(removal) })
}

// findMove returns the followed move that gave an entry its path, and the entry's path before it, or "".
func (f *Feed) findMove(e entry) (_ followedMove, formerPath string) {
	for ancestor := e.Path; len(f.moves) > 0 && ancestor != f.root; ancestor = path.Dir(ancestor) {
		if m, found := f.moves[ancestor]; found {
			if m.revision == e.linkRevision {
				formerPath = listing.ReplaceRoot(e.Path, ancestor, m.source)
			}
			return m, formerPath
		}
	}
	return followedMove{}, ""
}

// isNewEntry reports whether an entry came into the source too late for the feed to see it there.
func (m followedMove) isNewEntry(e entry) bool {
	if m.innerRevision != 0 {
		return e.relativeLinkRevision != m.innerRevision
	}
	return m.hasNewData && (e.relativeLinkRevision == 0 || e.relativeLinkRevision > m.after)
}

// wasDeliveredAndMoved reports whether the consumer got an entry under its former path, or has it in the backlog.
func (f *Feed) wasDeliveredAndMoved(e entry, after exnode.Version) bool {
	m, formerPath := f.findMove(e)
	return formerPath != "" && m.after == after && !m.isNewEntry(e) && f.consumer.FindUnit(formerPath, e.isDirectory()) != ""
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
	for _, item := range taken {
		f.consumer.DiscardUnit(string(item.Path))
	}
	return taken
}
