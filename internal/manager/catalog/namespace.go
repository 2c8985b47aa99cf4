package catalog

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// target is a path at which a command is about to put an entry.
type target struct {
	path     string
	ancestor Entry  // the parent, or the deepest ancestor that exists
	existing *Entry // what is at path now, or nil
	unlinked *Entry // what was at path until this command took over its extents, or nil

	missingParents []Entry // between ancestor and path, as createParents will create them
}

// findTarget looks up a canonical path. If it is unused, the caller must be allowed to create it.
func (t *transaction) findTarget(path string) (target, error) {
	deepest, err := t.access.findDeepestEntry(path, false)
	switch {
	case err != nil:
		return target{}, err
	case !t.saving.isStaged && t.isStagedPath(path):
		return target{}, newReservedPathError(path)
	case deepest.Path == path:
		parent, err := t.access.getParent(deepest)
		return target{path: path, ancestor: parent, existing: &deepest}, err
	case !deepest.IsDirectory():
		return target{}, reject(connect.CodeFailedPrecondition, "%q is not a directory", deepest.Path)
	case !t.access.MayWrite(deepest):
		return target{}, t.access.refuse(deepest, fmt.Sprintf("create %q in", path))
	default:
		missingParents, err := t.planParents(deepest, path)
		return target{path: path, ancestor: deepest, missingParents: missingParents}, err
	}
}

// findCommitTarget is findTarget for an entry of the given type, which must be allowed to replace an existing one.
func (t *transaction) findCommitTarget(path string, fileType pb.FileType) (target, error) {
	found, err := t.findTarget(path)
	existing, isDirectory := found.existing, fileType == pb.FileType_FILE_TYPE_DIRECTORY
	switch {
	case err != nil || existing == nil:
	case existing.IsDirectory() != isDirectory:
		err = newTypeConflictError(*existing)
	case isDirectory:
	case t.isFormat1Command:
		err = t.checkFormat1Owner(*existing)
	case existing.IsFile() && fileType == pb.FileType_FILE_TYPE_FILE:
		err = t.access.CheckWrite(*existing)
	case !t.access.Permits(RightOwn, *existing):
		err = t.access.Check(RightUnlink, *existing) // a symlink's mode means nothing
	}
	return found, err
}

func newTypeConflictError(existing Entry) error {
	if existing.IsDirectory() {
		return reject(connect.CodeFailedPrecondition, "%q is a directory; remove it first", existing.Path)
	}
	return reject(connect.CodeFailedPrecondition, "%q is not a directory; remove it first", existing.Path)
}

// putEntry writes the caller's new entry at the result of findCommitTarget, and returns it. A replaced file
// goes to the trash. An existing directory stays, and takes the new attributes only from its owner.
func (t *transaction) putEntry(destination target, entry Entry) (Entry, error) {
	existing := destination.existing
	if existing != nil && existing.IsDirectory() {
		return t.updateAttributes(*existing, entry.Attributes)
	}
	if err := t.restrictMissingParents(destination); err != nil {
		return Entry{}, err
	}
	parent := t.createParents(destination, entry.Attributes.GetModTimeSeconds())
	entry.Owner, entry.Group, entry.hasProvisionalGroup = t.caller.GetName(), parent.Group, parent.hasProvisionalGroup
	former, err := t.takeAccessTombstone(destination.path)
	if err != nil {
		return Entry{}, err
	}
	replaced := cmp.Or(existing, destination.unlinked, former)
	if replaced != nil && replaced.IsDirectory() != entry.IsDirectory() {
		replaced = nil
	} else if replaced != nil {
		entry.Group, entry.hasProvisionalGroup, entry.ArrivalTimeUnixNanos = replaced.Group, replaced.hasProvisionalGroup, replaced.ArrivalTimeUnixNanos
	}
	if t.saving.upload.Run != nil && entry.IsFile() && !t.saving.isStaged && parent.GetOutputPath() == "" && entry.output == nil {
		entry.runUpload = t.saving.upload.ID
	}
	entry, err = t.restrictSavedEntry(entry, destination.path, parent, replaced)
	if err == nil && existing != nil {
		err = t.discardReplacedEntry(*existing, entry)
	}
	if err != nil {
		return Entry{}, err
	}
	_, name := splitPath(destination.path)
	return t.createEntry(parent, name, entry), nil
}

// updateAttributes gives an existing file or directory the attributes from a client. Only its owner changes a mode, or anything of a directory.
func (t *transaction) updateAttributes(existing Entry, attributes *pb.Attributes) (updated Entry, err error) {
	isModeFixed := existing.Path == rootPath || !t.mayModify(existing.Owner)
	if existing.IsDirectory() {
		if isModeFixed {
			return existing, nil
		}
		if isModeFixed, err = t.hasFixedMode(existing); err != nil {
			return existing, err
		}
	}
	updated = existing
	updated.Attributes, updated.modePendingFrom = attributes, 0
	if isModeFixed {
		updated = updated.withMode(existing.Attributes.GetMode())
	} else if updated, err = t.restrictSavedEntry(updated, existing.Path, *existing.above, &existing); err != nil {
		return existing, err
	}
	if !updated.IsDirectory() { // that of a directory applies to all its descendants
		updated = t.stampArrivalTime(updated)
	}
	t.updateEntry(existing, updated)
	return updated, nil
}

// discardReplacedEntry takes a file or symlink out of the way of its replacement.
func (t *transaction) discardReplacedEntry(existing, replacement Entry) error {
	isSameSymlink := !existing.IsFile() && !replacement.IsFile() && string(existing.Attributes.GetLinkTarget()) == string(replacement.Attributes.GetLinkTarget())
	if t.isFormat1Command || isSameSymlink || t.saving.isStaged {
		return t.deleteEntry(existing)
	}
	return t.moveToTrash(existing, true)
}

func (t *transaction) makeDirectory(request *pb.MakeDirectoryRequest) (*pb.MakeDirectoryResponse, error) {
	path, entry := string(request.GetPath()), Entry{Attributes: request.GetAttributes()}
	if err := cmp.Or(ValidatePath(path), validateAttributes(entry.Attributes)); err != nil {
		return nil, err
	}
	if !entry.IsDirectory() {
		return nil, reject(connect.CodeInvalidArgument, "attributes of directory %q have type %s", path, entry.Attributes.GetType())
	}
	if err := t.checkRequiredDirectory(string(request.GetRequiredDirectory())); err != nil {
		return nil, err
	}
	destination, err := t.findCommitTarget(path, pb.FileType_FILE_TYPE_DIRECTORY)
	switch {
	case err != nil:
		return nil, err
	case destination.existing == nil:
		_, err = t.putEntry(destination, entry)
		return &pb.MakeDirectoryResponse{Created: true}, err
	case request.GetReplaceMetadata():
		err = t.replaceDirectoryMetadata(*destination.existing, entry.Attributes.GetMetadata())
	}
	return &pb.MakeDirectoryResponse{}, err
}

func (t *transaction) replaceDirectoryMetadata(directory Entry, metadata []*pb.MetadataEntry) error {
	if directory.Path == rootPath {
		return reject(connect.CodeInvalidArgument, "the root directory has no metadata")
	}
	if !t.mayModify(directory.Owner) {
		return t.access.refuse(directory, "change the metadata of")
	}
	updated := directory
	updated.Attributes = proto.CloneOf(directory.Attributes)
	updated.Attributes.Metadata = metadata
	t.updateEntry(directory, updated)
	return nil
}
