package namespace

import (
	"cmp"
	"errors"
	"math"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A backup, or the log of a surviving manager, may lack a later chmod, so its modes may open what has been closed since.
// In a new epoch, each owner's entries admit nobody else until the owner or an admin confirms their modes.
// That takes one row for each user, and none for an entry.

// ErrUnconfirmedModes is the cause of a refusal that lasts until the confirmation.
var ErrUnconfirmedModes = errors.New(errorkind.UnconfirmedModesMessage)

func encodeUnconfirmedKey(owner string) core.Key {
	return core.NewKey(core.TableUnconfirmed).WithString(owner)
}

// SuspendModes closes every user's entries to the others, until ConfirmModes.
func (t *Transaction) SuspendModes() error {
	principals, _, err := core.Collect(t.ScanPrincipals(), math.MaxInt)
	for _, principal := range principals {
		if !identity.Role(principal.GetRole()).IsNode() {
			t.SetRow(encodeUnconfirmedKey(principal.GetName()), nil)
			t.AwaitsModeConfirmation = true
		}
	}
	return err
}

// ConfirmModes executes the command that makes the restored modes of one or all owners apply.
func (t *Transaction) ConfirmModes(request *pb.ConfirmModesRequest) error {
	owner, keys := request.GetOwner(), rowstore.WithPrefix(core.NewKey(core.TableUnconfirmed))
	switch {
	case !t.Access.IsAdmin && (request.GetAllOwners() || owner != t.Caller.GetName()):
		return core.Reject(connect.CodePermissionDenied, "%s may not confirm the modes of other users; only an admin can", t.Caller.GetName())
	case !request.GetAllOwners():
		if _, err := t.RequirePrincipal(owner, string(identity.RoleUser), string(identity.RoleAdmin)); err != nil {
			return err
		}
		t.DeleteRow(encodeUnconfirmedKey(owner))
	case t.AwaitsModeConfirmation:
		t.DeleteRange(keys)
	}
	if !t.AwaitsModeConfirmation {
		return nil
	}
	t.RecordChange(changelog.Change{Kind: changelog.TreeExposed, Path: core.RootPath})
	_, hasRow, err := rowstore.GetFirst(&t.Rows, keys, rowstore.DecodeKeySuffix)
	t.AwaitsModeConfirmation = hasRow
	return err
}

// WithConfirmedModes returns the access that the caller will have once all modes are confirmed.
func (a *Access) WithConfirmedModes() *Access {
	confirmed := *a
	confirmed.ignoresRestore = true
	return &confirmed
}

// IsUnconfirmed reports whether the entries of owner are still closed to others after a restore.
func (a *Access) IsUnconfirmed(owner string) bool {
	if !a.Reader.AwaitsModeConfirmation || a.ignoresRestore {
		return false
	}
	isUnconfirmed, isCached := a.unconfirmedOwners[owner]
	if !isCached {
		found, err := a.Reader.Rows.HasRow(encodeUnconfirmedKey(owner))
		isUnconfirmed, a.unconfirmedOwners[owner], a.GroupsErr = found, found, cmp.Or(a.GroupsErr, err)
	}
	return isUnconfirmed
}

// awaitsConfirmation reports whether a permission that the mode of entry grants to the caller does not apply yet.
// A shared directory, whose mode its owner could not have changed, can be searched and added to, so that users reach their own entries.
func (a *Access) awaitsConfirmation(entry *Entry, required Permission) bool {
	if !a.IsUnconfirmed(entry.Owner) {
		return false
	}
	if required&PermitRead != 0 || !entry.IsDirectory() || entry.Attributes.GetMode() != SharedDirectoryMode {
		return true
	}
	directory, found, err := rowstore.Get(&a.Reader.Rows, accounting.EncodeDirectoryKey(entry.Directory), accounting.DecodeDirectory)
	a.GroupsErr = cmp.Or(a.GroupsErr, err)
	// A former ancestor of an item in the trash may have no record.
	return found && !directory.Summary.HasOtherOwner(entry.Owner) && !a.isReserved(*entry)
}

// hasUnconfirmedOwner reports whether a tree has entries that await the confirmation of another user than the caller.
func (a *Access) hasUnconfirmedOwner(tree accounting.Summary) (hasOwner bool) {
	if a.Reader.AwaitsModeConfirmation {
		for owner := range tree.Users { // it visits all, so that the count of rows does not depend on the order
			hasOwner = owner != a.User && a.IsUnconfirmed(owner) || hasOwner
		}
	}
	return hasOwner
}
