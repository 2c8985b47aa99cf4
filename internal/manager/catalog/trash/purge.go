package trash

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (t *Transaction) purgeTrashItem(item Item) error {
	t.ForgetTrashItem(item)
	t.writeTrashTombstone(item)
	return t.PurgeEntry(item.Entry)
}

// recordLostPart is called for a part of an item that is about to be deleted. A restore of its tree then reports that it is incomplete.
func (t *Transaction) recordLostPart(part Item) {
	t.writeTrashTombstone(part)
	t.GetTreeChange(part.Entry.Parent).HasRemoval = true
}

// HasLostPart reports whether recordLostPart has been called for a descendant of an item since its removal.
func (r *Reader) HasLostPart(item Item) (bool, error) {
	if !item.Entry.IsDirectory() || r.PredatesFormat(4) {
		return false, nil
	}
	directory, err := r.GetDirectory(item.Entry.Directory)
	return err == nil && directory.LastRemoval > item.Entry.Revision, err
}

// scanOldestTrash iterates over all items in order of age.
func (r *Reader) scanOldestTrash() core.Scan[Item] {
	return func(yield func(Item, error) bool) {
		trash, err := r.GetDirectory(core.TrashDirectory)
		if err != nil {
			yield(Item{}, err)
			return
		}
		keys := rowstore.WithPrefix(core.NewKey(core.TableTrash)).StartAt(EncodeTrashKey(trash.FirstSortName))
		rowstore.ScanRange(&r.Rows, keys, func(name, _ []byte) (Item, error) { return r.RequireTrashItem(string(name)) })(yield)
	}
}

// HasTrash reports whether purging the trash would free any depot space.
func (r *Reader) HasTrash() (bool, error) {
	trash, err := r.GetDirectory(core.TrashDirectory)
	return err == nil && trash.Summary.SumTotals().Bytes > 0, err
}

// HasExpiredTrash reports whether a PurgeTrash command without bytes would purge anything.
func (r *Reader) HasExpiredTrash() (bool, error) {
	if trash, err := r.GetDirectory(core.TrashDirectory); err != nil || len(trash.Summary.Users) == 0 {
		return false, err
	}
	for item, err := range r.scanOldestTrash() {
		return err == nil && item.GetExpiryTime(r.Settings()) <= r.Time(), err
	}
	return false, nil
}

// Space is the depot space that an item of the trash occupies.
type Space struct {
	ID           core.TrashID
	Path         string
	Contents     []exnode.ContentID
	BytesByDepot map[core.DepotNumber]int64
}

// ScanTrashSpace iterates over all items in order of age, except that the tails which the latest backup lists come last.
// It reads every extent of each item that it yields.
func (r *Reader) ScanTrashSpace() core.Scan[Space] {
	return func(yield func(Space, error) bool) {
		for _, selectsListed := range []bool{false, true} {
			for item, err := range r.scanOldestTrash() {
				isListed, listErr := r.isListedByBackup(item)
				var space Space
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

func (r *Reader) measureTrashItem(item Item) (Space, error) {
	space := Space{ID: item.ID, Path: item.Entry.Path, BytesByDepot: map[core.DepotNumber]int64{}}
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

func (t *Transaction) purgeTrashItemByID(id core.TrashID) error {
	if _, found, err := t.GetChild(namespace.NewRootEntry(core.TrashDirectory), id.GetName(), false); !found {
		return err
	}
	item, err := t.RequireTrashItem(id.GetName())
	if err != nil {
		return err
	}
	return t.purgeTrashItem(item)
}

// ReadStoredDemand returns the demand of all files and the trash. Unlike the ledger, it omits the purged trees that await collection.
func (r *Reader) ReadStoredDemand() (admission.Demand, error) {
	trash, err := r.GetDirectory(core.TrashDirectory)
	return admission.SumDemands(r.Ledger.Live, trash.Summary.GetSpace()), err
}

// DescribeShortage returns the precondition of a purge for missingBytes.
func (r *Reader) DescribeShortage(missingBytes int64) (*pb.PurgeTrashCommand_Shortage, error) {
	stored, err := r.ReadStoredDemand()
	shortage := &pb.PurgeTrashCommand_Shortage{MissingBytes: missingBytes}
	for class, byteCount := range admission.SumDemands(stored, r.ReadPoolWithTrash(nil).Reserved).Classes {
		shortage.DemandBytes += byteCount * int64(class.TargetReplicas)
	}
	for _, count := range r.Depots().CountUndrainedBySite() {
		shortage.DepotCount += uint32(count)
	}
	return shortage, err
}

// PurgeTrash executes the command that purges the named items, the expired ones, and then the oldest.
func (t *Transaction) PurgeTrash(command *pb.PurgeTrashCommand) (*pb.PurgeTrashResult, error) {
	if shortage := command.GetShortage(); shortage != nil {
		current, err := t.DescribeShortage(0)
		if err != nil {
			return nil, err
		}
		if current.GetDemandBytes() <= shortage.GetDemandBytes()-shortage.GetMissingBytes() || current.GetDepotCount() > shortage.GetDepotCount() {
			return nil, core.Reject(connect.CodeAborted, "the shortage of %d bytes has ended", shortage.GetMissingBytes())
		}
	}
	for _, id := range command.GetIds() {
		if err := t.purgeTrashItemByID(core.TrashID(id)); err != nil {
			return nil, err
		}
	}
	trash, err := t.EditDirectory(core.TrashDirectory)
	if err != nil {
		return nil, err
	}
	result, itemCount := &pb.PurgeTrashResult{}, 0
	for item, err := range t.scanOldestTrash() {
		if err != nil || item.GetExpiryTime(t.Settings()) > t.Time() && result.GetBytes() >= command.GetBytes() {
			return result, err
		}
		itemCount++
		if itemCount > t.ShrinkBatch(core.BatchLimit) {
			result.More = true
			break
		}
		byteCount, err := t.purgeOrRenewItem(item)
		if err != nil {
			return nil, err
		}
		result.Bytes, trash.FirstSortName = result.GetBytes()+byteCount, item.ID.GetName()
	}
	return result, nil
}

// purgeOrRenewItem returns the bytes that it has purged. A tail that the latest backup lists is purged only for its space.
func (t *Transaction) purgeOrRenewItem(item Item) (int64, error) {
	if isListed, err := t.isListedByBackup(item); err != nil {
		return 0, err
	} else if isListed && item.GetExpiryTime(t.Settings()) <= t.Time() {
		return 0, t.renewTail(item)
	}
	totals, err := t.CountTree(item.Entry)
	if err != nil {
		return 0, err
	}
	return totals.Bytes, t.purgeTrashItem(item)
}

// HasPurgedEntries reports whether a CollectEntries command would delete anything.
func (r *Reader) HasPurgedEntries() (bool, error) {
	purged, err := r.GetDirectory(core.PurgedDirectory)
	return err == nil && purged.Summary.SumTotals().CountEntries() > 0, err
}

// IsAwaitingCollection reports whether a content has been purged, but may still list replicas.
func (r *Reader) IsAwaitingCollection(id exnode.ContentID) (bool, error) {
	content, found, err := r.GetContent(id)
	if found {
		top, _, err := r.GetDirectoryPath(content.Directory)
		return top == core.PurgedDirectory, err
	}
	_, isGarbage, garbageErr := rowstore.Get(&r.Rows, core.NewKey(core.TableGarbage).WithContent(id), core.DecodeInt64Value)
	return isGarbage, cmp.Or(err, garbageErr)
}

// CollectEntries deletes one batch of the entries of purged trees.
func (t *Transaction) CollectEntries() error {
	budget := t.ShrinkBatch(core.BatchLimit)
	_, err := t.deleteChildren(namespace.NewRootEntry(core.PurgedDirectory), &budget)
	return err
}

// deleteChildren deletes descendants, each before its parent, until budget is used up. It reports whether none is left.
func (t *Transaction) deleteChildren(parent namespace.Entry, budget *int) (isEmpty bool, err error) {
	directory, err := t.EditDirectory(parent.Directory)
	if err != nil {
		return false, err
	}
	for child, err := range t.ScanChildren(parent, directory.FirstSortName) {
		if err != nil {
			return false, err
		}
		directory.FirstSortName = child.GetSortName()
		if child.IsDirectory() && *budget > 0 {
			if isEmpty, err := t.deleteChildren(child, budget); !isEmpty {
				return false, err
			}
		}
		if *budget == 0 {
			return false, nil
		}
		if child.IsDirectory() {
			err = t.ClearDirectMarks(child.Directory, func(pending.Mark) bool { return !t.IsBatchFull() })
		}
		if err != nil || t.IsBatchFull() {
			return false, err
		}
		*budget--
		if t.WriteChildTombstone(child); child.IsDirectory() && child.HidesMoreThanParent() {
			t.WriteDeletedTombstone(child)
		}
		if err := t.DeleteEntry(child); err != nil {
			return false, err
		}
	}
	return true, nil
}

// DeleteExpiredFile deletes a saved content whose retention has ended, wherever its entry is, as commands before format 5 do.
func (t *Transaction) DeleteExpiredFile(content replication.Content) error {
	if content.Directory == core.TrashDirectory {
		item, err := t.RequireTrashItem(content.Name)
		if err != nil {
			return err
		}
		return t.purgeTrashItem(item)
	}
	top, parentPath, err := t.GetDirectoryPath(content.Directory)
	if err != nil {
		return err
	}
	entry, found, err := t.GetChild(namespace.Entry{Path: parentPath, Directory: content.Directory}, content.Name, false)
	if !found {
		return err
	}
	if top == core.RootDirectory {
		err = t.RecordRemoval(entry, "")
	} else if top == core.TrashDirectory && !t.PredatesFormat(4) {
		var part Item
		if part, found, err = t.FindTrashItemOf(content); found {
			t.recordLostPart(part)
		}
	}
	return cmp.Or(err, t.DeleteEntry(entry))
}
