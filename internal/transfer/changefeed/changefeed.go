// Package changefeed passes what is saved in a remote tree to a consumer, once, at a cost that follows what is new.
//
// A [Feed] has one invariant: whatever was saved up to its revision has been delivered, or is in its backlog, or lies ahead of the
// cursor of one of its scans. Whatever was saved later is left to the next poll, even if a listing shows it already. A rename or
// a restore of the catalog makes old data look new, so it also has a [Record] of each delivered unit. A [Position] stores that state.
//
// The unit of delivery is a published output, a file, or a directory that is delivered only when no upload has marked it as unfinished.
package changefeed

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// MaxPollWait bounds one long poll.
const MaxPollWait = 5 * time.Second

// Selector says what a consumer needs. Its methods must not call the Feed.
type Selector interface {
	// IsRequired reports whether the entry is selected, or is a directory that may hold something that is.
	IsRequired(path string, isDirectory bool) bool
	// IsSelected reports whether the entry itself is.
	IsSelected(path string, isDirectory bool) bool
	// FindUnit returns the path of the unit that the entry is or belongs to outside a published output, or "".
	FindUnit(path string, isDirectory bool) string
	// FollowsAttributes reports whether new attributes alone cause another delivery.
	FollowsAttributes() bool
	// GetPatterns returns the patterns by which a manager may shorten a listing.
	GetPatterns() listing.Options
}

// Consumer keeps a copy of a tree. Only [Feed.Poll] calls it, and it may block to slow that down.
type Consumer interface {
	Selector
	// SetWriterSites gives the sites of the active uploads.
	SetWriterSites([]exnode.Site)
	// AddDirectory gives a directory that is in no unit, before anything that has changed below it.
	AddDirectory(context.Context, listing.Entry)
	// StartDelivery must lead to one call of [Feed.FinishDelivery] or [Feed.SkipDelivery]. A path has one delivery at a time.
	StartDelivery(context.Context, Delivery)
	Prefetch(context.Context, Offer)
	// WaitForDeliveries returns once every delivery has been finished.
	WaitForDeliveries()
	// MoveCopy reports whether the copy now has at the destination exactly what it had at the source.
	MoveCopy(Move) bool
	// RetireCopy must free path for the successor of the directory that left it at version. No delivery is running below path.
	// If it fails, nothing is offered at or below path until a later call succeeds.
	RetireCopy(path string, version exnode.Version) error
	// WasDeleted reports whether the user has deleted the copy of a unit in directory. version is as for RetireCopy, which is about to follow.
	WasDeleted(unit, directory string, version exnode.Version) bool
	// ListSubdirectories reports whether path has a copy, and returns the paths of the directories in that.
	ListSubdirectories(path string) (paths []string, hasCopy bool)
	// DiscardUnit says that no delivery of path is due: it no longer exists, or has nothing new.
	DiscardUnit(path string)
	// ReportLoss says that path, or with isApproximate something at or below it, left the tree before all of it was delivered.
	ReportLoss(path string, isApproximate bool)
	// ReportUnreadable is called once for an entry that has stayed unreadable for some seconds.
	ReportUnreadable(error)
	// ReportRestore says that a restore of the catalog has undone changes that the consumer was given.
	ReportRestore()
}

// Move is a rename within the tree.
type Move struct {
	Source, Destination string
	Revision            exnode.Version
	IsDirectory         bool
	// IsOutdated means that the copy must not get the new name. That of a file may hold an older
	// content, and that of a directory may hold entries that were removed before.
	IsOutdated bool
	// IsReplacement means that a published output has taken the source's path, and that the destination keeps its predecessor.
	IsReplacement bool
}

// Feed follows one tree. One goroutine calls Poll, and any may call the other methods.
type Feed struct {
	reader listing.Reader
	// root is the path that the user gave. The consumer and the backlog have their paths below it.
	root string

	// These belong to the goroutine of Poll.
	consumer   Consumer
	entryCount int64
	isResumed  bool // from a stored position
	hasPolled  bool // so the consumer has been offered the files that were pending at the start
	// retirementRetryTimes has the vacated paths whose copies could not be retired.
	retirementRetryTimes map[string]time.Time
	// uncheckedTrees are the parts of unnamedRemovals that findUnnamedVacancies could not read.
	uncheckedTrees   []Path
	keptVacancyCount int // by the last pruneVacancies

	mutex           sync.Mutex
	records         *recordTree
	lacksRecords    bool           // see Position
	hasSkipRecords  bool           // likewise
	resolvedRoot    string         // root, with its symlinks followed
	awaitsRoot      bool           // nothing has been seen at resolvedRoot yet
	moves           []FollowedMove // of the present poll
	revision        exnode.Version
	history         History
	backlog         map[string]*item
	scans           map[string]*Scan
	vacancies       map[string]exnode.Version // by path; see Vacancy
	unnamedRemovals []Path                    // the trees in which the last poll could not name every removal
	spans           []Span                    // since the last poll
	// lastConsistent is set while removals are being applied, when the backlog is ahead of revision.
	lastConsistent *Position
}

// New returns a feed of the canonical path root. The zero position starts with everything that exists.
func New(files pbconnect.FileServiceClient, root string, position Position) *Feed {
	f := &Feed{
		reader: listing.Reader{Files: files, SkipLeaseWait: true}, root: root,
		moves: position.Moves, vacancies: map[string]exnode.Version{},
		spans: position.Spans, unnamedRemovals: position.UnnamedRemovals, awaitsRoot: position.AwaitsRoot, retirementRetryTimes: map[string]time.Time{},
		resolvedRoot: string(position.ResolvedRoot), revision: position.Revision, history: position.History, backlog: map[string]*item{}, scans: map[string]*Scan{},
	}
	for _, stored := range position.Backlog {
		f.backlog[string(stored.Path)] = &item{Item: stored, dueAt: time.Now()}
	}
	for _, scan := range position.Scans {
		f.scans[string(scan.Path)] = &scan
	}
	var hasValidLog bool
	f.records, hasValidLog = loadRecords(position.Records)
	f.lacksRecords = position.LacksRecords || !hasValidLog
	f.isResumed, f.hasSkipRecords = position.Revision != 0, position.HasSkipRecords && hasValidLog
	for _, vacancy := range position.Vacancies {
		f.vacancies[string(vacancy.Path)] = vacancy.Revision
	}
	return f
}

// Status is the result of a poll.
type Status struct {
	// EntryCount counts the entries that all polls have shown, selected or not.
	EntryCount int64
	// ActiveUploads may still add to the tree, and InterruptedUploads have left it unfinished. Marks describes both.
	ActiveUploads, InterruptedUploads int
	Marks                             []exnode.UnfinishedMark
}

// Poll waits up to maxWait for changes, and passes them and the due part of the backlog to consumer. It may be called again after an error.
func (f *Feed) Poll(ctx context.Context, consumer Consumer, maxWait time.Duration) (Status, error) {
	f.consumer = consumer
	if err := f.runScans(ctx); err != nil { // the revision must not advance during a scan
		return Status{}, err
	}
	f.pruneVacancies()
	if err := f.findUnnamedVacancies(ctx); err != nil {
		return Status{}, err
	}
	response, err := f.requestChanges(ctx, f.limitWait(min(maxWait, MaxPollWait)))
	if err == nil && f.awaitsRoot {
		response, err = f.resolveRootAgain(ctx, response)
	}
	if err != nil {
		return Status{}, err
	}
	if f.lacksRecords && response.GetRestoredRevision() == 0 { // a restore brings back entries that may never have been delivered
		if err := f.recordBaseline(ctx, response.GetRemovals()); err != nil {
			return Status{}, err
		}
	}
	f.withLock(func() { f.lacksRecords = false })
	after := f.revision
	consumer.SetWriterSites(pbconv.ConvertStrings[exnode.Site](response.GetWriterSites()))
	offers, err := f.applyChanges(ctx, response)
	if err != nil {
		return Status{}, err
	}
	if err := f.runScans(ctx); err != nil {
		return Status{}, err
	}
	if err := f.recheckBacklog(ctx); err != nil { // a prefetch may wait for the link, so what is complete goes first
		return Status{}, err
	}
	for _, offer := range offers {
		f.dispatchEntry(ctx, offer, response.GetActiveUploads() > 0)
	}
	if (response.GetRecheckRequired() || !f.hasPolled) && response.GetActiveUploads() > 0 {
		err = f.prefetchExisting(ctx)
	} else {
		err = f.prefetchStaged(ctx, response.GetStagedTrees(), after)
	}
	if err != nil {
		return Status{}, err
	}
	f.hasPolled = true
	return Status{
		EntryCount: f.entryCount, Marks: pbconv.DecodeMarks(response.GetUnfinished()),
		ActiveUploads: int(response.GetActiveUploads()), InterruptedUploads: int(response.GetInterruptedUploads()),
	}, nil
}

func (f *Feed) requestChanges(ctx context.Context, wait time.Duration) (*pb.PollChangesResponse, error) {
	if f.resolvedRoot == "" {
		resolved, exists, err := f.reader.ResolveEntry(ctx, f.root, true)
		if err != nil {
			return nil, err
		}
		f.withLock(func() { f.resolvedRoot, f.awaitsRoot = resolved, !exists })
	}
	return f.reader.Files.PollChanges(managerclient.WithServerTime(ctx, wait), newPollRequest(f.resolvedRoot, f.revision, wait))
}

// applyChanges puts a whole response in the backlog, in one step with its revision, before it starts any delivery.
// It returns the pending and staged files.
func (f *Feed) applyChanges(ctx context.Context, response *pb.PollChangesResponse) (offers []entry, _ error) {
	entries, err := f.decodeEntries(response.GetFiles(), response.GetDepots())
	if err != nil {
		return nil, err
	}
	f.applyRestore(exnode.Version(response.GetRestoredRevision()))
	if slices.ContainsFunc(response.GetRemovals(), func(removal *pb.Removal) bool { return len(removal.GetDestination()) > 0 || f.tookPartOfUnit(removal) }) {
		f.consumer.WaitForDeliveries()
	}
	if len(response.GetRemovals()) > 0 {
		position := f.GetPosition()
		f.withLock(func() { f.lastConsistent = &position })
	}
	f.applyRemovals(response.GetRemovals())
	f.withLock(func() {
		after := f.revision
		f.history.recordPoll(after, response)
		f.revision, f.spans, f.lastConsistent = exnode.Version(response.GetRevision()), nil, nil
		for _, tree := range response.GetChangedTrees() {
			f.queueScan(f.decodePath(tree), after)
		}
		entries = f.admitEntries(entries, nil, after)
		if response.GetRecheckRequired() {
			f.scheduleRechecks(f.root)
		}
	})
	for _, entry := range entries {
		if entry.isListed() {
			f.dispatchEntry(ctx, entry, response.GetActiveUploads() > 0)
		} else {
			offers = append(offers, entry)
		}
	}
	return offers, ctx.Err()
}

// dispatchEntry passes an entry on. It leaves a directory unit to recheckBacklog, which runs once all its entries have been admitted.
func (f *Feed) dispatchEntry(ctx context.Context, e entry, allowsPrefetch bool) {
	if e.isListed() {
		f.entryCount++
		f.reportDeselectedUnit(e)
	}
	if !f.freePath(e) {
		return
	}
	switch {
	case e.Unreadable || ctx.Err() != nil:
	case !e.isListed():
		if allowsPrefetch {
			f.offerEntry(ctx, e)
		}
	case e.unit == "" && e.isDirectory():
		f.withLock(func() { f.records.setRecord(e.Path, Record{LinkRevision: e.LinkRevision}) })
		f.consumer.AddDirectory(ctx, e.Entry)
	case e.unit == e.Path && !e.isDirectory():
		f.startDelivery(ctx, e)
	case e.unit == "" || e.isDirectory() || e.OutputPath != "":
	case e.LinkRevision <= f.revision && !f.IsInBacklog(e.unit): // only its attributes or replicas are new, so no delivery would use a prefetch
		f.consumer.DiscardUnit(e.unit)
	case allowsPrefetch:
		f.offerEntry(ctx, e)
	}
}

type entry struct {
	listing.Entry

	isPending, isStaged bool
	unit                string // set by admitEntries
}

func (e entry) isListed() bool { return !e.isPending && !e.isStaged }

func (e entry) isDirectory() bool { return e.Type == exnode.TypeDirectory }

// getDirectory returns the path of a directory, or of the parent of any other entry.
func (e entry) getDirectory() string {
	if e.isDirectory() {
		return e.Path
	}
	return path.Dir(e.Path)
}

// decodeEntries leaves out the entries that are outside the root.
func (f *Feed) decodeEntries(files []*pb.File, depots []*pb.Depot) (entries []entry, _ error) {
	depotTable := pbconv.NewDepotTable(depots)
	for _, file := range files {
		decoded, err := listing.DecodeEntry(file, depotTable, time.Now())
		if err != nil {
			return nil, err
		} else if e := f.newEntry(decoded, file.GetPending()); e.Path != "" {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// newEntry gives an entry its final path below the user's root. It returns the zero entry if it has none.
func (f *Feed) newEntry(decoded listing.Entry, isPending bool) entry {
	staged, isStaged := exnode.ParseStagedPath(decoded.Path)
	if isStaged = isStaged && !exnode.IsStagedPath(f.resolvedRoot); isStaged {
		decoded.Path, decoded.OutputPath = staged.FinalPath, staged.OutputPath
	}
	if decoded.Path == "" || !exnode.IsWithin(decoded.Path, f.resolvedRoot) {
		return entry{}
	}
	decoded.Path, decoded.OutputPath = f.decodePath([]byte(decoded.Path)), f.decodeOutputPath(decoded.OutputPath)
	return entry{Entry: decoded, isPending: isPending, isStaged: isStaged}
}

func (f *Feed) withLock(update func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update()
}
