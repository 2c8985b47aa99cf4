package privacy

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
)

// listTakenPathProtections returns the protection of each private directory that the
// caller had at the path of directory or of an ancestor, if an excluded user has taken that path since.
func (r *Reader) listTakenPathProtections(access *namespace.Access, directory *namespace.Entry) (protections []namespace.Protection, err error) {
	for ; directory != nil && err == nil; directory = directory.Above {
		if directory.Owner == access.User {
			continue
		}
		var former namespace.Entry
		if former, err = r.findOwnFormerDirectory(access, directory.Path); err == nil && former.IsDirectory() {
			var owner *namespace.Access
			if owner, err = access.GetAccessOf(directory.Owner); !owner.Permits(namespace.RightSearch, former) {
				protections = append(protections, namespace.ListProtections(former.Self)...)
			} else if !owner.MayRead(former) && access.WithoutAdminRights().MayRead(former) && !r.PredatesFormat(4) { // only unknown names kept the owner out
				protections = append(protections, former.WithoutUnlistedSearch().GetProtection())
			}
		}
	}
	return protections, err
}

// RedirectsPrivatePath reports whether entry is another user's symlink at or below a path that an excluded user has taken from
// a private directory of the caller. Clients resolve symlinks, so no manager could make private what is saved through it.
func (r *Reader) RedirectsPrivatePath(access *namespace.Access, entry namespace.Entry) (bool, error) {
	if entry.IsFile() || entry.IsDirectory() || entry.Owner == access.User {
		return false, nil
	}
	protections, err := r.listTakenPathProtections(access.WithoutAdminRights(), &entry)
	return len(protections) > 0, err
}

// RestrictPendingMode closes a file in flight to other users if its commit will be restricted by listTakenPathProtections.
func (t *Transaction) RestrictPendingMode(path string, mode uint32) (uint32, error) {
	if t.PredatesFormat(4) {
		return mode, nil
	}
	parent, err := t.Access.GetParent(namespace.Entry{Path: path})
	protections, listErr := t.listTakenPathProtections(t.Access, parent.Self)
	if len(protections) > 0 {
		mode &^= 0o077
	}
	return mode, cmp.Or(core.IgnoreRefusal(err), listErr)
}

// CheckSymlinkPath rejects a symlink at the former path of a directory that excluded the caller, unless it is in a
// directory of the caller. It would block what is still saved there; see RedirectsPrivatePath.
// Every arrival passes here, so it also rejects a tree with a descendant that would take a reserved path.
func (t *Transaction) CheckSymlinkPath(entry namespace.Entry, path string) error {
	if entry.IsFile() || entry.IsDirectory() || t.PredatesFormat(4) {
		return t.checkTreeNotReserved(entry, path)
	}
	parent, err := t.Access.GetParent(namespace.Entry{Path: path})
	if parentPath, _ := core.SplitPath(path); err != nil || parent.Path != parentPath || parent.Owner == t.Caller.GetName() {
		return core.IgnoreRefusal(err)
	}
	directories, err := t.listFormerDirectories(t.Access, path)
	for _, former := range directories {
		if former.Owner != t.Caller.GetName() && !t.Access.Permits(namespace.RightSearch, former) {
			return cmp.Or(t.Access.GroupsErr, core.Reject(connect.CodePermissionDenied, "%s may not put a symlink at %q, where another user had a private directory", t.Caller.GetName(), path))
		}
	}
	return err
}

var temporarySuffixRemover = strings.NewReplacer(".tmp/", "/", ".temp/", "/")

// findEntryAtFinalName takes a new entry whose path has a component NAME.tmp or NAME.temp. It returns the caller's
// entry that a rename to NAME would replace, if chmod or chown has changed that one.
func (t *Transaction) findEntryAtFinalName(entry namespace.Entry, path string) (namespace.Entry, bool, error) {
	if t.PredatesFormat(4) || !t.Saving.Upload.IsTree() {
		return namespace.Entry{}, false, nil
	}
	finalPath := strings.TrimSuffix(temporarySuffixRemover.Replace(path+"/"), "/")
	if isTemporary := finalPath != path && core.ValidatePath(finalPath) == nil; !isTemporary {
		return namespace.Entry{}, false, nil
	}
	final, _, err := t.Access.GetEntry(finalPath)
	if final.Owner == t.Caller.GetName() && final.Attributes.GetType() == entry.Attributes.GetType() && final.ModePendingFrom == 0 && (!final.HasSourceMode() || final.HasOwnGroup()) {
		return final, true, nil
	}
	return namespace.Entry{}, false, core.IgnoreRefusal(err)
}
