package catalog

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// When a manager is upgraded, its log may end with commands of format 1 that it has not applied, but
// that other managers have applied and acknowledged. Here those commands have the effect that they had
// there: only an owner replaces or removes an entry, modes mean nothing, there is no trash, and a tree
// is moved or removed in batches. format1admission.go has the rule by which they reserved space.

const format1ParentMode = 0o755

func (t *transaction) checkFormat1Owner(entry Entry) error {
	if !t.mayModify(entry.Owner) {
		return reject(connect.CodePermissionDenied, "%q belongs to %s, and %s is not an admin", entry.Path, entry.Owner, t.caller.GetName())
	}
	return nil
}

// format1Batch is the part of a tree that one command moves or removes.
type format1Batch struct {
	entries    []Entry
	more       bool
	nextCursor []byte
}

// appendLastEntries appends the entries of a tree whose sort keys are below cursor,
// unless that is empty, in reverse order. It stops at one more than BatchLimit.
func (r *reader) appendLastEntries(entries []Entry, root Entry, cursor string) (_ []Entry, err error) {
	if cursor != "" && root.SortKey() >= cursor {
		return entries, nil
	}
	if root.IsDirectory() {
		for child, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeEntryKey(root.Directory, "")).InReverse(), decodeEntry) {
			if err == nil {
				entries, err = r.appendLastEntries(entries, child.placeBelow(root), cursor)
			}
			if err != nil || len(entries) > BatchLimit {
				return entries, err
			}
		}
	}
	return append(entries, root), nil
}

func (t *transaction) selectFormat1Batch(root Entry, cursor string) (format1Batch, error) {
	entries, err := t.appendLastEntries(nil, root, cursor)
	if err != nil {
		return format1Batch{}, err
	}
	batch := format1Batch{entries: entries[:min(len(entries), BatchLimit)], more: len(entries) > BatchLimit}
	for index, entry := range batch.entries {
		if err := t.checkFormat1Owner(entry); err != nil {
			return format1Batch{}, err
		}
		if entry.IsDirectory() && strings.HasPrefix(cursor, entry.SortKey()) {
			// An entry may have been created behind the cursor. If so, the client starts over.
			if _, found, err := Collect(t.access.ScanTree(entry, max(cursor, entry.SortKey()+"\x00")), 0); found || err != nil {
				return format1Batch{entries: entries[:index], more: true}, err
			}
		}
	}
	if batch.more {
		batch.nextCursor = []byte(entries[BatchLimit-1].SortKey())
	}
	return batch, nil
}

func (t *transaction) moveFormat1Batch(root Entry, destination, cursor string) (*pb.MoveResponse, error) {
	batch, err := t.selectFormat1Batch(root, cursor)
	for _, entry := range batch.entries {
		if err == nil {
			err = t.moveFormat1Entry(entry, destination+entry.Path[len(root.Path):], !root.IsDirectory())
		}
	}
	return &pb.MoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, err
}

// moveFormat1Entry moves an entry that has no descendants left.
func (t *transaction) moveFormat1Entry(entry Entry, path string, replacesFile bool) error {
	if err := ValidatePath(path); err != nil {
		return err
	}
	destination, err := t.findCommitTarget(path, entry.Attributes.GetType())
	err = cmp.Or(err, t.recordRemoval(entry, path))
	switch existing := destination.existing; {
	case err != nil:
		return err
	case existing == nil:
		return t.attachEntry(entry, destination)
	case existing.IsDirectory():
		if updated := *existing; t.mayModify(existing.Owner) {
			updated.Attributes = entry.Attributes
			if existing.Owner == t.caller.GetName() {
				updated.Owner = entry.Owner
			}
			t.updateEntry(*existing, updated)
		}
		return t.deleteEntry(entry)
	case !replacesFile:
		return reject(connect.CodeFailedPrecondition, "%q already exists", path)
	default:
		return cmp.Or(t.deleteEntry(*existing), t.attachEntry(entry, destination))
	}
}

func (t *transaction) removeFormat1Batch(root Entry, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	if err := t.checkRemovalConditions(root, request); err != nil {
		return nil, err
	}
	batch, err := t.selectFormat1Batch(root, string(request.GetCursor()))
	for _, entry := range batch.entries {
		if err == nil {
			err = cmp.Or(t.recordRemoval(entry, ""), t.deleteEntry(entry))
		}
	}
	if err == nil && !batch.more && request.GetRecursive() {
		_, err = t.abandonUploads(root.Path)
	}
	return &pb.RemoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, err
}
