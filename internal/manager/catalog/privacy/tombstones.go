package privacy

import (
	"cmp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tombstone keeps what a later command must know about something that is gone: how a directory was
// protected, or that a removal can no longer be undone. Tombstones expire by their number, not by time.

func encodePathTombstoneKey(path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString(path)
}

func encodeChildTombstoneKey(parent core.DirectoryID, name string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("c").WithUint64(uint64(parent)).WithString(name)
}

func (t *Transaction) encodeDirectoryTombstone(entry namespace.Entry, revision core.Revision) *pb.TombstoneRecord {
	record := t.EncodeEntry(entry)
	record.Attributes, record.LinkRevision = namespace.NewDirectoryAttributes(entry.Attributes.GetMode()), uint64(revision)
	record.Attributes.ModTimeSeconds, record.Attributes.ModTimeNanos = entry.Attributes.GetModTimeSeconds(), entry.Attributes.GetModTimeNanos()
	tombstone := &pb.TombstoneRecord{Entry: record}
	if entry.HasOwnGroup() && !t.PredatesFormat(4) {
		tombstone.Item = &pb.TrashRecord{Ancestors: []*pb.Ancestor{{Group: entry.Above.Group}}}
	}
	return tombstone
}

func (t *Transaction) setDirectoryTombstone(rowKey core.Key, entry namespace.Entry, revision core.Revision) {
	if entry.IsDirectory() && !t.PredatesFormat(3) {
		clear(t.Access.FormerDirectories)
		tombstone := t.encodeDirectoryTombstone(entry, revision)
		if !t.PredatesFormat(4) {
			tombstone.OwnLinkRevision = uint64(t.ReadOwnLinkRevision(entry))
			tree, err := t.GetTree(entry)
			tombstone.Entry.Size, t.WriteErr = tree.Directories, cmp.Or(t.WriteErr, err) // see keepEarlierTombstone
			if err == nil && t.protectsPath(entry, tree.Directory) {
				tombstone.QueueOwner = entry.Owner
			}
		}
		t.SetTombstone(rowKey, tombstone)
	}
}

// protectsPath reports whether the tombstone of a directory keeps its path, or one below it, more closed than its parent is.
func (t *Transaction) protectsPath(entry namespace.Entry, directory *accounting.Directory) bool {
	hasPrivateSubdirectory := !entry.GetProtection().HidesAnything() && (len(directory.Guarded) > 0 || directory.HasTooManyGuards)
	return entry.HidesMoreThanParent() || entry.HasOwnGroup() || hasPrivateSubdirectory || t.hasChildTombstones(entry)
}

// WriteTombstone is called for an entry that is about to leave its path. chargedUser is that of reservePaths.
func (t *Transaction) WriteTombstone(entry namespace.Entry, chargedUser string) {
	recreated, err := t.reservePaths(entry, chargedUser)
	t.WriteErr = cmp.Or(t.keepEarlierTombstone(entry), err, t.WriteErr)
	t.setDirectoryTombstone(encodePathTombstoneKey(entry.Path), recreated, t.Revision())
	t.KeepFormerPathsThrough(entry)
}

// KeepFormerPathsThrough is called for an entry that is about to leave its parent, which may be in the trash.
func (t *Transaction) KeepFormerPathsThrough(entry namespace.Entry) {
	t.WriteChildTombstone(entry)
	// If it has moved with an ancestor, the former paths of its subdirectories lead through it.
	if entry.IsDirectory() && !t.PredatesFormat(4) && entry.LinkRevision == entry.Above.LinkRevision {
		tree, err := t.GetTree(entry)
		if t.WriteErr = cmp.Or(t.WriteErr, err); tree.Directories > 0 {
			t.setDirectoryTombstone(encodeChildTombstoneKey(entry.Parent, entry.Name), entry, 0)
		}
		// A successor at its path replaces the child tombstone, but not this one.
		if tree.Directories > 0 || entry.HidesMoreThanParent() || entry.HasOwnGroup() || t.hasChildTombstones(entry) {
			t.WriteErr = cmp.Or(t.WriteErr, t.keepStateAtFormerPath(entry))
		}
	}
}

// HasDirectoryTombstone reports whether a directory has left a canonical path by itself. It is false unless the caller may list the parent.
func (r *Reader) HasDirectoryTombstone(access *namespace.Access, path string) (bool, error) {
	if _, found, err := r.GetTombstone(encodePathTombstoneKey(path)); err != nil || !found {
		return false, err
	}
	parent, err := access.GetParent(namespace.Entry{Path: path})
	return err == nil && parent.IsDirectory() && access.MayRead(parent), core.IgnoreRefusal(err)
}

// WriteChildTombstone is called for an entry that is about to leave its parent, whose own tombstones then no longer lead to it.
// It keeps a directory that is private in another way than its parent, and the directories above such a one.
func (t *Transaction) WriteChildTombstone(entry namespace.Entry) {
	if !entry.IsDirectory() {
		return
	}
	isKept := t.hasChildTombstones(entry) || entry.HidesMoreThanParent() || entry.HasOwnGroup() && !t.PredatesFormat(4)
	if isKept && entry.Parent > core.LastReservedDirectory {
		t.setDirectoryTombstone(encodeChildTombstoneKey(entry.Parent, entry.Name), entry, 0)
	}
}

func (t *Transaction) hasChildTombstones(directory namespace.Entry) (found bool) {
	for _, prefix := range []core.Key{encodeChildTombstoneKey(directory.Directory, ""), encodeChangedChildTombstoneKey(directory.Directory, "")} {
		t.WriteErr = cmp.Or(t.WriteErr, t.Rows.VisitRows(rowstore.WithPrefix(prefix), func(_, _ []byte) bool {
			found = true
			return false
		}))
	}
	return found
}

// The subdirectories of a former directory are found through its tombstone. Before later directories
// displace that, each protected subdirectory gets a detached tombstone, which is keyed by its own path and owner.

// maxDetachedEntries bounds the rows that are visited for one displaced tombstone. Directories without subdirectories are not read.
const maxDetachedEntries = 1 << 17

// maxDetachedTombstones bounds those that it writes, since they evict other tombstones.
const maxDetachedTombstones = 1 << 8

// detachBudget is what remains of those limits.
type detachBudget struct{ entryCount, tombstoneCount int }

func encodeDetachedTombstonePrefix(path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("d").WithString(path).WithString("\x00")
}

func (r *Reader) listDetachedTombstones(path string) ([]namespace.Entry, error) {
	if r.PredatesFormat(4) {
		return nil, nil
	}
	directories, _, err := core.Collect(rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(encodeDetachedTombstonePrefix(path)), func(suffix, value []byte) (namespace.Entry, error) {
		record, err := rowstore.DecodeMessage[pb.TombstoneRecord](suffix, value)
		return decodeFormerDirectory(record), err
	}), -1)
	return directories, err
}

// detachSubdirectories takes a former directory of path. An unprotected subdirectory deletes the tombstone of its predecessor.
func (t *Transaction) detachSubdirectories(parent namespace.Entry, path string, budget *detachBudget) error {
	if budget.entryCount <= 0 {
		return nil
	}
	names, err := t.listFormerSubdirectoryNames(parent, budget)
	for _, name := range names {
		if err != nil || budget.tombstoneCount == 0 || t.Budget.ExceedsFraction(2) {
			break
		} else if len(path)+len(name) >= exnode.MaxPathLength { // tombstones of moved directories can form a cycle
			continue
		}
		var child namespace.Entry
		if child, err = t.findFormerChild(parent, name); err != nil || !child.IsDirectory() {
			continue
		}
		childPath := core.JoinPath(path, name)
		if rowKey := encodeDetachedTombstonePrefix(childPath).WithString(child.Owner); child.HidesMoreThanParent() || child.HasOwnGroup() {
			budget.tombstoneCount--
			tombstone := t.encodeDirectoryTombstone(child, parent.LinkRevision)
			tombstone.QueueOwner = child.Owner
			t.SetTombstone(rowKey, tombstone)
		} else {
			_, _, err = t.TakeTombstone(rowKey)
		}
		err = cmp.Or(err, t.detachSubdirectories(child, childPath, budget))
	}
	return err
}

// listFormerSubdirectoryNames returns the names for which findFormerChild may find a directory.
func (t *Transaction) listFormerSubdirectoryNames(parent namespace.Entry, budget *detachBudget) (names []string, _ error) {
	prefixes := []core.Key{encodeChildTombstoneKey(parent.Directory, ""), encodeChangedChildTombstoneKey(parent.Directory, "")}
	directory, exists, err := rowstore.Get(&t.Rows, accounting.EncodeDirectoryKey(parent.Directory), accounting.DecodeDirectory)
	if exists && directory.Summary.SumTotals().Directories > 0 {
		prefixes = append(prefixes, namespace.EncodeEntryKey(parent.Directory, ""))
	}
	for _, prefix := range prefixes {
		err = cmp.Or(err, t.Rows.VisitRows(rowstore.WithPrefix(prefix), func(rowKey, _ []byte) bool {
			name, _, _ := strings.Cut(string(rowKey[len(prefix):]), "\x00")
			if name, isDirectory := strings.CutSuffix(name, "/"); isDirectory || prefix[0] == core.TableTombstone {
				names = append(names, name)
			}
			budget.entryCount--
			return budget.entryCount > 0 && !t.Budget.ExceedsFraction(2)
		}))
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// EncodeDeletedTombstoneKey returns the key that WriteDeletedTombstone writes.
func EncodeDeletedTombstoneKey(id core.DirectoryID) core.Key {
	return core.NewKey(core.TableTombstone).WithString("i").WithUint64(uint64(id))
}

// WriteDeletedTombstone keeps the last protection of a directory that is about to be deleted, for the items that were removed from it.
func (t *Transaction) WriteDeletedTombstone(directory namespace.Entry) {
	if !t.PredatesFormat(4) {
		t.SetTombstone(EncodeDeletedTombstoneKey(directory.Directory), t.encodeDirectoryTombstone(directory, t.Revision()))
	}
}

// EncodeMoveTombstoneKey returns the key that WriteMoveTombstone writes.
func EncodeMoveTombstoneKey(id core.DirectoryID) core.Key {
	return core.NewKey(core.TableTombstone).WithString("m").WithUint64(uint64(id))
}

// WriteMoveTombstone keeps the IDs of the new ancestors of a directory that is moved or merged into parent. Once
// it has been deleted, they decide who may restore the items that were removed from it.
func (t *Transaction) WriteMoveTombstone(entry, parent namespace.Entry) {
	if !entry.IsDirectory() || entry.Parent == parent.Directory || t.PredatesFormat(4) {
		return
	}
	var ancestors []*pb.Ancestor
	for ancestor := &parent; ancestor.Above != nil; ancestor = ancestor.Above {
		ancestors = append(ancestors, &pb.Ancestor{DirectoryId: uint64(ancestor.Directory)})
	}
	slices.Reverse(ancestors)
	t.SetTombstone(EncodeMoveTombstoneKey(entry.Directory), &pb.TombstoneRecord{Item: &pb.TrashRecord{Ancestors: ancestors}})
}
