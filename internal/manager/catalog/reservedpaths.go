package catalog

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A job may go on saving at the path of a private or group directory that has been moved or removed. Whoever created a directory there
// would see the names that it saves, so the path stays reserved until it is released. A reservation is a tombstone that is never evicted.
// It is charged like an entry: to its owner after a removal, which refunds as much, and to the caller of a move, which refunds nothing.

// A tree with more entries on the way to its protected subdirectories, or more of those, is reserved as a private one.
var maxReservationEntries, maxReservationsPerTree = 1 << 17, 1 << 15

func encodeReservedPathKey(path string) key { return newKey(tableReservedPath).withString(path) }

// encodeTemporaryReservationKey is the key of the reservation that an S3 deletion makes. It expires, and is free of charge.
func encodeTemporaryReservationKey(path string) key {
	return newKey(tableExpiring).withString("h" + path)
}

// needsReservation reports whether a directory keeps users out, or has a group, in another way than its parent.
func (e Entry) needsReservation() bool {
	return e.hidesMoreThanParent() && e.modePendingFrom != anyUpload || e.hasOwnGroup()
}

// chargeReservation never charges more than the removal of the directory refunds, so no quota refuses a removal.
func (t *transaction) chargeReservation(path string, record *pb.TombstoneRecord, sign int64) {
	_, name := splitPath(path)
	user := cmp.Or(record.GetChargedUser(), record.GetEntry().GetOwner())
	t.charges.addToAccount(user, account{catalogBytes: sign * int64(entryCost+len(name))})
}

func (r *reader) getReservation(path string) (*pb.TombstoneRecord, bool, error) {
	if r.predatesFormat(5) {
		return nil, false, nil
	}
	return r.getTombstone(encodeReservedPathKey(path))
}

func (r *reader) getTemporaryReservation(path string) (*pb.TombstoneRecord, bool, error) {
	return rowstore.Get(&r.rows, encodeTemporaryReservationKey(path), decodeExpiringRow[pb.TombstoneRecord])
}

func (t *transaction) deleteReservation(path string) error {
	record, found, err := t.getReservation(path)
	if found {
		t.deleteRow(encodeReservedPathKey(path))
		t.chargeReservation(path, record, -1)
	}
	return err
}

// reservePaths is called for an entry that is about to leave its path. It returns the entry as it is to be recreated.
// If chargedUser is empty, each directory's owner is charged.
func (t *transaction) reservePaths(root Entry, chargedUser string) (Entry, error) {
	if !root.IsDirectory() || t.predatesFormat(5) {
		return root, nil
	}
	protected, isComplete, err := t.listProtectedSubdirectories(root)
	if !isComplete {
		root = root.withMode(root.Attributes.GetMode() &^ 0o077)
	}
	if root.needsReservation() || !isComplete {
		protected = append(protected, root)
	} else {
		err = cmp.Or(err, t.deleteReservation(root.Path)) // that of a predecessor which chmod has opened since
	}
	for _, directory := range protected {
		err = cmp.Or(err, t.deleteReservation(directory.Path))
		record := t.encodeDirectoryTombstone(directory, t.revision)
		record.ChargedUser = chargedUser
		t.setMessage(encodeReservedPathKey(directory.Path), record)
		t.chargeReservation(directory.Path, record, 1)
		clear(t.reservations.hasNoneBelow)
	}
	return root, err
}

// listProtectedSubdirectories returns the descendants that need a reservation. It reads only the directories that may lead to one.
func (t *transaction) listProtectedSubdirectories(root Entry) (protected []Entry, isComplete bool, _ error) {
	if err := t.propagateChanges(); err != nil {
		return nil, false, err
	}
	mayHaveProtected := func(directory Entry) (bool, error) {
		tree, err := t.GetTree(directory)
		if err != nil || tree.Directories == 0 || directory.Attributes.GetMode()&0o077 == 0 && directory.modePendingFrom != anyUpload {
			return false, err // nobody else can save below a directory that is closed to all
		}
		return tree.directory.mayHaveProtectedSubdirectory(directory), nil
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, Walk{Descend: mayHaveProtected}) {
		if entryCount++; err != nil || entryCount > maxReservationEntries || len(protected) > maxReservationsPerTree {
			return protected, false, err
		} else if entry.IsDirectory() && entry.needsReservation() {
			protected = append(protected, entry)
		}
	}
	return protected, true, nil
}

// reservePathTemporarily is called for a directory that is removed only because S3 has no empty ones. Its owner may be about to save there again.
func (t *transaction) reservePathTemporarily(directory Entry) {
	if directory.IsDirectory() && directory.Attributes.GetMode() != sharedDirectoryMode && !t.predatesFormat(5) {
		deadline := t.time.Add(t.settings.getTrashRetention())
		t.setExpiringRow(encodeTemporaryReservationKey(directory.Path), t.encodeDirectoryTombstone(directory, t.revision), deadline)
	}
}

// mayUseReservation reports whether the caller could list a former directory, and was its owner, in its group, or able to write it.
func (a *Access) mayUseReservation(former Entry) bool {
	return a.MayRead(former) && (a.MayWrite(former) || former.Group != "" && a.isMember(former.Group))
}

// checkNotReserved rejects a new entry of owner at path if that is reserved for others. Only a restore has another owner than the caller.
func (t *transaction) checkNotReserved(path, owner string) error {
	if t.predatesFormat(5) || t.access.isAdmin {
		return nil
	}
	reserved, _, err := t.getReservation(path)
	temporary, _, temporaryErr := t.getTemporaryReservation(path)
	for _, record := range []*pb.TombstoneRecord{reserved, temporary} {
		if record == nil {
			continue
		} else if former := decodeFormerDirectory(record); former.Owner != owner && !t.access.mayUseReservation(former) {
			return cmp.Or(t.access.groupsErr, reject(connect.CodePermissionDenied,
				`%s may not create %q: it is reserved for %s, whose directory there had mode %04o; choose another path, `+
					`or ask that user or an admin to run "depotfs trash release" on it`,
				t.caller.GetName(), path, former.Owner, former.Attributes.GetMode()))
		}
	}
	return cmp.Or(err, temporaryErr)
}

// reservationCheck is a transaction's state for checkTargetNotReserved.
type reservationCheck struct {
	isDeferred bool // the command calls it, instead of planParents
	// hasNoneBelow has the directories below which no path is reserved. Most commands thus need no lookup for each file.
	hasNoneBelow map[string]bool
}

// checkTargetNotReserved is checkNotReserved for an unused target and its missing parents.
func (t *transaction) checkTargetNotReserved(destination target, owner string) (err error) {
	prefix := destination.ancestor.SortKey()
	if t.predatesFormat(5) || t.reservations.hasNoneBelow[prefix] {
		return nil
	}
	_, hasReserved, reservedErr := rowstore.GetFirst(&t.rows, rowstore.WithPrefix(encodeReservedPathKey(prefix)), rowstore.DecodeKeySuffix)
	_, hasTemporary, temporaryErr := rowstore.GetFirst(&t.rows, rowstore.WithPrefix(encodeTemporaryReservationKey(prefix)), rowstore.DecodeKeySuffix)
	if err = cmp.Or(reservedErr, temporaryErr); !hasReserved && !hasTemporary {
		if t.reservations.hasNoneBelow == nil {
			t.reservations.hasNoneBelow = map[string]bool{}
		}
		t.reservations.hasNoneBelow[prefix] = true
		return err
	}
	for _, parent := range destination.missingParents {
		err = cmp.Or(err, t.checkNotReserved(parent.Path, parent.Owner))
	}
	return cmp.Or(err, t.checkNotReserved(destination.path, owner))
}

// checkTreeNotReserved rejects the arrival of an existing directory at path, if one of its descendants would take a reserved path.
func (t *transaction) checkTreeNotReserved(root Entry, path string) error {
	if root.Directory == 0 || t.predatesFormat(5) || t.access.isAdmin {
		return nil
	}
	prefix := exnode.DirectoryPrefix(path)
	for reserved, err := range t.scanReservations(rowstore.WithPrefix(encodeReservedPathKey(prefix))) {
		if err != nil {
			return err
		} else if t.access.mayUseReservation(reserved) {
			continue
		}
		descendant, isTaker, err := t.getDescendant(root, reserved.Path[len(prefix):])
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

func (r *reader) scanReservations(keys rowstore.Range) Scan[Entry] {
	return rowstore.ScanRange(&r.rows, keys, func(suffix, value []byte) (Entry, error) {
		record, err := rowstore.DecodeMessage[pb.TombstoneRecord](suffix, value)
		former := decodeFormerDirectory(record)
		former.Path = string(suffix)
		return former, err
	})
}

// addReservedDirectory adds the directory for which path is reserved to those that have left it, unless a tombstone still has it.
func (r *reader) addReservedDirectory(directories []Entry, path string) ([]Entry, error) {
	record, found, err := r.getReservation(path)
	if !found {
		return directories, err
	}
	reserved := decodeFormerDirectory(record)
	if slices.ContainsFunc(directories, func(former Entry) bool {
		return former.Directory == reserved.Directory && former.LinkRevision == reserved.LinkRevision
	}) {
		return directories, nil
	}
	return append(directories, reserved), nil
}

// releasePaths ends one batch of the caller's reservations at or below a path. The tombstones stay until they are evicted.
func (t *transaction) releasePaths(request *pb.ReleasePathsRequest) (*pb.ReleasePathsResponse, error) {
	path, cursor := string(request.GetPath()), string(request.GetCursor())
	if err := ValidatePath(path); err != nil {
		return nil, err
	}
	response := &pb.ReleasePathsResponse{}
	rowCount := 0
	for _, encodeKey := range []func(string) key{encodeReservedPathKey, encodeTemporaryReservationKey} {
		exact := rowstore.Range{Start: encodeKey(path), End: encodeKey(path + "\x00")}
		for _, keys := range []rowstore.Range{exact, rowstore.WithPrefix(encodeKey(exnode.DirectoryPrefix(path)))} {
			for suffix, err := range rowstore.ScanRange(&t.rows, keys.StartAfter([]byte(cursor)), rowstore.DecodeKeySuffix) {
				rowKey := newKey(keys.Start[0]).withString(suffix)
				if err == nil {
					err = t.releasePath(string(rowKey[len(encodeKey("")):]), rowKey[0] == tableExpiring, path, response)
				}
				if err != nil {
					return nil, err
				} else if rowCount++; rowCount == BatchLimit {
					response.NextCursor = rowKey
					return response, nil
				}
			}
		}
	}
	return response, nil
}

// releasePath takes a path at or below root. Only root itself can be released by the others who may use it.
func (t *transaction) releasePath(path string, isTemporary bool, root string, response *pb.ReleasePathsResponse) error {
	getRecord := t.getReservation
	if isTemporary {
		getRecord = t.getTemporaryReservation
	}
	record, _, err := getRecord(path)
	if former := decodeFormerDirectory(record); !t.access.IsOwner(former.Owner) && (path != root || !t.access.mayUseReservation(former)) {
		response.IsRefused = response.GetIsRefused() || path == root
		return err
	}
	response.ReleasedCount++
	if isTemporary {
		t.deleteRow(encodeTemporaryReservationKey(path))
		return err
	}
	return cmp.Or(err, t.deleteReservation(path))
}
