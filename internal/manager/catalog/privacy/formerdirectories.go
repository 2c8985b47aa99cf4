package privacy

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Several directories may have left one path. The latest may be another user's, or lack a subdirectory that an earlier one had.

// These bound the former directories of one path. The second keeps one user from displacing those of the others.
const maxFormerDirectories, maxFormerDirectoriesPerOwner = 32, 8

func encodeEarlierTombstonePrefix(path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("e").WithString(path).WithString("\x00")
}

// encodeChangedChildTombstoneKey starts the key of what a subdirectory was before a chmod, chown, move or removal. "\x00" and the revision follow.
func encodeChangedChildTombstoneKey(parent core.DirectoryID, name string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("o").WithUint64(uint64(parent)).WithString(name)
}

// decodeFormerDirectory gives the directory a parent that has only the group of the real one.
func decodeFormerDirectory(record *pb.TombstoneRecord) namespace.Entry {
	entry := namespace.NewEntry(record.GetEntry())
	parent := namespace.Protection{Group: entry.Group, Mode: namespace.SharedDirectoryMode}
	if ancestors := record.GetItem().GetAncestors(); len(ancestors) > 0 {
		parent.Group = ancestors[0].GetGroup()
	}
	return entry.WithParent(new(parent.NewDirectory()))
}

// limitFormerDirectories takes directories from the latest to the earliest.
func limitFormerDirectories(directories []namespace.Entry) (kept, dropped []namespace.Entry) {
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
func (r *Reader) listPathTombstones(path string) ([]namespace.Entry, error) {
	latest, found, err := r.GetTombstone(encodePathTombstoneKey(path))
	if !found {
		return nil, err
	}
	directories := []namespace.Entry{decodeFormerDirectory(latest)}
	for record, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(encodeEarlierTombstonePrefix(path)).InReverse(), rowstore.DecodeMessage[pb.TombstoneRecord]) {
		if err != nil {
			return nil, err
		}
		directories = append(directories, decodeFormerDirectory(record))
	}
	return directories, err
}

// keepEarlierTombstone copies the tombstone that that of successor is about to replace.
func (t *Transaction) keepEarlierTombstone(successor namespace.Entry) error {
	if !successor.IsDirectory() || t.PredatesFormat(4) {
		return nil
	}
	record, found, err := t.GetTombstone(encodePathTombstoneKey(successor.Path))
	isRedundant := record.GetEntry().GetOwner() == successor.Owner && record.GetEntry().GetSize() == 0 // the size counts subdirectories
	if !found || isRedundant || core.DirectoryID(record.GetEntry().GetDirectoryId()) == successor.Directory {
		return err
	}
	directories, err := t.listPathTombstones(successor.Path)
	_, dropped := limitFormerDirectories(slices.Insert(directories, 0, successor))
	for _, directory := range slices.Backward(dropped) {
		err = cmp.Or(err, t.detachSubdirectories(directory, successor.Path, &detachBudget{maxDetachedEntries, maxDetachedTombstones}))
		_, _, takeErr := t.TakeTombstone(encodeEarlierTombstonePrefix(successor.Path).WithUint64(uint64(directory.LinkRevision)))
		err = cmp.Or(err, takeErr)
	}
	t.SetTombstone(encodeEarlierTombstonePrefix(successor.Path).WithUint64(record.GetEntry().GetLinkRevision()), record)
	return err
}

// WriteChangedChildTombstone is called before a chmod or chown of a directory that has moved with an ancestor. It keeps
// how the directory was protected at its former path.
func (t *Transaction) WriteChangedChildTombstone(entry namespace.Entry) error {
	if !entry.IsDirectory() || t.PredatesFormat(4) || entry.LinkRevision != entry.Above.LinkRevision || !entry.GetProtection().HidesAnything() && !entry.HasOwnGroup() {
		return nil
	}
	return t.keepStateAtFormerPath(entry)
}

// keepStateAtFormerPath writes a tombstone for a directory that has moved with an ancestor, unless it has one since that move.
func (t *Transaction) keepStateAtFormerPath(entry namespace.Entry) error {
	_, isRecorded, err := t.findChangedChildTombstone(entry.Parent, entry.Name, entry.LinkRevision)
	if !isRecorded {
		t.setDirectoryTombstone(encodeChangedChildTombstoneKey(entry.Parent, entry.Name+"\x00").WithUint64(uint64(t.Revision())), entry, t.Revision())
	}
	return err
}

// findChangedChildTombstone returns what a subdirectory was before its first change after a revision.
func (r *Reader) findChangedChildTombstone(parent core.DirectoryID, name string, after core.Revision) (*pb.TombstoneRecord, bool, error) {
	prefix := slices.Clip(encodeChangedChildTombstoneKey(parent, name+"\x00"))
	return rowstore.GetFirst(&r.Rows, rowstore.WithPrefix(prefix).StartAfter(prefix.WithUint64(uint64(after))), rowstore.DecodeMessage[pb.TombstoneRecord])
}

// findFormerChild returns a subdirectory as it was when its parent left its path, or else an entry that is no directory.
func (r *Reader) findFormerChild(parent namespace.Entry, name string) (namespace.Entry, error) {
	record, isChanged, err := r.findChangedChildTombstone(parent.Directory, name, parent.LinkRevision)
	if err == nil && (!isChanged || core.Revision(record.GetOwnLinkRevision()) > parent.LinkRevision) {
		child, _, childErr := r.GetChild(parent, name, true)
		hasArrivedLater := child.LinkRevision > parent.LinkRevision && !r.PredatesFormat(4)
		if childErr != nil || child.IsDirectory() && !hasArrivedLater {
			return child, childErr
		}
		record, _, err = r.GetTombstone(encodeChildTombstoneKey(parent.Directory, name))
	}
	if core.Revision(record.GetOwnLinkRevision()) > parent.LinkRevision {
		return namespace.Entry{}, err
	}
	child := namespace.NewEntry(record.GetEntry())
	child.LinkRevision = 0
	return child.PlaceBelow(parent), err
}

// listFormerDirectories returns the directories that have left a path, by themselves or with an ancestor,
// the latest first. The LinkRevision of each is that of its departure.
func (r *Reader) listFormerDirectories(access *namespace.Access, path string) ([]namespace.Entry, error) {
	directories, isCached := access.FormerDirectories[path]
	if isCached || path == core.RootPath {
		return directories, nil
	}
	parentPath, name := core.SplitPath(path)
	parents, parentErr := r.listFormerDirectories(access, parentPath)
	directories, err := r.listPathTombstones(path)
	detached, detachedErr := r.listDetachedTombstones(path)
	if err := cmp.Or(parentErr, err, detachedErr); err != nil {
		return nil, err
	}
	directories = append(directories, detached...)
	for _, parent := range parents {
		if child, err := r.findFormerChild(parent, name); err != nil {
			return nil, err
		} else if child.IsDirectory() {
			directories = append(directories, child)
		}
	}
	if directories, err = r.addReservedDirectory(directories, path); err != nil {
		return nil, err
	}
	slices.SortStableFunc(directories, func(a, b namespace.Entry) int { return cmp.Compare(b.LinkRevision, a.LinkRevision) })
	if r.PredatesFormat(4) {
		directories = directories[:min(1, len(directories))]
	} else if len(directories) > maxFormerDirectories {
		directories, _ = limitFormerDirectories(directories)
	}
	access.FormerDirectories[path] = directories
	return directories, nil
}

// findOwnFormerDirectory returns the latest directory that has left path and in which the caller had a part, or else
// the zero value. For other users, a new directory is an unrelated one with the same name.
func (r *Reader) findOwnFormerDirectory(access *namespace.Access, path string) (namespace.Entry, error) {
	directories, err := r.listFormerDirectories(access, path)
	var searchable namespace.Entry // by anyone, so it counts only if the caller had no other
	for index, former := range directories {
		isReplaced := slices.ContainsFunc(directories[:index], func(later namespace.Entry) bool { return later.Owner == former.Owner })
		switch hidesAnything := former.GetProtection().HidesAnything(); {
		case isReplaced || !access.Permits(namespace.RightSearch, former):
		case former.Owner == access.User:
			return former, err
		case access.IsMember(former.Group) && (hidesAnything || access.MayWrite(former) && !r.PredatesFormat(4)):
			return former, err
		case hidesAnything && !searchable.IsDirectory():
			searchable = former
		}
	}
	return searchable, cmp.Or(err, access.GroupsErr)
}

// findRecreatedDirectory returns the directory that a new one at path succeeds, or else the zero value. The
// result has the group for the new one, whose parent has parentGroup. Another user's group must not open new data.
func (t *Transaction) findRecreatedDirectory(path, parentGroup string) (_ namespace.Entry, hadOwnGroup bool, _ error) {
	former, err := t.findOwnFormerDirectory(t.Access, path)
	if err != nil || t.PredatesFormat(4) {
		return former, false, err
	}
	hadOwnGroup = former.HasOwnGroup()
	switch mode := former.Attributes.GetMode(); {
	case former.Group == "" || former.Group == parentGroup || former.Owner == t.Caller.GetName():
	case t.Access.IsMember(former.Group):
		if !former.GetProtection().HidesAnything() {
			former.Group, err = t.chooseNarrowerGroup(t.Access, former.Group, parentGroup)
		}
	case former.GetProtection().IsPrivate():
		former = former.WithMode(mode &^ (^mode >> 3 & 0o007)) // the members now count as others
		former.Group = ""
	default:
		former.Group = parentGroup
	}
	return former, hadOwnGroup, err
}

// chooseNarrowerGroup returns the group whose members all belong to the other too, or "" if there is none.
func (r *Reader) chooseNarrowerGroup(access *namespace.Access, first, second string) (group string, err error) {
	group, isCached := access.NarrowerGroups[[2]string{first, second}]
	if isCached {
		return group, nil
	}
	if group, err = r.findNarrowerGroup(first, second); err == nil {
		access.NarrowerGroups[[2]string{first, second}] = group
	}
	return group, err
}

func (r *Reader) findNarrowerGroup(first, second string) (string, error) {
	isFirstSubset, isSecondSubset := true, true
	for principal, err := range r.ScanPrincipals() {
		if err != nil {
			return "", err
		}
		isInFirst, isInSecond := slices.Contains(principal.GetGroups(), first), slices.Contains(principal.GetGroups(), second)
		isFirstSubset, isSecondSubset = isFirstSubset && (isInSecond || !isInFirst), isSecondSubset && (isInFirst || !isInSecond)
	}
	switch {
	case isFirstSubset:
		return first, nil
	case isSecondSubset:
		return second, nil
	default:
		return "", nil
	}
}

// applyLaterTombstone limits a revived parent by a directory of the same owner that has left its path since the removal.
func (t *Transaction) applyLaterTombstone(parent *namespace.Entry, removal core.Revision) error {
	directories, err := t.listFormerDirectories(t.Access, parent.Path)
	for _, former := range directories {
		if former.Owner == parent.Owner && former.LinkRevision > removal && former.ModePendingFrom == 0 && !t.PredatesFormat(4) {
			parent.Attributes.Mode &= former.Attributes.GetMode() | namespace.StickyBit
			if err == nil && parent.Group != former.Group {
				parent.Group, err = t.chooseNarrowerGroup(t.Access, former.Group, parent.Group)
			}
			break
		}
	}
	return err
}
