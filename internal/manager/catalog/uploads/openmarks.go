package uploads

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
)

// An open mark keeps a tree unfinished during the changes that no missing name covers.

// OpenUndeclared opens an upload's marks from the parent of path up to its root, so that only an upload of the same source closes them.
func (t *Transaction) OpenUndeclared(upload pending.Upload, path string) error {
	for directory := (namespace.Entry{Path: path}); directory.Path != upload.Root; {
		var err error
		if directory, err = t.Access.GetParent(directory); err == nil {
			err = t.MarkUnfinished(upload, directory)
		}
		if err != nil {
			return err
		}
		record, err := t.EditMark(pending.MarkID{Upload: upload.ID, Directory: directory.Directory})
		if err != nil {
			return err
		}
		record.IsDeclared, record.IsClosed = false, false
	}
	return nil
}

// MarkRestoredPart takes the destination of a restore that has an upload_id.
func (t *Transaction) MarkRestoredPart(id core.UploadID, path string) error {
	if id == 0 || t.PredatesFormat(4) {
		return nil
	}
	upload, found, err := t.GetUpload(id)
	switch {
	case err != nil || !found:
		return cmp.Or(err, core.Reject(connect.CodeAborted, "upload %d has ended: the directory that it restores was moved or removed, or it was aborted", id))
	case upload.Owner != t.Caller.GetName() || !upload.IsTree() || !exnode.IsWithin(path, upload.Root):
		return core.Reject(connect.CodeInvalidArgument, "upload_id %d is not the caller's upload of a tree that contains %q", id, path)
	}
	upload.LastHeartbeat = t.Time()
	t.SetInterrupted(upload, false)
	return t.OpenUndeclared(upload, path)
}
