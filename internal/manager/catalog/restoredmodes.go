package catalog

import (
	"cmp"
	"errors"
	"math"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A backup, or the log of a surviving manager, may lack a later chmod, so its modes may open what has been closed since.
// In a new epoch, each owner's entries admit nobody else until the owner or an admin confirms their modes.
// That takes one row for each user, and none for an entry.

// ErrUnconfirmedModes is the cause of a refusal that lasts until the confirmation.
var ErrUnconfirmedModes = errors.New("the catalog was restored or recovered")

func encodeUnconfirmedKey(owner string) key { return newKey(tableUnconfirmed).withString(owner) }

func decodeNothing(_, _ []byte) (struct{}, error) { return struct{}{}, nil }

// HasUnconfirmedModes reports whether any owner has yet to confirm the modes of a restore.
func (s *state) HasUnconfirmedModes() bool { return s.awaitsModeConfirmation }

func (t *transaction) suspendModes() error {
	principals, _, err := Collect(t.ScanPrincipals(), math.MaxInt)
	for _, principal := range principals {
		if !identity.Role(principal.GetRole()).IsNode() {
			t.setRow(encodeUnconfirmedKey(principal.GetName()), nil)
			t.awaitsModeConfirmation = true
		}
	}
	return err
}

func (t *transaction) confirmModes(request *pb.ConfirmModesRequest) error {
	owner, keys := request.GetOwner(), rowstore.WithPrefix(newKey(tableUnconfirmed))
	switch {
	case !t.access.isAdmin && (request.GetAllOwners() || owner != t.caller.GetName()):
		return reject(connect.CodePermissionDenied, "%s may not confirm the modes of other users; only an admin can", t.caller.GetName())
	case !request.GetAllOwners():
		if _, err := t.RequirePrincipal(owner, string(identity.RoleUser), string(identity.RoleAdmin)); err != nil {
			return err
		}
		t.deleteRow(encodeUnconfirmedKey(owner))
	case t.awaitsModeConfirmation:
		t.deleteRange(keys)
	}
	if !t.awaitsModeConfirmation {
		return nil
	}
	t.recordChange(Change{Kind: TreeExposed, Path: rootPath})
	_, hasRow, err := rowstore.GetFirst(&t.rows, keys, decodeNothing)
	t.awaitsModeConfirmation = hasRow
	return err
}

// IsUnconfirmed reports whether the entries of owner are still closed to others after a restore.
func (a *Access) IsUnconfirmed(owner string) bool {
	if !a.reader.awaitsModeConfirmation || a.ignoresRestore {
		return false
	}
	isUnconfirmed, isCached := a.unconfirmedOwners[owner]
	if !isCached {
		_, found, err := rowstore.Get(&a.reader.rows, encodeUnconfirmedKey(owner), decodeNothing)
		if a.unconfirmedOwners == nil {
			a.unconfirmedOwners = map[string]bool{}
		}
		isUnconfirmed, a.unconfirmedOwners[owner], a.groupsErr = found, found, cmp.Or(a.groupsErr, err)
	}
	return isUnconfirmed
}

// awaitsConfirmation reports whether a permission that the mode of entry grants to the caller does not apply yet.
// A shared directory, whose mode its owner could not have changed, can be searched and added to, so that users reach their own entries.
func (a *Access) awaitsConfirmation(entry *Entry, required permission) bool {
	if !a.IsUnconfirmed(entry.Owner) {
		return false
	}
	if required&permitRead != 0 || !entry.IsDirectory() || entry.Attributes.GetMode() != sharedDirectoryMode {
		return true
	}
	directory, found, err := rowstore.Get(&a.reader.rows, encodeDirectoryKey(entry.Directory), decodeDirectory)
	a.groupsErr = cmp.Or(a.groupsErr, err)
	// A former ancestor of an item in the trash may have no record.
	return found && !directory.summary.hasOtherOwner(entry.Owner) && !a.isReserved(*entry)
}

// hasUnconfirmedOwner reports whether a tree has entries that await the confirmation of another user than the caller.
func (a *Access) hasUnconfirmedOwner(tree summary) (hasOwner bool) {
	if a.reader.awaitsModeConfirmation {
		for owner := range tree.users { // it visits all, so that the count of rows does not depend on the order
			hasOwner = owner != a.user && a.IsUnconfirmed(owner) || hasOwner
		}
	}
	return hasOwner
}
