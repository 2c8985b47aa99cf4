package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// trashWindows is the number of repair windows for which the trash keeps an item, unless its space is needed.
const trashWindows = 6

// TrashID names an item of the trash. IDs rise with the time of removal.
type TrashID uint64

// getName returns the name of the item's entry in its hidden directory.
func (id TrashID) getName() string { return fmt.Sprintf("%016x", uint64(id)) }

// allocateTrashID keeps up with the revision for the same reason as allocateContentID.
func (t *transaction) allocateTrashID() TrashID {
	t.lastTrash = max(t.lastTrash+1, TrashID(t.revision))
	return t.lastTrash
}

// TrashItem is a file or tree that can be restored. Its contents keep their
// policies, and are renewed and repaired like any other.
type TrashItem struct {
	ID          TrashID
	Entry       Entry // it has its former path and ancestors, and the revision of its removal
	RemovedBy   string
	RemovedAt   Time
	Overwritten bool
	// SavedRevision is the entry's LinkRevision before its removal, or zero if it is unknown.
	SavedRevision Revision

	fileMarks        []*pb.FileMark
	restoreUploadIDs []uint64

	// These are as in [pb.TrashRecord].
	recordsProvenance bool
	tailOf            string
	firstContent      exnode.ContentID
}

func (s Settings) getTrashRetention() time.Duration {
	return trashWindows * min(s.RepairWindow, time.Duration(1<<62)/trashWindows)
}

// GetExpiryTime returns when the item is purged at the latest.
func (i TrashItem) GetExpiryTime(settings Settings) Time {
	return i.RemovedAt.Add(settings.getTrashRetention())
}

func encodeTrashKey(name string) key { return newKey(tableTrash).withString(name) }

func encodeTrashPathKey(path, name string) key {
	return newKey(tableTrashPath).withString(path).withString("\x00").withString(name)
}

// moveToTrash keeps the marks of a file. takenMarks are those that recordRemoval has taken from it.
func (t *transaction) moveToTrash(entry Entry, isOverwritten bool, takenMarks ...*pb.FileMark) error {
	fileMarks, err := t.encodeFileMarks(entry)
	if fileMarks = append(fileMarks, takenMarks...); err != nil {
		return err
	}
	return t.addTrashItem(entry, &pb.TrashRecord{Overwritten: isOverwritten, FileMarks: fileMarks})
}

// addTrashItem completes record.
func (t *transaction) addTrashItem(entry Entry, record *pb.TrashRecord) error {
	id := t.allocateTrashID()
	record.Id, record.Path, record.RemovalTime = uint64(id), []byte(entry.Path), int64(t.time)
	record.RemovedBy, record.RecordsProvenance = cmp.Or(record.GetRemovedBy(), t.caller.GetName()), !t.predatesFormat(5)
	if t.predatesFormat(3) {
		record.PrivateAncestor = []byte(findFormat2PrivateAncestor(entry))
	} else {
		record.Ancestors, record.SavedRevision = encodeAncestors(entry.above), uint64(entry.LinkRevision)
		t.addAncestorIDs(record.GetAncestors(), entry.above)
	}
	t.setMessage(encodeTrashKey(id.getName()), record)
	t.setRow(encodeTrashPathKey(entry.Path, id.getName()), nil)
	_, err := t.relinkEntry(entry, newRootEntry(trashDirectory), id.getName())
	return err
}

// selectDescendant returns the part of an item that was at a relative path, which may be empty, below it.
func (r *reader) selectDescendant(item TrashItem, relativePath string) (_ TrashItem, found bool, err error) {
	item.Entry, found, err = r.getDescendant(item.Entry, relativePath)
	return item, found, err
}

// findTrashItemOf returns the part of an item that has a content.
func (r *reader) findTrashItemOf(content Content) (TrashItem, bool, error) {
	top, parentPath, err := r.getDirectoryPath(content.directory)
	if top != trashDirectory {
		return TrashItem{}, false, err
	}
	name, relativePath, _ := strings.Cut(joinPath(parentPath, content.name)[1:], "/")
	item, err := r.requireTrashItem(name)
	if err != nil {
		return TrashItem{}, false, err
	}
	return r.selectDescendant(item, relativePath)
}

// forgetTrashItem deletes the records of an item whose entry is leaving the trash.
func (t *transaction) forgetTrashItem(item TrashItem) {
	t.deleteRow(encodeTrashKey(item.ID.getName()))
	t.deleteRow(encodeTrashPathKey(item.Entry.Path, item.ID.getName()))
}

// requireTrashItem returns the item whose entry has the given name.
func (r *reader) requireTrashItem(name string) (TrashItem, error) {
	record, hasRecord, recordErr := rowstore.Get(&r.rows, encodeTrashKey(name), rowstore.DecodeMessage[pb.TrashRecord])
	entry, hasEntry, err := r.getChild(newRootEntry(trashDirectory), name, false)
	if err = cmp.Or(recordErr, err); err == nil && (!hasRecord || !hasEntry) {
		err = rowstore.WrapError(fmt.Errorf("trash item %s lacks its record or its entry", name))
	}
	entry.Path = string(record.GetPath())
	ancestors := record.GetAncestors()
	if err == nil && len(record.GetPrivateAncestor()) > 0 {
		ancestors, err = r.inferFormat2Ancestors(record, entry)
	}
	entry = entry.withParent(decodeAncestors(entry.Path, ancestors))
	return TrashItem{
		ID: TrashID(record.GetId()), Entry: entry, RemovedBy: record.GetRemovedBy(), RemovedAt: Time(record.GetRemovalTime()), Overwritten: record.GetOverwritten(),
		SavedRevision: Revision(record.GetSavedRevision()), restoreUploadIDs: record.GetRestoreUploadIds(), fileMarks: record.GetFileMarks(),
		recordsProvenance: record.GetRecordsProvenance(), tailOf: string(record.GetTailOf()),
		firstContent: exnode.ContentID(record.GetFirstContentId()),
	}, err
}

// GetCursor returns the value after which ScanTrash continues with the next item.
func (i TrashItem) GetCursor() string {
	return string(encodeTrashPathKey(i.Entry.Path, i.ID.getName())[1:])
}

func (r *reader) scanTrashKeys(keys rowstore.Range) Scan[TrashItem] {
	return rowstore.ScanRange(&r.rows, keys, func(suffix, _ []byte) (TrashItem, error) {
		_, name, _ := strings.Cut(string(suffix), "\x00")
		return r.requireTrashItem(name)
	})
}

// ScanTrash iterates over everyone's items that were at or below a canonical path, and the tails of a file there, in
// order of path and then of age, starting after a cursor, which may be empty.
func (r *reader) ScanTrash(path, cursor string) Scan[TrashItem] {
	return func(yield func(TrashItem, error) bool) {
		tailPrefix := r.getTailPrefix(path)
		for _, prefix := range slices.Sorted(slices.Values([]string{path + "\x00", tailPrefix, exnode.DirectoryPrefix(path)})) {
			selectsTails := prefix == tailPrefix
			if selectsTails && (path == rootPath || r.predatesFormat(4)) {
				continue
			}
			keys := rowstore.WithPrefix(newKey(tableTrashPath).withString(prefix))
			for item, err := range r.scanTrashKeys(keys.StartAfter(newKey(tableTrashPath).withString(cursor))) {
				if selectsTails && err == nil && !item.isTailOf(path) {
					continue
				}
				if !yield(item, err) || err != nil {
					return
				}
			}
		}
	}
}

// ScanNestedTrash iterates over the entries that were at a canonical path when one of
// its ancestors was removed, as items with that ancestor's ID, if the caller may restore them.
func (a *Access) ScanNestedTrash(path string) Scan[TrashItem] {
	return func(yield func(TrashItem, error) bool) {
		for ancestor, _ := splitPath(path); ancestor != rootPath; ancestor, _ = splitPath(ancestor) {
			for item, err := range a.reader.scanTrashKeys(rowstore.WithPrefix(encodeTrashPathKey(ancestor, ""))) {
				found := false
				if err == nil {
					item, found, err = a.selectRestorableDescendant(item, path[len(ancestor)+1:])
				}
				if (err != nil || found) && !yield(item, err) || err != nil {
					return
				}
			}
		}
	}
}

// findLatestTrashItem returns the caller's latest item for a path, or the one with the given ID unless that is zero.
func (a *Access) findLatestTrashItem(path string, id TrashID) (latest TrashItem, err error) {
	direct := a.reader.scanTrashKeys(rowstore.WithPrefix(encodeTrashPathKey(path, "")).InReverse())
	for _, scan := range []Scan[TrashItem]{direct, a.ScanNestedTrash(path)} {
		for item, err := range scan {
			mayRestore := false
			if err == nil && item.ID > latest.ID && (id == 0 || item.ID == id) {
				mayRestore, err = a.MayRestore(item)
			}
			if err != nil {
				return TrashItem{}, err
			} else if mayRestore {
				latest = item
			}
		}
	}
	if latest.ID == 0 {
		err = reject(connect.CodeNotFound, "the trash has nothing from %q that %s owns or removed", path, a.user)
	}
	return latest, err
}

// checkOverwrittenItemStaysProtected confines a user who could overwrite another user's file,
// but not remove it, to restoring it into its directory. Anywhere else that user could purge it.
func (t *transaction) checkOverwrittenItemStaysProtected(item TrashItem, destination target) error {
	if t.predatesFormat(4) || !item.Overwritten || t.access.IsOwner(item.Entry.Owner) || t.access.Permits(RightUnlink, item.Entry) {
		return nil
	}
	parentPath, _ := splitPath(destination.path)
	if former := item.Entry.above; parentPath == former.Path && destination.ancestor.Path == former.Path && destination.ancestor.getProtection() == former.getProtection() {
		return nil
	}
	return reject(connect.CodePermissionDenied, "%s may not take the overwritten %q out of its directory; its owner %s can restore it", t.caller.GetName(), item.Entry.Path, item.Entry.Owner)
}

func (t *transaction) restoreTrash(request *pb.RestoreTrashRequest) (*pb.RestoreTrashResponse, error) {
	path := string(request.GetPath())
	destinationPath := cmp.Or(string(request.GetDestination()), path)
	if err := cmp.Or(ValidatePath(path), ValidatePath(destinationPath)); err != nil {
		return nil, err
	}
	item, err := t.access.findLatestTrashItem(path, TrashID(request.GetId()))
	if err != nil {
		return nil, err
	}
	t.reservations.isDeferred = true // until the owners of the new entries are known
	destination, err := t.findTarget(destinationPath)
	if err == nil && destination.existing != nil {
		err = reject(connect.CodeAlreadyExists, "%q exists; move it away, or restore to another path", destinationPath)
	}
	if err == nil && destinationPath != path && !t.predatesFormat(3) {
		err = t.access.checkNotShared(item.Entry, "restore, to another path,")
	}
	if err == nil {
		err = t.checkOverwrittenItemStaysProtected(item, destination)
	}
	totals, countErr := t.countListableTree(item.Entry)
	if err := cmp.Or(err, countErr, t.checkPathLengths(item.Entry, destinationPath)); err != nil {
		return nil, err
	}
	isIncomplete, err := t.hasLostPart(item)
	if err != nil {
		return nil, err
	}
	if item.Entry.parent == trashDirectory {
		t.forgetTrashItem(item)
	} else if !t.predatesFormat(4) {
		t.keepFormerPathsThrough(item.Entry)
	}
	if t.predatesFormat(3) {
		item.Entry.above = decodeAncestors(path, listFormat2Ancestors(findFormat2PrivateAncestor(item.Entry)))
	}
	entry, err := t.access.withCurrentAncestors(item.Entry, true)
	if err := cmp.Or(err, t.checkSymlinkPath(entry, destinationPath), t.reviveParents(destination, item.Entry, int(request.GetDepth()))); err != nil {
		return nil, err
	}
	if err := t.checkTargetNotReserved(destination, entry.Owner); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.attachEntry(entry, destination), t.propagateChanges()); err != nil {
		return nil, err
	}
	uploadID := UploadID(request.GetUploadId())
	if err := cmp.Or(t.restoreOpenName(item, destinationPath), t.markRestoredPart(uploadID, destinationPath)); err != nil {
		return nil, err
	} else if err := t.recordRestoredPart(request, item, isIncomplete); err != nil {
		return nil, err
	}
	// Uploads may have been granted the space that the trash occupies.
	err = cmp.Or(t.fitRestoreToOthersQuotas(destinationPath), t.admitChange(t.space, t.charges.space.live))
	return &pb.RestoreTrashResponse{Entries: totals.CountEntries(), Bytes: totals.Bytes, RestrictedEntries: t.restrictedCount, IsIncomplete: isIncomplete}, err
}

func (t *transaction) emptyTrash(request *pb.EmptyTrashRequest) (*pb.EmptyTrashResponse, error) {
	path := string(request.GetPath())
	if err := ValidatePath(path); err != nil {
		return nil, err
	}
	items, more, err := Collect(t.ScanTrash(path, string(request.GetCursor())), BatchLimit)
	if err != nil {
		return nil, err
	}
	response := &pb.EmptyTrashResponse{}
	if more {
		response.NextCursor = []byte(items[len(items)-1].GetCursor())
	}
	if len(request.GetCursor()) == 0 && !t.predatesFormat(4) {
		nested, _, err := Collect(t.access.ScanNestedTrash(path), -1)
		if err != nil {
			return nil, err
		}
		items = append(items, nested...)
	}
	for _, item := range items {
		if err := t.purgeOwnItem(item, response); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// purgeOwnItem purges an item, or a part of one, if the caller may, and counts it in response.
func (t *transaction) purgeOwnItem(item TrashItem, response *pb.EmptyTrashResponse) error {
	// Whoever overwrote or removed someone else's file may not also take away that owner's last copy.
	if mayRestore, err := t.access.MayRestore(item); !mayRestore || !t.access.IsOwner(item.Entry.Owner) {
		if t.access.IsOwner(item.Entry.Owner) && t.access.Permits(RightReach, item.Entry) { // only a later chmod excludes the caller
			response.KeptItems++
		}
		return err
	}
	if err := t.access.checkRemoveDescendants(item.Entry); ignoreRefusal(err) != nil || err != nil && !t.predatesFormat(3) {
		response.KeptItems++
		return ignoreRefusal(err)
	}
	totals, err := t.countTree(item.Entry)
	response.Entries, response.Bytes = response.GetEntries()+totals.CountEntries(), response.GetBytes()+totals.Bytes
	if item.Entry.parent == trashDirectory {
		return cmp.Or(err, t.purgeTrashItem(item))
	}
	t.keepFormerPathsThrough(item.Entry)
	t.recordLostPart(item)
	return cmp.Or(err, t.purgeEntry(item.Entry))
}
