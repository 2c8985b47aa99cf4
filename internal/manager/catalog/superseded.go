package catalog

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// listTakenPathProtections returns the protection of each private directory that the
// caller had at the path of directory or of an ancestor, if an excluded user has taken that path since.
func (a *Access) listTakenPathProtections(directory *Entry) (protections []protection, err error) {
	for ; directory != nil && err == nil; directory = directory.above {
		if directory.Owner == a.user {
			continue
		}
		var former Entry
		if former, err = a.findOwnFormerDirectory(directory.Path); err == nil && former.IsDirectory() {
			var owner *Access
			if owner, err = a.getAccessOf(directory.Owner); !owner.Permits(RightSearch, former) {
				protections = append(protections, listProtections(former.self)...)
			} else if !owner.MayRead(former) && a.withoutAdminRights().MayRead(former) && !a.reader.predatesFormat(4) { // only unknown names kept the owner out
				protections = append(protections, former.withoutUnlistedSearch().getProtection())
			}
		}
	}
	return protections, err
}

// withoutAdminRights returns the access that the caller would have as an ordinary user, who had no part in others' directories.
func (a *Access) withoutAdminRights() *Access {
	if !a.isAdmin {
		return a
	}
	return a.reader.NewAccess(&pb.Caller{Name: a.user})
}

// RedirectsPrivatePath reports whether entry is another user's symlink at or below a path that an excluded user has taken from
// a private directory of the caller. Clients resolve symlinks, so no manager could make private what is saved through it.
func (a *Access) RedirectsPrivatePath(entry Entry) (bool, error) {
	if entry.IsFile() || entry.IsDirectory() || entry.Owner == a.user {
		return false, nil
	}
	protections, err := a.withoutAdminRights().listTakenPathProtections(&entry)
	return len(protections) > 0, err
}

// restrictPendingMode closes a file in flight to other users if its commit will be restricted by listTakenPathProtections.
func (t *transaction) restrictPendingMode(path string, mode uint32) (uint32, error) {
	if t.predatesFormat(4) {
		return mode, nil
	}
	parent, err := t.access.getParent(Entry{Path: path})
	protections, listErr := t.access.listTakenPathProtections(parent.self)
	if len(protections) > 0 {
		mode &^= 0o077
	}
	return mode, cmp.Or(ignoreRefusal(err), listErr)
}

// checkSymlinkPath rejects a symlink at the former path of a directory that excluded the caller, unless it is in a
// directory of the caller. It would block what is still saved there; see RedirectsPrivatePath.
// Every arrival passes here, so it also rejects a tree with a descendant that would take a reserved path.
func (t *transaction) checkSymlinkPath(entry Entry, path string) error {
	if entry.IsFile() || entry.IsDirectory() || t.predatesFormat(4) {
		return t.checkTreeNotReserved(entry, path)
	}
	parent, err := t.access.getParent(Entry{Path: path})
	if parentPath, _ := splitPath(path); err != nil || parent.Path != parentPath || parent.Owner == t.caller.GetName() {
		return ignoreRefusal(err)
	}
	directories, err := t.access.listFormerDirectories(path)
	for _, former := range directories {
		if former.Owner != t.caller.GetName() && !t.access.Permits(RightSearch, former) {
			return cmp.Or(t.access.groupsErr, reject(connect.CodePermissionDenied, "%s may not put a symlink at %q, where another user had a private directory", t.caller.GetName(), path))
		}
	}
	return err
}

var temporarySuffixRemover = strings.NewReplacer(".tmp/", "/", ".temp/", "/")

// findEntryAtFinalName takes a new entry whose path has a component NAME.tmp or NAME.temp. It returns the caller's
// entry that a rename to NAME would replace, if chmod or chown has changed that one.
func (t *transaction) findEntryAtFinalName(entry Entry, path string) (Entry, bool, error) {
	if t.predatesFormat(4) || !t.saving.upload.isTree() {
		return Entry{}, false, nil
	}
	finalPath := strings.TrimSuffix(temporarySuffixRemover.Replace(path+"/"), "/")
	if isTemporary := finalPath != path && ValidatePath(finalPath) == nil; !isTemporary {
		return Entry{}, false, nil
	}
	final, _, err := t.access.GetEntry(finalPath)
	if final.Owner == t.caller.GetName() && final.Attributes.GetType() == entry.Attributes.GetType() && final.modePendingFrom == 0 && (!final.HasSourceMode() || final.hasOwnGroup()) {
		return final, true, nil
	}
	return Entry{}, false, ignoreRefusal(err)
}
