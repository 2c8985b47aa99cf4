package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect"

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
	reader  *reader
	user    string
	isAdmin bool

	groups    []string
	hasGroups bool  // groups has been read
	groupsErr error // of that read or one in restoredmodes.go, which the next refusal reports instead

	// ignoresRestore applies restored modes before their confirmation, to tell whom they will admit.
	ignoresRestore    bool
	unconfirmedOwners map[string]bool // caches IsUnconfirmed

	directories map[string]Entry // by path; those that a lookup has passed through
	// formerDirectories caches listFormerDirectories.
	formerDirectories map[string][]Entry
	// listableTotals caches sumReferencedTotals.
	listableTotals map[DirectoryID]Totals
	// narrowerGroups caches chooseNarrowerGroup.
	narrowerGroups map[[2]string]string
	// lastDirectory caches the last directory's path, since consecutive contents often share it.
	lastDirectory Entry
	// lastSearchable is a directory that the caller may search, with all above it. It spares siblings that check.
	lastSearchable *Entry
	cachingReader  *reader // see getCachingReader
}

// NewAccess returns the access of a caller. A nil caller is the manager itself, which has every right.
func (r *reader) NewAccess(caller *pb.Caller) *Access {
	return &Access{reader: r, user: caller.GetName(), isAdmin: caller == nil || caller.GetAdmin(), directories: map[string]Entry{}}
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
	var search permission
	if entry.IsDirectory() {
		search = permitSearch
	}
	switch right {
	case RightReach:
		return true
	case RightSearch:
		return a.hasPermission(&entry, permitSearch)
	case RightRead: // a symlink's mode means nothing
		return !entry.IsDirectory() && !entry.IsFile() || a.hasPermission(&entry, permitRead|search)
	case RightWrite:
		return a.hasPermission(&entry, permitWrite|search)
	case RightUnlink:
		return a.hasPermission(entry.above, permitWrite|permitSearch) && (entry.above.Attributes.GetMode()&stickyBit == 0 || a.IsOwner(entry.Owner))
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
		return a.refuse(*ancestor, string(RightSearch))
	case a.Permits(right, entry):
		return nil
	case right == RightUnlink && !a.MayWrite(*entry.above):
		return a.refuse(*entry.above, fmt.Sprintf("remove %q from", entry.Path))
	default:
		return a.refuse(entry, string(right))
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
func (a *Access) IsOwner(owner string) bool { return a.isAdmin || a.user == owner }

func (a *Access) isMember(group string) bool {
	if !a.hasGroups {
		principal, _, err := a.reader.GetPrincipal(a.user)
		a.groups, a.groupsErr, a.hasGroups = principal.GetGroups(), cmp.Or(a.groupsErr, err), true
	}
	return slices.Contains(a.groups, group)
}

func (a *Access) hasPermission(entry *Entry, required permission) bool {
	if a.IsOwner(entry.Owner) {
		return true
	}
	granted := permission(entry.Attributes.GetMode())
	if entry.Group != "" && a.isMember(entry.Group) {
		granted >>= 3
	}
	return granted&required == required && !a.awaitsConfirmation(entry, required) && a.groupsErr == nil
}

// findUnsearchableAncestor returns the outermost directory above an entry that the caller may not search, or nil.
func (a *Access) findUnsearchableAncestor(entry Entry) (outermost *Entry) {
	for directory := entry.above; directory != nil && directory != a.lastSearchable; directory = directory.above {
		if !a.hasPermission(directory, permitSearch) && directory.Owner != "" { // see listFormat2Ancestors
			outermost = directory
		}
	}
	if outermost == nil {
		a.lastSearchable = entry.above
	}
	return outermost
}

func (a *Access) refuse(entry Entry, action string) error {
	if a.groupsErr != nil {
		return a.groupsErr
	}
	if a.IsUnconfirmed(entry.Owner) {
		return reject(connect.CodePermissionDenied, `%s may not %s %q: %w, so it is closed to others `+
			`until its owner %s runs "depotfs catalog confirm-modes", or an admin runs "depotfs catalog confirm-modes %[5]s"`,
			a.user, action, entry.Path, ErrUnconfirmedModes, entry.Owner)
	}
	owner := entry.Owner
	if entry.Group != "" {
		owner += ":" + entry.Group
	}
	return reject(connect.CodePermissionDenied, "%s may not %s %q, which belongs to %s and has mode %04o", a.user, action, entry.Path, owner, entry.Attributes.GetMode())
}

// checkNotShared reserves an action on an entry to admins if that is a directory with the mode of an implicit
// parent and holds entries of other users than its owner. They rely on its path and mode as on those of /tmp.
func (a *Access) checkNotShared(entry Entry, action string) error {
	if a.isAdmin || !entry.IsDirectory() || entry.Attributes.GetMode() != sharedDirectoryMode {
		return nil
	}
	directory, err := a.reader.getDirectory(entry.Directory)
	if err != nil || !a.isReserved(entry) && !directory.summary.hasOtherOwner(entry.Owner) {
		return err
	}
	return reject(connect.CodePermissionDenied, "%s may not %s %q: it has mode %04o and is shared with other users, so only an admin can", a.user, action, entry.Path, sharedDirectoryMode)
}

// isReserved reports whether a directory is shared even while it is empty.
func (a *Access) isReserved(directory Entry) bool {
	return slices.Contains(format1MultipartPaths, directory.Path) && !a.reader.predatesFormat(4)
}
