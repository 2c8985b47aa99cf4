package changefeed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// recordBaseline creates the records of a position that lacks them, by a listing: each unit that was saved
// up to the feed's revision, and is not in the backlog, has been delivered or skipped. removals are those since then.
func (f *Feed) recordBaseline(ctx context.Context, removals []*pb.Removal) error {
	moves := slices.DeleteFunc(slices.Clone(removals), func(r *pb.Removal) bool { return len(r.GetDestination()) == 0 || r.GetIsMerge() })
	request, unit := f.newListRequest(&Scan{Path: Path(f.root)}), baselineUnit{}
	request.IncludeExtents = false
	err := f.visitPages(ctx, request, func(_ listing.Page, entries []entry) error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, e := range entries {
			f.addToBaseline(&unit, e, moves)
		}
		return nil
	})
	if err == nil {
		f.withLock(func() { f.recordBaselineUnit(unit) })
	}
	return ignoreUnlistable(err)
}

// baselineUnit is the unit that the listing has reached.
type baselineUnit struct {
	Record
	path       string
	hasNewData bool
}

// addToBaseline requires the mutex.
func (f *Feed) addToBaseline(current *baselineUnit, e entry, moves []*pb.Removal) {
	e, isOld := f.undoMoves(e, moves)
	unit, revision := f.findEntryUnit(e), min(e.LinkRevision, f.revision)
	if unit == "" {
		if isOld && e.isDirectory() && !e.Unreadable {
			f.records.setRecord(e.Path, Record{LinkRevision: revision})
		}
		return
	}
	if unit != current.path {
		f.recordBaselineUnit(*current)
		*current = baselineUnit{Record: Record{LinkRevision: revision}, path: unit}
	}
	if current.hasNewData = current.hasNewData || !isOld || e.Unreadable; f.consumer.IsSelected(e.Path, e.isDirectory()) {
		current.Digest.AddEntry(unit, e.File)
	}
}

// recordBaselineUnit requires the mutex.
func (f *Feed) recordBaselineUnit(unit baselineUnit) {
	if unit.Digest != 0 && !unit.hasNewData && f.backlog[unit.path] == nil && f.findUnreadable(unit.path) == nil {
		f.records.setRecord(unit.path, unit.Record)
	}
}

// undoMoves gives an entry the path that it had at the feed's revision, and reports whether it was there by then.
func (f *Feed) undoMoves(e entry, moves []*pb.Removal) (_ entry, isOld bool) {
	if e.LinkRevision <= f.revision {
		return e, true
	}
	var first *pb.Removal
	for _, move := range slices.Backward(moves) {
		source, destination := f.decodePath(move.GetPath()), f.decodePath(move.GetDestination())
		if !exnode.IsWithin(e.Path, destination) || first == nil && exnode.Version(move.GetRevision()) != e.LinkRevision {
			continue
		}
		if first, e.Path = move, listing.ReplaceRoot(e.Path, destination, source); exnode.IsWithin(e.OutputPath, destination) {
			e.OutputPath = listing.ReplaceRoot(e.OutputPath, destination, source)
		}
	}
	return e, first.GetWasInPlace() && cmp.Or(e.RelativeLinkRevision, f.revision) <= f.revision
}

// maxStartError is the delay of a response up to which its revision counts as that of the request's time.
const maxStartError = 2 * time.Second

// SkipExisting makes a feed that has never polled start at the revision of startTime, however long the managers take to answer.
// Unless isExact, they no longer know when some changes were made, and it skips those too.
func (f *Feed) SkipExisting(ctx context.Context, startTime time.Time) (isExact bool, _ error) {
	const maxAttempts = 3
	if f.revision != 0 {
		return true, nil
	}
	sentAt, isExact := startTime, true
	response, err := f.requestChanges(ctx, 0)
	for attempt := 0; err == nil && attempt < maxAttempts && time.Since(sentAt) > maxStartError; attempt++ {
		request := newPollRequest(f.resolvedRoot, 0, 0)
		sentAt, request.AgeNanos = time.Now(), int64(time.Since(startTime))
		response, err = f.reader.Files.PollChanges(ctx, request)
		isExact = response.GetIsPastRevisionExact()
	}
	f.withLock(func() { f.skipUpTo(exnode.Version(cmp.Or(response.GetPastRevision(), response.GetRevision()))) })
	return isExact, err
}

// skipUpTo requires the mutex.
func (f *Feed) skipUpTo(revision exnode.Version) {
	f.revision, f.history, f.lacksRecords = revision, History{SkippedRevision: revision, LastChange: revision}, revision != 0
}
