package fileservice

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxChangeWait = time.Minute

// PollChanges waits for changes in a tree and describes them as they are now.
func (s *Service) PollChanges(ctx context.Context, request *pb.PollChangesRequest) (*pb.PollChangesResponse, error) {
	root, after := string(request.GetPath()), catalog.Revision(request.GetAfterRevision())
	if err := catalog.ValidatePath(root); err != nil {
		return nil, err
	}
	// Local views only move forward, so one read barrier at the start makes the
	// response linearizable, and none delays it once a change has arrived.
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	view.Close()
	isRelevant := func(change catalog.Change) bool {
		tree, isStaged := locateStagedChange(change, root)
		return tree != "" && request.GetIncludeStaged() || !isStaged && affectsTree(change, root)
	}
	view, err = s.waitForView(ctx, request.GetWaitNanos(), func(view *catalog.View) bool {
		changes, isKnown := view.ListChanges(after)
		if after == 0 || !isKnown || slices.ContainsFunc(changes, isRelevant) {
			return true
		}
		after = view.Revision()
		return false
	})
	if err != nil {
		return nil, err
	}
	page := s.newPage(ctx, view)
	defer page.view.Close()
	response := &pb.PollChangesResponse{Revision: uint64(view.Revision())}
	if age := time.Duration(request.GetAgeNanos()); age > 0 {
		revision, isExact := view.FindPastRevision(age)
		response.PastRevision, response.IsPastRevisionExact = uint64(revision), isExact
	}
	feed := newChangeFeed(page, root, response)
	feed.includesStaged = request.GetIncludeStaged()
	if err = feed.countUploads(); err == nil {
		err = feed.addChangesAfter(after)
	}
	if err != nil {
		return nil, err
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

// waitForView returns this manager's first view for which isReady holds, or else the one
// at the end of the wait. It fails once the caller is revoked. The caller must close the view.
func (s *Service) waitForView(ctx context.Context, waitNanos int64, isReady func(*catalog.View) bool) (*catalog.View, error) {
	for expired := time.After(min(time.Duration(waitNanos), maxChangeWait)); ; {
		view, err := s.Catalog.OpenStaleView(ctx)
		if err != nil || isReady(view) || waitNanos <= 0 {
			return view, err
		}
		view.Close()
		select {
		case <-view.Outdated():
			continue
		case <-expired:
		case <-ctx.Done():
		case <-s.Stopping:
		}
		waitNanos = 0
	}
}

func affectsTree(change catalog.Change, root string) bool {
	if !change.AffectsDescendants() {
		return exnode.IsWithin(change.Path, root)
	}
	return areNested(change.Path, root)
}

// changeFeed builds a PollChanges response, in which each file appears once.
type changeFeed struct {
	*page
	root           string
	names          nameFilter
	response       *pb.PollChangesResponse
	includesStaged bool

	savedPaths   map[string]bool
	pendingFiles map[exnode.ContentID]*pb.File // nil for a content that is no longer pending
	// overflowTree contains all the changes that did not fit in the page. It is empty if there are none.
	overflowTree string
}

func newChangeFeed(page *page, root string, response *pb.PollChangesResponse) *changeFeed {
	return &changeFeed{
		page: page, root: root, names: newNameFilter(page.access, root), response: response,
		savedPaths: map[string]bool{}, pendingFiles: map[exnode.ContentID]*pb.File{},
	}
}

// countUploads counts the uploads that may still add to the tree, and those that have left it unfinished.
func (f *changeFeed) countUploads() error {
	marks, err := f.access.ListMarksAt(f.root)
	if err != nil {
		return err
	}
	root, exists, err := f.access.GetEntry(f.root)
	if err != nil {
		return err
	}
	hasMark := make(map[catalog.UploadID]bool, len(marks))
	for _, mark := range marks {
		hasMark[mark.Upload] = true
	}
	for upload := range f.view.ScanUploads() {
		if !hasMark[upload.ID] {
			mayAdd, err := f.mayAddWithoutMark(upload, exists, root.GetOutputPath() != "")
			if mayAdd && err == nil {
				mayAdd, err = f.view.MayOwnerWriteRoot(upload, f.root)
			}
			if err != nil {
				return err
			}
			if !mayAdd {
				continue
			}
			marks = append(marks, catalog.Mark{Upload: upload.ID, Owner: upload.Owner, State: upload.GetState()})
		}
		if !upload.Interrupted {
			f.response.ActiveUploads++
			f.response.WriterSites = append(f.response.WriterSites, string(upload.WriterSite))
		}
	}
	f.response.InterruptedUploads, f.response.Unfinished = uint32(len(marks))-f.response.GetActiveUploads(), encodeMarks(marks)
	return nil
}

// mayAddWithoutMark reports whether the tree is waiting for an upload that has saved nothing in it so far.
func (f *changeFeed) mayAddWithoutMark(upload catalog.Upload, rootExists, isPublished bool) (bool, error) {
	switch isBelowRoot := exnode.IsWithin(upload.Root, f.root); {
	case !upload.Interrupted && !isBelowRoot && rootExists:
		if isPublished || !exnode.IsWithin(f.root, upload.Root) {
			return false, nil
		}
		return f.view.IsWatch(upload)
	case !upload.Interrupted:
		return isBelowRoot || !rootExists && upload.Kind == pb.UploadKind_UPLOAD_KIND_TREE && exnode.IsWithin(f.root, upload.Root), nil
	case isBelowRoot && upload.Kind != pb.UploadKind_UPLOAD_KIND_UNSPECIFIED:
		_, isSaved, err := f.view.GetEntry(upload.Root)
		return !isSaved, err
	default:
		return false, nil
	}
}

func (f *changeFeed) addChangesAfter(after catalog.Revision) error {
	changes, isKnown := f.view.ListChanges(after)
	if after == 0 || !isKnown {
		f.response.ChangedTrees, f.response.RecheckRequired = [][]byte{[]byte(f.root)}, true
		lastKept, err := f.view.FindLastKeptRevision(after)
		if err != nil {
			return err
		} else if lastKept < after {
			f.response.RestoredRevision = uint64(lastKept)
		}
		return f.addUnknownRemovals(after)
	}
	f.response.Removals = listRemovals(f.access, f.root, changes)
	for _, change := range changes {
		var err error
		if tree, isStaged := locateStagedChange(change, f.root); tree != "" && f.includesStaged {
			err = f.addStagedChange(change, tree)
		} else if !isStaged && affectsTree(change, f.root) {
			err = f.addChange(change)
		}
		if err != nil {
			return err
		}
	}
	if f.overflowTree == "" {
		return nil
	}
	return f.addChangedTree(f.overflowTree)
}

func (f *changeFeed) addChange(change catalog.Change) error {
	visible, _ := f.names.findVisiblePrefix(change.Path)
	switch {
	case change.Kind == catalog.ExtentRegistered && !f.isFull():
		if err := f.addSavedPath(path.Dir(change.Path)); err != nil {
			return err
		}
		return f.addPendingExtent(change)
	case !change.AffectsEntries():
	case change.Kind == catalog.TreeExposed:
		f.response.RecheckRequired = f.response.GetRecheckRequired() || visible == f.root
	case f.isFull():
		if f.overflowTree == "" {
			f.overflowTree = visible
		}
		for f.overflowTree != f.root && !exnode.IsWithin(path.Dir(visible), f.overflowTree) {
			f.overflowTree = path.Dir(f.overflowTree)
		}
	case change.Kind == catalog.TreeArrived:
		return f.addChangedTree(visible)
	default:
		return f.addSavedPath(visible)
	}
	return nil
}

func (f *changeFeed) addChangedTree(tree string) error {
	f.countFile(tree)
	f.response.ChangedTrees = append(f.response.ChangedTrees, []byte(tree))
	return f.addSavedPath(tree)
}

// addSavedPath adds the entries from the root down to entryPath, as far as they exist and are visible.
func (f *changeFeed) addSavedPath(entryPath string) error {
	if entryPath, _ = f.names.findVisiblePrefix(entryPath); f.savedPaths[entryPath] {
		return nil
	}
	f.savedPaths[entryPath] = true
	if err := f.addSavedPath(path.Dir(entryPath)); err != nil {
		return err
	}
	return f.addPresentEntry(entryPath)
}

func (f *changeFeed) addPresentEntry(entryPath string) error {
	f.savedPaths[entryPath] = true
	entry, found, err := f.access.GetEntry(entryPath)
	if !found {
		return err
	}
	file, err := f.addRoot(entry, true)
	f.response.Files = append(f.response.Files, file)
	return err
}

func (f *changeFeed) addPendingExtent(change catalog.Change) error {
	id := change.Extent
	file, seen := f.pendingFiles[id.Content]
	if !seen {
		content, _, err := f.view.GetContent(id.Content)
		isReadable := false
		if err == nil && content.IsPending() {
			isReadable, err = f.mayReadPending(content)
		}
		if err != nil {
			return err
		}
		if isReadable {
			file = f.addContent(content)
			f.response.Files = append(f.response.Files, file)
		}
		f.pendingFiles[id.Content] = file
	}
	if file == nil {
		return nil
	}
	extent, found, err := f.view.GetExtent(id)
	if found && change.Announced == nil {
		f.addExtents(&file.Extents, extent)
	} else if !found && change.Announced != nil && err == nil {
		return f.addAnnouncedExtent(file, change)
	}
	return err
}

// addAnnouncedExtent omits the announcements of an earlier client. One that resumes the upload compares only registered extents
// with its source, so those may be of other bytes, which had a stricter mode than the pending file has now.
func (f *changeFeed) addAnnouncedExtent(file *pb.File, change catalog.Change) error {
	content, _, err := f.view.GetContent(change.Extent.Content)
	if err != nil {
		return err
	}
	upload, found, err := f.view.GetUpload(content.Upload)
	if found && uint64(change.Revision) > upload.Generation {
		f.addExtents(&file.Extents, *change.Announced)
	}
	return err
}
