package catalog

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// addAncestorIDs takes the result of encodeAncestors for directory.
func (t *transaction) addAncestorIDs(ancestors []*pb.Ancestor, directory *Entry) {
	if t.predatesFormat(4) {
		return
	}
	for _, ancestor := range slices.Backward(ancestors) {
		ancestor.DirectoryId, directory = uint64(directory.Directory), directory.above
	}
}

func encodeDeletedTombstoneKey(id DirectoryID) key {
	return newKey(tableTombstone).withString("i").withUint64(uint64(id))
}

// writeDeletedTombstone keeps the last protection of a directory that is about to be deleted, for the items that were removed from it.
func (t *transaction) writeDeletedTombstone(directory Entry) {
	if !t.predatesFormat(4) {
		t.setTombstone(encodeDeletedTombstoneKey(directory.Directory), t.encodeDirectoryTombstone(directory, t.revision))
	}
}

func encodeMoveTombstoneKey(id DirectoryID) key {
	return newKey(tableTombstone).withString("m").withUint64(uint64(id))
}

// writeMoveTombstone keeps the IDs of the new ancestors of a directory that is moved or merged into parent. Once
// it has been deleted, they decide who may restore the items that were removed from it.
func (t *transaction) writeMoveTombstone(entry, parent Entry) {
	if !entry.IsDirectory() || entry.parent == parent.Directory || t.predatesFormat(4) {
		return
	}
	var ancestors []*pb.Ancestor
	for ancestor := &parent; ancestor.above != nil; ancestor = ancestor.above {
		ancestors = append(ancestors, &pb.Ancestor{DirectoryId: uint64(ancestor.Directory)})
	}
	slices.Reverse(ancestors)
	t.setTombstone(encodeMoveTombstoneKey(entry.Directory), &pb.TombstoneRecord{Item: &pb.TrashRecord{Ancestors: ancestors}})
}

// findLastState returns an item's ancestor as it is now, wherever that is, or as it was when it was deleted. It keeps the former path.
func (r *reader) findLastState(former *Entry) (Entry, bool, error) {
	last, found, err := r.findDirectoryEntry(former.Directory)
	if err == nil && !found {
		var record *pb.TombstoneRecord
		record, found, err = r.getTombstone(encodeDeletedTombstoneKey(former.Directory))
		last = newEntry(record.GetEntry())
	}
	last.Path = former.Path
	return last, found, err
}

// withCurrentAncestors returns an item's entry below both the ancestors that it had and what chmod or chown have made of
// them since. A directory with which another user has taken the path of one does not count. One that has left its path counts if includesMoved is set.
func (a *Access) withCurrentAncestors(entry Entry, includesMoved bool) (Entry, error) {
	for former := entry.above; former.above != nil && !a.reader.predatesFormat(4); former = former.above {
		current, _, err := a.GetEntry(former.Path)
		if err := ignoreRefusal(err); err != nil {
			return entry, err
		}
		isRelated := current.Owner == former.Owner || former.Owner != "" && current.LinkRevision < entry.Revision // see listFormat2Ancestors
		if current.IsDirectory() && isRelated && current.getProtection() != former.getProtection() {
			entry = entry.withParent(current.withParent(entry.above).self)
		}
		if !includesMoved || former.Directory == 0 || former.Directory == current.Directory {
			continue
		}
		if moved, found, err := a.reader.findLastState(former); err != nil {
			return entry, err
		} else if found && moved.getProtection() != former.getProtection() {
			entry = entry.withParent(moved.withParent(entry.above).self)
		}
	}
	return entry, nil
}

// isExcludedByNewAncestor reports whether one of an item's ancestors has been moved below a directory that the caller may not search.
func (a *Access) isExcludedByNewAncestor(entry Entry) (bool, error) {
	isVisited := map[DirectoryID]bool{}
	for former := entry.above; former.above != nil && former.Directory != 0; former = former.above {
		current, _, err := a.GetEntry(former.Path)
		if err := ignoreRefusal(err); err != nil {
			return false, err
		} else if current.Directory == former.Directory {
			continue
		}
		if isExcluded, err := a.isExcludedAtOrAbove(former.Directory, isVisited); err != nil || isExcluded {
			return isExcluded, err
		}
	}
	return false, nil
}

// isExcludedAtOrAbove checks a directory and its present ancestors, or in the trash those that it had, as they were and are. For one that has been
// purged or merged, it checks the last ones. It stops at an ID in isVisited, to which it adds the others.
func (a *Access) isExcludedAtOrAbove(id DirectoryID, isVisited map[DirectoryID]bool) (bool, error) {
	var lastAncestors []*pb.Ancestor // of id
	for id > lastReservedDirectory && !isVisited[id] {
		isVisited[id] = true
		directory, found, err := a.reader.findLastState(&Entry{Directory: id})
		if err != nil || found && !a.hasPermission(&directory, permitSearch) {
			return err == nil, cmp.Or(err, a.groupsErr)
		}
		top := purgedDirectory
		if directory.parent != 0 { // a tombstone has none
			top, _, err = a.reader.getDirectoryPath(id)
		}
		switch {
		case err != nil:
			return false, err
		case directory.parent == trashDirectory:
			item, err := a.reader.requireTrashItem(directory.name)
			isExcluded := err == nil && !a.Permits(RightReach, item.Entry)
			for former := item.Entry.above; err == nil && !isExcluded && former.above != nil; former = former.above {
				isExcluded, err = a.isExcludedAtOrAbove(former.Directory, isVisited)
			}
			return isExcluded, err
		case top != purgedDirectory:
			id = directory.parent
			continue
		}
		if move, hasMoved, err := a.reader.getTombstone(encodeMoveTombstoneKey(id)); err != nil {
			return false, err
		} else if hasMoved {
			lastAncestors = move.GetItem().GetAncestors()
		}
		if len(lastAncestors) == 0 {
			break
		}
		last := len(lastAncestors) - 1
		id, lastAncestors = DirectoryID(lastAncestors[last].GetDirectoryId()), lastAncestors[:last]
	}
	return false, nil
}

// MayRestore reports whether the caller may see and restore an item.
func (a *Access) MayRestore(item TrashItem) (bool, error) {
	if !a.IsOwner(item.Entry.Owner) && a.user != item.RemovedBy {
		return false, nil
	}
	// The caller's own data stays restorable when its directory is gone.
	hasOthersData := item.Entry.Owner != a.user
	if !hasOthersData && item.Entry.IsDirectory() && !a.reader.predatesFormat(4) {
		directory, err := a.reader.getDirectory(item.Entry.Directory)
		if err != nil {
			return false, err
		}
		hasOthersData = directory.summary.hasOtherOwner(a.user)
	}
	if hasOthersData && !a.isAdmin {
		if isExcluded, err := a.isExcludedByNewAncestor(item.Entry); err != nil || isExcluded {
			return false, err
		}
	}
	entry, err := a.withCurrentAncestors(item.Entry, hasOthersData && !a.isAdmin)
	return err == nil && (a.Permits(RightReach, entry) || a.reader.predatesFormat(3)), err
}

// MayKnowOfRemoval reports whether the caller may learn that an item was removed, so that a restore without it counts as incomplete.
func (a *Access) MayKnowOfRemoval(item TrashItem) bool {
	return item.RemovedBy == a.user || a.Permits(RightReach, item.Entry)
}

// applyLaterTombstone limits a revived parent by a directory of the same owner that has left its path since the removal.
func (t *transaction) applyLaterTombstone(parent *Entry, removal Revision) error {
	directories, err := t.access.listFormerDirectories(parent.Path)
	for _, former := range directories {
		if former.Owner == parent.Owner && former.LinkRevision > removal && former.modePendingFrom == 0 && !t.predatesFormat(4) {
			parent.Attributes.Mode &= former.Attributes.GetMode() | stickyBit
			if err == nil && parent.Group != former.Group {
				parent.Group, err = t.access.chooseNarrowerGroup(former.Group, parent.Group)
			}
			break
		}
	}
	return err
}

// selectRestorableDescendant is selectDescendant, but finds only what the caller may restore.
func (a *Access) selectRestorableDescendant(item TrashItem, relativePath string) (TrashItem, bool, error) {
	item, found, err := a.reader.selectDescendant(item, relativePath)
	if found {
		found, err = a.MayRestore(item)
	}
	return item, found, err
}
