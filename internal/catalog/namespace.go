package catalog

import (
	"cmp"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/pb"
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
		t.writeEntry(parent)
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

func (t *transaction) replaceDirectoryMetadata(directory Entry, metadata map[string]string) error {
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
		err = t.ensureParents(entry)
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

// treeBatch is the part of a tree that one command moves or removes.
type treeBatch struct {
	entries    []Entry
	more       bool
	nextCursor []byte
}

// selectTreeBatch returns the last entries of a tree before cursor, in reverse
// order, so that a directory follows its descendants and none is orphaned. The
// cursor only saves each batch from scanning the tombstones of earlier ones.
func (t *transaction) selectTreeBatch(root Entry, cursor string) (treeBatch, error) {
	keys := getTreeRange(root).inReverse()
	if cursor != "" {
		keys = keys.endBefore(encodeEntryKey(cursor))
	}
	entries, more, err := Collect(scanRows(&t.reader, keys, decodeEntry), BatchLimit)
	if err != nil {
		return treeBatch{}, err
	}
	// The cursor's ancestors come innermost first, so each check continues where the last one ended.
	uncheckedKey := encodeEntryKey(cursor)
	for index, entry := range entries {
		if err := t.checkOwner(entry); err != nil {
			return treeBatch{}, err
		}
		if entry.IsDirectory() && strings.HasPrefix(cursor, entry.SortKey()) {
			// An entry may have been created behind the cursor. If so, start over.
			unchecked := getTreeRange(entry).startAt(uncheckedKey)
			if _, found, err := getFirstRow(&t.reader, unchecked, decodeEntry); found || err != nil {
				return treeBatch{entries: entries[:index], more: true}, err
			}
			uncheckedKey = unchecked.end
		}
	}
	batch := treeBatch{entries: entries, more: more}
	if more {
		batch.nextCursor = []byte(entries[len(entries)-1].SortKey())
	}
	return batch, nil
}

func (t *transaction) removeTree(request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	root, err := t.RequireEntry(string(request.GetPath()))
	if connect.CodeOf(err) == connect.CodeNotFound {
		// An interrupted upload can hold space at a path that has no entry yet.
		if droppedCount, err := t.abandonUploads(request); err != nil || droppedCount > 0 {
			return &pb.RemoveResponse{}, err
		}
	}
	if err != nil {
		return nil, err
	}
	if err := t.checkRemoval(root, request); err != nil {
		return nil, err
	}
	batch, err := t.selectTreeBatch(root, string(request.GetCursor()))
	if err != nil {
		return nil, err
	}
	for _, entry := range batch.entries {
		if err := t.deleteEntry(entry); err != nil {
			return nil, err
		}
	}
	if !batch.more {
		_, err = t.abandonUploads(request)
	}
	return &pb.RemoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, err
}

func (t *transaction) checkRemoval(root Entry, request *pb.RemoveRequest) error {
	if root.Path == rootPath {
		return reject(connect.CodeInvalidArgument, "the root directory cannot be removed")
	}
	if expected, actual := request.GetExpectedType(), root.Attributes.GetType(); expected != pb.FileType_FILE_TYPE_UNSPECIFIED && expected != actual {
		return reject(connect.CodeNotFound, "%q has type %s, expected %s", root.Path, actual, expected)
	}
	if version := exnode.Version(request.GetIfVersion()); version != 0 {
		if err := t.checkUnchangedSince(root.Path, &root, version); err != nil {
			return err
		}
	}
	if request.GetRecursive() {
		return nil
	}
	_, hasChildren, err := Collect(t.ScanChildren(root, ""), 0)
	if hasChildren {
		return reject(connect.CodeFailedPrecondition, "directory %q is not empty, and the removal is not recursive", root.Path)
	}
	return err
}

func (t *transaction) moveTree(request *pb.MoveRequest) (*pb.MoveResponse, error) {
	root, err := t.RequireEntry(string(request.GetSource()))
	destination := string(request.GetDestination())
	if err := cmp.Or(err, ValidatePath(destination)); err != nil {
		return nil, err
	}
	if exnode.IsWithin(destination, root.Path) || root.IsDirectory() && exnode.IsWithin(root.Path, destination) {
		return nil, reject(connect.CodeInvalidArgument, "cannot move %q to %q: one contains the other", root.Path, destination)
	}
	batch, err := t.selectTreeBatch(root, string(request.GetCursor()))
	if err != nil {
		return nil, err
	}
	t.recordMove(batch.entries)
	for _, entry := range batch.entries {
		// A tree merges into an existing one, so that an interrupted move can be
		// repeated, but only a file that is moved by itself replaces another.
		if err := t.moveEntry(entry, destination+entry.Path[len(root.Path):], !root.IsDirectory()); err != nil {
			return nil, err
		}
	}
	return &pb.MoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, nil
}

func (t *transaction) moveEntry(entry Entry, destination string, overwrite bool) error {
	if err := ValidatePath(destination); err != nil {
		return err
	}
	t.unlinkEntry(entry)
	entry.Path = destination
	existing, err := t.getReplacedEntry(entry)
	if err != nil {
		return err
	}
	if existing != nil && !existing.IsDirectory() && !overwrite {
		return reject(connect.CodeFailedPrecondition, "%q already exists", destination)
	}
	if existing != nil && existing.IsDirectory() && existing.Owner == t.caller.GetName() {
		existing.Owner = entry.Owner // moving its children created it for the caller, who may be an admin
	}
	if entry.IsFile() {
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		content.Path, content.Version, content.PolicyVersion = destination, t.revision, t.revision
		t.writeContent(&content)
	}
	return t.replaceEntry(existing, entry)
}
