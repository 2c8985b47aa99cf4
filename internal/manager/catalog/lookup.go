package catalog

import (
	"cmp"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file finds the entry behind a path, a content or a pending file, about which [Access.Permits] then decides.

// findDeepestEntry returns the entry at a canonical path, or else that of its
// longest existing prefix. It fails at a directory that the caller may not search.
func (a *Access) findDeepestEntry(path string, expectsDirectory bool) (Entry, error) {
	if path == rootPath {
		return newRootEntry(rootDirectory), nil
	}
	if directory, isCached := a.directories[path]; isCached {
		return directory, nil
	}
	parentPath, name := splitPath(path)
	parent, err := a.findDeepestEntry(parentPath, true)
	if err != nil || parent.Path != parentPath || !parent.IsDirectory() {
		return parent, err
	}
	if err := a.Check(RightSearch, parent); err != nil {
		return Entry{}, err
	}
	child, found, err := a.reader.getChild(parent, name, expectsDirectory)
	if !found {
		return parent, err
	}
	if child.IsDirectory() {
		a.directories[path] = child
	}
	return child, nil
}

// GetEntry returns the entry at a canonical path. The root always exists. It
// fails with CodePermissionDenied if the caller may not search one of the ancestors.
func (a *Access) GetEntry(path string) (Entry, bool, error) {
	entry, err := a.findDeepestEntry(path, false)
	if err != nil || entry.Path != path {
		return Entry{}, false, err
	}
	return entry, true, nil
}

// RequireEntry is GetEntry for a path from a request. It also fails with
// CodeInvalidArgument if the path is not canonical, and with CodeNotFound.
func (a *Access) RequireEntry(path string) (Entry, error) {
	if err := ValidatePath(path); err != nil {
		return Entry{}, err
	}
	entry, found, err := a.GetEntry(path)
	if err == nil && !found {
		err = reject(connect.CodeNotFound, "%q does not exist", path)
	}
	return entry, err
}

// getParent returns the directory of an entry that was looked up by its path.
func (a *Access) getParent(entry Entry) (Entry, error) {
	parentPath, _ := splitPath(entry.Path)
	return a.findDeepestEntry(parentPath, true)
}

// RequireFile returns the saved or pending file that has a content, if the caller may read it.
// It fails with CodeNotFound once the file has been replaced or removed.
func (a *Access) RequireFile(id exnode.ContentID) (File, error) {
	content, err := a.reader.RequireContent(id)
	if err != nil {
		return File{}, err
	}
	if content.IsPending() {
		return File{Content: content}, a.CheckReadPending(content)
	}
	entry, err := a.requireEntryOf(content)
	if err != nil {
		return File{}, err
	}
	return NewFile(entry, content), a.CheckRead(entry)
}

// requireEntryOf returns the entry of a saved content.
func (a *Access) requireEntryOf(content Content) (Entry, error) {
	if cached := a.lastDirectory; cached.Directory == content.directory && a.directories[cached.Path].Directory == cached.Directory {
		return a.RequireEntry(joinPath(cached.Path, content.name))
	}
	path, isLive, err := a.reader.GetContentPath(content)
	if err != nil {
		return Entry{}, err
	}
	if !isLive {
		return Entry{}, newRemovedContentError(content.ID)
	}
	entry, err := a.RequireEntry(path)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		// The caller knows only the ID, and the usual message would reveal a path.
		err = reject(connect.CodePermissionDenied, "%s may not search a directory above content %d", a.user, content.ID)
	}
	if err == nil {
		a.lastDirectory, err = a.getParent(entry)
	}
	return entry, err
}

// updateDirectory makes a directory's new attributes apply to later lookups, and to the entries that were found below it.
func (a *Access) updateDirectory(updated Entry) {
	if a.directories[updated.Path].self != updated.self {
		clear(a.directories) // updated came from a scan, so cached descendants point to another copy
	}
	*updated.self, a.directories[updated.Path], a.lastSearchable = updated, updated, nil
}

// CheckReadPending rejects a caller who could not list and read the file if it were saved now.
// Its commit is limited by the file that it replaces and by the directories that have left its path, so they count too.
func (a *Access) CheckReadPending(content Content) error {
	if a.IsOwner(content.Owner) {
		return nil
	}
	upload, _, err := a.reader.GetUpload(content.Upload)
	if err != nil {
		return err
	}
	parentPath, name := splitPath(content.Path)
	parent, _, err := a.GetEntry(parentPath)
	var replaced Entry
	staged, isStaged := a.reader.parseStagedPath(content.Path)
	if isStaged && staged.FinalPath == staged.OutputPath { // its staging directory may not exist yet
		parentPath, _ = splitPath(staged.OutputPath)
		parent, _, err = a.GetEntry(parentPath)
	}
	if err == nil {
		replaced, _, err = a.GetEntry(cmp.Or(staged.FinalPath, content.Path))
	}
	if err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	entry := Entry{name: name, Owner: content.Owner, Group: parent.Group, Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: content.pendingMode}}
	if replaced.IsFile() {
		entry.Group = replaced.Group
	}
	if !parent.IsDirectory() || !a.MayRead(parent) || !a.MayRead(entry.placeBelow(parent)) || !a.MayRead(replaced) || !a.maySearchFormerAncestors(upload) {
		return reject(connect.CodePermissionDenied, "%s may not read content %d, which %s is saving", a.user, content.ID, content.Owner)
	}
	return nil
}

// MaySeePath reports whether a report may show a canonical path, which need not exist, to a caller who has
// supplied knownPath. The caller must be allowed to list each directory that holds a name which is not in knownPath.
func (a *Access) MaySeePath(path, knownPath string) (bool, error) {
	for ; !exnode.IsWithin(knownPath, path); path, _ = splitPath(path) {
		if parent, err := a.getParent(Entry{Path: path}); err != nil || parent.IsDirectory() && !a.MayRead(parent) {
			return false, ignoreRefusal(err)
		}
	}
	_, _, err := a.GetEntry(path)
	return err == nil, ignoreRefusal(err)
}

func ignoreRefusal(err error) error {
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil
	}
	return err
}

// DescribeContent returns the path of a content's file for a report, or else a description in parentheses.
func (a *Access) DescribeContent(content Content) (string, error) {
	path, isLive, err := a.reader.GetContentPath(content)
	if err != nil {
		return "", err
	}
	if !isLive {
		item, found, err := a.reader.findTrashItemOf(content)
		if found {
			found, err = a.MayRestore(item)
		}
		if found {
			return fmt.Sprintf("(%s, in the trash)", item.Entry.Path), err
		}
		return fmt.Sprintf("(content %d in the trash)", content.ID), err
	}
	knownPath := rootPath
	if a.IsOwner(content.Owner) {
		knownPath = path
	}
	if isVisible, err := a.MaySeePath(path, knownPath); !isVisible {
		return fmt.Sprintf("(a file of %s in a private directory)", content.Owner), err
	}
	return path, nil
}

// encodeAncestors describes a directory and those above it.
func encodeAncestors(directory *Entry) (ancestors []*pb.Ancestor) {
	if directory.above == nil {
		return nil
	}
	return append(encodeAncestors(directory.above), &pb.Ancestor{Owner: directory.Owner, Group: directory.Group, Mode: directory.Attributes.GetMode()})
}

// decodeAncestors returns the innermost of the directories that encodeAncestors found above path.
func decodeAncestors(path string, ancestors []*pb.Ancestor) *Entry {
	directory, end := newRootEntry(rootDirectory).self, 0
	for _, ancestor := range ancestors {
		end += 1 + strings.IndexByte(path[end+1:], '/')
		directory = Entry{
			Path: path[:end], Owner: ancestor.GetOwner(), Group: ancestor.GetGroup(), Attributes: newDirectoryAttributes(ancestor.GetMode()), Directory: DirectoryID(ancestor.GetDirectoryId()),
		}.withParent(directory).self
	}
	return directory
}
