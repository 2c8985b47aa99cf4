package catalog

import (
	"cmp"
	"path"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ensureParents creates the missing ancestors of child, with its modification
// time. If it is rejected, it has written nothing.
func (t *transaction) ensureParents(child Entry) error {
	directory := path.Dir(child.Path)
	if t.knownDirectories[directory] {
		return nil
	}
	parent, found, err := t.GetEntry(directory)
	switch {
	case err != nil:
		return err
	case found && !parent.IsDirectory():
		return reject(connect.CodeFailedPrecondition, "%q is not a directory", directory)
	case !found:
		parent = newDirectoryEntry(directory, t.caller.GetName())
		parent.Attributes.ModTimeSeconds = child.Attributes.GetModTimeSeconds()
		if err := t.ensureParents(parent); err != nil {
			return err
		}
		t.linkEntry(parent)
	}
	t.knownDirectories[directory] = true
	return nil
}

func (t *transaction) makeDirectory(request *pb.MakeDirectoryRequest) (*pb.MakeDirectoryResponse, error) {
	entry := Entry{Path: string(request.GetPath()), Attributes: request.GetAttributes(), Owner: t.caller.GetName()}
	if err := cmp.Or(ValidatePath(entry.Path), validateAttributes(entry.Attributes)); err != nil {
		return nil, err
	}
	if !entry.IsDirectory() {
		return nil, reject(connect.CodeInvalidArgument, "attributes of directory %q have type %s", entry.Path, entry.Attributes.GetType())
	}
	if err := t.checkRequiredDirectory(string(request.GetRequiredDirectory())); err != nil {
		return nil, err
	}
	existing, err := t.getReplacedEntry(entry)
	switch {
	case err != nil:
		return nil, err
	case existing == nil:
		return &pb.MakeDirectoryResponse{Created: true}, t.replaceEntry(nil, entry)
	case request.GetReplaceMetadata():
		err = t.replaceDirectoryMetadata(*existing, entry.Attributes.GetMetadata())
	}
	return &pb.MakeDirectoryResponse{}, err
}

func (t *transaction) replaceDirectoryMetadata(directory Entry, metadata []*pb.MetadataEntry) error {
	if directory.Path == rootPath {
		return reject(connect.CodeInvalidArgument, "the root directory has no metadata")
	}
	if err := t.checkOwner(directory); err != nil {
		return err
	}
	directory.Attributes.Metadata = metadata
	t.writeEntry(directory)
	return nil
}

// getReplacedEntry returns the entry that is now at the path of entry, or nil.
// It rejects a replacement that the caller may not make.
func (t *transaction) getReplacedEntry(entry Entry) (*Entry, error) {
	existing, found, err := t.GetEntry(entry.Path)
	switch {
	case !found:
		return nil, err
	case existing.IsDirectory() && entry.IsDirectory():
		return &existing, nil
	case existing.IsDirectory():
		return nil, reject(connect.CodeFailedPrecondition, "%q is a directory; remove it first", entry.Path)
	case entry.IsDirectory():
		return nil, reject(connect.CodeFailedPrecondition, "%q is not a directory; remove it first", entry.Path)
	default:
		return &existing, t.checkOwner(existing)
	}
}

// replaceEntry writes entry over the result of getReplacedEntry. Anyone may
// add to a directory, but it keeps its owner, who alone can change its
// attributes. If replaceEntry is rejected, it has written nothing.
func (t *transaction) replaceEntry(existing *Entry, entry Entry) (err error) {
	switch {
	case existing == nil:
		if err = t.ensureParents(entry); err == nil {
			t.linkEntry(entry)
		}
		return err
	case !existing.IsDirectory():
		err = t.deleteEntry(*existing)
	case existing.Path == rootPath || !t.mayModify(existing.Owner):
		return nil
	default:
		entry.Owner = existing.Owner
	}
	if err == nil {
		t.writeEntry(entry)
	}
	return err
}

// deleteEntry deletes an entry that has no descendants, and discards its content.
func (t *transaction) deleteEntry(entry Entry) error {
	if entry.IsFile() {
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		t.discardContent(content)
	}
	t.unlinkEntry(entry)
	return nil
}
