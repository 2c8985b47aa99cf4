package changefeed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// unreadableDelay precedes the report of an unreadable entry, because an upload keeps a new directory private until its mode arrives.
	unreadableDelay   = 3 * time.Second
	minRetryDelay     = time.Second
	maxRetryDelay     = 5 * time.Minute
	maxRecheckPaths   = 256
	postponementDelay = 3 * time.Second
)

var (
	// ErrPostponed is the result of a delivery that was not begun. It is offered again soon, however often that happens.
	ErrPostponed = errors.New("the delivery is postponed")
	// ErrAbandoned is the result of a delivery that has failed, and is not to be repeated.
	ErrAbandoned = errors.New("the delivery is abandoned")
)

// item is an entry of the backlog. Feed.mutex guards it.
type item struct {
	Item
	// dueAt is when to look the path up again. It is zero while only a change can help.
	dueAt     time.Time
	isRunning bool
	// hasChanged means that the unit has new data which the running delivery does not cover.
	hasChanged bool
	// wasAbsent means that the last lookup found nothing. A move may explain that in the next poll.
	wasAbsent     bool
	failureCount  int
	unreadableErr error
	hasLoss       bool // a loss in this unreadable directory has been reported
	// blockingErr is set while the unit is unfinished, or has an entry that its last delivery could not read.
	blockingErr error
	isReported  bool // the consumer has been given unreadableErr
}

// Delivery is a unit that is readable and finished.
type Delivery struct {
	listing.Entry
	// ResolvedPath is Path with the symlinks in the root followed.
	ResolvedPath string
	// Previous is the record of the last delivery at Path, which may have been renamed since. It is zero if there is none.
	Previous Record
	// Digest is complete for a file or a symlink. For a directory, the consumer must add each selected entry.
	Digest *Digest
	// IsIncomplete means that undelivered data has left the directory, and nothing has been saved there since.
	IsIncomplete bool
	item         *item
	revision     exnode.Version // of the feed at the start
}

// admitEntries admits the entries of a scan, or of a poll if scan is nil. It returns them
// without those that it leaves to another scan. The caller holds the mutex.
func (f *Feed) admitEntries(entries []entry, scan *Scan, after exnode.Version) (admitted []entry) {
	for _, e := range entries {
		if e.isListed() && !e.Unreadable {
			f.scanSkipped(e.getDirectory(), e.OutputPath)
		}
		if !e.isListed() || f.findScan(e.Path) == scan && !f.isHidden(e.Path) {
			if e.unit = f.findEntryUnit(e); e.isListed() && e.LinkRevision <= f.revision {
				f.admitEntry(e, after)
				f.updateLoss(e, after)
			}
			admitted = append(admitted, e)
		}
	}
	return admitted
}

// admitEntry adds to the backlog what an entry has that was saved after a revision. The caller holds the mutex.
func (f *Feed) admitEntry(e entry, after exnode.Version) {
	if known := f.backlog[e.Path]; known != nil && !e.Unreadable {
		after = min(after, known.After)
		if e.isDirectory() && (known.IsUnreadable || e.unit == "") { // it has been opened, or is no longer a published output
			f.queueScan(e.Path, after)
			f.scheduleRechecks(e.Path)
		}
		if e.isDirectory() && !known.IsUnreadable && e.unit == "" && e.LinkRevision > after {
			f.vacancies[e.Path] = e.LinkRevision // a copy is that of its predecessor
		}
		if known.IsUnreadable && e.isDirectory() && !known.isRunning || e.unit != e.Path {
			delete(f.backlog, e.Path)
		}
		known.dueAt, known.IsUnreadable, known.isReported = time.Now(), false, false
	}
	if e.Unreadable && e.isDirectory() && f.consumer.IsRequired(e.Path, true) {
		f.addUnreadable(e.Path, after, listing.NewUnreadableError(e.File))
		return
	}
	if e.isDirectory() && (e.unit == "" || e.unit == f.root && e.Path == f.root) {
		f.inferVacancy(e, after)
	}
	if e.unit == "" || !f.consumer.IsSelected(e.Path, e.isDirectory()) || e.LinkRevision <= after && !f.consumer.FollowsAttributes() {
		return
	}
	if e.Unreadable {
		f.addUnreadable(e.Path, after, listing.NewUnreadableError(e.File))
	} else {
		added := f.addItem(e.unit, after)
		added.dueAt, added.hasChanged, added.blockingErr = time.Now(), true, nil
	}
}

func (f *Feed) addItem(itemPath string, after exnode.Version) *item {
	if f.backlog[itemPath] == nil {
		f.backlog[itemPath] = &item{Item: Item{Path: Path(itemPath), After: after}}
	}
	added := f.backlog[itemPath]
	added.After = min(added.After, after)
	return added
}

func (f *Feed) addUnreadable(itemPath string, after exnode.Version, err error) {
	added := f.addItem(itemPath, after)
	if !added.IsUnreadable {
		added.IsUnreadable, added.hasChanged, added.dueAt = true, true, time.Now().Add(unreadableDelay)
	}
	added.unreadableErr = err
}

// isDeliverable reports whether an entry waits in the backlog, and is finished and unchanged since the feed's revision. The caller holds the mutex.
func (f *Feed) isDeliverable(e entry) bool {
	waiting := f.backlog[e.Path]
	if waiting == nil || waiting.isRunning || waiting.IsUnreadable || e.LinkRevision > f.revision {
		return false
	}
	// The names and contents in a published output never change.
	return !e.isDirectory() || len(e.Tree.Unfinished) == 0 && (e.OutputPath != "" || e.Tree.Version <= f.revision)
}

func (f *Feed) startDelivery(ctx context.Context, e entry) {
	var isDeliverable bool
	if f.withLock(func() { isDeliverable = f.isDeliverable(e) }); ctx.Err() != nil || !isDeliverable {
		return
	}
	isPathFree := f.freePath(e) && (e.Path != f.root || f.retireVacated(f.root))
	f.mutex.Lock()
	started := f.backlog[e.Path]
	started.isRunning, started.hasChanged, started.dueAt, started.blockingErr = true, false, time.Time{}, nil
	delivery := Delivery{
		Entry: e.Entry, ResolvedPath: string(f.encodePath(e.Path)), Previous: f.records.getRecord(e.Path), Digest: new(Digest),
		IsIncomplete: started.LossRevision != 0 && e.isDirectory(), item: started, revision: f.revision,
	}
	if !e.isDirectory() {
		delivery.Digest.AddEntry(e.Path, e.File)
	} else if isPathFree && !delivery.IsIncomplete {
		f.deleteVacancies(e.Path) // the delivery replaces the copy as a whole
	}
	f.mutex.Unlock()
	if isPathFree {
		f.consumer.StartDelivery(ctx, delivery)
	} else {
		f.FinishDelivery(delivery, ErrPostponed)
	}
}

// FinishDelivery takes the result of a delivery. One that failed is repeated: after a refusal once something has changed, and otherwise after a delay.
func (f *Feed) FinishDelivery(delivery Delivery, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	finished := delivery.item
	if finished.isRunning = false; err == nil {
		f.records.setRecord(delivery.Path, Record{LinkRevision: delivery.LinkRevision, Digest: *delivery.Digest})
	}
	switch isFinal := err == nil || errors.Is(err, ErrAbandoned); {
	case isFinal && !finished.hasChanged && f.backlog[delivery.Path] == finished:
		delete(f.backlog, delivery.Path)
	case isFinal:
		finished.After, finished.failureCount = delivery.revision, 0
		finished.dueAt = time.Now()
	case errors.Is(err, context.Canceled):
		finished.dueAt = time.Now()
	case errors.Is(err, ErrPostponed):
		finished.dueAt = time.Now().Add(postponementDelay)
	case !finished.dueAt.IsZero():
	case connect.CodeOf(err) == connect.CodePermissionDenied:
		finished.blockingErr = fmt.Errorf("%q is not delivered: %w", delivery.Path, err)
	default:
		finished.dueAt = time.Now().Add(wait.ComputeBackoff(minRetryDelay, finished.failureCount, maxRetryDelay))
		finished.failureCount++
	}
}

// scheduleRechecks makes the items of a tree due. The caller holds the mutex.
func (f *Feed) scheduleRechecks(tree string) {
	for itemPath, item := range f.backlog {
		if item.dueAt.IsZero() && exnode.IsWithin(itemPath, tree) {
			item.dueAt = time.Now()
		}
	}
}

// limitWait shortens a poll so that it ends when an item is due, or soon after a delivery may have failed.
// The poll after a scan does not wait, because the feed is not current before its end.
func (f *Feed) limitWait(limit time.Duration) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.spans) > 0 {
		return 0
	}
	for _, item := range f.backlog {
		if item.isRunning {
			limit = min(limit, minRetryDelay)
		} else if !item.dueAt.IsZero() {
			limit = min(limit, time.Until(item.dueAt))
		}
	}
	return max(0, limit)
}

// recheckBacklog looks up the items that are due, and starts those that can be delivered.
func (f *Feed) recheckBacklog(ctx context.Context) error {
	var paths []string
	f.withLock(func() {
		now := time.Now()
		for itemPath, item := range f.backlog {
			if !item.isRunning && !item.dueAt.IsZero() && !item.dueAt.After(now) {
				paths = append(paths, itemPath)
			}
		}
	})
	slices.Sort(paths)
	for batch := range slices.Chunk(paths, maxRecheckPaths) {
		entries, err := f.StatPaths(ctx, batch, true)
		if err != nil {
			return err
		}
		for index, found := range entries {
			if found.Path == "" {
				f.recheckAbsentPath(batch[index])
			} else {
				f.recheckEntry(ctx, f.newEntry(found, false))
			}
		}
	}
	return nil
}

func (f *Feed) recheckEntry(ctx context.Context, e entry) {
	if f.findScan(e.Path) != nil { // it stays due until that scan has admitted what is new
		return
	}
	var unreportedErr error
	f.withLock(func() {
		checked := f.backlog[e.Path]
		if f.isHidden(e.Path) {
			e.File = exnode.File{Path: e.Path, Unreadable: true}
		}
		if e.Unreadable {
			f.addUnreadable(e.Path, checked.After, listing.NewUnreadableError(e.File))
			if !checked.isReported {
				checked.isReported, unreportedErr = true, checked.unreadableErr
			}
		} else if e.unit = f.findEntryUnit(e); e.LinkRevision <= f.revision {
			f.admitEntry(e, checked.After)
		}
		if e.isDirectory() && len(e.Tree.Unfinished) > 0 {
			checked.blockingErr = fmt.Errorf("%q is not delivered, because it is marked as unfinished by %v", e.Path, e.Tree.Unfinished)
		}
		if checked.wasAbsent = false; !f.isDeliverable(e) {
			checked.dueAt = time.Time{}
		}
	})
	if unreportedErr != nil {
		f.consumer.ReportUnreadable(unreportedErr)
	}
	f.startDelivery(ctx, e)
}

func (f *Feed) recheckAbsentPath(itemPath string) {
	var isLost bool
	f.withLock(func() {
		if isLost, f.backlog[itemPath].wasAbsent = f.backlog[itemPath].wasAbsent, true; isLost {
			delete(f.backlog, itemPath)
		}
	})
	if isLost {
		f.consumer.DiscardUnit(itemPath)
		f.consumer.ReportLoss(itemPath, false)
	}
}

// IsInBacklog reports whether a unit waits for its delivery, or is being delivered.
func (f *Feed) IsInBacklog(unit string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.backlog[unit] != nil
}

// IsIdle reports whether the consumer has no delivery running.
func (f *Feed) IsIdle() bool { return !f.hasItem(func(i *item) bool { return i.isRunning }) }

// IsCurrent reports whether all that is readable and finished has been delivered, and every loss reported.
// It belongs to the goroutine of Poll.
func (f *Feed) IsCurrent() bool {
	isUndecided := func(i *item) bool { return !i.IsUnreadable && (i.blockingErr == nil || !i.dueAt.IsZero()) }
	return len(f.spans)+len(f.scans) == 0 && !f.hasItem(isUndecided)
}

func (f *Feed) hasItem(matches func(*item) bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(f.backlog)), matches)
}

// ListBlocked returns an error for each entry that is unreadable or unfinished at present, in order of path.
func (f *Feed) ListBlocked() (errs []error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, itemPath := range slices.Sorted(maps.Keys(f.backlog)) {
		if item := f.backlog[itemPath]; item.IsUnreadable {
			errs = append(errs, item.unreadableErr)
		} else if item.blockingErr != nil {
			errs = append(errs, item.blockingErr)
		}
	}
	return errs
}
