package privacy

import (
	"cmp"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A missing parent is created with SharedDirectoryMode, unless a directory has left its path: a job or
// an S3 client may still be writing there. That directory's tombstone then supplies the group and mode.

// PlanParents returns the directories that are missing between an existing ancestor and path, outermost first.
func (t *Transaction) PlanParents(ancestor namespace.Entry, path string) (parents []namespace.Entry, _ error) {
	upload, group := t.Saving.Upload, ancestor.Group
	for start := len(ancestor.SortKey()); strings.Contains(path[start:], "/"); {
		end := start + strings.IndexByte(path[start:], '/')
		parent, mode := namespace.Entry{Path: path[:end], Name: path[start:end], Owner: t.Caller.GetName()}, uint32(namespace.SharedDirectoryMode)
		if staged, isStaged := t.ParseStagedPath(parent.Path); isStaged {
			var err error
			if parent, err = t.planStagedParent(parent, append([]namespace.Entry{ancestor}, parents...)[len(parents)], staged); err != nil {
				return nil, err
			}
			parents, start = append(parents, parent), end+1
			continue
		}
		former, hadOwnGroup, err := t.findRecreatedDirectory(parent.Path, group)
		switch {
		case err != nil:
			return nil, err
		case t.IsFormat1Command:
			mode = Format1ParentMode
		case upload.IsTree() && exnode.IsWithin(parent.Path, upload.Root):
			mode, parent.ModePendingFrom = namespace.PrivateDirectoryMode, t.chooseModeSender()
			if hadOwnGroup {
				group = former.Group
			}
		case former.IsDirectory():
			mode, group = former.Attributes.GetMode(), former.Group
		}
		parent.Attributes, parent.Group = namespace.NewDirectoryAttributes(mode), group
		parent.HasProvisionalGroup = ancestor.HasProvisionalGroup && group == ancestor.Group
		parents, start = append(parents, parent), end+1
	}
	if t.Reservations.IsDeferred {
		return parents, nil
	}
	return parents, t.CheckTargetNotReserved(Target{Path: path, Ancestor: ancestor, MissingParents: parents}, t.Caller.GetName())
}

// RestrictMissingParents is called before a save. It keeps a user who has taken a private path from listing the names below it.
func (t *Transaction) RestrictMissingParents(destination Target) error {
	if len(destination.MissingParents) == 0 || t.PredatesFormat(4) {
		return nil
	}
	taken, err := t.listTakenPathProtections(t.Access.WithoutAdminRights(), destination.Ancestor.Self)
	if err == nil {
		destination.MissingParents[0], err = t.restrictEntry(destination.MissingParents[0], destination.Ancestor, taken)
	}
	return err
}

// chooseModeSender returns the modePendingFrom of a directory that a tree upload creates before its commit.
func (t *Transaction) chooseModeSender() core.UploadID {
	switch {
	case t.PredatesFormat(3):
		return 0
	case t.Saving.ClosedBits == 0:
		return namespace.AnyUpload
	default:
		return t.Saving.Upload.ID
	}
}

// CreateParents creates the missing ancestors of a target with the given modification time, and returns its parent.
func (t *Transaction) CreateParents(destination Target, modTimeSeconds int64) namespace.Entry {
	parent := destination.Ancestor
	for _, missing := range destination.MissingParents {
		missing.Attributes.ModTimeSeconds, missing.HasRetention = modTimeSeconds, t.SavesWithRetention(parent, missing.Name)
		parent = t.CreateEntry(parent, missing.Name, missing)
	}
	return parent
}

// ReviveParents makes the missing parents of a restored entry what its former ancestors were: the
// innermost depth of them wherever the entry goes, and the others if they have the same path.
func (t *Transaction) ReviveParents(destination Target, entry namespace.Entry, depth int) (err error) {
	ancestors := map[string]*namespace.Entry{}
	for ancestor := entry.Above; ancestor != nil; ancestor = ancestor.Above {
		ancestors[ancestor.Path] = ancestor
	}
	for ancestor, path := entry.Above, destination.Path; depth > 0 && ancestor != nil; ancestor, depth = ancestor.Above, depth-1 {
		path, _ = core.SplitPath(path)
		ancestors[path] = ancestor
	}
	for index := range destination.MissingParents {
		parent := &destination.MissingParents[index]
		if ancestor := ancestors[parent.Path]; ancestor != nil {
			// A tombstone is newer, and may show that chmod has closed the directory since.
			parent.Attributes.Mode = ancestor.Attributes.GetMode() & (parent.Attributes.GetMode() | namespace.StickyBit)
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

// planStagedParent completes a missing parent of a staged entry. above is the directory that will hold it.
func (t *Transaction) planStagedParent(parent, above namespace.Entry, staged exnode.StagedPath) (namespace.Entry, error) {
	parent.Group = above.Group
	if staged.FinalPath == "" { // it opens no name to those who may search above, but not list it
		mode := above.Attributes.GetMode()
		parent.Attributes = namespace.NewDirectoryAttributes(0o755 &^ (mode &^ (mode >> 2) & 0o011 << 2))
		parent.Output = &pb.OutputRecord{StagingScope: t.Saving.Upload.GetStagingScope(), StagingName: []byte(parent.Name)}
		return parent, nil
	}
	parent.Attributes, parent.ModePendingFrom = namespace.NewDirectoryAttributes(namespace.PrivateDirectoryMode), t.chooseModeSender()
	predecessor, _, err := t.GetEntry(staged.FinalPath)
	if predecessor.IsDirectory() {
		parent.Group = predecessor.Group
	}
	return parent, err
}
