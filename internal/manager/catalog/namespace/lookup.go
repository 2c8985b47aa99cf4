package namespace

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file finds the entry behind a path, a content or a pending file, about which [Access.Permits] then decides.

// FindDeepestEntry returns the entry at a canonical path, or else that of its
// longest existing prefix. It fails at a directory that the caller may not search.
func (a *Access) FindDeepestEntry(path string, expectsDirectory bool) (Entry, error) {
	if path == core.RootPath {
		return NewRootEntry(core.RootDirectory), nil
	}
	if directory, isCached := a.Directories[path]; isCached {
		return directory, nil
	}
	parentPath, name := core.SplitPath(path)
	parent, err := a.FindDeepestEntry(parentPath, true)
	if err != nil || parent.Path != parentPath || !parent.IsDirectory() {
		return parent, err
	}
	if err := a.Check(RightSearch, parent); err != nil {
		return Entry{}, err
	}
	child, found, err := a.Reader.GetChild(parent, name, expectsDirectory)
	if !found {
		return parent, err
	}
	if child.IsDirectory() {
		a.Directories[path] = child
	}
	return child, nil
}

// GetEntry returns the entry at a canonical path. The root always exists. It
// fails with CodePermissionDenied if the caller may not search one of the ancestors.
func (a *Access) GetEntry(path string) (Entry, bool, error) {
	entry, err := a.FindDeepestEntry(path, false)
	if err != nil || entry.Path != path {
		return Entry{}, false, err
	}
	return entry, true, nil
}

// RequireEntry is GetEntry for a path from a request. It also fails with
// CodeInvalidArgument if the path is not canonical, and with CodeNotFound.
func (a *Access) RequireEntry(path string) (Entry, error) {
	if err := core.ValidatePath(path); err != nil {
		return Entry{}, err
	}
	entry, found, err := a.GetEntry(path)
	if err == nil && !found {
		err = core.Reject(connect.CodeNotFound, "%q does not exist", path)
	}
	return entry, err
}

// GetParent returns the directory of an entry that was looked up by its path.
func (a *Access) GetParent(entry Entry) (Entry, error) {
	parentPath, _ := core.SplitPath(entry.Path)
	return a.FindDeepestEntry(parentPath, true)
}

// RequireFile returns the saved or pending file that has a content, if the caller may read it.
// It fails with CodeNotFound once the file has been replaced or removed.
func (a *Access) RequireFile(id exnode.ContentID) (File, error) {
	content, err := a.Reader.RequireContent(id)
	if err != nil {
		return File{}, err
	}
	if content.IsPending() {
		return File{Content: content}, a.CheckReadPending(content)
	}
	entry, err := a.RequireEntryOf(content)
	if err != nil {
		return File{}, err
	}
	return NewFile(entry, content), a.CheckRead(entry)
}

// RequireEntryOf returns the entry of a saved content.
func (a *Access) RequireEntryOf(content replication.Content) (Entry, error) {
	if cached := a.lastDirectory; cached.Directory == content.Directory && a.Directories[cached.Path].Directory == cached.Directory {
		return a.RequireEntry(core.JoinPath(cached.Path, content.Name))
	}
	path, isLive, err := a.Reader.GetContentPath(content)
	if err != nil {
		return Entry{}, err
	}
	if !isLive {
		return Entry{}, replication.NewRemovedContentError(content.ID)
	}
	entry, err := a.RequireEntry(path)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		// The caller knows only the ID, and the usual message would reveal a path.
		err = core.Reject(connect.CodePermissionDenied, "%s may not search a directory above content %d", a.User, content.ID)
	}
	if err == nil {
		a.lastDirectory, err = a.GetParent(entry)
	}
	return entry, err
}

// updateDirectory makes a directory's new attributes apply to later lookups, and to the entries that were found below it.
func (a *Access) updateDirectory(updated Entry) {
	if a.Directories[updated.Path].Self != updated.Self {
		clear(a.Directories) // updated came from a scan, so cached descendants point to another copy
	}
	*updated.Self, a.Directories[updated.Path], a.lastSearchable = updated, updated, nil
}

// CheckReadPending rejects a caller who could not list and read the file if it were saved now.
// Its commit is limited by the file that it replaces and by the directories that have left its path, so they count too.
func (a *Access) CheckReadPending(content replication.Content) error {
	if a.IsOwner(content.Owner) {
		return nil
	}
	upload, _, err := a.Reader.GetUpload(content.Upload)
	if err != nil {
		return err
	}
	parentPath, name := core.SplitPath(content.Path)
	parent, _, err := a.GetEntry(parentPath)
	var replaced Entry
	staged, isStaged := a.Reader.ParseStagedPath(content.Path)
	if isStaged && staged.FinalPath == staged.OutputPath { // its staging directory may not exist yet
		parentPath, _ = core.SplitPath(staged.OutputPath)
		parent, _, err = a.GetEntry(parentPath)
	}
	if err == nil {
		replaced, _, err = a.GetEntry(cmp.Or(staged.FinalPath, content.Path))
	}
	if err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	entry := Entry{Name: name, Owner: content.Owner, Group: parent.Group, Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: content.PendingMode}}
	if replaced.IsFile() {
		entry.Group = replaced.Group
	}
	if !parent.IsDirectory() || !a.MayRead(parent) || !a.MayRead(entry.PlaceBelow(parent)) || !a.MayRead(replaced) || !a.MaySearchFormerAncestors(upload) {
		return core.Reject(connect.CodePermissionDenied, "%s may not read content %d, which %s is saving", a.User, content.ID, content.Owner)
	}
	return nil
}

// MaySeePath reports whether a report may show a canonical path, which need not exist, to a caller who has
// supplied knownPath. The caller must be allowed to list each directory that holds a name which is not in knownPath.
func (a *Access) MaySeePath(path, knownPath string) (bool, error) {
	for ; !exnode.IsWithin(knownPath, path); path, _ = core.SplitPath(path) {
		if parent, err := a.GetParent(Entry{Path: path}); err != nil || parent.IsDirectory() && !a.MayRead(parent) {
			return false, core.IgnoreRefusal(err)
		}
	}
	_, _, err := a.GetEntry(path)
	return err == nil, core.IgnoreRefusal(err)
}

// EncodeAncestors describes a directory and those above it.
func EncodeAncestors(directory *Entry) (ancestors []*pb.Ancestor) {
	if directory.Above == nil {
		return nil
	}
	return append(EncodeAncestors(directory.Above), &pb.Ancestor{Owner: directory.Owner, Group: directory.Group, Mode: directory.Attributes.GetMode()})
}

// DecodeAncestors returns the innermost of the directories that EncodeAncestors found above path.
func DecodeAncestors(path string, ancestors []*pb.Ancestor) *Entry {
	directory, end := NewRootEntry(core.RootDirectory).Self, 0
	for _, ancestor := range ancestors {
		end += 1 + strings.IndexByte(path[end+1:], '/')
		directory = Entry{
			Path: path[:end], Owner: ancestor.GetOwner(), Group: ancestor.GetGroup(), Attributes: NewDirectoryAttributes(ancestor.GetMode()), Directory: core.DirectoryID(ancestor.GetDirectoryId()),
		}.WithParent(directory).Self
	}
	return directory
}

// CheckRequiredDirectory is RequireDirectory for a condition of a request, which is absent if path is empty.
func (t *Transaction) CheckRequiredDirectory(path string) (err error) {
	if path != "" {
		_, err = t.RequireDirectory(path)
	}
	return err
}

// RequireDirectory is [Access.RequireEntry] for the caller, with CodeNotFound for any other type of entry.
func (t *Transaction) RequireDirectory(path string) (Entry, error) {
	entry, err := t.Access.RequireEntry(path)
	if err == nil && !entry.IsDirectory() {
		err = core.Reject(connect.CodeNotFound, "%q is not a directory", path)
	}
	return entry, err
}

// CheckUnchangedSince fails with CodeAborted if existing, which is nil at an unused path, does not have at most version.
func (r *Reader) CheckUnchangedSince(path string, existing *Entry, version exnode.Version) error {
	if existing == nil {
		if version != 0 {
			return core.Reject(connect.CodeAborted, "%q does not exist, expected version %d", path, version)
		}
		return nil
	}
	changed := existing.Revision
	if existing.IsFile() {
		content, err := r.RequireContent(existing.Content)
		if err != nil {
			return err
		}
		changed = NewFile(*existing, content).PolicyVersion
	}
	return r.CheckVersionCondition(path, changed, version)
}
