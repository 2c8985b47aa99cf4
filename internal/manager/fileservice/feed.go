package fileservice

import (
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// changeFeed builds a ListChanges response, in which each file appears once.
type changeFeed struct {
	*page
	root               string
	response           *pb.ListChangesResponse
	reportsAllRemovals bool

	savedPaths   map[string]bool
	pendingFiles map[exnode.ContentID]*pb.File // nil for a content that is no longer pending
}

// countUploads counts the uploads that may still add to the tree, and those that have left it unfinished.
func (f *changeFeed) countUploads() error {
	marks, err := f.access.ListMarksAt(f.root)
	if err != nil {
		return err
	}
	_, exists, err := f.access.GetEntry(f.root)
	if err != nil {
		return err
	}
	for upload, err := range f.view.ScanUploads() {
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(marks, func(mark catalog.Mark) bool { return mark.Upload == upload.ID }) {
			mayAdd, err := f.mayAddWithoutMark(upload, exists)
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
func (f *changeFeed) mayAddWithoutMark(upload catalog.Upload, rootExists bool) (bool, error) {
	switch isBelowRoot := exnode.IsWithin(upload.Root, f.root); {
	case !upload.Interrupted:
		return isBelowRoot || !rootExists && upload.Kind == pb.UploadKind_UPLOAD_KIND_TREE && exnode.IsWithin(f.root, upload.Root), nil
	case isBelowRoot && upload.Kind != pb.UploadKind_UPLOAD_KIND_UNSPECIFIED:
		_, isSaved, err := f.view.GetEntry(upload.Root)
		return !isSaved, err
	default:
		return false, nil
	}
}

// addUnknownRemovals reports the root as removed if anything may have been taken from it after a revision.
func (f *changeFeed) addUnknownRemovals(after catalog.Revision) error {
	entry, found, err := f.access.GetEntry(f.root)
	var tree catalog.Tree
	if found && entry.IsDirectory() {
		tree, err = f.view.GetTree(entry)
	}
	if tree.LastRemoval > after {
		f.response.RemovedPaths = append(f.response.RemovedPaths, []byte(f.root))
	}
	return err
}

func (f *changeFeed) addChanges(changes []catalog.Change) (err error) {
	f.addRemovals(changes)
	for index, change := range changes {
		if f.isFull() && change.Revision > changes[index-1].Revision {
			// The uploads at this earlier revision are not known. Reporting one keeps the follower reading.
			f.response.Revision, f.response.ActiveUploads = uint64(changes[index-1].Revision), max(1, f.response.ActiveUploads)
			return nil
		}
		switch {
		case f.response.GetResyncRequired():
			return nil
		case !affectsTree(change, f.root):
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

// addRemovals reports the removals that may have cost the follower something: those of
// unfinished trees, and of entries that it has not been told of. It also decides on a resync.
func (f *changeFeed) addRemovals(changes []catalog.Change) {
	unreported := map[string]bool{} // the written paths, and their ancestors
	var exposed []string
	for _, change := range changes {
		if !affectsTree(change, f.root) {
			continue
		}
		changed := change.Path
		if !exnode.IsWithin(changed, f.root) {
			changed = f.root
		}
		switch change.Kind {
		case catalog.EntryWritten:
			for ; !unreported[changed]; changed = path.Dir(changed) {
				unreported[changed] = true
			}
		case catalog.TreeExposed:
			f.response.ResyncRequired, exposed = true, append(exposed, changed)
		case catalog.EntryRemoved:
			isRename := change.Destination != "" && exnode.IsWithin(change.Destination, f.root)
			isUnreported := unreported[changed] || slices.ContainsFunc(exposed, func(tree string) bool { return areNested(tree, changed) })
			if change.WasUnfinished || !isRename && (isUnreported || f.reportsAllRemovals) {
				f.addRemovedPath(changed)
			}
		}
	}
}

// addRemovedPath names only the root if the caller may not list the path's directory.
func (f *changeFeed) addRemovedPath(removed string) {
	if parent, found, _ := f.access.GetEntry(path.Dir(removed)); !found || !f.access.MayRead(parent) {
		removed = f.root
	}
	if len(f.response.GetRemovedPaths()) < maxPageFiles {
		f.response.RemovedPaths = append(f.response.RemovedPaths, []byte(removed))
	}
}

// addSavedEntry skips an entry that is gone, or in a directory that the caller may not list.
func (f *changeFeed) addSavedEntry(savedPath string) error {
	if f.savedPaths[savedPath] {
		return nil
	}
	f.savedPaths[savedPath] = true
	entry, found, err := f.access.GetEntry(savedPath)
	for ancestor := savedPath; found && ancestor != f.root; {
		var directory catalog.Entry
		ancestor = path.Dir(ancestor)
		directory, found, err = f.access.GetEntry(ancestor)
		found = found && f.access.MayRead(directory)
	}
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil
	}
	if !found {
		return err
	}
	// A revision cannot be split, and one merge can bring a thousand large files.
	file, err := f.addEntry(entry, len(f.extents) < 2*maxPageExtents)
	f.response.Files = append(f.response.Files, file)
	return err
}

func (f *changeFeed) addPendingExtent(id catalog.ExtentID) error {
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
	if found {
		f.addExtents(&file.Extents, extent)
	}
	return err
}
