package trees

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// When a manager is upgraded, its log may end with commands of format 1 that it has not applied, but
// that other managers have applied and acknowledged. Here those commands have the effect that they had
// there: only an owner replaces or removes an entry, modes mean nothing, there is no trash, and a tree
// is moved or removed in batches. uploads/format1admission.go has the rule by which they reserved space.

// format1Batch is the part of a tree that one command moves or removes.
type format1Batch struct {
	entries    []namespace.Entry
	more       bool
	nextCursor []byte
}

// appendLastEntries appends the entries of a tree whose sort keys are below cursor,
// unless that is empty, in reverse order. It stops at one more than BatchLimit.
func (r *Reader) appendLastEntries(entries []namespace.Entry, root namespace.Entry, cursor string) (_ []namespace.Entry, err error) {
	if cursor != "" && root.SortKey() >= cursor {
		return entries, nil
	}
	if root.IsDirectory() {
		for child, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(namespace.EncodeEntryKey(root.Directory, "")).InReverse(), namespace.DecodeEntry) {
			if err == nil {
				entries, err = r.appendLastEntries(entries, child.PlaceBelow(root), cursor)
			}
			if err != nil || len(entries) > core.BatchLimit {
				return entries, err
			}
		}
	}
	return append(entries, root), nil
}

func (t *Transaction) selectFormat1Batch(root namespace.Entry, cursor string) (format1Batch, error) {
	entries, err := t.appendLastEntries(nil, root, cursor)
	if err != nil {
		return format1Batch{}, err
	}
	batch := format1Batch{entries: entries[:min(len(entries), core.BatchLimit)], more: len(entries) > core.BatchLimit}
	for index, entry := range batch.entries {
		if err := t.CheckFormat1Owner(entry); err != nil {
			return format1Batch{}, err
		}
		if entry.IsDirectory() && strings.HasPrefix(cursor, entry.SortKey()) {
			// An entry may have been created behind the cursor. If so, the client starts over.
			if _, found, err := core.Collect(t.Access.ScanTree(entry, max(cursor, entry.SortKey()+"\x00")), 0); found || err != nil {
				return format1Batch{entries: entries[:index], more: true}, err
			}
		}
	}
	if batch.more {
		batch.nextCursor = []byte(entries[core.BatchLimit-1].SortKey())
	}
	return batch, nil
}

func (t *Transaction) moveFormat1Batch(root namespace.Entry, destination, cursor string) (*pb.MoveResponse, error) {
	batch, err := t.selectFormat1Batch(root, cursor)
	for _, entry := range batch.entries {
		if err == nil {
			err = t.moveFormat1Entry(entry, destination+entry.Path[len(root.Path):], !root.IsDirectory())
		}
	}
	return &pb.MoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, err
}

// moveFormat1Entry moves an entry that has no descendants left.
func (t *Transaction) moveFormat1Entry(entry namespace.Entry, path string, replacesFile bool) error {
	if err := core.ValidatePath(path); err != nil {
		return err
	}
	destination, err := t.FindCommitTarget(path, entry.Attributes.GetType())
	err = cmp.Or(err, t.RecordRemoval(entry, path))
	switch existing := destination.Existing; {
	case err != nil:
		return err
	case existing == nil:
		return t.AttachEntry(entry, destination)
	case existing.IsDirectory():
		if updated := *existing; t.MayModify(existing.Owner) {
			updated.Attributes = entry.Attributes
			if existing.Owner == t.Caller.GetName() {
				updated.Owner = entry.Owner
			}
			t.UpdateEntry(*existing, updated)
		}
		return t.DeleteEntry(entry)
	case !replacesFile:
		return core.Reject(connect.CodeFailedPrecondition, "%q already exists", path)
	default:
		return cmp.Or(t.DeleteEntry(*existing), t.AttachEntry(entry, destination))
	}
}

func (t *Transaction) removeFormat1Batch(root namespace.Entry, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	if err := t.checkRemovalConditions(root, request); err != nil {
		return nil, err
	}
	batch, err := t.selectFormat1Batch(root, string(request.GetCursor()))
	for _, entry := range batch.entries {
		if err == nil {
			err = cmp.Or(t.RecordRemoval(entry, ""), t.DeleteEntry(entry))
		}
	}
	if err == nil && !batch.more && request.GetRecursive() {
		_, err = t.AbandonUploads(root.Path)
	}
	return &pb.RemoveResponse{Entries: int64(len(batch.entries)), More: batch.more, NextCursor: batch.nextCursor}, err
}
