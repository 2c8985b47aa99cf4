package fileservice

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxChangeWait = time.Minute

// ListChanges waits for changes in a tree and describes them as they are now.
func (s *Service) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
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
	if after != 0 {
		after = s.waitForChange(ctx, root, after, min(time.Duration(request.GetWaitNanos()), maxChangeWait))
	}

	if view, err = s.Catalog.OpenStaleView(ctx); err != nil {
		return nil, err
	}
	page := &page{view: view, resolver: s.Resolver}
	defer page.view.Close()
	changes, known := page.view.ListChanges(after)
	response := &pb.ListChangesResponse{Revision: uint64(page.view.Revision()), ResyncRequired: after == 0 || !known}
	if err = countUploads(response, page.view, root); err != nil || response.ResyncRequired {
		return response, err
	}
	feed := changeFeed{page: page, response: response, savedPaths: map[string]bool{}, pendingFiles: map[exnode.ContentID]*pb.File{}}
	if err := feed.addChanges(changes, root); err != nil {
		return nil, err
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

// waitForChange waits for a change in a tree after a revision, or for the caller's
// revocation. It returns a revision, no earlier than after, up to which there was none.
func (s *Service) waitForChange(ctx context.Context, root string, after catalog.Revision, timeout time.Duration) catalog.Revision {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		view, err := s.Catalog.OpenStaleView(ctx)
		if err != nil {
			return after
		}
		changes, known := view.ListChanges(after)
		revision, superseded := view.Revision(), view.Superseded()
		view.Close()
		if !known || slices.ContainsFunc(changes, func(change catalog.Change) bool { return affectsTree(change, root) }) {
			return after
		}
		after = revision
		select {
		case <-superseded:
		case <-ctx.Done():
			return after
		case <-s.Stopping:
			return after
		}
	}
}

func affectsTree(change catalog.Change, root string) bool {
	if change.Kind == catalog.UploadChanged {
		return areNested(change.Path, root)
	}
	return exnode.IsWithin(change.Path, root)
}

// countUploads counts the uploads that may still add to a tree.
func countUploads(response *pb.ListChangesResponse, view *catalog.View, root string) error {
	for upload, err := range view.ScanUploads() {
		switch {
		case err != nil:
			return err
		case !areNested(upload.Root, root), upload.Interrupted && upload.Superseded:
		case upload.Interrupted:
			response.InterruptedUploads++
		default:
			response.ActiveUploads++
			response.WriterSites = append(response.WriterSites, string(upload.WriterSite))
		}
	}
	return nil
}

// changeFeed builds a ListChanges response, in which each file appears once.
type changeFeed struct {
	*page
	response     *pb.ListChangesResponse
	savedPaths   map[string]bool
	pendingFiles map[exnode.ContentID]*pb.File // nil for a content that is no longer pending
}

func (f *changeFeed) addChanges(changes []catalog.Change, root string) (err error) {
	for index, change := range changes {
		if f.isFull() && change.Revision > changes[index-1].Revision {
			// The uploads at this earlier revision are not known. Reporting one keeps the follower reading.
			f.response.Revision, f.response.ActiveUploads = uint64(changes[index-1].Revision), max(1, f.response.ActiveUploads)
			return nil
		}
		switch {
		case !affectsTree(change, root):
		case change.Kind == catalog.EntryWritten:
			err = f.addSavedEntry(change.Path)
		case change.Kind == catalog.ExtentRegistered:
			err = f.addPendingExtent(change.Extent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *changeFeed) addSavedEntry(path string) error {
	if f.savedPaths[path] {
		return nil
	}
	f.savedPaths[path] = true
	entry, found, err := f.view.GetEntry(path)
	if !found {
		return err
	}
	// A revision cannot be split, and one move can bring a thousand large files.
	file, err := f.addEntry(entry, len(f.extents) < 2*maxPageExtents)
	f.response.Files = append(f.response.Files, file)
	return err
}

func (f *changeFeed) addPendingExtent(id catalog.ExtentID) error {
	file, seen := f.pendingFiles[id.Content]
	if !seen {
		content, _, err := f.view.GetContent(id.Content)
		if err != nil {
			return err
		}
		if content.IsPending() {
			file = f.addContent(content)
			f.response.Files = append(f.response.Files, file)
		}
		f.pendingFiles[id.Content] = file
	}
	if file == nil {
		return nil
	}
	extent, found, err := f.view.GetExtent(id)
	if found {
		f.addExtents(&file.Extents, extent)
	}
	return err
}
