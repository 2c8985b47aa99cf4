package catalog

import (
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// permission is a set of the three bits that a mode has for each class of users.
type permission uint32

const (
	permitRead   permission = 4
	permitWrite  permission = 2
	permitSearch permission = 1
)

const (
	stickyBit = 0o1000
	modeMask  = stickyBit | 0o777
	// sharedDirectoryMode is that of the root and of parents that are created implicitly.
	sharedDirectoryMode = stickyBit | 0o777
	// privateDirectoryMode is that of a directory whose upload has yet to send its mode.
	privateDirectoryMode = 0o700
)

// Access is the namespace as one caller may use it. It checks owner, group and mode along each
// path, as POSIX does, with these exceptions. An entry's owner has every right to it, so that a
// read-only tree can be saved, saved again and removed. But the owner of a sticky directory may merely be the
// first who saved there. So only an entry's own owner may remove it from one, and checkNotShared applies.
//
// An Access is not safe for concurrent use.
type Access struct {
	reader  *reader
	user    string
	isAdmin bool

	groups    []string
	hasGroups bool  // groups has been read
	groupsErr error // of that read, which the next refusal reports instead

	directories map[string]Entry // by path; those that a lookup has passed through
	// lastDirectory caches the last directory's path, since consecutive contents often share it.
	lastDirectory Entry
}

// NewAccess returns the access of a caller. A nil caller is the manager itself, which has every right.
func (r *reader) NewAccess(caller *pb.Caller) *Access {
	return &Access{reader: r, user: caller.GetName(), isAdmin: caller == nil || caller.GetAdmin(), directories: map[string]Entry{}}
}

// IsOwner reports whether the caller is the given user or an admin.
func (a *Access) IsOwner(owner string) bool { return a.isAdmin || a.user == owner }

func (a *Access) isMember(group string) bool {
	if !a.hasGroups {
		principal, _, err := a.reader.GetPrincipal(a.user)
		a.groups, a.groupsErr, a.hasGroups = principal.GetGroups(), err, true
	}
	return slices.Contains(a.groups, group)
}

func (a *Access) hasPermission(entry Entry, required permission) bool {
	if a.IsOwner(entry.Owner) {
		return true
	}
	granted := permission(entry.Attributes.GetMode())
	if entry.Group != "" && a.isMember(entry.Group) {
		granted >>= 3
	}
	return granted&required == required && a.groupsErr == nil
}

func (a *Access) checkPermission(entry Entry, required permission, action string) error {
	if a.hasPermission(entry, required) {
		return nil
	}
	return a.refuse(entry, action)
}

func (a *Access) refuse(entry Entry, action string) error {
	if a.groupsErr != nil {
		return a.groupsErr
	}
	owner := entry.Owner
	if entry.Group != "" {
		owner += ":" + entry.Group
	}
	return reject(connect.CodePermissionDenied, "%s may not %s %q, which belongs to %s and has mode %04o", a.user, action, entry.Path, owner, entry.Attributes.GetMode())
}

// MayRead reports whether the caller may read a file's bytes, or list a directory with its entries' attributes.
func (a *Access) MayRead(entry Entry) bool {
	if entry.IsDirectory() {
		return a.hasPermission(entry, permitRead|permitSearch)
	}
	return !entry.IsFile() || a.hasPermission(entry, permitRead)
}

// CheckRead is MayRead with CodePermissionDenied for a refusal.
func (a *Access) CheckRead(entry Entry) error {
	if a.MayRead(entry) {
		return nil
	}
	return a.refuse(entry, "read")
}

// MayWrite reports whether the caller may replace a regular file and change its policy, or add to a directory.
func (a *Access) MayWrite(entry Entry) bool {
	if entry.IsDirectory() {
		return a.hasPermission(entry, permitWrite|permitSearch)
	}
	return a.hasPermission(entry, permitWrite)
}

// CheckWrite is MayWrite with CodePermissionDenied for a refusal.
func (a *Access) CheckWrite(entry Entry) error {
	if a.MayWrite(entry) {
		return nil
	}
	return a.refuse(entry, "write to")
}

// checkOwner rejects an action that is reserved to the entry's owner.
func (a *Access) checkOwner(entry Entry, action string) error {
	if a.IsOwner(entry.Owner) {
		return nil
	}
	return a.refuse(entry, action)
}

// checkNotShared reserves an action on an entry to admins if that is a directory with the mode of an implicit
// parent and holds entries of other users than its owner. They rely on its path and mode as on those of /tmp.
func (a *Access) checkNotShared(entry Entry, action string) error {
	if a.isAdmin || !entry.IsDirectory() || entry.Attributes.GetMode() != sharedDirectoryMode {
		return nil
	}
	directory, err := a.reader.getDirectory(entry.Directory)
	if err != nil || !directory.summary.hasOtherOwner(entry.Owner) {
		return err
	}
	return reject(connect.CodePermissionDenied, "%s may not %s %q: it has mode %04o and is shared with other users, so only an admin can", a.user, action, entry.Path, sharedDirectoryMode)
}

// checkUnlink rejects taking child out of parent.
func (a *Access) checkUnlink(parent, child Entry) error {
	if !a.MayWrite(parent) {
		return a.refuse(parent, fmt.Sprintf("remove %q from", child.Path))
	}
	if parent.Attributes.GetMode()&stickyBit != 0 {
		return a.checkOwner(child, "remove, from a sticky directory,")
	}
	return nil
}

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
	if err := a.checkPermission(parent, permitSearch, "search"); err != nil {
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

// CheckReadPending rejects a caller who could not list and read the file if it were saved now.
// Its commit may keep the mode of the file that it replaces, so the caller must be allowed to read that too.
func (a *Access) CheckReadPending(content Content) error {
	if a.IsOwner(content.Owner) {
		return nil
	}
	parent, err := a.getParent(Entry{Path: content.Path})
	var replaced Entry
	if err == nil {
		replaced, _, err = a.GetEntry(content.Path)
	}
	if err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	entry := Entry{Owner: content.Owner, Group: parent.Group, Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: content.pendingMode}}
	if err != nil || !a.MayRead(parent) || !a.MayRead(entry) || !a.MayRead(replaced) {
		return reject(connect.CodePermissionDenied, "%s may not read content %d, which %s is saving", a.user, content.ID, content.Owner)
	}
	return nil
}
