package catalog

import (
	"cmp"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A missing parent is created with sharedDirectoryMode, unless a directory has recently left its path: a job
// or an S3 client may still be writing there. That directory's tombstone then supplies the group and mode.
// Tombstones are stored by period of the trash's retention, and the last two periods are kept.

func (r *reader) getTombstonePeriod(at Time) uint64 {
	return 1 + uint64(at/Time(r.settings.getTrashRetention()))
}

func encodeTombstoneKey(period uint64, path string) key {
	return newKey(tableTombstone).withUint64(period).withString(path)
}

// writeTombstone is called for an entry that is about to leave its path.
func (t *transaction) writeTombstone(entry Entry) {
	if entry.IsDirectory() && !t.predatesFormat(3) {
		t.setMessage(encodeTombstoneKey(t.getTombstonePeriod(t.time), entry.Path), &pb.EntryRecord{
			Attributes: newDirectoryAttributes(entry.Attributes.GetMode()), Owner: entry.Owner, Group: entry.Group, DirectoryId: uint64(entry.Directory),
			LinkRevision: uint64(t.revision),
		})
	}
}

// expireTombstones deletes those that became too old when the time advanced from previous.
func (t *transaction) expireTombstones(previous Time) {
	if period := t.getTombstonePeriod(t.time); period > t.getTombstonePeriod(previous) {
		t.deleteRange(rowstore.WithPrefix(newKey(tableTombstone)).EndBefore(encodeTombstoneKey(period-1, "")))
	}
}

// findFormerDirectory returns the directory that last left a path, by itself or with an ancestor, or else the zero value.
func (t *transaction) findFormerDirectory(path string) (Entry, error) {
	former, isCached := t.formerDirectories[path]
	if isCached || path == rootPath {
		return former, nil
	}
	parentPath, name := splitPath(path)
	parent, err := t.findFormerDirectory(parentPath)
	if parent.IsDirectory() {
		former, _, err = t.getChild(parent, name, true)
	}
	for age := range uint64(2) {
		rowKey := encodeTombstoneKey(t.getTombstonePeriod(t.time)-age, path)
		tombstone, found, getErr := rowstore.Get(&t.rows, rowKey, func(_, value []byte) (Entry, error) { return decodeEntryRecord(value) })
		if err = cmp.Or(err, getErr); found && (!former.IsDirectory() || tombstone.LinkRevision >= former.LinkRevision) {
			former = tombstone.withParent(nil)
		}
	}
	t.formerDirectories[path] = former
	return former, err
}

// planParents returns the directories that are missing between an existing ancestor and path, outermost first.
func (t *transaction) planParents(ancestor Entry, path string) (parents []Entry, _ error) {
	upload, group := t.saving.upload, ancestor.Group
	for start := len(ancestor.SortKey()); strings.Contains(path[start:], "/"); {
		end := start + strings.IndexByte(path[start:], '/')
		parent, mode := Entry{Path: path[:end], name: path[start:end], Owner: t.caller.GetName()}, uint32(sharedDirectoryMode)
		switch {
		case t.isFormat1Command:
			mode = format1ParentMode
		case upload.isTree() && exnode.IsWithin(parent.Path, upload.Root):
			mode, parent.modePendingFrom = privateDirectoryMode, t.chooseModeSender()
		default:
			former, err := t.findFormerDirectory(parent.Path)
			if err != nil {
				return nil, err
			}
			// For a user who had no part in the former directory, this is an unrelated one with the same name.
			if former.IsDirectory() && t.access.Permits(RightSearch, former) && (former.Owner == parent.Owner || former.Attributes.GetMode()&0o005 != 0o005 || former.getProtection().isPrivate()) {
				mode, group = former.Attributes.GetMode(), former.Group
			}
		}
		parent.Attributes, parent.Group = newDirectoryAttributes(mode), group
		parents, start = append(parents, parent), end+1
	}
	return parents, nil
}

// chooseModeSender returns the modePendingFrom of a directory that a tree upload creates before its commit.
func (t *transaction) chooseModeSender() UploadID {
	switch {
	case t.predatesFormat(3):
		return 0
	case t.saving.closedBits == 0:
		return anyUpload
	default:
		return t.saving.upload.ID
	}
}

// createParents creates the missing ancestors of a target with the given modification time, and returns its parent.
func (t *transaction) createParents(destination target, modTimeSeconds int64) Entry {
	parent := destination.ancestor
	for _, missing := range destination.missingParents {
		missing.Attributes.ModTimeSeconds = modTimeSeconds
		parent = t.createEntry(parent, missing.name, missing)
	}
	return parent
}

// reviveParents makes the missing parents of a restored entry what its former ancestors were: the
// innermost depth of them wherever the entry goes, and the others if they have the same path.
func reviveParents(destination target, entry Entry, depth int) {
	ancestors := map[string]*Entry{}
	for ancestor := entry.above; ancestor != nil; ancestor = ancestor.above {
		ancestors[ancestor.Path] = ancestor
	}
	for ancestor, path := entry.above, destination.path; depth > 0 && ancestor != nil; ancestor, depth = ancestor.above, depth-1 {
		path, _ = splitPath(path)
		ancestors[path] = ancestor
	}
	for index := range destination.missingParents {
		parent := &destination.missingParents[index]
		if ancestor := ancestors[parent.Path]; ancestor != nil {
			// A tombstone is newer, and may show that chmod has closed the directory since.
			parent.Attributes.Mode = ancestor.Attributes.GetMode() & (parent.Attributes.GetMode() | stickyBit)
			if ancestor.Owner != "" { // an item of format 2 has neither owners nor groups
				parent.Owner, parent.Group = ancestor.Owner, ancestor.Group
			}
		}
	}
}
