package catalog

import (
	"cmp"
	"strings"

	"github.com/suvela/depotfs/exnode"
)

// A missing parent is created with sharedDirectoryMode, unless a directory has left its path: a job or
// an S3 client may still be writing there. That directory's tombstone then supplies the group and mode.

// planParents returns the directories that are missing between an existing ancestor and path, outermost first.
func (t *transaction) planParents(ancestor Entry, path string) (parents []Entry, _ error) {
	upload, group := t.saving.upload, ancestor.Group
	for start := len(ancestor.SortKey()); strings.Contains(path[start:], "/"); {
		end := start + strings.IndexByte(path[start:], '/')
		parent, mode := Entry{Path: path[:end], name: path[start:end], Owner: t.caller.GetName()}, uint32(sharedDirectoryMode)
		if staged, isStaged := t.parseStagedPath(parent.Path); isStaged {
			var err error
			if parent, err = t.planStagedParent(parent, append([]Entry{ancestor}, parents...)[len(parents)], staged); err != nil {
				return nil, err
			}
			parents, start = append(parents, parent), end+1
			continue
		}
		former, hadOwnGroup, err := t.findRecreatedDirectory(parent.Path, group)
		switch {
		case err != nil:
			return nil, err
		case t.isFormat1Command:
			mode = format1ParentMode
		case upload.isTree() && exnode.IsWithin(parent.Path, upload.Root):
			mode, parent.modePendingFrom = privateDirectoryMode, t.chooseModeSender()
			if hadOwnGroup {
				group = former.Group
			}
		case former.IsDirectory():
			mode, group = former.Attributes.GetMode(), former.Group
		}
		parent.Attributes, parent.Group = newDirectoryAttributes(mode), group
		parent.hasProvisionalGroup = ancestor.hasProvisionalGroup && group == ancestor.Group
		parents, start = append(parents, parent), end+1
	}
	if t.reservations.isDeferred {
		return parents, nil
	}
	return parents, t.checkTargetNotReserved(target{path: path, ancestor: ancestor, missingParents: parents}, t.caller.GetName())
}

// restrictMissingParents is called before a save. It keeps a user who has taken a private path from listing the names below it.
func (t *transaction) restrictMissingParents(destination target) error {
	if len(destination.missingParents) == 0 || t.predatesFormat(4) {
		return nil
	}
	taken, err := t.access.withoutAdminRights().listTakenPathProtections(destination.ancestor.self)
	if err == nil {
		destination.missingParents[0], err = t.restrictEntry(destination.missingParents[0], destination.ancestor, taken)
	}
	return err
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
func (t *transaction) reviveParents(destination target, entry Entry, depth int) (err error) {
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
			if parent.Path == ancestor.Path {
				err = cmp.Or(err, t.applyLaterTombstone(parent, entry.Revision))
			}
		}
	}
	return err
}
