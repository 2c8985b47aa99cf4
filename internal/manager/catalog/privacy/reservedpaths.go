package privacy

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A job may go on saving at the path of a private or group directory that has been moved or removed. Whoever created a directory there
// would see the names that it saves, so the path stays reserved until it is released. A reservation is a tombstone that is never evicted.
// It is charged like an entry: to its owner after a removal, which refunds as much, and to the caller of a move, which refunds nothing.

// A tree with more entries on the way to its protected subdirectories, or more of those, is reserved as a private one.
var (
	MaxReservationEntries  = 1 << 17
	maxReservationsPerTree = 1 << 15
)

func encodeReservedPathKey(path string) core.Key {
	return core.NewKey(core.TableReservedPath).WithString(path)
}

// encodeTemporaryReservationKey is the key of the reservation that an S3 deletion makes. It expires, and is free of charge.
func encodeTemporaryReservationKey(path string) core.Key {
	return core.NewKey(core.TableExpiring).WithString("h" + path)
}

// chargeReservation never charges more than the removal of the directory refunds, so no quota refuses a removal.
func (t *Transaction) chargeReservation(path string, record *pb.TombstoneRecord, sign int64) {
	_, name := core.SplitPath(path)
	user := cmp.Or(record.GetChargedUser(), record.GetEntry().GetOwner())
	t.Charges.AddToAccount(user, accounting.Account{CatalogBytes: sign * int64(accounting.EntryCost+len(name))})
}

func (r *Reader) getReservation(path string) (*pb.TombstoneRecord, bool, error) {
	if r.PredatesFormat(5) {
		return nil, false, nil
	}
	return r.GetTombstone(encodeReservedPathKey(path))
}

func (r *Reader) getTemporaryReservation(path string) (*pb.TombstoneRecord, bool, error) {
	return rowstore.Get(&r.Rows, encodeTemporaryReservationKey(path), core.DecodeExpiringRow[pb.TombstoneRecord])
}

// DeleteReservation releases path and refunds its reservation, if it has one.
func (t *Transaction) DeleteReservation(path string) error {
	record, found, err := t.getReservation(path)
	if found {
		t.DeleteRow(encodeReservedPathKey(path))
		t.chargeReservation(path, record, -1)
	}
	return err
}

// reservePaths is called for an entry that is about to leave its path. It returns the entry as it is to be recreated.
// If chargedUser is empty, each directory's owner is charged.
func (t *Transaction) reservePaths(root namespace.Entry, chargedUser string) (namespace.Entry, error) {
	if !root.IsDirectory() || t.PredatesFormat(5) {
		return root, nil
	}
	protected, isComplete, err := t.listProtectedSubdirectories(root)
	if !isComplete {
		root = root.WithMode(root.Attributes.GetMode() &^ 0o077)
	}
	if root.NeedsReservation() || !isComplete {
		protected = append(protected, root)
	} else {
		err = cmp.Or(err, t.DeleteReservation(root.Path)) // that of a predecessor which chmod has opened since
	}
	for _, directory := range protected {
		err = cmp.Or(err, t.DeleteReservation(directory.Path))
		record := t.encodeDirectoryTombstone(directory, t.Revision())
		record.ChargedUser = chargedUser
		t.SetMessage(encodeReservedPathKey(directory.Path), record)
		t.chargeReservation(directory.Path, record, 1)
		clear(t.Reservations.hasNoneBelow)
	}
	return root, err
}

// listProtectedSubdirectories returns the descendants that need a reservation. It reads only the directories that may lead to one.
func (t *Transaction) listProtectedSubdirectories(root namespace.Entry) (protected []namespace.Entry, isComplete bool, _ error) {
	if err := t.PropagateChanges(); err != nil {
		return nil, false, err
	}
	mayHaveProtected := func(directory namespace.Entry) (bool, error) {
		tree, err := t.GetTree(directory)
		if err != nil || tree.Directories == 0 || directory.Attributes.GetMode()&0o077 == 0 && directory.ModePendingFrom != namespace.AnyUpload {
			return false, err // nobody else can save below a directory that is closed to all
		}
		return namespace.MayHaveProtectedSubdirectory(tree.Directory, directory), nil
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, namespace.Walk{Descend: mayHaveProtected}) {
		if entryCount++; err != nil || entryCount > MaxReservationEntries || len(protected) > maxReservationsPerTree {
			return protected, false, err
		} else if entry.IsDirectory() && entry.NeedsReservation() {
			protected = append(protected, entry)
		}
	}
	return protected, true, nil
}

// ReservePathTemporarily is called for a directory that is removed only because S3 has no empty ones. Its owner may be about to save there again.
func (t *Transaction) ReservePathTemporarily(directory namespace.Entry) {
	if directory.IsDirectory() && directory.Attributes.GetMode() != namespace.SharedDirectoryMode && !t.PredatesFormat(5) {
		deadline := t.Time().Add(t.Settings().GetTrashRetention())
		t.SetExpiringRow(encodeTemporaryReservationKey(directory.Path), t.encodeDirectoryTombstone(directory, t.Revision()), deadline)
	}
}

// mayUseReservation reports whether the caller could list a former directory, and was its owner, in its group, or able to write it.
func (r *Reader) mayUseReservation(access *namespace.Access, former namespace.Entry) bool {
	return access.MayRead(former) && (access.MayWrite(former) || former.Group != "" && access.IsMember(former.Group))
}

// checkNotReserved rejects a new entry of owner at path if that is reserved for others. Only a restore has another owner than the caller.
func (t *Transaction) checkNotReserved(path, owner string) error {
	if t.PredatesFormat(5) || t.Access.IsAdmin {
		return nil
	}
	reserved, _, err := t.getReservation(path)
	temporary, _, temporaryErr := t.getTemporaryReservation(path)
	for _, record := range []*pb.TombstoneRecord{reserved, temporary} {
		if record == nil {
			continue
		} else if former := decodeFormerDirectory(record); former.Owner != owner && !t.mayUseReservation(t.Access, former) {
			return cmp.Or(t.Access.GroupsErr, core.Reject(connect.CodePermissionDenied,
				`%s may not create %q: it is reserved for %s, whose directory there had mode %04o; choose another path, `+
					`or ask that user or an admin to run "depotfs trash release" on it`,
				t.Caller.GetName(), path, former.Owner, former.Attributes.GetMode()))
		}
	}
	return cmp.Or(err, temporaryErr)
}

// ReservationCheck is a transaction's state for CheckTargetNotReserved.
type ReservationCheck struct {
	IsDeferred bool // the command calls it, instead of PlanParents
	// hasNoneBelow has the directories below which no path is reserved. Most commands thus need no lookup for each file.
	hasNoneBelow map[string]bool
}

// CheckTargetNotReserved is checkNotReserved for an unused target and its missing parents.
func (t *Transaction) CheckTargetNotReserved(destination Target, owner string) (err error) {
	prefix := destination.Ancestor.SortKey()
	if t.PredatesFormat(5) || t.Reservations.hasNoneBelow[prefix] {
		return nil
	}
	_, hasReserved, reservedErr := rowstore.GetFirst(&t.Rows, rowstore.WithPrefix(encodeReservedPathKey(prefix)), rowstore.DecodeKeySuffix)
	_, hasTemporary, temporaryErr := rowstore.GetFirst(&t.Rows, rowstore.WithPrefix(encodeTemporaryReservationKey(prefix)), rowstore.DecodeKeySuffix)
	if err = cmp.Or(reservedErr, temporaryErr); !hasReserved && !hasTemporary {
		if t.Reservations.hasNoneBelow == nil {
			t.Reservations.hasNoneBelow = map[string]bool{}
		}
		t.Reservations.hasNoneBelow[prefix] = true
		return err
	}
	for _, parent := range destination.MissingParents {
		err = cmp.Or(err, t.checkNotReserved(parent.Path, parent.Owner))
	}
	return cmp.Or(err, t.checkNotReserved(destination.Path, owner))
}

// checkTreeNotReserved rejects the arrival of an existing directory at path, if one of its descendants would take a reserved path.
func (t *Transaction) checkTreeNotReserved(root namespace.Entry, path string) error {
	if root.Directory == 0 || t.PredatesFormat(5) || t.Access.IsAdmin {
		return nil
	}
	prefix := exnode.DirectoryPrefix(path)
	for reserved, err := range t.scanReservations(rowstore.WithPrefix(encodeReservedPathKey(prefix))) {
		if err != nil {
			return err
		} else if t.mayUseReservation(t.Access, reserved) {
			continue
		}
		descendant, isTaker, err := t.GetDescendant(root, reserved.Path[len(prefix):])
		_, isUsed, usedErr := t.GetEntry(reserved.Path) // by a directory into which the descendant is merged
		if err = cmp.Or(err, usedErr); err == nil && isTaker && !isUsed {
			err = t.checkNotReserved(reserved.Path, descendant.Owner)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) scanReservations(keys rowstore.Range) core.Scan[namespace.Entry] {
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, value []byte) (namespace.Entry, error) {
		record, err := rowstore.DecodeMessage[pb.TombstoneRecord](suffix, value)
		former := decodeFormerDirectory(record)
		former.Path = string(suffix)
		return former, err
	})
}

// addReservedDirectory adds the directory for which path is reserved to those that have left it, unless a tombstone still has it.
func (r *Reader) addReservedDirectory(directories []namespace.Entry, path string) ([]namespace.Entry, error) {
	record, found, err := r.getReservation(path)
	if !found {
		return directories, err
	}
	reserved := decodeFormerDirectory(record)
	if slices.ContainsFunc(directories, func(former namespace.Entry) bool {
		return former.Directory == reserved.Directory && former.LinkRevision == reserved.LinkRevision
	}) {
		return directories, nil
	}
	return append(directories, reserved), nil
}

// ReleasePaths ends one batch of the caller's reservations at or below a path. The tombstones stay until they are evicted.
func (t *Transaction) ReleasePaths(request *pb.ReleasePathsRequest) (*pb.ReleasePathsResponse, error) {
	path, cursor := string(request.GetPath()), string(request.GetCursor())
	if err := core.ValidatePath(path); err != nil {
		return nil, err
	}
	response := &pb.ReleasePathsResponse{}
	rowCount := 0
	for _, encodeKey := range []func(string) core.Key{encodeReservedPathKey, encodeTemporaryReservationKey} {
		exact := rowstore.Range{Start: encodeKey(path), End: encodeKey(path + "\x00")}
		for _, keys := range []rowstore.Range{exact, rowstore.WithPrefix(encodeKey(exnode.DirectoryPrefix(path)))} {
			for suffix, err := range rowstore.ScanRange(&t.Rows, keys.StartAfter([]byte(cursor)), rowstore.DecodeKeySuffix) {
				rowKey := core.NewKey(keys.Start[0]).WithString(suffix)
				if err == nil {
					err = t.releasePath(string(rowKey[len(encodeKey("")):]), rowKey[0] == core.TableExpiring, path, response)
				}
				if err != nil {
					return nil, err
				} else if rowCount++; rowCount == core.BatchLimit {
					response.NextCursor = rowKey
					return response, nil
				}
			}
		}
	}
	return response, nil
}

// releasePath takes a path at or below root. Only root itself can be released by the others who may use it.
func (t *Transaction) releasePath(path string, isTemporary bool, root string, response *pb.ReleasePathsResponse) error {
	getRecord := t.getReservation
	if isTemporary {
		getRecord = t.getTemporaryReservation
	}
	record, _, err := getRecord(path)
	if former := decodeFormerDirectory(record); !t.Access.IsOwner(former.Owner) && (path != root || !t.mayUseReservation(t.Access, former)) {
		response.IsRefused = response.GetIsRefused() || path == root
		return err
	}
	response.ReleasedCount++
	if isTemporary {
		t.DeleteRow(encodeTemporaryReservationKey(path))
		return err
	}
	return cmp.Or(err, t.DeleteReservation(path))
}
