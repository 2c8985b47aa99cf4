package catalog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tree upload of format 2 sends no declarations. It marks each directory that it saves into, and clears the marks by these rules.

func (s *fileSaver) recordProgress(path string, progress pb.DirectoryProgress) error {
	if !s.upload.isTree() {
		return reject(connect.CodeInvalidArgument, "%q has progress %s, but its upload has kind %s", path, progress, s.upload.Kind)
	}
	directory, err := s.requireDirectory(path)
	switch {
	case err != nil:
		return err
	case progress == pb.DirectoryProgress_DIRECTORY_PROGRESS_UNFINISHED:
		return s.markUnfinished(s.upload, directory)
	default:
		s.recordChange(Change{Kind: UploadChanged, Path: path})
		return s.finishDirectory(s.upload, directory.Directory, directory.Owner)
	}
}

// finishDirectory clears an upload's mark on one directory. The caller has now saved all of it, so that also
// goes for the inactive uploads that were the caller's own, or for all of them if owner is the caller.
// An upload of a selection has not saved all of it, and supersedes only earlier attempts at that selection.
// The mark of an inactive upload of one file is cleared only if that file has been saved since.
func (t *transaction) finishDirectory(upload Upload, id DirectoryID, owner string) error {
	marks, err := t.listDirectMarks(id)
	for _, mark := range marks {
		isSuperseded := mark.Owner == t.caller.GetName() || owner == t.caller.GetName()
		if upload.IsSelection && !bytes.Equal(mark.record.GetSourceId(), upload.encodeMark().GetSourceId()) {
			isSuperseded = false
		}
		if name := string(mark.record.GetFileName()); name != "" && err == nil {
			var file Entry
			file, _, err = t.getChild(Entry{Directory: id}, name, false)
			isSuperseded = file.Revision > Revision(mark.Upload)
		}
		if err == nil && !mark.record.GetIsDeclared() && (mark.Upload == upload.ID || isSuperseded && mark.State != pb.UploadState_UPLOAD_STATE_ACTIVE) {
			err = t.clearMark(id, mark.Upload)
		}
	}
	return err
}

// completeUndeclaredTree clears the marks of an upload that has saved all of its root.
func (t *transaction) completeUndeclaredTree(upload Upload) error {
	for id, err := range rowstore.ScanRange(&t.rows, rowstore.WithPrefix(encodeMarkPrefix(upload.ID)), decodeMarkedDirectoryID) {
		if err == nil {
			err = t.finishDirectory(upload, id, "")
		}
		if err != nil {
			return err
		}
	}
	root, found, err := t.GetEntry(upload.Root)
	if !found || !root.IsDirectory() {
		return err
	}
	return cmp.Or(t.finishDirectory(upload, root.Directory, root.Owner), t.clearEarlierAttempts(upload, root))
}

// clearEarlierAttempts clears the marks that ended uploads of the same source left below root.
func (t *transaction) clearEarlierAttempts(completed Upload, root Entry) error {
	directory, err := t.readDirectory(root.Directory)
	if err != nil || !completed.IsResumable() {
		return err
	}
	whole, err := t.readWholeSummary(root.Directory, directory)
	if err != nil {
		return err
	}
	sourceID := completed.encodeMark().GetSourceId()
	for _, id := range slices.Sorted(maps.Keys(whole.marks)) {
		mark, err := t.getMark(id)
		if err == nil && !mark.record.GetIsDeclared() && mark.State == pb.UploadState_UPLOAD_STATE_ENDED && mark.Owner == completed.Owner && bytes.Equal(mark.record.GetSourceId(), sourceID) {
			err = t.clearMarksWithin(id, root.Path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
