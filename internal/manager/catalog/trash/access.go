package trash

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// addAncestorIDs takes the result of EncodeAncestors for directory.
func (t *Transaction) addAncestorIDs(ancestors []*pb.Ancestor, directory *namespace.Entry) {
	if t.PredatesFormat(4) {
		return
	}
	for _, ancestor := range slices.Backward(ancestors) {
		ancestor.DirectoryId, directory = uint64(directory.Directory), directory.Above
	}
}

// findLastState returns an item's ancestor as it is now, wherever that is, or as it was when it was deleted. It keeps the former path.
func (r *Reader) findLastState(former *namespace.Entry) (namespace.Entry, bool, error) {
	last, found, err := r.FindDirectoryEntry(former.Directory)
	if err == nil && !found {
		var record *pb.TombstoneRecord
		record, found, err = r.GetTombstone(privacy.EncodeDeletedTombstoneKey(former.Directory))
		last = namespace.NewEntry(record.GetEntry())
	}
	last.Path = former.Path
	return last, found, err
}

// WithCurrentAncestors returns an item's entry below both the ancestors that it had and what chmod or chown have made of
// them since. A directory with which another user has taken the path of one does not count. One that has left its path counts if includesMoved is set.
func (r *Reader) WithCurrentAncestors(access *namespace.Access, entry namespace.Entry, includesMoved bool) (namespace.Entry, error) {
	for former := entry.Above; former.Above != nil && !r.PredatesFormat(4); former = former.Above {
		current, _, err := access.GetEntry(former.Path)
		if err := core.IgnoreRefusal(err); err != nil {
			return entry, err
		}
		isRelated := current.Owner == former.Owner || former.Owner != "" && current.LinkRevision < entry.Revision // see ListFormat2Ancestors
		if current.IsDirectory() && isRelated && current.GetProtection() != former.GetProtection() {
			entry = entry.WithParent(current.WithParent(entry.Above).Self)
		}
		if !includesMoved || former.Directory == 0 || former.Directory == current.Directory {
			continue
		}
		if moved, found, err := r.findLastState(former); err != nil {
			return entry, err
		} else if found && moved.GetProtection() != former.GetProtection() {
			entry = entry.WithParent(moved.WithParent(entry.Above).Self)
		}
	}
	return entry, nil
}

// isExcludedByNewAncestor reports whether one of an item's ancestors has been moved below a directory that the caller may not search.
func (r *Reader) isExcludedByNewAncestor(access *namespace.Access, entry namespace.Entry) (bool, error) {
	isVisited := map[core.DirectoryID]bool{}
	for former := entry.Above; former.Above != nil && former.Directory != 0; former = former.Above {
		current, _, err := access.GetEntry(former.Path)
		if err := core.IgnoreRefusal(err); err != nil {
			return false, err
		} else if current.Directory == former.Directory {
			continue
		}
		if isExcluded, err := r.isExcludedAtOrAbove(access, former.Directory, isVisited); err != nil || isExcluded {
			return isExcluded, err
		}
	}
	return false, nil
}

// isExcludedAtOrAbove checks a directory and its present ancestors, or in the trash those that it had, as they were and are. For one that has been
// purged or merged, it checks the last ones. It stops at an ID in isVisited, to which it adds the others.
func (r *Reader) isExcludedAtOrAbove(access *namespace.Access, id core.DirectoryID, isVisited map[core.DirectoryID]bool) (bool, error) {
	var lastAncestors []*pb.Ancestor // of id
	for id > core.LastReservedDirectory && !isVisited[id] {
		isVisited[id] = true
		directory, found, err := r.findLastState(&namespace.Entry{Directory: id})
		if err != nil || found && !access.HasPermission(&directory, namespace.PermitSearch) {
			return err == nil, cmp.Or(err, access.GroupsErr)
		}
		top := core.PurgedDirectory
		if directory.Parent != 0 { // a tombstone has none
			top, _, err = r.GetDirectoryPath(id)
		}
		switch {
		case err != nil:
			return false, err
		case directory.Parent == core.TrashDirectory:
			item, err := r.RequireTrashItem(directory.Name)
			isExcluded := err == nil && !access.Permits(namespace.RightReach, item.Entry)
			for former := item.Entry.Above; err == nil && !isExcluded && former.Above != nil; former = former.Above {
				isExcluded, err = r.isExcludedAtOrAbove(access, former.Directory, isVisited)
			}
			return isExcluded, err
		case top != core.PurgedDirectory:
			id = directory.Parent
			continue
		}
		if move, hasMoved, err := r.GetTombstone(privacy.EncodeMoveTombstoneKey(id)); err != nil {
			return false, err
		} else if hasMoved {
			lastAncestors = move.GetItem().GetAncestors()
		}
		if len(lastAncestors) == 0 {
			break
		}
		last := len(lastAncestors) - 1
		id, lastAncestors = core.DirectoryID(lastAncestors[last].GetDirectoryId()), lastAncestors[:last]
	}
	return false, nil
}

// MayRestore reports whether the caller may see and restore an item.
func (r *Reader) MayRestore(access *namespace.Access, item Item) (bool, error) {
	if !access.IsOwner(item.Entry.Owner) && access.User != item.RemovedBy {
		return false, nil
	}
	// The caller's own data stays restorable when its directory is gone.
	hasOthersData := item.Entry.Owner != access.User
	if !hasOthersData && item.Entry.IsDirectory() && !r.PredatesFormat(4) {
		directory, err := r.GetDirectory(item.Entry.Directory)
		if err != nil {
			return false, err
		}
		hasOthersData = directory.Summary.HasOtherOwner(access.User)
	}
	if hasOthersData && !access.IsAdmin {
		if isExcluded, err := r.isExcludedByNewAncestor(access, item.Entry); err != nil || isExcluded {
			return false, err
		}
	}
	entry, err := r.WithCurrentAncestors(access, item.Entry, hasOthersData && !access.IsAdmin)
	return err == nil && (access.Permits(namespace.RightReach, entry) || r.PredatesFormat(3)), err
}

// MayKnowOfRemoval reports whether the caller may learn that an item was removed, so that a restore without it counts as incomplete.
func (r *Reader) MayKnowOfRemoval(access *namespace.Access, item Item) bool {
	return item.RemovedBy == access.User || access.Permits(namespace.RightReach, item.Entry)
}

// selectRestorableDescendant is selectDescendant, but finds only what the caller may restore.
func (r *Reader) selectRestorableDescendant(access *namespace.Access, item Item, relativePath string) (Item, bool, error) {
	item, found, err := r.selectDescendant(item, relativePath)
	if found {
		found, err = r.MayRestore(access, item)
	}
	return item, found, err
}

// RequireRemovedContent returns a content in the trash to a caller who opened it before its removal, so that its reads can follow
// the replicas as they move. The proof of that is the digest of the extent at extentOffset, which only a reader gets, together with
// its read keys. The caller must also still be allowed to read the file at its former path, because a digest can be guessed from
// known bytes. Every refusal is that of a purged content.
func (r *Reader) RequireRemovedContent(access *namespace.Access, id exnode.ContentID, extentOffset int64, digest []byte) (replication.Content, error) {
	content, err := r.RequireContent(id)
	if err != nil {
		return replication.Content{}, err
	}
	extent, found, err := r.GetExtent(core.ExtentID{Content: id, Offset: extentOffset})
	isPermitted := false
	if found && bytes.Equal(extent.Digest[:], digest) {
		isPermitted, err = r.mayReadInTrash(access, content)
	}
	if err == nil && !isPermitted {
		err = replication.NewRemovedContentError(id)
	}
	return content, err
}

func (r *Reader) mayReadInTrash(access *namespace.Access, content replication.Content) (bool, error) {
	item, found, err := r.FindTrashItemOf(content)
	if !found {
		return false, err
	}
	if isExcluded, err := r.isExcludedByNewAncestor(access, item.Entry); err != nil || isExcluded {
		return false, err
	}
	entry, err := r.WithCurrentAncestors(access, item.Entry, true)
	return err == nil && access.MayRead(entry), err
}

// DescribeContent returns the path of a content's file for a report, or else a description in parentheses.
func (r *Reader) DescribeContent(access *namespace.Access, content replication.Content) (string, error) {
	path, isLive, err := r.GetContentPath(content)
	if err != nil {
		return "", err
	}
	if !isLive {
		item, found, err := r.FindTrashItemOf(content)
		if found {
			found, err = r.MayRestore(access, item)
		}
		if found {
			return fmt.Sprintf("(%s, in the trash)", item.Entry.Path), err
		}
		return fmt.Sprintf("(content %d in the trash)", content.ID), err
	}
	knownPath := core.RootPath
	if access.IsOwner(content.Owner) {
		knownPath = path
	}
	if isVisible, err := access.MaySeePath(path, knownPath); !isVisible {
		return fmt.Sprintf("(a file of %s in a private directory)", content.Owner), err
	}
	return path, nil
}
