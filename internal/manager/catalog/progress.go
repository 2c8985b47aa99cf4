package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file decides when an upload sets and clears marks.

// sourceIDSize is the length of the digest by which a mark remembers its upload's source.
const sourceIDSize = 16

func (u Upload) isTree() bool { return u.Kind == pb.UploadKind_UPLOAD_KIND_TREE }
func (u Upload) isFile() bool { return u.Kind == pb.UploadKind_UPLOAD_KIND_FILE && u.Root != rootPath }

func (u Upload) encodeMark() *pb.MarkRecord {
	record := &pb.MarkRecord{Owner: u.Owner, OpenTime: int64(u.OpenedAt)}
	if u.isFile() {
		_, name := splitPath(u.Root)
		record.FileName = []byte(name)
	}
	if u.IsResumable() {
		digest := sha256.Sum256(u.Source)
		record.SourceId = digest[:sourceIDSize]
	}
	return record
}

// markUnfinished marks a directory and its ancestors up to the upload's root. It
// skips those that the caller may not write, so nobody marks someone else's run.
func (t *transaction) markUnfinished(upload Upload, directory Entry) (err error) {
	for ; err == nil && (upload.isFile() || exnode.IsWithin(directory.Path, upload.Root)); directory, err = t.access.getParent(directory) {
		record, err := t.getDirectory(directory.Directory)
		if err != nil || slices.Contains(record.directMarks, upload.ID) {
			return err
		}
		if t.access.MayWrite(directory) {
			if err := t.setMark(directory.Directory, upload.ID, upload.encodeMark()); err != nil {
				return err
			}
			t.recordChange(Change{Kind: UploadChanged, Path: directory.Path})
		}
		if upload.isFile() || directory.Path == upload.Root {
			return nil
		}
	}
	return err
}

// startUpload fails an upload that may not save its root, before it has sent any
// bytes. It marks the directory of a single file, if that exists and the file has bytes to send.
func (t *transaction) startUpload(upload Upload) error {
	if !upload.isFile() && !upload.isTree() {
		return nil
	}
	destination, err := t.findTarget(upload.Root)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return nil // the commit reports it
	}
	if err != nil || !upload.isFile() || upload.RemainingBytes == 0 {
		return err
	}
	if existing := destination.existing; existing != nil && existing.IsFile() {
		if err := t.access.CheckWrite(*existing); err != nil {
			return err
		}
	}
	if parentPath, _ := splitPath(upload.Root); destination.ancestor.Path != parentPath {
		return nil
	}
	return t.markUnfinished(upload, destination.ancestor)
}

// recordPendingFile marks the directory of a file that has been started, and creates it if need be.
func (s *fileSaver) recordPendingFile(path string) error {
	if !s.upload.isFile() && !s.upload.isTree() {
		return nil
	}
	destination, err := s.findCommitTarget(path, pb.FileType_FILE_TYPE_FILE)
	if err != nil {
		return err
	}
	return s.markUnfinished(s.upload, s.createParents(destination, 0))
}

// recordSavedEntry updates the marks after the upload has saved a new entry or a new content.
func (s *fileSaver) recordSavedEntry(entry Entry) (err error) {
	switch {
	case s.upload.isFile():
		return s.finishFile(s.upload)
	case !s.upload.isTree():
		return nil
	case !entry.IsDirectory():
		if entry, err = s.access.getParent(entry); err != nil {
			return err
		}
	}
	return s.markUnfinished(s.upload, entry)
}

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
		if err == nil && (mark.Upload == upload.ID || isSuperseded && mark.State != pb.UploadState_UPLOAD_STATE_ACTIVE) {
			err = t.clearMark(id, mark.Upload)
		}
	}
	return err
}

// finishFile clears the marks of a file's upload, and those of earlier attempts to save the same file.
func (t *transaction) finishFile(upload Upload) error {
	if err := t.clearMarksWithin(upload.ID, ""); err != nil {
		return err
	}
	parentPath, name := splitPath(upload.Root)
	parent, found, err := t.GetEntry(parentPath)
	if !found || !parent.IsDirectory() {
		return err
	}
	t.recordChange(Change{Kind: UploadChanged, Path: upload.Root})
	return t.clearDirectMarks(parent.Directory, func(mark Mark) bool {
		return string(mark.record.GetFileName()) == name && mark.State != pb.UploadState_UPLOAD_STATE_ACTIVE
	})
}

// completeUpload clears the marks of an upload that has saved all of its root.
func (t *transaction) completeUpload(upload Upload) error {
	if upload.isFile() {
		return t.finishFile(upload)
	}
	if !upload.isTree() {
		return nil
	}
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
	sourceID := completed.encodeMark().GetSourceId()
	for _, id := range slices.Sorted(maps.Keys(directory.summary.marks)) {
		mark, err := t.getMark(id)
		if err == nil && mark.State == pb.UploadState_UPLOAD_STATE_ENDED && mark.Owner == completed.Owner && bytes.Equal(mark.record.GetSourceId(), sourceID) {
			err = t.clearMarksWithin(id, root.Path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// completeEndedUpload handles a client that had saved everything when its upload was ended, as by a move.
func (t *transaction) completeEndedUpload(id UploadID) error {
	mark, err := t.getMark(id)
	if err != nil || mark.State != pb.UploadState_UPLOAD_STATE_ENDED || mark.Owner != t.caller.GetName() {
		return err
	}
	return t.clearMarksWithin(id, "")
}

// abortUploadsInto ends the tree uploads whose root, or one of whose unfinished directories, is about
// to leave its path. They would otherwise save the rest there, and report the whole as saved.
func (t *transaction) abortUploadsInto(root Entry) error {
	if !root.IsDirectory() {
		return nil
	}
	directory, err := t.readDirectory(root.Directory)
	if err != nil {
		return err
	}
	for upload, err := range t.ScanUploads() {
		if err == nil && upload.isTree() {
			isAffected := directory.summary.marks[upload.ID] > 0
			if !isAffected && exnode.IsWithin(upload.Root, root.Path) {
				_, isAffected, err = t.GetEntry(upload.Root)
			}
			if isAffected {
				err = t.abortUpload(upload)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abandonUploads drops the caller's uploads at or below a path that is removed recursively, which returns their
// space: an interrupted one at once, and an active one if its client, which may have just been killed, stays silent.
func (t *transaction) abandonUploads(path string) (uploadCount int, err error) {
	for upload, err := range t.ScanUploads() {
		if err == nil && exnode.IsWithin(upload.Root, path) && t.mayModify(upload.Owner) {
			uploadCount++
			upload.RootRemoved = true
			if upload.Interrupted {
				err = t.abortRemovedUpload(upload)
			} else {
				t.writeUpload(upload)
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return uploadCount, nil
}

// abortRemovedUpload keeps the marks in the trash, so that a restored tree is still unfinished.
func (t *transaction) abortRemovedUpload(upload Upload) error {
	return cmp.Or(t.clearMarksWithin(upload.ID, rootPath), t.abortUpload(upload))
}
