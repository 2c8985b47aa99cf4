package catalog

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Several directories may have left one path. The latest may be another user's, or lack a subdirectory that an earlier one had.

// These bound the former directories of one path. The second keeps one user from displacing those of the others.
const maxFormerDirectories, maxFormerDirectoriesPerOwner = 32, 8

func encodeEarlierTombstonePrefix(path string) key {
	return newKey(tableTombstone).withString("e").withString(path).withString("\x00")
}

// encodeChangedChildTombstoneKey starts the key of what a subdirectory was before a chmod, chown, move or removal. "\x00" and the revision follow.
func encodeChangedChildTombstoneKey(parent DirectoryID, name string) key {
	return newKey(tableTombstone).withString("o").withUint64(uint64(parent)).withString(name)
}

// decodeFormerDirectory gives the directory a parent that has only the group of the real one.
func decodeFormerDirectory(record *pb.TombstoneRecord) Entry {
	entry := newEntry(record.GetEntry())
	parent := protection{group: entry.Group, mode: sharedDirectoryMode}
	if ancestors := record.GetItem().GetAncestors(); len(ancestors) > 0 {
		parent.group = ancestors[0].GetGroup()
	}
	return entry.withParent(new(parent.newDirectory()))
}

// hasOwnGroup reports whether the entry has a group that is not its parent's.
func (e Entry) hasOwnGroup() bool { return e.Group != "" && e.Group != e.above.Group }

// limitFormerDirectories takes directories from the latest to the earliest.
func limitFormerDirectories(directories []Entry) (kept, dropped []Entry) {
	countByOwner := map[string]int{}
	for _, directory := range directories {
		if countByOwner[directory.Owner]++; countByOwner[directory.Owner] > maxFormerDirectoriesPerOwner || len(kept) == maxFormerDirectories {
			dropped = append(dropped, directory)
		} else {
			kept = append(kept, directory)
		}
	}
	return kept, dropped
}

// listPathTombstones returns the directories that have left path by themselves, the latest first.
func (r *reader) listPathTombstones(path string) ([]Entry, error) {
	latest, found, err := r.getTombstone(encodePathTombstoneKey(path))
	if !found {
		return nil, err
	}
	directories := []Entry{decodeFormerDirectory(latest)}
	for record, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeEarlierTombstonePrefix(path)).InReverse(), rowstore.DecodeMessage[pb.TombstoneRecord]) {
		if err != nil {
			return nil, err
		}
		directories = append(directories, decodeFormerDirectory(record))
	}
	return directories, err
}

// keepEarlierTombstone copies the tombstone that that of successor is about to replace.
func (t *transaction) keepEarlierTombstone(successor Entry) error {
	if !successor.IsDirectory() || t.predatesFormat(4) {
		return nil
	}
	record, found, err := t.getTombstone(encodePathTombstoneKey(successor.Path))
	isRedundant := record.GetEntry().GetOwner() == successor.Owner && record.GetEntry().GetSize() == 0 // the size counts subdirectories
	if !found || isRedundant || DirectoryID(record.GetEntry().GetDirectoryId()) == successor.Directory {
		return err
	}
	directories, err := t.listPathTombstones(successor.Path)
	_, dropped := limitFormerDirectories(slices.Insert(directories, 0, successor))
	for _, directory := range slices.Backward(dropped) {
		err = cmp.Or(err, t.detachSubdirectories(directory, successor.Path, &detachBudget{maxDetachedEntries, maxDetachedTombstones}))
		_, _, takeErr := t.takeTombstone(encodeEarlierTombstonePrefix(successor.Path).withUint64(uint64(directory.LinkRevision)))
		err = cmp.Or(err, takeErr)
	}
	t.setTombstone(encodeEarlierTombstonePrefix(successor.Path).withUint64(record.GetEntry().GetLinkRevision()), record)
	return err
}

// writeChangedChildTombstone is called before a chmod or chown of a directory that has moved with an ancestor. It keeps
// how the directory was protected at its former path.
func (t *transaction) writeChangedChildTombstone(entry Entry) error {
	if !entry.IsDirectory() || t.predatesFormat(4) || entry.LinkRevision != entry.above.LinkRevision || !entry.getProtection().hidesAnything() && !entry.hasOwnGroup() {
		return nil
	}
	return t.keepStateAtFormerPath(entry)
}

// keepStateAtFormerPath writes a tombstone for a directory that has moved with an ancestor, unless it has one since that move.
func (t *transaction) keepStateAtFormerPath(entry Entry) error {
	_, isRecorded, err := t.findChangedChildTombstone(entry.parent, entry.name, entry.LinkRevision)
	if !isRecorded {
		t.setDirectoryTombstone(encodeChangedChildTombstoneKey(entry.parent, entry.name+"\x00").withUint64(uint64(t.revision)), entry, t.revision)
	}
	return err
}

// findChangedChildTombstone returns what a subdirectory was before its first change after a revision.
func (r *reader) findChangedChildTombstone(parent DirectoryID, name string, after Revision) (*pb.TombstoneRecord, bool, error) {
	prefix := slices.Clip(encodeChangedChildTombstoneKey(parent, name+"\x00"))
	return rowstore.GetFirst(&r.rows, rowstore.WithPrefix(prefix).StartAfter(prefix.withUint64(uint64(after))), rowstore.DecodeMessage[pb.TombstoneRecord])
}

// findFormerChild returns a subdirectory as it was when its parent left its path, or else an entry that is no directory.
func (r *reader) findFormerChild(parent Entry, name string) (Entry, error) {
	record, isChanged, err := r.findChangedChildTombstone(parent.Directory, name, parent.LinkRevision)
	if err == nil && (!isChanged || Revision(record.GetOwnLinkRevision()) > parent.LinkRevision) {
		child, _, childErr := r.getChild(parent, name, true)
		hasArrivedLater := child.LinkRevision > parent.LinkRevision && !r.predatesFormat(4)
		if childErr != nil || child.IsDirectory() && !hasArrivedLater {
			return child, childErr
		}
		record, _, err = r.getTombstone(encodeChildTombstoneKey(parent.Directory, name))
	}
	if Revision(record.GetOwnLinkRevision()) > parent.LinkRevision {
		return Entry{}, err
	}
	child := newEntry(record.GetEntry())
	child.LinkRevision = 0
	return child.placeBelow(parent), err
}

// listFormerDirectories returns the directories that have left a path, by themselves or with an ancestor,
// the latest first. The LinkRevision of each is that of its departure.
func (a *Access) listFormerDirectories(path string) ([]Entry, error) {
	directories, isCached := a.formerDirectories[path]
	if isCached || path == rootPath {
		return directories, nil
	}
	parentPath, name := splitPath(path)
	parents, parentErr := a.listFormerDirectories(parentPath)
	directories, err := a.reader.listPathTombstones(path)
	detached, detachedErr := a.reader.listDetachedTombstones(path)
	if err := cmp.Or(parentErr, err, detachedErr); err != nil {
		return nil, err
	}
	directories = append(directories, detached...)
	for _, parent := range parents {
		if child, err := a.reader.findFormerChild(parent, name); err != nil {
			return nil, err
		} else if child.IsDirectory() {
			directories = append(directories, child)
		}
	}
	if directories, err = a.reader.addReservedDirectory(directories, path); err != nil {
		return nil, err
	}
	slices.SortStableFunc(directories, func(a, b Entry) int { return cmp.Compare(b.LinkRevision, a.LinkRevision) })
	if a.reader.predatesFormat(4) {
		directories = directories[:min(1, len(directories))]
	} else if len(directories) > maxFormerDirectories {
		directories, _ = limitFormerDirectories(directories)
	}
	if a.formerDirectories == nil {
		a.formerDirectories = map[string][]Entry{}
	}
	a.formerDirectories[path] = directories
	return directories, nil
}

// findOwnFormerDirectory returns the latest directory that has left path and in which the caller had a part, or else
// the zero value. For other users, a new directory is an unrelated one with the same name.
func (a *Access) findOwnFormerDirectory(path string) (Entry, error) {
	directories, err := a.listFormerDirectories(path)
	var searchable Entry // by anyone, so it counts only if the caller had no other
	for index, former := range directories {
		isReplaced := slices.ContainsFunc(directories[:index], func(later Entry) bool { return later.Owner == former.Owner })
		switch hidesAnything := former.getProtection().hidesAnything(); {
		case isReplaced || !a.Permits(RightSearch, former):
		case former.Owner == a.user:
			return former, err
		case a.isMember(former.Group) && (hidesAnything || a.MayWrite(former) && !a.reader.predatesFormat(4)):
			return former, err
		case hidesAnything && !searchable.IsDirectory():
			searchable = former
		}
	}
	return searchable, cmp.Or(err, a.groupsErr)
}
