package privacy

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Target is a path at which a command is about to put an entry.
type Target struct {
	Path     string
	Ancestor namespace.Entry  // the parent, or the deepest ancestor that exists
	Existing *namespace.Entry // what is at path now, or nil
	Unlinked *namespace.Entry // what was at path until this command took over its extents, or nil

	MissingParents []namespace.Entry // between ancestor and path, as CreateParents will create them

	isKeptVersion bool // for the entry that is attached
}

// FindTarget looks up a canonical path. If it is unused, the caller must be allowed to create it.
func (t *Transaction) FindTarget(path string) (Target, error) {
	deepest, err := t.Access.FindDeepestEntry(path, false)
	switch {
	case err != nil:
		return Target{}, err
	case !t.Saving.IsStaged && t.IsStagedPath(path):
		return Target{}, NewReservedPathError(path)
	case deepest.Path == path:
		parent, err := t.Access.GetParent(deepest)
		return Target{Path: path, Ancestor: parent, Existing: &deepest}, err
	case !deepest.IsDirectory():
		return Target{}, core.Reject(connect.CodeFailedPrecondition, "%q is not a directory", deepest.Path)
	case !t.Access.MayWrite(deepest):
		return Target{}, t.Access.Refuse(deepest, fmt.Sprintf("create %q in", path))
	default:
		missingParents, err := t.PlanParents(deepest, path)
		return Target{Path: path, Ancestor: deepest, MissingParents: missingParents}, err
	}
}

// FindCommitTarget is FindTarget for an entry of the given type, which must be allowed to replace an existing one.
func (t *Transaction) FindCommitTarget(path string, fileType pb.FileType) (Target, error) {
	found, err := t.FindTarget(path)
	existing, isDirectory := found.Existing, fileType == pb.FileType_FILE_TYPE_DIRECTORY
	switch {
	case err != nil || existing == nil:
	case existing.IsDirectory() != isDirectory:
		err = NewTypeConflictError(*existing)
	case isDirectory:
	case t.IsFormat1Command:
		err = t.CheckFormat1Owner(*existing)
	case existing.IsFile() && fileType == pb.FileType_FILE_TYPE_FILE:
		err = t.Access.CheckWrite(*existing)
	case !t.Access.Permits(namespace.RightOwn, *existing):
		err = t.Access.Check(namespace.RightUnlink, *existing) // a symlink's mode means nothing
	}
	return found, err
}

// NewTypeConflictError rejects replacing a directory by another type of entry, or the reverse.
func NewTypeConflictError(existing namespace.Entry) error {
	if existing.IsDirectory() {
		return core.Reject(connect.CodeFailedPrecondition, "%q is a directory; remove it first", existing.Path)
	}
	return core.Reject(connect.CodeFailedPrecondition, "%q is not a directory; remove it first", existing.Path)
}

// UpdateAttributes gives an existing file or directory the attributes from a client. Only its owner changes a mode, or anything of a directory.
func (t *Transaction) UpdateAttributes(existing namespace.Entry, attributes *pb.Attributes) (updated namespace.Entry, err error) {
	isModeFixed := existing.Path == core.RootPath || !t.MayModify(existing.Owner)
	if existing.IsDirectory() {
		if isModeFixed {
			return existing, nil
		}
		if isModeFixed, err = t.hasFixedMode(existing); err != nil {
			return existing, err
		}
	}
	updated = existing
	updated.Attributes, updated.ModePendingFrom = attributes, 0
	if isModeFixed {
		updated = updated.WithMode(existing.Attributes.GetMode())
	} else if updated, err = t.RestrictSavedEntry(updated, existing.Path, *existing.Above, &existing); err != nil {
		return existing, err
	}
	if !updated.IsDirectory() { // that of a directory applies to all its descendants
		updated = t.StampArrivalTime(updated)
	}
	t.UpdateEntry(existing, updated)
	return updated, nil
}

// CheckFormat1Owner applies the only permission rule of format 1: the caller must own entry.
func (t *Transaction) CheckFormat1Owner(entry namespace.Entry) error {
	if !t.MayModify(entry.Owner) {
		return core.Reject(connect.CodePermissionDenied, "%q belongs to %s, and %s is not an admin", entry.Path, entry.Owner, t.Caller.GetName())
	}
	return nil
}

// Format1ParentMode is the mode with which format 1 created missing parents.
const Format1ParentMode = 0o755

// AttachEntry moves an entry, which may be in the trash, to a target that is unused by now.
func (t *Transaction) AttachEntry(entry namespace.Entry, destination Target) error {
	_, name := core.SplitPath(destination.Path)
	parent := t.CreateParents(destination, entry.Attributes.GetModTimeSeconds())
	entry, err := t.restrictMovedEntry(entry, parent)
	if err != nil {
		return err
	}
	t.WriteMoveTombstone(entry, parent)
	entry.IsKeptVersion = destination.isKeptVersion || entry.IsKeptVersion && name == entry.Name
	moved, err := t.RelinkEntry(entry, parent, name)
	if err == nil {
		t.RecordArrival(moved)
	}
	return err
}

// An entry that must give up its name, but not go to the trash, is kept beside it as .NAME.~LABEL~.
// Programs that read all files of a directory, such as pyarrow, skip names with a leading dot.

// FindKeptTarget returns the unused target .NAME.~LABEL~ beside path. If that is in use, LABEL becomes LABEL-2, LABEL-3 and so on.
// A NAME that is too long for the result is shortened.
func (t *Transaction) FindKeptTarget(path, label string) (Target, error) {
	directory, name := core.SplitPath(path)
	return t.findUnusedTarget(func(index uint64) string {
		suffix := fmt.Sprintf(".~%s~", label)
		if index > 0 {
			suffix = fmt.Sprintf(".~%s-%d~", label, index+1)
		}
		return fingerprint.AppendWholeCharacterSuffix(core.JoinPath(directory, "."+name), suffix)
	})
}

// FindVersionTarget returns the unused target .NAME.~VERSION~ for entry, or its spelling in an earlier format.
func (t *Transaction) FindVersionTarget(entry namespace.Entry) (Target, error) {
	stem, appendSuffix := entry.Path, fingerprint.AppendWholeCharacterSuffix
	if t.PredatesFormat(5) {
		appendSuffix = fingerprint.AppendNameSuffix
	}
	if !t.PredatesFormat(5) || !t.PredatesFormat(4) && slices.Contains([]string{".parquet", ".parq", ".pq"}, filepath.Ext(stem)) {
		nameIndex := strings.LastIndexByte(stem, '/') + 1
		stem = stem[:nameIndex] + "." + stem[nameIndex:]
	}
	target, err := t.findUnusedTarget(func(index uint64) string {
		return appendSuffix(stem, ".~"+strconv.FormatUint(uint64(entry.Revision)+index, 10)+"~")
	})
	target.isKeptVersion = !t.PredatesFormat(6)
	return target, err
}

// findUnusedTarget tries formatPath with each index from zero on. The command's work limit bounds the search.
func (t *Transaction) findUnusedTarget(formatPath func(index uint64) string) (Target, error) {
	for index := uint64(0); ; index++ {
		path := formatPath(index)
		found, err := t.FindTarget(path)
		if err := cmp.Or(core.ValidatePath(path), err); err != nil || found.Existing == nil {
			return found, err
		}
	}
}

// MoveToNumberedName keeps a file or a tree as .NAME.~VERSION~. It writes nothing if it is rejected.
func (t *Transaction) MoveToNumberedName(entry namespace.Entry) error {
	numbered, err := t.FindVersionTarget(entry)
	if err := cmp.Or(err, t.Access.Check(namespace.RightUnlink, entry)); err != nil {
		return err
	} else if err := t.CheckPathLengths(entry, numbered.Path); err != nil {
		return err
	}
	return cmp.Or(t.RecordRemoval(entry, numbered.Path), t.AttachEntry(entry, numbered))
}
