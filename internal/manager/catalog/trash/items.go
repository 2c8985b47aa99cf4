package trash

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Item is a file or tree that can be restored. Its contents keep their
// policies, and are renewed and repaired like any other.
type Item struct {
	ID          core.TrashID
	Entry       namespace.Entry // it has its former path and ancestors, and the revision of its removal
	RemovedBy   string
	RemovedAt   core.Time
	Overwritten bool
	// SavedRevision is the entry's LinkRevision before its removal, or zero if it is unknown.
	SavedRevision core.Revision

	FileMarks        []*pb.FileMark
	RestoreUploadIDs []uint64

	// These are as in [pb.TrashRecord].
	recordsProvenance bool
	tailOf            string
	firstContent      exnode.ContentID
}

// GetExpiryTime returns when the item is purged at the latest.
func (i Item) GetExpiryTime(settings core.Settings) core.Time {
	return i.RemovedAt.Add(settings.GetTrashRetention())
}

// EncodeTrashKey takes the result of [core.TrashID.GetName].
func EncodeTrashKey(name string) core.Key { return core.NewKey(core.TableTrash).WithString(name) }

func encodeTrashPathKey(path, name string) core.Key {
	return core.NewKey(core.TableTrashPath).WithString(path).WithString("\x00").WithString(name)
}

// MoveToTrash keeps the marks of a file. takenMarks are those that RecordRemoval has taken from it.
func (t *Transaction) MoveToTrash(entry namespace.Entry, isOverwritten bool, takenMarks ...*pb.FileMark) error {
	fileMarks, err := t.EncodeFileMarks(entry)
	if fileMarks = append(fileMarks, takenMarks...); err != nil {
		return err
	}
	return t.addTrashItem(entry, &pb.TrashRecord{Overwritten: isOverwritten, FileMarks: fileMarks})
}

// addTrashItem completes record.
func (t *Transaction) addTrashItem(entry namespace.Entry, record *pb.TrashRecord) error {
	id := t.AllocateTrashID()
	record.Id, record.Path, record.RemovalTime = uint64(id), []byte(entry.Path), int64(t.Time())
	record.RemovedBy, record.RecordsProvenance = cmp.Or(record.GetRemovedBy(), t.Caller.GetName()), !t.PredatesFormat(5)
	if t.PredatesFormat(3) {
		record.PrivateAncestor = []byte(FindFormat2PrivateAncestor(entry))
	} else {
		record.Ancestors, record.SavedRevision = namespace.EncodeAncestors(entry.Above), uint64(entry.LinkRevision)
		t.addAncestorIDs(record.GetAncestors(), entry.Above)
	}
	t.SetMessage(EncodeTrashKey(id.GetName()), record)
	t.SetRow(encodeTrashPathKey(entry.Path, id.GetName()), nil)
	_, err := t.RelinkEntry(entry, namespace.NewRootEntry(core.TrashDirectory), id.GetName())
	return err
}

// selectDescendant returns the part of an item that was at a relative path, which may be empty, below it.
func (r *Reader) selectDescendant(item Item, relativePath string) (_ Item, found bool, err error) {
	item.Entry, found, err = r.GetDescendant(item.Entry, relativePath)
	return item, found, err
}

// FindTrashItemOf returns the part of an item that has a content.
func (r *Reader) FindTrashItemOf(content replication.Content) (Item, bool, error) {
	top, parentPath, err := r.GetDirectoryPath(content.Directory)
	if top != core.TrashDirectory {
		return Item{}, false, err
	}
	name, relativePath, _ := strings.Cut(core.JoinPath(parentPath, content.Name)[1:], "/")
	item, err := r.RequireTrashItem(name)
	if err != nil {
		return Item{}, false, err
	}
	return r.selectDescendant(item, relativePath)
}

// ForgetTrashItem deletes the records of an item whose entry is leaving the trash.
func (t *Transaction) ForgetTrashItem(item Item) {
	t.DeleteRow(EncodeTrashKey(item.ID.GetName()))
	t.DeleteRow(encodeTrashPathKey(item.Entry.Path, item.ID.GetName()))
}

// DeleteDanglingTrashRecords deletes the records without an entry that format 5 left when it purged a removed staging directory.
func (t *Transaction) DeleteDanglingTrashRecords() error {
	for record, err := range rowstore.ScanRange(&t.Rows, rowstore.WithPrefix(core.NewKey(core.TableTrash)), rowstore.DecodeMessage[pb.TrashRecord]) {
		item := Item{ID: core.TrashID(record.GetId()), Entry: namespace.Entry{Path: string(record.GetPath())}}
		_, hasEntry, entryErr := t.GetChild(namespace.NewRootEntry(core.TrashDirectory), item.ID.GetName(), false)
		if err := cmp.Or(err, entryErr); err != nil {
			return err
		} else if !hasEntry {
			t.ForgetTrashItem(item)
		}
	}
	return nil
}

// RequireTrashItem returns the item whose entry has the given name.
func (r *Reader) RequireTrashItem(name string) (Item, error) {
	record, hasRecord, recordErr := rowstore.Get(&r.Rows, EncodeTrashKey(name), rowstore.DecodeMessage[pb.TrashRecord])
	entry, hasEntry, err := r.GetChild(namespace.NewRootEntry(core.TrashDirectory), name, false)
	if err = cmp.Or(recordErr, err); err == nil && (!hasRecord || !hasEntry) {
		err = rowstore.WrapInconsistency(fmt.Errorf("trash item %s lacks its record or its entry", name))
	}
	entry.Path = string(record.GetPath())
	ancestors := record.GetAncestors()
	if err == nil && len(record.GetPrivateAncestor()) > 0 {
		ancestors, err = r.inferFormat2Ancestors(record, entry)
	}
	entry = entry.WithParent(namespace.DecodeAncestors(entry.Path, ancestors))
	return Item{
		ID: core.TrashID(record.GetId()), Entry: entry, RemovedBy: record.GetRemovedBy(), RemovedAt: core.Time(record.GetRemovalTime()), Overwritten: record.GetOverwritten(),
		SavedRevision: core.Revision(record.GetSavedRevision()), RestoreUploadIDs: record.GetRestoreUploadIds(), FileMarks: record.GetFileMarks(),
		recordsProvenance: record.GetRecordsProvenance(), tailOf: string(record.GetTailOf()),
		firstContent: exnode.ContentID(record.GetFirstContentId()),
	}, err
}

// GetCursor returns the value after which ScanTrash continues with the next item.
func (i Item) GetCursor() string {
	return string(encodeTrashPathKey(i.Entry.Path, i.ID.GetName())[1:])
}

func (r *Reader) scanTrashKeys(keys rowstore.Range) core.Scan[Item] {
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) (Item, error) {
		_, name, _ := strings.Cut(string(suffix), "\x00")
		return r.RequireTrashItem(name)
	})
}

// ScanTrash iterates over everyone's items that were at or below a canonical path, and the tails of a file there, in
// order of path and then of age, starting after a cursor, which may be empty.
func (r *Reader) ScanTrash(path, cursor string) core.Scan[Item] {
	return func(yield func(Item, error) bool) {
		tailPrefix := r.getTailPrefix(path)
		for _, prefix := range slices.Sorted(slices.Values([]string{path + "\x00", tailPrefix, exnode.DirectoryPrefix(path)})) {
			selectsTails := prefix == tailPrefix
			if selectsTails && (path == core.RootPath || r.PredatesFormat(4)) {
				continue
			}
			keys := rowstore.WithPrefix(core.NewKey(core.TableTrashPath).WithString(prefix))
			for item, err := range r.scanTrashKeys(keys.StartAfter(core.NewKey(core.TableTrashPath).WithString(cursor))) {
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
func (r *Reader) ScanNestedTrash(access *namespace.Access, path string) core.Scan[Item] {
	return func(yield func(Item, error) bool) {
		for ancestor, _ := core.SplitPath(path); ancestor != core.RootPath; ancestor, _ = core.SplitPath(ancestor) {
			for item, err := range r.scanTrashKeys(rowstore.WithPrefix(encodeTrashPathKey(ancestor, ""))) {
				found := false
				if err == nil {
					item, found, err = r.selectRestorableDescendant(access, item, path[len(ancestor)+1:])
				}
				if (err != nil || found) && !yield(item, err) || err != nil {
					return
				}
			}
		}
	}
}

// ScanOwnParts iterates over the outermost entries of the caller in another user's item, as items with its ID, if the caller may restore them.
func (r *Reader) ScanOwnParts(access *namespace.Access, item Item) core.Scan[Item] {
	return func(yield func(Item, error) bool) {
		walk := namespace.Walk{Descend: func(entry namespace.Entry) (bool, error) {
			directory, err := r.GetDirectory(entry.Directory)
			return err == nil && entry.Owner != access.User && directory.Summary.Users[access.User].Totals.CountEntries() > 0, err
		}}
		for entry, err := range r.ScanDescendants(item.Entry, walk) {
			mayRestore := false
			if item.Entry = entry; err == nil && entry.Owner == access.User {
				mayRestore, err = r.MayRestore(access, item)
			}
			if (err != nil || mayRestore) && !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// FindLatestTrashItem returns the caller's latest item for a path, or the one with the given ID unless that is zero.
func (r *Reader) FindLatestTrashItem(access *namespace.Access, path string, id core.TrashID) (latest Item, err error) {
	direct := r.scanTrashKeys(rowstore.WithPrefix(encodeTrashPathKey(path, "")).InReverse())
	for _, scan := range []core.Scan[Item]{direct, r.ScanNestedTrash(access, path)} {
		for item, err := range scan {
			mayRestore := false
			if err == nil && item.ID > latest.ID && (id == 0 || item.ID == id) {
				mayRestore, err = r.MayRestore(access, item)
			}
			if err != nil {
				return Item{}, err
			} else if mayRestore {
				latest = item
			}
		}
	}
	if latest.ID == 0 {
		err = core.Reject(connect.CodeNotFound, "the trash has nothing from %q that %s owns or removed", path, access.User)
	}
	return latest, err
}

// EmptyTrash executes the command that purges one batch of the caller's items at or below a path.
func (t *Transaction) EmptyTrash(request *pb.EmptyTrashRequest) (*pb.EmptyTrashResponse, error) {
	path := string(request.GetPath())
	if err := core.ValidatePath(path); err != nil {
		return nil, err
	}
	items, more, err := core.Collect(t.ScanTrash(path, string(request.GetCursor())), core.BatchLimit)
	if err != nil {
		return nil, err
	}
	response := &pb.EmptyTrashResponse{}
	if more {
		response.NextCursor = []byte(items[len(items)-1].GetCursor())
	}
	if len(request.GetCursor()) == 0 && !t.PredatesFormat(4) {
		nested, _, err := core.Collect(t.ScanNestedTrash(t.Access, path), -1)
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
func (t *Transaction) purgeOwnItem(item Item, response *pb.EmptyTrashResponse) error {
	// Whoever overwrote or removed someone else's file may not also take away that owner's last copy.
	if mayRestore, err := t.MayRestore(t.Access, item); !mayRestore || !t.Access.IsOwner(item.Entry.Owner) {
		if t.Access.IsOwner(item.Entry.Owner) && t.Access.Permits(namespace.RightReach, item.Entry) { // only a later chmod excludes the caller
			response.KeptItems++
		}
		return err
	}
	if err := t.Access.CheckRemoveDescendants(item.Entry); core.IgnoreRefusal(err) != nil || err != nil && !t.PredatesFormat(3) {
		response.KeptItems++
		return core.IgnoreRefusal(err)
	}
	if item.Entry.IsDirectory() && !t.Access.IsAdmin && !t.PredatesFormat(6) {
		if directory, err := t.ReadDirectory(item.Entry.Directory); err != nil || directory.Summary.HasOtherOwner(item.Entry.Owner) {
			response.KeptItems++
			return err
		}
	}
	totals, err := t.CountTree(item.Entry)
	response.Entries, response.Bytes = response.GetEntries()+totals.CountEntries(), response.GetBytes()+totals.Bytes
	if item.Entry.Parent == core.TrashDirectory {
		return cmp.Or(err, t.purgeTrashItem(item))
	}
	t.KeepFormerPathsThrough(item.Entry)
	t.recordLostPart(item)
	return cmp.Or(err, t.PurgeEntry(item.Entry))
}

// writeTrashTombstone is called for an item that is being purged. It keeps each user's last removal from each directory.
func (t *Transaction) writeTrashTombstone(item Item) {
	parentPath, _ := core.SplitPath(item.Entry.Path)
	rowKey := encodeTrashTombstonePrefix(parentPath).WithString("\x00" + item.RemovedBy)
	previous, _, err := t.GetTombstone(rowKey)
	if t.WriteErr = cmp.Or(t.WriteErr, err); item.Overwritten || t.PredatesFormat(3) || core.Revision(previous.GetEntry().GetLinkRevision()) > item.Entry.Revision {
		return
	}
	t.SetTombstone(rowKey, &pb.TombstoneRecord{
		Entry: &pb.EntryRecord{LinkRevision: uint64(item.Entry.Revision)},
		Item:  &pb.TrashRecord{Path: []byte(item.Entry.Path), RemovedBy: item.RemovedBy, RemovalTime: int64(item.RemovedAt), Ancestors: namespace.EncodeAncestors(item.Entry.Above)},
	})
}

func encodeTrashTombstonePrefix(directory string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("t").WithString(exnode.DirectoryPrefix(directory))
}

// AddPurgedRemovals raises revisions, by user, to that of the last removal below a canonical path whose item has been
// purged. It omits those that fail MayKnowOfRemoval, and those that preceded every item by more than the retention.
func (r *Reader) AddPurgedRemovals(access *namespace.Access, revisions map[string]uint64, path string) error {
	retention := r.Settings().GetTrashRetention()
	for record, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(encodeTrashTombstonePrefix(path)), rowstore.DecodeMessage[pb.TombstoneRecord]) {
		if err != nil {
			return err
		}
		item := record.GetItem()
		purged := Item{RemovedBy: item.GetRemovedBy(), Entry: namespace.Entry{Above: namespace.DecodeAncestors(string(item.GetPath()), item.GetAncestors())}}
		if r.Time().Sub(core.Time(item.GetRemovalTime()))/2 <= retention && r.MayKnowOfRemoval(access, purged) {
			revisions[item.GetRemovedBy()] = max(revisions[item.GetRemovedBy()], record.GetEntry().GetLinkRevision())
		}
	}
	return nil
}

// Of the ancestors of an item of the trash, format 2 recorded only the path of one, which a restore created with mode 0700.

// FindFormat2PrivateAncestor returns the outermost directory above an entry that others may not read, or "".
func FindFormat2PrivateAncestor(entry namespace.Entry) (outermost string) {
	const publicBits = uint32(namespace.PermitRead | namespace.PermitSearch)
	for directory := entry.Above; directory != nil; directory = directory.Above {
		if directory.Attributes.GetMode()&publicBits != publicBits {
			outermost = directory.Path
		}
	}
	return outermost
}

// ListFormat2Ancestors returns the directories down to privateAncestor, which may be empty. Their owners are unknown.
func ListFormat2Ancestors(privateAncestor string) (ancestors []*pb.Ancestor) {
	for range strings.Count(privateAncestor, "/") {
		ancestors = append(ancestors, &pb.Ancestor{Mode: namespace.SharedDirectoryMode})
	}
	if len(ancestors) > 0 {
		ancestors[len(ancestors)-1].Mode = namespace.PrivateDirectoryMode
	}
	return ancestors
}

// inferFormat2Ancestors is ListFormat2Ancestors for an item. Only the user who removed it is known to have reached it.
// Its owner may have left the group since, so a tree with other users' entries gets that user as its private ancestor's owner.
func (r *Reader) inferFormat2Ancestors(record *pb.TrashRecord, entry namespace.Entry) ([]*pb.Ancestor, error) {
	ancestors := ListFormat2Ancestors(string(record.GetPrivateAncestor()))
	if !entry.IsDirectory() {
		return ancestors, nil
	}
	directory, err := r.GetDirectory(entry.Directory)
	if err == nil && directory.Summary.HasOtherOwner(entry.Owner) {
		ancestors[len(ancestors)-1].Owner = record.GetRemovedBy()
	}
	return ancestors, err
}
