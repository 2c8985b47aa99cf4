package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// purgeEntry deletes a file at once, and hands a tree to collectEntries.
func (t *transaction) purgeEntry(entry Entry) error {
	if !entry.IsDirectory() {
		return t.deleteEntry(entry)
	}
	_, err := t.relinkEntry(entry, newRootEntry(purgedDirectory), t.allocateTrashID().getName())
	return err
}

func (t *transaction) purgeTrashItem(item TrashItem) error {
	t.forgetTrashItem(item)
	t.writeTrashTombstone(item)
	return t.purgeEntry(item.Entry)
}

// recordLostPart is called for a part of an item that is about to be deleted. A restore of its tree then reports that it is incomplete.
func (t *transaction) recordLostPart(part TrashItem) {
	t.writeTrashTombstone(part)
	t.getTreeChange(part.Entry.parent).hasRemoval = true
}

// hasLostPart reports whether recordLostPart has been called for a descendant of an item since its removal.
func (r *reader) hasLostPart(item TrashItem) (bool, error) {
	if !item.Entry.IsDirectory() || r.predatesFormat(4) {
		return false, nil
	}
	directory, err := r.getDirectory(item.Entry.Directory)
	return err == nil && directory.lastRemoval > item.Entry.Revision, err
}

// scanOldestTrash iterates over all items in order of age.
func (r *reader) scanOldestTrash() Scan[TrashItem] {
	return func(yield func(TrashItem, error) bool) {
		trash, err := r.getDirectory(trashDirectory)
		if err != nil {
			yield(TrashItem{}, err)
			return
		}
		keys := rowstore.WithPrefix(newKey(tableTrash)).StartAt(encodeTrashKey(trash.firstSortName))
		rowstore.ScanRange(&r.rows, keys, func(name, _ []byte) (TrashItem, error) { return r.requireTrashItem(string(name)) })(yield)
	}
}

// HasTrash reports whether purging the trash would free any depot space.
func (r *reader) HasTrash() (bool, error) {
	trash, err := r.getDirectory(trashDirectory)
	return err == nil && trash.summary.sumTotals().Bytes > 0, err
}

// HasExpiredTrash reports whether a PurgeTrash command without bytes would purge anything.
func (r *reader) HasExpiredTrash() (bool, error) {
	if trash, err := r.getDirectory(trashDirectory); err != nil || len(trash.summary.users) == 0 {
		return false, err
	}
	for item, err := range r.scanOldestTrash() {
		return err == nil && item.GetExpiryTime(r.settings) <= r.time, err
	}
	return false, nil
}

// minLargeTrashEntries is the size from which the trash may be what fills the managers' disks.
const minLargeTrashEntries = 100_000

// CountExcessTrashBytes returns an argument for PurgeTrash. It is zero unless writes are being refused for the
// managers' disks while the trash has a fifth of the catalog's entries, and otherwise a small part of the trash.
func (c *Catalog) CountExcessTrashBytes(view *View) (int64, error) {
	if c.diskGuard == nil || !c.diskGuard.isSpaceLow() {
		return 0, nil
	}
	trash, trashErr := view.GetTree(newRootEntry(trashDirectory))
	root, err := view.GetTree(newRootEntry(rootDirectory))
	if trash.CountEntries() <= max(minLargeTrashEntries, root.CountEntries()/4) {
		return 0, cmp.Or(trashErr, err)
	}
	return 1 + trash.Bytes/64, err
}

// PurgeTrash purges the expired items, and then the oldest until their files have byteCount bytes
// before replication or the trash is empty. It returns that size. The collector frees the allocations.
func (c *Catalog) PurgeTrash(ctx context.Context, byteCount int64) (purgedBytes int64, err error) {
	for {
		command := &pb.PurgeTrashCommand{Bytes: byteCount - purgedBytes}
		result, err := c.Propose(ctx, &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: command}})
		purgedBytes += result.GetPurgeTrash().GetBytes()
		if !result.GetPurgeTrash().GetMore() {
			return purgedBytes, err
		}
	}
}

// TrashSpace is the depot space that an item of the trash occupies.
type TrashSpace struct {
	ID           TrashID
	Path         string
	Contents     []exnode.ContentID
	BytesByDepot map[DepotNumber]int64
}

// ScanTrashSpace iterates over all items in order of age, except that the tails which the latest backup lists come last.
// It reads every extent of each item that it yields.
func (r *reader) ScanTrashSpace() Scan[TrashSpace] {
	return func(yield func(TrashSpace, error) bool) {
		for _, selectsListed := range []bool{false, true} {
			for item, err := range r.scanOldestTrash() {
				isListed, listErr := r.isListedByBackup(item)
				var space TrashSpace
				if err = cmp.Or(err, listErr); err == nil && isListed != selectsListed {
					continue
				} else if err == nil {
					space, err = r.measureTrashItem(item)
				}
				if !yield(space, err) || err != nil {
					return
				}
			}
		}
	}
}

func (r *reader) measureTrashItem(item TrashItem) (TrashSpace, error) {
	space := TrashSpace{ID: item.ID, Path: item.Entry.Path, BytesByDepot: map[DepotNumber]int64{}}
	for file, err := range r.NewAccess(nil).ScanFiles(item.Entry, "") {
		if err != nil {
			return space, err
		}
		space.Contents = append(space.Contents, file.ID)
		for extent, err := range r.ScanExtents(file.ID, 0) {
			if err != nil {
				return space, err
			}
			for _, replica := range extent.Replicas {
				space.BytesByDepot[replica.Depot] += extent.Length
			}
		}
	}
	return space, nil
}

// PurgeTrashItems purges those of the items that are still in the trash. The collector frees the allocations.
func (c *Catalog) PurgeTrashItems(ctx context.Context, ids []TrashID) error {
	for batch := range slices.Chunk(ids, BatchLimit) {
		command := &pb.PurgeTrashCommand{}
		for _, id := range batch {
			command.Ids = append(command.Ids, uint64(id))
		}
		if _, err := c.Propose(ctx, &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: command}}); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) purgeTrashItemByID(id TrashID) error {
	if _, found, err := t.getChild(newRootEntry(trashDirectory), id.getName(), false); !found {
		return err
	}
	item, err := t.requireTrashItem(id.getName())
	if err != nil {
		return err
	}
	return t.purgeTrashItem(item)
}

func (t *transaction) purgeTrash(command *pb.PurgeTrashCommand) (*pb.PurgeTrashResult, error) {
	for _, id := range command.GetIds() {
		if err := t.purgeTrashItemByID(TrashID(id)); err != nil {
			return nil, err
		}
	}
	trash, err := t.editDirectory(trashDirectory)
	if err != nil {
		return nil, err
	}
	result, itemCount := &pb.PurgeTrashResult{}, 0
	for item, err := range t.scanOldestTrash() {
		if err != nil || item.GetExpiryTime(t.settings) > t.time && result.GetBytes() >= command.GetBytes() {
			return result, err
		}
		itemCount++
		if itemCount > t.shrinkBatch(BatchLimit) {
			result.More = true
			break
		}
		byteCount, err := t.purgeOrRenewItem(item)
		if err != nil {
			return nil, err
		}
		result.Bytes, trash.firstSortName = result.GetBytes()+byteCount, item.ID.getName()
	}
	return result, nil
}

// purgeOrRenewItem returns the bytes that it has purged. A tail that the latest backup lists is purged only for its space.
func (t *transaction) purgeOrRenewItem(item TrashItem) (int64, error) {
	if isListed, err := t.isListedByBackup(item); err != nil {
		return 0, err
	} else if isListed && item.GetExpiryTime(t.settings) <= t.time {
		return 0, t.renewTail(item)
	}
	totals, err := t.countTree(item.Entry)
	if err != nil {
		return 0, err
	}
	return totals.Bytes, t.purgeTrashItem(item)
}

// HasPurgedEntries reports whether a CollectEntries command would delete anything.
func (r *reader) HasPurgedEntries() (bool, error) {
	purged, err := r.getDirectory(purgedDirectory)
	return err == nil && purged.summary.sumTotals().CountEntries() > 0, err
}

// IsAwaitingCollection reports whether a content has been purged, but may still list replicas.
func (r *reader) IsAwaitingCollection(id exnode.ContentID) (bool, error) {
	content, found, err := r.GetContent(id)
	if found {
		top, _, err := r.getDirectoryPath(content.directory)
		return top == purgedDirectory, err
	}
	_, isGarbage, garbageErr := rowstore.Get(&r.rows, newKey(tableGarbage).withContent(id), decodeInt64Value)
	return isGarbage, cmp.Or(err, garbageErr)
}

// collectEntries deletes one batch of the entries of purged trees.
func (t *transaction) collectEntries() error {
	budget := t.shrinkBatch(BatchLimit)
	_, err := t.deleteChildren(newRootEntry(purgedDirectory), &budget)
	return err
}

// deleteChildren deletes descendants, each before its parent, until budget is used up. It reports whether none is left.
func (t *transaction) deleteChildren(parent Entry, budget *int) (isEmpty bool, err error) {
	directory, err := t.editDirectory(parent.Directory)
	if err != nil {
		return false, err
	}
	for child, err := range t.scanChildren(parent, directory.firstSortName) {
		if err != nil {
			return false, err
		}
		directory.firstSortName = child.getSortName()
		if child.IsDirectory() && *budget > 0 {
			if isEmpty, err := t.deleteChildren(child, budget); !isEmpty {
				return false, err
			}
		}
		if *budget == 0 {
			return false, nil
		}
		if child.IsDirectory() {
			err = t.clearDirectMarks(child.Directory, func(Mark) bool { return !t.isBatchFull() })
		}
		if err != nil || t.isBatchFull() {
			return false, err
		}
		*budget--
		if t.writeChildTombstone(child); child.IsDirectory() && child.hidesMoreThanParent() {
			t.writeDeletedTombstone(child)
		}
		if err := t.deleteEntry(child); err != nil {
			return false, err
		}
	}
	return true, nil
}

// deleteExpiredFile deletes a saved content whose retention has ended, wherever its entry is, as commands before format 5 do.
func (t *transaction) deleteExpiredFile(content Content) error {
	if content.directory == trashDirectory {
		item, err := t.requireTrashItem(content.name)
		if err != nil {
			return err
		}
		return t.purgeTrashItem(item)
	}
	top, parentPath, err := t.getDirectoryPath(content.directory)
	if err != nil {
		return err
	}
	entry, found, err := t.getChild(Entry{Path: parentPath, Directory: content.directory}, content.name, false)
	if !found {
		return err
	}
	if top == rootDirectory {
		err = t.recordRemoval(entry, "")
	} else if top == trashDirectory && !t.predatesFormat(4) {
		var part TrashItem
		if part, found, err = t.findTrashItemOf(content); found {
			t.recordLostPart(part)
		}
	}
	return cmp.Or(err, t.deleteEntry(entry))
}
