package catalog

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tombstone keeps what a later command must know about something that is gone: how a directory was
// protected, or that a removal can no longer be undone. Tombstones expire by their number, not by time.

// maxTombstones bounds each queue. A tombstone outlasts at least half as many later ones of its queue. Those that
// protect a path are in a queue of the directory's owner, so that nothing unrelated evicts them. The others share one.
var maxTombstones uint64 = 1 << 21

func encodePathTombstoneKey(path string) key { return newKey(tableTombstone).withString(path) }

func encodeChildTombstoneKey(parent DirectoryID, name string) key {
	return newKey(tableTombstone).withString("c").withUint64(uint64(parent)).withString(name)
}

func encodeTrashTombstonePrefix(directory string) key {
	return newKey(tableTombstone).withString("t").withString(exnode.DirectoryPrefix(directory))
}

// encodeTombstoneQueueKey is the key of a queue's last sequence number, and the prefix of its order.
func encodeTombstoneQueueKey(record *pb.TombstoneRecord) key {
	if record.GetQueueOwner() == "" {
		return newKey(tableTombstoneAge)
	}
	return newKey(tableTombstoneAge).withString("u").withString(record.GetQueueOwner()).withString("\x00")
}

func encodeTombstoneOrderKey(record *pb.TombstoneRecord) key {
	return encodeTombstoneQueueKey(record).withUint64(record.GetSequence())
}

func (r *reader) getTombstone(rowKey key) (*pb.TombstoneRecord, bool, error) {
	return rowstore.Get(&r.rows, rowKey, rowstore.DecodeMessage[pb.TombstoneRecord])
}

// setTombstone deletes the oldest tombstone of the queue if that is full. A successor stays in
// an owner's queue, because the earlier directories of its path are found only through it.
func (t *transaction) setTombstone(rowKey key, record *pb.TombstoneRecord) {
	previous, found, err := t.getTombstone(rowKey)
	record.QueueOwner = cmp.Or(record.GetQueueOwner(), previous.GetQueueOwner())
	last, _, lastErr := rowstore.Get(&t.rows, encodeTombstoneQueueKey(record), decodeInt64Value)
	isQueued := found && previous.GetQueueOwner() == record.GetQueueOwner()
	if record.Sequence = previous.GetSequence(); !isQueued || uint64(last)-record.GetSequence() >= maxTombstones/2 {
		record.Sequence = uint64(last) + 1
		oldestOrderKey := encodeTombstoneQueueKey(record).withUint64(record.GetSequence() - maxTombstones)
		oldestKey, isFull, oldestErr := rowstore.Get(&t.rows, oldestOrderKey, func(_, value []byte) (key, error) { return slices.Clone(value), nil })
		if err = cmp.Or(err, oldestErr); isFull {
			t.deleteRow(oldestKey)
			t.deleteRow(oldestOrderKey)
		}
		t.deleteRow(encodeTombstoneOrderKey(previous))
		t.setRow(encodeTombstoneOrderKey(record), rowKey)
		t.setRow(encodeTombstoneQueueKey(record), appendInt64(nil, last+1))
	}
	t.setMessage(rowKey, record)
	t.writeErr = cmp.Or(t.writeErr, lastErr, err)
}

// takeTombstone deletes a tombstone and returns it.
func (t *transaction) takeTombstone(rowKey key) (*pb.TombstoneRecord, bool, error) {
	record, found, err := t.getTombstone(rowKey)
	if found {
		t.deleteRow(rowKey)
		t.deleteRow(encodeTombstoneOrderKey(record))
	}
	return record, found, err
}

func (t *transaction) encodeDirectoryTombstone(entry Entry, revision Revision) *pb.TombstoneRecord {
	record := t.encodeEntry(entry)
	record.Attributes, record.LinkRevision = newDirectoryAttributes(entry.Attributes.GetMode()), uint64(revision)
	record.Attributes.ModTimeSeconds, record.Attributes.ModTimeNanos = entry.Attributes.GetModTimeSeconds(), entry.Attributes.GetModTimeNanos()
	tombstone := &pb.TombstoneRecord{Entry: record}
	if entry.hasOwnGroup() && !t.predatesFormat(4) {
		tombstone.Item = &pb.TrashRecord{Ancestors: []*pb.Ancestor{{Group: entry.above.Group}}}
	}
	return tombstone
}

func (t *transaction) setDirectoryTombstone(rowKey key, entry Entry, revision Revision) {
	if entry.IsDirectory() && !t.predatesFormat(3) {
		clear(t.access.formerDirectories)
		tombstone := t.encodeDirectoryTombstone(entry, revision)
		if !t.predatesFormat(4) {
			tombstone.OwnLinkRevision = uint64(t.readOwnLinkRevision(entry))
			tree, err := t.GetTree(entry)
			tombstone.Entry.Size, t.writeErr = tree.Directories, cmp.Or(t.writeErr, err) // see keepEarlierTombstone
			if err == nil && t.protectsPath(entry, tree.directory) {
				tombstone.QueueOwner = entry.Owner
			}
		}
		t.setTombstone(rowKey, tombstone)
	}
}

// protectsPath reports whether the tombstone of a directory keeps its path, or one below it, more closed than its parent is.
func (t *transaction) protectsPath(entry Entry, directory *Directory) bool {
	hasPrivateSubdirectory := !entry.getProtection().hidesAnything() && (len(directory.guarded) > 0 || directory.hasTooManyGuards)
	return entry.hidesMoreThanParent() || entry.hasOwnGroup() || hasPrivateSubdirectory || t.hasChildTombstones(entry)
}

// writeTombstone is called for an entry that is about to leave its path. chargedUser is that of reservePaths.
func (t *transaction) writeTombstone(entry Entry, chargedUser string) {
	recreated, err := t.reservePaths(entry, chargedUser)
	t.writeErr = cmp.Or(t.keepEarlierTombstone(entry), err, t.writeErr)
	t.setDirectoryTombstone(encodePathTombstoneKey(entry.Path), recreated, t.revision)
	t.keepFormerPathsThrough(entry)
}

// keepFormerPathsThrough is called for an entry that is about to leave its parent, which may be in the trash.
func (t *transaction) keepFormerPathsThrough(entry Entry) {
	t.writeChildTombstone(entry)
	// If it has moved with an ancestor, the former paths of its subdirectories lead through it.
	if entry.IsDirectory() && !t.predatesFormat(4) && entry.LinkRevision == entry.above.LinkRevision {
		tree, err := t.GetTree(entry)
		if t.writeErr = cmp.Or(t.writeErr, err); tree.Directories > 0 {
			t.setDirectoryTombstone(encodeChildTombstoneKey(entry.parent, entry.name), entry, 0)
		}
		// A successor at its path replaces the child tombstone, but not this one.
		if tree.Directories > 0 || entry.hidesMoreThanParent() || entry.hasOwnGroup() || t.hasChildTombstones(entry) {
			t.writeErr = cmp.Or(t.writeErr, t.keepStateAtFormerPath(entry))
		}
	}
}

// HasDirectoryTombstone reports whether a directory has left a canonical path by itself. It is false unless the caller may list the parent.
func (a *Access) HasDirectoryTombstone(path string) (bool, error) {
	if _, found, err := a.reader.getTombstone(encodePathTombstoneKey(path)); err != nil || !found {
		return false, err
	}
	parent, err := a.getParent(Entry{Path: path})
	return err == nil && parent.IsDirectory() && a.MayRead(parent), ignoreRefusal(err)
}

// hidesMoreThanParent reports whether a directory hides anything, and in another way than its parent.
func (e Entry) hidesMoreThanParent() bool {
	return e.getProtection().hidesAnything() && e.getProtection() != e.above.getProtection()
}

// writeChildTombstone is called for an entry that is about to leave its parent, whose own tombstones then no longer lead to it.
// It keeps a directory that is private in another way than its parent, and the directories above such a one.
func (t *transaction) writeChildTombstone(entry Entry) {
	if !entry.IsDirectory() {
		return
	}
	isKept := t.hasChildTombstones(entry) || entry.hidesMoreThanParent() || entry.hasOwnGroup() && !t.predatesFormat(4)
	if isKept && entry.parent > lastReservedDirectory {
		t.setDirectoryTombstone(encodeChildTombstoneKey(entry.parent, entry.name), entry, 0)
	}
}

func (t *transaction) hasChildTombstones(directory Entry) (found bool) {
	for _, prefix := range []key{encodeChildTombstoneKey(directory.Directory, ""), encodeChangedChildTombstoneKey(directory.Directory, "")} {
		t.writeErr = cmp.Or(t.writeErr, t.rows.VisitRows(rowstore.WithPrefix(prefix), func(_, _ []byte) bool {
			found = true
			return false
		}))
	}
	return found
}

// writeTrashTombstone is called for an item that is being purged. It keeps each user's last removal from each directory.
func (t *transaction) writeTrashTombstone(item TrashItem) {
	parentPath, _ := splitPath(item.Entry.Path)
	rowKey := encodeTrashTombstonePrefix(parentPath).withString("\x00" + item.RemovedBy)
	previous, _, err := t.getTombstone(rowKey)
	if t.writeErr = cmp.Or(t.writeErr, err); item.Overwritten || t.predatesFormat(3) || Revision(previous.GetEntry().GetLinkRevision()) > item.Entry.Revision {
		return
	}
	t.setTombstone(rowKey, &pb.TombstoneRecord{
		Entry: &pb.EntryRecord{LinkRevision: uint64(item.Entry.Revision)},
		Item:  &pb.TrashRecord{Path: []byte(item.Entry.Path), RemovedBy: item.RemovedBy, RemovalTime: int64(item.RemovedAt), Ancestors: encodeAncestors(item.Entry.above)},
	})
}

// AddPurgedRemovals raises revisions, by user, to that of the last removal below a canonical path whose item has been
// purged. It omits those that fail MayKnowOfRemoval, and those that preceded every item by more than the retention.
func (a *Access) AddPurgedRemovals(revisions map[string]uint64, path string) error {
	retention := a.reader.settings.getTrashRetention()
	for record, err := range rowstore.ScanRange(&a.reader.rows, rowstore.WithPrefix(encodeTrashTombstonePrefix(path)), rowstore.DecodeMessage[pb.TombstoneRecord]) {
		if err != nil {
			return err
		}
		item := record.GetItem()
		purged := TrashItem{RemovedBy: item.GetRemovedBy(), Entry: Entry{above: decodeAncestors(string(item.GetPath()), item.GetAncestors())}}
		if a.reader.time.Sub(Time(item.GetRemovalTime()))/2 <= retention && a.MayKnowOfRemoval(purged) {
			revisions[item.GetRemovedBy()] = max(revisions[item.GetRemovedBy()], record.GetEntry().GetLinkRevision())
		}
	}
	return nil
}
