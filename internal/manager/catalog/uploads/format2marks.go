package uploads

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tree upload of format 2 sends no declarations. It marks each directory that it saves into, and clears the marks by these rules.

// FinishDirectory clears an upload's mark on one directory. The caller has now saved all of it, so that also
// goes for the inactive uploads that were the caller's own, or for all of them if owner is the caller.
// An upload of a selection has not saved all of it, and supersedes only earlier attempts at that selection.
// The mark of an inactive upload of one file is cleared only if that file has been saved since.
func (t *Transaction) FinishDirectory(upload pending.Upload, id core.DirectoryID, owner string) error {
	marks, err := t.ListDirectMarks(id)
	for _, mark := range marks {
		isSuperseded := mark.Owner == t.Caller.GetName() || owner == t.Caller.GetName()
		if upload.IsSelection && !bytes.Equal(mark.Record.GetSourceId(), upload.EncodeMark().GetSourceId()) {
			isSuperseded = false
		}
		if name := string(mark.Record.GetFileName()); name != "" && err == nil {
			var file namespace.Entry
			file, _, err = t.GetChild(namespace.Entry{Directory: id}, name, false)
			isSuperseded = file.Revision > core.Revision(mark.Upload)
		}
		if err == nil && !mark.Record.GetIsDeclared() && (mark.Upload == upload.ID || isSuperseded && mark.State != pb.UploadState_UPLOAD_STATE_ACTIVE) {
			err = t.ClearMark(id, mark.Upload)
		}
	}
	return err
}

// completeUndeclaredTree clears the marks of an upload that has saved all of its root.
func (t *Transaction) completeUndeclaredTree(upload pending.Upload) error {
	for id, err := range rowstore.ScanRange(&t.Rows, rowstore.WithPrefix(pending.EncodeMarkPrefix(upload.ID)), pending.DecodeMarkedDirectoryID) {
		if err == nil {
			err = t.FinishDirectory(upload, id, "")
		}
		if err != nil {
			return err
		}
	}
	root, found, err := t.GetEntry(upload.Root)
	if !found || !root.IsDirectory() {
		return err
	}
	return cmp.Or(t.FinishDirectory(upload, root.Directory, root.Owner), t.clearEarlierAttempts(upload, root))
}

// clearEarlierAttempts clears the marks that ended uploads of the same source left below root.
func (t *Transaction) clearEarlierAttempts(completed pending.Upload, root namespace.Entry) error {
	_, whole, err := t.ReadWholeDirectory(root.Directory)
	if err != nil || !completed.IsResumable() {
		return err
	}
	sourceID := completed.EncodeMark().GetSourceId()
	for _, id := range slices.Sorted(maps.Keys(whole.Marks)) {
		mark, err := t.GetMark(id)
		if err == nil && !mark.Record.GetIsDeclared() && mark.State == pb.UploadState_UPLOAD_STATE_ENDED && mark.Owner == completed.Owner && bytes.Equal(mark.Record.GetSourceId(), sourceID) {
			err = t.ClearMarksWithin(id, root.Path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
