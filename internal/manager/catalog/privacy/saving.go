package privacy

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FindStagedPredecessor returns the entry whose group, mode and policy a new entry at path inherits, or nil.
// An entry that the caller may not reach counts too.
func (t *Transaction) FindStagedPredecessor(path string, fileType pb.FileType) (*namespace.Entry, error) {
	staged, _ := t.ParseStagedPath(path)
	if staged.FinalPath == "" {
		return nil, nil
	}
	predecessor, found, err := t.Access.GetEntry(staged.FinalPath) // which caches the directories
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		predecessor, found, err = t.GetEntry(staged.FinalPath)
	}
	if !found || predecessor.Attributes.GetType() != fileType || predecessor.ModePendingFrom != 0 {
		return nil, err
	}
	return &predecessor, err
}

// resolveStagedSave returns the path, parent and predecessor by which RestrictSavedEntry limits a staged entry, and gives it its group.
// A staged directory's own earlier mode counts only if chmod has set it.
func (t *Transaction) resolveStagedSave(entry *namespace.Entry, path string, parent namespace.Entry, replaced *namespace.Entry) (string, namespace.Entry, *namespace.Entry, error) {
	staged, _ := exnode.ParseStagedPath(path)
	if parent.IsStagingDirectory() {
		if parent = *parent.Above; replaced == nil {
			entry.Group = parent.Group
		}
	}
	if replaced != nil && (!replaced.IsDirectory() || replaced.AccessChangeTimeUnixNanos != 0) {
		return staged.FinalPath, parent, replaced, nil
	}
	predecessor, err := t.FindStagedPredecessor(path, entry.Attributes.GetType())
	if predecessor != nil {
		entry.Group = predecessor.Group
	}
	return staged.FinalPath, parent, predecessor, err
}

// NewReservedPathError rejects a path with the name of a staging directory.
func NewReservedPathError(path string) error {
	return core.Reject(connect.CodeInvalidArgument, "%q has a name of the form %sID, which is reserved for unpublished outputs",
		path, exnode.StagingNamePrefix)
}

// EncodeAccessTombstoneKey returns the key of the caller's access tombstone of path; see saving/format4renames.go.
func (t *Transaction) EncodeAccessTombstoneKey(path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("a" + t.Caller.GetName() + "\x00").WithString(path)
}

// mayHaveAccessTombstone reports whether the caller has any at the root of the command's upload. Most commands thus need no lookup for each file.
func (t *Transaction) mayHaveAccessTombstone() bool {
	if t.HasAccessTombstones == nil {
		_, found, err := rowstore.GetFirst(&t.Rows, rowstore.WithPrefix(t.EncodeAccessTombstoneKey(t.Saving.Upload.Root)), rowstore.DecodeMessage[pb.TombstoneRecord])
		t.HasAccessTombstones = new(found || err != nil)
	}
	return *t.HasAccessTombstones
}

// TakeAccessTombstone deletes the caller's tombstone of path and returns its entry, or nil if there is none.
func (t *Transaction) TakeAccessTombstone(path string) (*namespace.Entry, error) {
	if !t.mayHaveAccessTombstone() {
		return nil, nil
	}
	record, found, err := t.TakeTombstone(t.EncodeAccessTombstoneKey(path))
	if !found {
		return nil, err
	}
	return new(namespace.NewEntry(record.GetEntry())), err
}
