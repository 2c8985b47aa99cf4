package namespace

import (
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Permission is a set of the three bits that a mode has for each class of users.
type Permission uint32

// The bits of a Permission.
const (
	PermitRead   Permission = 4
	permitWrite  Permission = 2
	PermitSearch Permission = 1
)

// The bits of a mode, and the modes that the catalog chooses.
const (
	StickyBit = 0o1000
	ModeMask  = StickyBit | 0o777
	// SharedDirectoryMode is that of the root and of parents that are created implicitly.
	SharedDirectoryMode = StickyBit | 0o777
	// PrivateDirectoryMode is that of a directory whose upload has yet to send its mode.
	PrivateDirectoryMode = 0o700
)

// Right is something that a user may do with an entry. Its value completes "may not" in a refusal.
type Right string

// The rights. Each implies RightReach.
const (
	// RightReach is to look the entry up and see its attributes.
	RightReach Right = "reach"
	// RightSearch is to reach the children of a directory.
	RightSearch Right = "search"
	// RightRead is to read a file's bytes, or to list a directory.
	RightRead Right = "read"
	// RightWrite is to replace a regular file and change its policy, or to add to a directory.
	RightWrite Right = "write to"
	// RightUnlink is to take the entry out of its directory.
	RightUnlink Right = "remove, from a sticky directory,"
	// RightOwn is to change the entry's group, mode and metadata.
	RightOwn Right = "change the owner, group, mode or metadata of"
)

// Access is the namespace as one caller may use it. It is not safe for concurrent use.
type Access struct {
	Reader  *Reader
	User    string
	IsAdmin bool

	groups    []string
	hasGroups bool  // groups has been read
	GroupsErr error // of that read or one in restoredmodes.go, which the next refusal reports instead

	// ignoresRestore applies restored modes before their confirmation, to tell whom they will admit.
	ignoresRestore    bool
	unconfirmedOwners map[string]bool // caches IsUnconfirmed

	Directories map[string]Entry // by path; those that a lookup has passed through
	// FormerDirectories caches listFormerDirectories.
	FormerDirectories map[string][]Entry
	// listableTotals caches sumReferencedTotals.
	listableTotals map[core.DirectoryID]accounting.Totals
	// NarrowerGroups caches chooseNarrowerGroup.
	NarrowerGroups map[[2]string]string
	// lastDirectory caches the last directory's path, since consecutive contents often share it.
	lastDirectory Entry
	// lastSearchable is a directory that the caller may search, with all above it. It spares siblings that check.
	lastSearchable *Entry
	cachingReader  *Reader // see getCachingReader
}

// NewAccess returns the access of a caller. A nil caller is the manager itself, which has every right.
func (r *Reader) NewAccess(caller *pb.Caller) *Access {
	return &Access{
		Reader: r, User: caller.GetName(), IsAdmin: caller == nil || caller.GetAdmin(),
		Directories: map[string]Entry{}, FormerDirectories: map[string][]Entry{}, NarrowerGroups: map[[2]string]string{},
		listableTotals: map[core.DirectoryID]accounting.Totals{}, unconfirmedOwners: map[string]bool{},
	}
}

// Permits is the one rule for who may see or change an entry, be it live, pending or in the trash.
//
// It checks owner, group and mode along the entry's path, as POSIX does, with the caller's current groups. There are
// two exceptions. An entry's owner has every right to it, so that a read-only tree can be saved again and removed.
// And the owner of a sticky directory may merely be the first who saved there, so may not unlink other users' entries.
func (a *Access) Permits(right Right, entry Entry) bool {
	if a.findUnsearchableAncestor(entry) != nil {
		return false
	}
	var search Permission
	if entry.IsDirectory() {
		search = PermitSearch
	}
	switch right {
	case RightReach:
		return true
	case RightSearch:
		return a.HasPermission(&entry, PermitSearch)
	case RightRead: // a symlink's mode means nothing
		return !entry.IsDirectory() && !entry.IsFile() || a.HasPermission(&entry, PermitRead|search)
	case RightWrite:
		return a.HasPermission(&entry, permitWrite|search)
	case RightUnlink:
		return a.HasPermission(entry.Above, permitWrite|PermitSearch) && (entry.Above.Attributes.GetMode()&StickyBit == 0 || a.IsOwner(entry.Owner))
	case RightOwn:
		return a.IsOwner(entry.Owner)
	default:
		return false
	}
}

// Check is Permits with CodePermissionDenied for a refusal, which names the entry that causes it.
func (a *Access) Check(right Right, entry Entry) error {
	switch ancestor := a.findUnsearchableAncestor(entry); {
	case ancestor != nil:
		return a.Refuse(*ancestor, string(RightSearch))
	case a.Permits(right, entry):
		return nil
	case right == RightUnlink && !a.MayWrite(*entry.Above):
		return a.Refuse(*entry.Above, fmt.Sprintf("remove %q from", entry.Path))
	default:
		return a.Refuse(entry, string(right))
	}
}

// MayRead is Permits for RightRead.
func (a *Access) MayRead(entry Entry) bool { return a.Permits(RightRead, entry) }

// CheckRead is Check for RightRead.
func (a *Access) CheckRead(entry Entry) error { return a.Check(RightRead, entry) }

// MayWrite is Permits for RightWrite.
func (a *Access) MayWrite(entry Entry) bool { return a.Permits(RightWrite, entry) }

// CheckWrite is Check for RightWrite.
func (a *Access) CheckWrite(entry Entry) error { return a.Check(RightWrite, entry) }

// IsOwner reports whether the caller is the given user or an admin.
func (a *Access) IsOwner(owner string) bool { return a.IsAdmin || a.User == owner }

// IsMember reports whether the caller belongs to group.
func (a *Access) IsMember(group string) bool {
	if !a.hasGroups {
		principal, _, err := a.Reader.GetPrincipal(a.User)
		a.groups, a.GroupsErr, a.hasGroups = principal.GetGroups(), cmp.Or(a.GroupsErr, err), true
	}
	return slices.Contains(a.groups, group)
}

// HasPermission checks the mode of entry alone, without its ancestors.
func (a *Access) HasPermission(entry *Entry, required Permission) bool {
	if a.IsOwner(entry.Owner) {
		return true
	}
	granted := Permission(entry.Attributes.GetMode())
	if entry.Group != "" && a.IsMember(entry.Group) {
		granted >>= 3
	}
	return granted&required == required && !a.awaitsConfirmation(entry, required) && a.GroupsErr == nil
}

// findUnsearchableAncestor returns the outermost directory above an entry that the caller may not search, or nil.
func (a *Access) findUnsearchableAncestor(entry Entry) (outermost *Entry) {
	for directory := entry.Above; directory != nil && directory != a.lastSearchable; directory = directory.Above {
		if !a.HasPermission(directory, PermitSearch) && directory.Owner != "" { // see ListFormat2Ancestors
			outermost = directory
		}
	}
	if outermost == nil {
		a.lastSearchable = entry.Above
	}
	return outermost
}

// Refuse returns the error for an action, which completes "may not", on entry.
func (a *Access) Refuse(entry Entry, action string) error {
	if a.GroupsErr != nil {
		return a.GroupsErr
	}
	if a.IsUnconfirmed(entry.Owner) {
		return core.Reject(connect.CodePermissionDenied, `%s may not %s %q: %w, so it is closed to others `+
			`until its owner %s runs "depotfs catalog confirm-modes", or an admin runs "depotfs catalog confirm-modes %[5]s"`,
			a.User, action, entry.Path, ErrUnconfirmedModes, entry.Owner)
	}
	owner := entry.Owner
	if entry.Group != "" {
		owner += ":" + entry.Group
	}
	return core.Reject(connect.CodePermissionDenied, "%s may not %s %q, which belongs to %s and has mode %04o", a.User, action, entry.Path, owner, entry.Attributes.GetMode())
}

// CheckNotShared reserves an action on an entry to admins if that is a directory with the mode of an implicit
// parent and holds entries of other users than its owner. They rely on its path and mode as on those of /tmp.
func (a *Access) CheckNotShared(entry Entry, action string) error {
	if a.IsAdmin || !entry.IsDirectory() || entry.Attributes.GetMode() != SharedDirectoryMode {
		return nil
	}
	directory, err := a.Reader.GetDirectory(entry.Directory)
	if err != nil || !a.isReserved(entry) && !directory.Summary.HasOtherOwner(entry.Owner) {
		return err
	}
	return core.Reject(connect.CodePermissionDenied, "%s may not %s %q: it has mode %04o and is shared with other users, so only an admin can", a.User, action, entry.Path, SharedDirectoryMode)
}

// isReserved reports whether a directory is shared even while it is empty.
func (a *Access) isReserved(directory Entry) bool {
	return slices.Contains(Format1MultipartPaths, directory.Path) && !a.Reader.PredatesFormat(4)
}

// GetAccessOf returns the access of any user.
func (a *Access) GetAccessOf(user string) (*Access, error) {
	if user == a.User {
		return a, nil
	}
	access, err := a.Reader.NewUserAccess(user)
	access.ignoresRestore = true
	return access, err
}

// WithoutAdminRights returns the access that the caller would have as an ordinary user, who had no part in others' directories.
func (a *Access) WithoutAdminRights() *Access {
	if !a.IsAdmin {
		return a
	}
	return a.Reader.NewAccess(&pb.Caller{Name: a.User})
}

// Format1MultipartPaths are the implicit parents below which all gateways keep their multipart uploads.
var Format1MultipartPaths = []string{"/.s3-multipart", "/.s3-multipart/parts", "/.s3-multipart/uploads"}

// CheckRemoveDescendants rejects the removal of a tree unless the caller could remove
// its entries one by one. It reads only the directories that hold someone else's entries.
func (a *Access) CheckRemoveDescendants(root Entry) error {
	if !root.IsDirectory() || a.IsAdmin {
		return nil
	}
	directory, err := a.Reader.GetDirectory(root.Directory)
	if err != nil || len(directory.Summary.Users) == 0 || root.Owner == a.User && !directory.Summary.HasOtherOwner(a.User) {
		return err
	}
	if err := a.CheckRead(root); err != nil {
		return err
	}
	for child, err := range a.Reader.ScanChildren(root, "") {
		if err != nil {
			return err
		}
		if err := cmp.Or(a.Check(RightUnlink, child), a.CheckRemoveDescendants(child)); err != nil {
			return err
		}
	}
	return nil
}

// CheckDestinationGroup avoids sending byteCount bytes that the group which files at root inherit has no room for.
func (t *Transaction) CheckDestinationGroup(root string, byteCount int64) error {
	if t.PredatesFormat(5) || byteCount == 0 {
		return nil
	}
	destination, err := t.Access.FindDeepestEntry(root, false)
	if err != nil || destination.Group == "" || !t.Access.IsMember(destination.Group) {
		return core.IgnoreRefusal(err)
	}
	if destination.Path == root && destination.IsDirectory() && !t.PredatesFormat(6) { // each commit checks the group that its file gets
		directory, err := t.ReadDirectory(destination.Directory)
		if err != nil {
			return err
		}
		for share := range directory.Summary.Groups {
			if share.Group != destination.Group {
				return nil
			}
		}
	}
	return t.CheckGroupQuota(destination.Group, nil, byteCount)
}

// NewUserAccess returns the access of a user with the role and the groups that the catalog lists.
func (r *Reader) NewUserAccess(user string) (*Access, error) {
	principal, _, err := r.GetPrincipal(user)
	access := r.NewAccess(&pb.Caller{Name: user, Admin: principal.GetRole() == string(identity.RoleAdmin)})
	access.groups, access.hasGroups = principal.GetGroups(), true
	return access, err
}
