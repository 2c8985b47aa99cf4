package uploads

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file decides when an upload sets and clears marks.

// FinishFile clears the marks of a file's upload, and those of earlier attempts to save the same file.
func (t *Transaction) FinishFile(upload pending.Upload) error {
	if err := t.ClearMarksWithin(upload.ID, ""); err != nil {
		return err
	}
	parentPath, name := core.SplitPath(upload.Root)
	parent, found, err := t.GetEntry(parentPath)
	if !found || !parent.IsDirectory() {
		return err
	}
	t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: upload.Root})
	marks, err := t.ListMarksWithName(parent.Directory, name)
	for _, mark := range marks {
		if err == nil && string(mark.Record.GetFileName()) == name && mark.State != pb.UploadState_UPLOAD_STATE_ACTIVE {
			err = t.ClearMark(parent.Directory, mark.Upload)
		}
	}
	return err
}

// completeUpload updates the marks after an upload has saved all of its root.
func (t *Transaction) completeUpload(upload pending.Upload) error {
	switch err := t.supersedeShards(upload); {
	case err != nil:
		return err
	case upload.IsFile():
		return cmp.Or(t.ConfirmPath(upload, upload.Root), t.FinishFile(upload))
	case !upload.IsTree() || upload.Run != nil:
		return nil
	case upload.SendsDeclarations:
		return t.completeTree(upload)
	default:
		return t.completeUndeclaredTree(upload)
	}
}

// completeEndedUpload handles a client that had saved everything when its upload was ended, as by a move.
func (t *Transaction) completeEndedUpload(id core.UploadID) error {
	mark, err := t.GetMark(id)
	if err != nil || mark.State != pb.UploadState_UPLOAD_STATE_ENDED || mark.Owner != t.Caller.GetName() {
		return err
	} else if mark.Record.GetIsDeclared() {
		return t.CloseAllDirectories(id)
	}
	return t.ClearMarksWithin(id, "")
}

// AbortUploadsInto ends the tree uploads whose root, or one of whose unfinished directories, is about
// to leave its path. They would otherwise save the rest there, and report the whole as saved.
func (t *Transaction) AbortUploadsInto(root namespace.Entry) error {
	if !root.IsDirectory() {
		return nil
	}
	directory, err := t.ReadDirectory(root.Directory)
	if err := cmp.Or(err, t.ReviewMarks(root.Parent)); err != nil {
		return err
	}
	whole, err := t.ReadWholeSummary(root.Directory, directory)
	if err != nil {
		return err
	}
	uploads := slices.Collect(t.ScanUploadsWithin(root.Path))
	for _, id := range slices.Sorted(maps.Keys(whole.Marks)) {
		if upload, found, err := t.GetUpload(id); err != nil {
			return err
		} else if found && !exnode.IsWithin(upload.Root, root.Path) {
			uploads = append(uploads, upload)
		}
	}
	slices.SortFunc(uploads, func(a, b pending.Upload) int { return cmp.Compare(a.ID, b.ID) })
	for _, upload := range uploads {
		isWithin, isAffected := exnode.IsWithin(upload.Root, root.Path), upload.IsTree() && whole.Marks[upload.ID] > 0
		if upload.IsTree() && isWithin && !isAffected {
			_, isAffected, err = t.GetEntry(upload.Root)
		}
		if isAffected {
			err = t.AbortUpload(upload)
		} else if isWithin && err == nil {
			err = t.RecordFormerAncestors(upload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AbandonUploads drops the caller's uploads at or below a path that is removed recursively, which returns their
// space: an interrupted one at once, and an active one if its client, which may have just been killed, stays silent.
func (t *Transaction) AbandonUploads(path string) (uploadCount int, _ error) {
	for upload := range t.ScanUploadsWithin(path) {
		if !t.MayModify(upload.Owner) {
			continue
		}
		uploadCount++
		if upload.RootRemoved = true; !upload.Interrupted {
			t.WriteUpload(upload)
		} else if err := t.abortRemovedUpload(upload); err != nil {
			return 0, err
		}
	}
	return uploadCount, nil
}

// abortRemovedUpload keeps the marks in the trash, so that a restored tree is still unfinished.
func (t *Transaction) abortRemovedUpload(upload pending.Upload) error {
	return cmp.Or(t.ClearMarksWithin(upload.ID, core.RootPath), t.AbortUpload(upload))
}

// This file keeps a tree unfinished during the changes that no missing name covers.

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
