package catalog

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Up to format 4, a watch replayed the renames in its source.
// Only such log entries, and the access tombstones that they have left, need this file.

// maxSearchedEntries bounds the search of a tree for only copies. A larger tree is taken to hold one.
const maxSearchedEntries, maxFormat3SearchedEntries = 1 << 20, 1 << 13

// renameEntry repeats a rename in the upload's source. Unlike a move, it ends no upload.
func (s *fileSaver) renameEntry(oldPath, newPath string, mergesDirectory bool) error {
	if err := ValidatePath(oldPath); err != nil {
		return err
	} else if !exnode.IsWithin(oldPath, s.upload.Root) || exnode.IsWithin(newPath, oldPath) || exnode.IsWithin(oldPath, newPath) {
		return reject(connect.CodeInvalidArgument, "cannot rename %q to %q in the upload of %q", oldPath, newPath, s.upload.Root)
	}
	source, err := s.access.RequireEntry(oldPath)
	if err != nil {
		return err
	}
	destination, err := s.findTarget(newPath)
	if err := cmp.Or(err, s.checkDetachable(source), s.checkPathLengths(source, newPath), s.checkSymlinkPath(source, newPath)); err != nil {
		return err
	}
	renamed := source
	if existing := destination.existing; existing != nil && mergesDirectory && existing.IsDirectory() && source.IsDirectory() {
		mover := treeMover{transaction: s.transaction, displaceFile: s.displaceEntry, inherit: s.inheritAccess}
		return cmp.Or(s.reviewMarks(source.parent), mover.moveEntry(source, newPath), s.applyAccessTombstones(newPath))
	} else if existing != nil {
		if err := s.displaceEntry(*existing); err != nil {
			return err
		} else if err := cmp.Or(s.writeAccessTombstones(*existing), s.inheritPolicies(*existing, source)); err != nil {
			return err
		}
		s.writeTombstone(*existing, s.caller.GetName())
		renamed = s.inheritAccess(*existing, source)
	}
	s.writeTombstone(renamed, s.caller.GetName())
	if err := cmp.Or(s.reviewMarks(source.parent), s.recordRemoval(source, newPath)); err != nil {
		return err
	}
	s.changes[len(s.changes)-1].Removal.MayWidenAccess = renamed.Group != source.Group || renamed.Attributes.GetMode()&^source.Attributes.GetMode() != 0
	if err := s.attachEntry(renamed, destination); err != nil {
		return err
	}
	return cmp.Or(s.writeAccessTombstones(source), s.applyAccessTombstones(newPath), s.settleProvisionalGroups(newPath, destination.existing))
}

// inheritAccess returns source with the group and mode that a commit over existing would give it. If source is another
// user's, or its mode is not that of its own source, it keeps its group and only loses bits.
func (s *fileSaver) inheritAccess(existing, source Entry) Entry {
	if existing.IsDirectory() && source.IsDirectory() && existing.modePendingFrom == 0 || existing.IsFile() && source.IsFile() {
		if source.Owner != s.caller.GetName() || !source.HasSourceMode() && !source.hasProvisionalGroup {
			allowed := existing.Attributes.GetMode()
			if source.Group != existing.Group {
				allowed = allowed&0o007<<3 | allowed&0o007
			}
			return source.withMode(source.Attributes.GetMode() & filemode.LimitReplacement(source.Attributes.GetMode(), allowed, source.IsDirectory()))
		}
		if source.Group, source.hasProvisionalGroup = existing.Group, false; !existing.HasSourceMode() || existing.Owner != s.caller.GetName() {
			source.modeSentBy = 0
		}
		if !s.isSourceChmodOf(source, existing) {
			source = source.withMode(filemode.LimitReplacement(source.Attributes.GetMode(), existing.Attributes.GetMode(), source.IsDirectory()))
		}
	}
	return source
}

// displaceEntry takes an entry out of the way of a rename. It writes nothing if it is rejected.
func (s *fileSaver) displaceEntry(entry Entry) error {
	if err := cmp.Or(s.checkDetachable(entry), s.reviewMarks(entry.parent)); err != nil {
		return err
	}
	if isPreserved, err := s.mayContainOnlyCopy(entry); err != nil {
		return err
	} else if isPreserved {
		return s.moveToNumberedName(entry)
	} else if err := s.access.checkRemoveDescendants(entry); err != nil {
		return err
	} else if entry.IsDirectory() { // followers must not merge its successor into their copy
		return cmp.Or(s.recordRemoval(entry, ""), s.moveToTrash(entry, true))
	}
	return s.moveToTrash(entry, true)
}

func (t *transaction) mayContainOnlyCopy(root Entry) (bool, error) {
	if !root.IsDirectory() {
		return t.mayBeOnlyCopy(&root), nil
	}
	entryCount, limit := 0, maxSearchedEntries
	if t.predatesFormat(4) {
		limit = maxFormat3SearchedEntries
	}
	for entry, err := range t.ScanDescendants(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if entryCount++; err != nil || entryCount > limit || t.mayBeOnlyCopy(&entry) {
			return true, err
		}
	}
	return false, nil
}

// An upload's rename takes a whole tree from its paths, and the next version of each entry may arrive by another rename, or
// by a commit much later. What chmod or chown has set waits for it in an access tombstone, which is keyed by owner and path.

// A tree with more entries, or more that need a tombstone, is succeeded by a private one.
const maxSuccessionEntries, maxAccessTombstones = 1 << 18, 1 << 15

func (t *transaction) encodeAccessTombstoneKey(path string) key {
	return newKey(tableTombstone).withString("a" + t.caller.GetName() + "\x00").withString(path)
}

// writeAccessTombstones takes a tree that a rename has taken from root.Path.
func (t *transaction) writeAccessTombstones(root Entry) error {
	var kept []Entry
	entryCount := 0
	for entry, err := range t.scanTree(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if err != nil {
			return err
		} else if entryCount++; entryCount > maxSuccessionEntries || len(kept) == maxAccessTombstones {
			root.modeSentBy = 0
			kept = []Entry{root.withMode(root.Attributes.GetMode() &^ 0o077)}
			break
		}
		hasMode := entry.IsFile() || entry.IsDirectory() && entry.modePendingFrom == 0
		if hasMode && entry.Owner == t.caller.GetName() && (!entry.HasSourceMode() || entry.Group != root.above.Group) {
			kept = append(kept, entry)
		}
	}
	for _, entry := range kept {
		t.hasAccessTombstones = new(true)
		t.setTombstone(t.encodeAccessTombstoneKey(entry.Path), &pb.TombstoneRecord{Entry: t.encodeEntry(entry)})
	}
	return nil
}

// mayHaveAccessTombstone reports whether the caller has any at the root of the command's upload. Most commands thus need no lookup for each file.
func (t *transaction) mayHaveAccessTombstone() bool {
	if t.hasAccessTombstones == nil {
		_, found, err := rowstore.GetFirst(&t.rows, rowstore.WithPrefix(t.encodeAccessTombstoneKey(t.saving.upload.Root)), rowstore.DecodeMessage[pb.TombstoneRecord])
		t.hasAccessTombstones = new(found || err != nil)
	}
	return *t.hasAccessTombstones
}

// takeAccessTombstone deletes the caller's tombstone of path and returns its entry, or nil if there is none.
func (t *transaction) takeAccessTombstone(path string) (*Entry, error) {
	if !t.mayHaveAccessTombstone() {
		return nil, nil
	}
	record, found, err := t.takeTombstone(t.encodeAccessTombstoneKey(path))
	if !found {
		return nil, err
	}
	return new(newEntry(record.GetEntry())), err
}

// applyAccessTombstones takes the path to which a rename has moved a tree.
func (s *fileSaver) applyAccessTombstones(rootPath string) error {
	pathOffset := len(s.encodeAccessTombstoneKey("")) - 1
	paths, _, err := Collect(rowstore.ScanRange(&s.rows, rowstore.WithPrefix(s.encodeAccessTombstoneKey(exnode.DirectoryPrefix(rootPath))),
		func(suffix, _ []byte) (string, error) { return string(suffix[pathOffset:]), nil }), -1)
	for _, path := range append(paths, rootPath) {
		err = cmp.Or(err, s.applyAccessTombstone(path))
	}
	return err
}

func (s *fileSaver) applyAccessTombstone(path string) error {
	successor, found, err := s.GetEntry(path)
	if !found || successor.Owner != s.caller.GetName() || successor.modePendingFrom != 0 { // see findRecreatedDirectory for that
		return err
	}
	former, err := s.takeAccessTombstone(path)
	if former == nil {
		return err
	}
	if !s.predatesFormat(4) {
		if err := cmp.Or(s.propagateChanges(), s.access.checkNotShared(successor, "change the mode of")); err != nil {
			return ignoreRefusal(err)
		}
	}
	s.updateEntry(successor, s.inheritAccess(*former, successor))
	return err
}

// settleProvisionalGroups takes the path to which a rename has moved a tree, and the entry that it has replaced, or nil. Each
// descendant that still has a provisional group gets that of its counterpart there, or else of its parent.
func (t *transaction) settleProvisionalGroups(path string, replaced *Entry) error {
	if t.predatesFormat(4) {
		return nil
	}
	root, found, err := t.GetEntry(path)
	if !found || root.hasProvisionalGroup {
		return err
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if entryCount++; err != nil || entryCount > maxSuccessionEntries || t.budget.exceedsFraction(2) {
			return err
		} else if !entry.hasProvisionalGroup || entry.Owner != t.caller.GetName() {
			continue
		}
		updated := entry
		updated.Group, updated.hasProvisionalGroup = entry.above.Group, false
		if replaced != nil {
			if counterpart, found, err := t.getDescendant(*replaced, entry.Path[len(root.SortKey()):]); err != nil {
				return err
			} else if found {
				updated.Group = counterpart.Group
			}
		}
		t.updateEntry(entry, updated)
	}
	return nil
}
