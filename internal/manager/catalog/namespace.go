package catalog

import (
	"cmp"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// target is a path at which a command is about to put an entry.
type target struct {
	path     string
	ancestor Entry  // the parent, or the deepest ancestor that exists
	existing *Entry // what is at path now, or nil
	unlinked *Entry // what was at path until this command took over its extents, or nil
}

// findTarget looks up a canonical path. If it is unused, the caller must be allowed to create it.
func (t *transaction) findTarget(path string) (target, error) {
	deepest, err := t.access.findDeepestEntry(path, false)
	switch {
	case err != nil:
		return target{}, err
	case deepest.Path == path:
		parent, err := t.access.getParent(deepest)
		return target{path: path, ancestor: parent, existing: &deepest}, err
	case !deepest.IsDirectory():
		return target{}, reject(connect.CodeFailedPrecondition, "%q is not a directory", deepest.Path)
	case !t.access.MayWrite(deepest):
		return target{}, t.access.refuse(deepest, fmt.Sprintf("create %q in", path))
	default:
		return target{path: path, ancestor: deepest}, nil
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
	case !t.access.IsOwner(existing.Owner):
		err = t.access.checkUnlink(found.ancestor, *existing) // a symlink's mode means nothing
	}
	return found, err
}

func newTypeConflictError(existing Entry) error {
	if existing.IsDirectory() {
		return reject(connect.CodeFailedPrecondition, "%q is a directory; remove it first", existing.Path)
	}
	return reject(connect.CodeFailedPrecondition, "%q is not a directory; remove it first", existing.Path)
}

// createParents creates the missing ancestors of a target with the given modification time, and returns its parent.
func (t *transaction) createParents(destination target, modTimeSeconds int64) Entry {
	parent := destination.ancestor
	for {
		name, _, isAncestor := strings.Cut(strings.TrimPrefix(destination.path, parent.SortKey()), "/")
		if !isAncestor {
			return parent
		}
		attributes := newDirectoryAttributes(t.chooseParentMode(joinPath(parent.Path, name)))
		attributes.ModTimeSeconds = modTimeSeconds
		parent = t.createEntry(parent, name, Entry{Attributes: attributes, Owner: t.caller.GetName(), Group: parent.Group})
	}
}

// chooseParentMode returns the mode of a directory that is created because something is put below it.
func (t *transaction) chooseParentMode(path string) uint32 {
	switch {
	case t.isFormat1Command:
		return format1ParentMode
	case t.uploadedTree != "" && exnode.IsWithin(path, t.uploadedTree), path == t.privateParent:
		return privateDirectoryMode
	default:
		return sharedDirectoryMode
	}
}

// putEntry writes the caller's new entry at the result of findCommitTarget, and returns it. A replaced file
// goes to the trash. An existing directory stays, and takes the new attributes only from its owner.
func (t *transaction) putEntry(destination target, entry Entry) (Entry, error) {
	existing := destination.existing
	if existing != nil && existing.IsDirectory() {
		return t.updateDirectoryAttributes(*existing, entry.Attributes)
	}
	parent := t.createParents(destination, entry.Attributes.GetModTimeSeconds())
	entry.Owner, entry.Group = t.caller.GetName(), parent.Group
	if replaced := cmp.Or(existing, destination.unlinked); replaced != nil {
		entry.Group = replaced.Group
	}
	if existing != nil {
		if err := t.discardReplacedEntry(*existing, entry); err != nil {
			return Entry{}, err
		}
	}
	_, name := splitPath(destination.path)
	return t.createEntry(parent, name, entry), nil
}

// updateDirectoryAttributes keeps the mode of a sticky directory that holds other users' entries. Its owner may merely
// be the first who saved there, and a local directory's mode would lock the others out and expose their entries to removal.
func (t *transaction) updateDirectoryAttributes(existing Entry, attributes *pb.Attributes) (Entry, error) {
	if existing.Path == rootPath || !t.mayModify(existing.Owner) {
		return existing, nil
	}
	updated := existing
	updated.Attributes = proto.CloneOf(attributes)
	if mode := existing.Attributes.GetMode(); mode&stickyBit != 0 && !t.isFormat1Command {
		directory, err := t.getDirectory(existing.Directory)
		if err != nil {
			return Entry{}, err
		}
		if directory.summary.hasOtherOwner(existing.Owner) {
			updated.Attributes.Mode = mode
		}
	}
	t.updateEntry(existing, updated)
	return updated, nil
}

// discardReplacedEntry takes a file or symlink out of the way of its replacement.
func (t *transaction) discardReplacedEntry(existing, replacement Entry) error {
	isSameSymlink := !existing.IsFile() && !replacement.IsFile() && string(existing.Attributes.GetLinkTarget()) == string(replacement.Attributes.GetLinkTarget())
	if t.isFormat1Command || isSameSymlink {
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
