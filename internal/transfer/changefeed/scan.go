package changefeed

import (
	"cmp"
	"context"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// queueScan replaces any scan of the same tree. The caller holds the mutex.
func (f *Feed) queueScan(tree string, after exnode.Version) {
	scan := &Scan{Path: Path(tree), After: after}
	if queued := f.scans[tree]; queued != nil {
		scan.After = min(after, queued.After)
	}
	if f.consumer.IsRequired(tree, true) {
		f.scans[tree] = scan
	}
}

// finishScan leaves a scan that has replaced this one. The caller holds the mutex.
func (f *Feed) finishScan(scan *Scan) {
	if f.scans[string(scan.Path)] == scan {
		delete(f.scans, string(scan.Path))
	}
}

// findScan returns the innermost scan whose tree has entryPath, or nil. Only that scan admits the entry.
func (f *Feed) findScan(entryPath string) *Scan {
	if scan := f.scans[entryPath]; scan != nil || entryPath == f.root || len(f.scans) == 0 {
		return scan
	}
	return f.findScan(path.Dir(entryPath))
}

func (f *Feed) runScans(ctx context.Context) error {
	for len(f.scans) > 0 {
		// An outer scan goes first, because it must skip the trees of the inner ones.
		for _, tree := range slices.Sorted(maps.Keys(f.scans)) {
			if err := f.runScan(ctx, f.scans[tree]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Feed) newListRequest(scan *Scan) *pb.ListRequest {
	request := &pb.ListRequest{
		Path: f.encodePath(string(scan.Path)), StartAfter: []byte(scan.Cursor), ChangedAfter: uint64(scan.After),
		Recursive: true, IncludeExtents: true, SkipLeaseWait: true, ContinuesRevision: uint64(f.revision), AllowsMoves: true,
	}
	if patterns := f.consumer.GetPatterns(); string(scan.Path) == f.root && f.resolvedRoot == f.root {
		patterns.SetPatterns(request)
	}
	return request
}

// runScan goes on after a move or a removal in its tree, because the next poll reports those.
// It puts a whole page in the backlog, in one step with the cursor, before it starts any delivery.
func (f *Feed) runScan(ctx context.Context, scan *Scan) error {
	rest := Span{Tree: Path(f.encodePath(string(scan.Path))), After: uint64(scan.After), First: scan.Cursor, Revision: math.MaxUint64}
	err := f.visitPages(ctx, f.newListRequest(scan), func(page listing.Page, entries []entry) error {
		listed := rest
		listed.End, listed.Revision = Path(page.GetNextSortKey()), page.GetRevision()
		f.withLock(func() {
			f.spans, rest.First = append(f.spans, listed), listed.End
			entries = f.admitEntries(entries, scan, scan.After)
			if scan.Cursor = Path(page.GetNextStartAfter()); scan.Cursor == "" {
				f.finishScan(scan)
			}
		})
		for _, entry := range entries {
			f.dispatchEntry(ctx, entry, false)
		}
		return ctx.Err()
	})
	if err == nil || ignoreUnlistable(err) != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.spans = append(f.spans, rest)
	if f.finishScan(scan); connect.CodeOf(err) == connect.CodePermissionDenied {
		f.addUnreadable(string(scan.Path), scan.After, err)
		f.entryCount++
	}
	return nil
}

// hasMissed reports whether the page would have shown a part of what was removed, had it been read earlier.
func (s Span) hasMissed(removal *pb.Removal) bool {
	sortKey := string(removal.GetPath())
	switch {
	case removal.GetRevision() > s.Revision || removal.GetVersion() <= s.After:
		return false
	case exnode.IsWithin(string(s.Tree), sortKey):
		return true
	case !exnode.IsWithin(sortKey, string(s.Tree)):
		return false
	case removal.GetIsDirectory():
		sortKey += "/"
	}
	return (s.End == "" || sortKey < string(s.End)) && (sortKey >= string(s.First) || removal.GetIsDirectory() && strings.HasPrefix(string(s.First), sortKey))
}

// visitPages passes on the entries of each page of a listing, and the root with the first. The error is that of visit or of the listing.
func (f *Feed) visitPages(ctx context.Context, request *pb.ListRequest, visit func(listing.Page, []entry) error) error {
	includesRoot := len(request.GetStartAfter()) == 0
	for page, err := range f.reader.ReadPages(ctx, request, listing.Options{Prefetch: true}) {
		if err != nil {
			return err
		}
		entries, err := f.decodeEntries(page.ListFiles(includesRoot), page.GetDepots())
		if includesRoot = false; err == nil {
			err = visit(page, entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ignoreUnlistable drops the error of a listing whose tree has been removed, or closed to the user.
func ignoreUnlistable(err error) error {
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil
	}
	return err
}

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
