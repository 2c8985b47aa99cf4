package changefeed

import (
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
	if queued := f.scans[tree]; queued != nil {
		after = min(after, queued.After)
	}
	if f.consumer.IsRequired(tree, true) {
		f.scans[tree] = &Scan{Path: Path(tree), After: after}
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

// runScan goes on after a move or a removal in its tree, because the next poll reports those.
func (f *Feed) runScan(ctx context.Context, scan *Scan) error {
	request := &pb.ListRequest{
		Path: f.encodePath(string(scan.Path)), StartAfter: []byte(scan.Cursor), ChangedAfter: uint64(scan.After),
		Recursive: true, IncludeExtents: true, SkipLeaseWait: true, ContinuesRevision: uint64(f.revision), AllowsMoves: true,
	}
	if patterns := f.consumer.GetPatterns(); string(request.GetPath()) == f.root && f.resolvedRoot == f.root {
		request.Include, request.Exclude, request.PatternRoots = patterns.Include, patterns.Exclude, patterns.PatternRoots
	}
	rest := span{tree: string(request.GetPath()), after: uint64(scan.After), first: string(scan.Cursor), revision: math.MaxUint64}
	for page, err := range f.reader.ReadPages(ctx, request, listing.Options{Prefetch: true}) {
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
			f.spans = append(f.spans, rest)
			f.withLock(func() {
				if f.finishScan(scan); code == connect.CodePermissionDenied {
					f.addUnreadable(string(scan.Path), scan.After, err)
					f.entryCount++
				}
			})
			return nil
		} else if err != nil {
			return err
		}
		listed := rest
		listed.end, listed.revision = string(page.GetNextSortKey()), page.GetRevision()
		f.spans, rest.first = append(f.spans, listed), listed.end
		if err := f.applyPage(ctx, scan, page); err != nil {
			return err
		}
	}
	return nil
}

// applyPage puts a whole page in the backlog, in one step with the cursor, before it starts any delivery.
func (f *Feed) applyPage(ctx context.Context, scan *Scan, page listing.Page) error {
	files := page.GetFiles()
	if scan.Cursor == "" {
		files = append([]*pb.File{page.GetRoot()}, files...)
	}
	entries, err := f.decodeEntries(files, page.GetDepots())
	if err != nil {
		return err
	}
	f.withLock(func() {
		entries = f.admitEntries(entries, scan, scan.After)
		if scan.Cursor = Path(page.GetNextStartAfter()); scan.Cursor == "" {
			f.finishScan(scan)
		}
	})
	for _, entry := range entries {
		f.dispatchEntry(ctx, entry, false)
	}
	return ctx.Err()
}

// span is the range of sort keys that one page of a scan has listed. Its paths are the manager's.
type span struct {
	tree            string
	first, end      string // end is exclusive, or empty for the last page
	after, revision uint64
}

// hasMissed reports whether the page would have shown a part of what was removed, had it been read earlier.
func (s span) hasMissed(removal *pb.Removal) bool {
	sortKey := string(removal.GetPath())
	switch {
	case removal.GetRevision() > s.revision || removal.GetVersion() <= s.after:
		return false
	case exnode.IsWithin(s.tree, sortKey):
		return true
	case !exnode.IsWithin(sortKey, s.tree):
		return false
	case removal.GetIsDirectory():
		sortKey += "/"
	}
	return (s.end == "" || sortKey < s.end) && (sortKey >= s.first || removal.GetIsDirectory() && strings.HasPrefix(s.first, sortKey))
}
