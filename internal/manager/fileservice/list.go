package fileservice

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	// maxScannedEntries ends a page whose filter selects little, so that no request runs for long.
	maxScannedEntries = 100_000
	// maxScanDuration does the same for a slow filter, or for the placeholders of a directory with many marks.
	maxScanDuration = 5 * time.Second
	// maxPatternRoots bounds the comparisons for each pattern.
	maxPatternRoots = 16
	// maxStreamDuration bounds how long a stream holds its view, which keeps overwritten rows on disk.
	maxStreamDuration = 30 * time.Second
	// firstStreamPageFiles lets the client of a stream start work early.
	firstStreamPageFiles = 512
)

// List returns one page of a directory or tree.
func (s *Service) List(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	listing, err := startListing(page, request)
	if err != nil {
		return nil, err
	}
	return listing.readPage(ctx, page, clampLimit(request.GetLimit(), maxPageFiles))
}

// StreamList sends the pages of a listing from one view. Another goroutine reads them, so that
// reading overlaps sending, and a client that stops receiving does not keep the view open.
func (s *Service) StreamList(ctx context.Context, request *pb.ListRequest, stream *connect.ServerStream[pb.ListResponse]) error {
	return s.streamPages(ctx, request, stream.Send)
}

func (s *Service) streamPages(ctx context.Context, request *pb.ListRequest, send func(*pb.ListResponse) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan *pb.ListResponse, 1)
	group.Go(func() error {
		defer close(pages)
		return s.readPages(ctx, request, pages)
	})
	group.Go(func() error {
		for response := range pages {
			if err := send(response); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *Service) readPages(ctx context.Context, request *pb.ListRequest, pages chan<- *pb.ListResponse) error {
	page, err := s.openPage(ctx)
	if err != nil {
		return err
	}
	defer page.view.Close()
	listing, err := startListing(page, request)
	if err != nil {
		return err
	}
	deadline, remainingFiles := time.Now().Add(maxStreamDuration), clampLimit(request.GetLimit(), math.MaxInt32)
	for pageFiles := firstStreamPageFiles; ; page, pageFiles = page.startNext(), maxPageFiles {
		response, err := listing.readPage(ctx, page, min(pageFiles, remainingFiles))
		if err != nil {
			return err
		}
		remainingFiles -= len(response.GetFiles())
		isLast := len(response.GetNextStartAfter()) == 0 || remainingFiles == 0 || time.Now().After(deadline)
		select {
		case pages <- response:
		case <-time.After(max(time.Until(deadline), time.Second)):
			return nil // the previous page says where to continue
		case <-ctx.Done():
			return ctx.Err()
		}
		if isLast {
			return nil
		}
	}
}

// listing is the state of one ListRequest.
type listing struct {
	request     *pb.ListRequest
	root        catalog.Entry
	filter      *pattern.Filter // nil selects everything
	prefixes    []string        // sorted; every selected sort key starts with that of root and one of these
	after       string          // the sort key of the last entry that has been read
	hasSentRoot bool
}

func startListing(page *page, request *pb.ListRequest) (*listing, error) {
	path, continued := string(request.GetPath()), catalog.Revision(request.GetContinuesRevision())
	if request.GetAllowsMoves() {
		continued = 0
	}
	page.isInPlace = request.GetInPlace()
	root, err := page.requireEntry(path)
	if continued != 0 && connect.CodeOf(err) == connect.CodeNotFound {
		err = newMoveError(path)
	}
	if err != nil {
		return nil, err
	}
	page.isBrief = request.GetBrief()
	l := &listing{request: request, root: root, after: max(string(request.GetStartAfter()), root.SortKey())}
	lastMove := root.Revision
	if root.IsDirectory() {
		tree, err := page.view.GetTree(root)
		if err == nil {
			err = page.access.CheckRead(root)
		}
		if err != nil {
			return nil, err
		}
		lastMove = tree.LastMove
	}
	if continued != 0 && lastMove > continued {
		return nil, newMoveError(path)
	}
	if count := len(request.GetPatternRoots()); count > maxPatternRoots {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("pattern_roots has %d paths, the limit is %d", count, maxPatternRoots))
	}
	if len(request.GetInclude())+len(request.GetExclude()) > 0 && !request.GetIncludeStaged() { // patterns name final paths
		decode := pbconv.ConvertStrings[string, []byte]
		roots := append([]string{path}, decode(request.GetPatternRoots())...)
		if l.filter, err = pattern.NewFilter(decode(request.GetInclude()), decode(request.GetExclude()), roots...); err != nil {
			return nil, err
		}
		l.prefixes = slices.Compact(slices.Sorted(slices.Values(l.filter.ListPrefixes())))
	}
	return l, nil
}

func newMoveError(path string) error {
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%q was moved or removed, wholly or in part, during the operation, so the result may be incomplete", path))
}

func (l *listing) readPage(ctx context.Context, page *page, limit int) (response *pb.ListResponse, err error) {
	page.extentReader = page.view.NewExtentReader()
	defer page.extentReader.Close()
	response = &pb.ListResponse{Revision: uint64(page.view.Revision()), InPlace: page.isInPlace}
	if !l.hasSentRoot {
		if response.Root, err = page.addRoot(l.root, l.request.GetIncludeExtents()); err != nil {
			return nil, err
		}
		l.hasSentRoot = true
	}
	if err := l.addDescendants(ctx, page, response, limit); err != nil {
		return nil, err
	}
	if !l.request.GetSkipLeaseWait() {
		page.fetchLeases(ctx)
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

func (l *listing) addDescendants(ctx context.Context, page *page, response *pb.ListResponse, limit int) error {
	walk := catalog.Walk{Start: l.after + "\x00", Descend: func(directory catalog.Entry) (bool, error) {
		if err := l.addUnfinishedAncestor(page, response, directory); err != nil {
			return false, err
		}
		return l.shouldDescend(page, response, directory)
	}}
	walk.IncludesUnsaved = page.isInPlace
	if l.filter != nil {
		walk.Seek = l.seekPrefix
	}
	addEntry := page.addEntry
	if l.request.GetAllowsMoves() { // the scan of a change feed delivers files one by one
		addEntry = page.addRoot
	}
	scannedCount, sizeLimit, startTime := 0, l.request.GetExtentsSizeLimit(), time.Now()
	for entry, err := range page.view.ScanDescendants(l.root, walk) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		scannedCount++
		isOverdue := scannedCount > maxScannedEntries || time.Since(startTime) > maxScanDuration
		if scannedCount > 1 && (len(response.GetFiles()) >= limit || page.isFull() || isOverdue) {
			response.NextStartAfter, response.NextSortKey = []byte(l.after), []byte(entry.SortKey())
			break
		}
		l.after = entry.SortKey()
		if hasChanged, err := l.hasChanged(page, entry); err != nil {
			return err
		} else if !hasChanged || !l.isSelected(entry) {
			continue
		}
		file, err := addEntry(entry, l.request.GetIncludeExtents() && (sizeLimit == 0 || entry.Size <= sizeLimit))
		if err != nil {
			return err
		}
		response.Files = append(response.Files, file)
	}
	return nil
}

func (l *listing) getRelativePath(entry catalog.Entry) string {
	return entry.Path[len(l.root.SortKey()):]
}

// appliesFilter is false if a match could take long. The entry is then listed, and the client's own filter decides.
func (l *listing) appliesFilter(entry catalog.Entry) bool {
	return l.filter != nil && l.filter.CanMatchQuickly(l.getRelativePath(entry))
}

func (l *listing) isHidden(entry catalog.Entry) bool {
	return entry.IsStagingDirectory() && !l.request.GetIncludeStaged() || l.request.GetInPlace() && exnode.HasKeptName(entry.Name) && (entry.IsKeptVersion || !exnode.HasNumberedName(entry.Name))
}

func (l *listing) isSelected(entry catalog.Entry) bool {
	if l.isHidden(entry) {
		return false
	} else if !l.appliesFilter(entry) {
		return true
	}
	name := l.getRelativePath(entry)
	return l.filter.IsSelected(name, entry.IsDirectory()) || entry.IsDirectory() && l.filter.MayContainSelected(name)
}

func (l *listing) shouldDescend(page *page, response *pb.ListResponse, directory catalog.Entry) (bool, error) {
	switch {
	case directory.Path == l.root.Path:
	case l.isHidden(directory):
		return false, nil
	case !l.request.GetRecursive() || l.appliesFilter(directory) && !l.filter.MayContainSelected(l.getRelativePath(directory)):
		return false, nil
	case page.access.MayRead(directory):
	case l.wasEntered(directory):
		file, err := page.addEntry(directory, false)
		response.Files = append(response.Files, file)
		return false, err
	default:
		return false, nil
	}
	return l.hasChanged(page, directory)
}

// wasEntered reports whether an earlier request of the listing may have shown a directory as readable, and ended inside it.
func (l *listing) wasEntered(directory catalog.Entry) bool {
	rest, isInside := strings.CutPrefix(string(l.request.GetStartAfter()), directory.SortKey())
	continued := catalog.Revision(l.request.GetContinuesRevision())
	return isInside && (rest != "" || (continued != 0 || l.request.GetInPlace()) && directory.Revision > continued)
}

// hasChanged reports whether an entry, or anything below it, has changed after the request's changed_after.
func (l *listing) hasChanged(page *page, entry catalog.Entry) (bool, error) {
	after := catalog.Revision(l.request.GetChangedAfter())
	if hasChanged := after == 0 || entry.Revision > after; hasChanged || !entry.IsDirectory() {
		return hasChanged, nil
	}
	tree, err := page.view.GetTree(entry)
	return tree.Version > after, err
}

// seekPrefix is [catalog.Walk.Seek] for the literal prefixes of the includes.
func (l *listing) seekPrefix(sortKey string) (string, bool) {
	relativeKey := strings.TrimPrefix(sortKey, l.root.SortKey())
	for _, prefix := range l.prefixes {
		if strings.HasPrefix(relativeKey, prefix) {
			return sortKey, true
		}
		if prefix > relativeKey {
			return l.root.SortKey() + prefix, true
		}
	}
	return "", false
}

// addUnfinishedAncestor reports a directory that has a mark of its own, if an earlier request of the listing has ended inside it.
func (l *listing) addUnfinishedAncestor(page *page, response *pb.ListResponse, directory catalog.Entry) error {
	if l.request.GetContinuesRevision() == 0 || !strings.HasPrefix(string(l.request.GetStartAfter()), directory.SortKey()) ||
		page.isFull() && len(response.GetUnfinishedAncestors()) > 0 {
		return nil
	}
	tree, err := page.describeTree(directory, page.access.MayRead(directory))
	if err != nil || !slices.ContainsFunc(tree.GetUnfinished(), (*pb.UnfinishedMark).GetIsDirect) {
		return err
	}
	file, err := page.addEntry(directory, false)
	response.UnfinishedAncestors = append(response.UnfinishedAncestors, file)
	return err
}
