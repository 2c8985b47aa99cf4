package catalog

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file decides when an upload sets and clears marks.

// sourceIDSize is the length of the digest by which a mark remembers its upload's source.
const sourceIDSize = 16

func (u Upload) isTree() bool { return u.Kind == pb.UploadKind_UPLOAD_KIND_TREE }
func (u Upload) isFile() bool { return u.Kind == pb.UploadKind_UPLOAD_KIND_FILE && u.Root != rootPath }

// marksWhenSaving reports whether the upload marks a directory by saving into it, and not by a declaration.
func (u Upload) marksWhenSaving() bool { return u.isFile() || u.isTree() && !u.SendsDeclarations }

func (u Upload) encodeMark() *pb.MarkRecord {
	isDeclared := !u.marksWhenSaving()
	record := &pb.MarkRecord{Owner: u.Owner, OpenTime: int64(u.OpenedAt), IsDeclared: isDeclared, IsClosed: isDeclared, Selection: u.Selection}
	if u.addRunToMark(record); u.isFile() {
		_, name := splitPath(u.Root)
		record.FileName = []byte(name)
	}
	if u.IsResumable() {
		digest := sha256.Sum256(u.Source)
		record.SourceId = digest[:sourceIDSize]
	}
	return record
}

// IsWatch reports whether an upload has declared that more is to come in its root than the names that it has sent.
func (r *reader) IsWatch(upload Upload) (bool, error) {
	root, found, err := r.GetEntry(upload.Root)
	if !found || !root.IsDirectory() {
		return false, err
	}
	mark, err := r.getFirstMark(upload.ID, encodeMarkKey(upload.ID, root.Directory))
	return mark.record.GetIsDeclared() && !mark.record.GetIsClosed(), err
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
	if !s.upload.marksWhenSaving() {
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
	if staged, isStaged := s.parseStagedPath(entry.Path); isStaged {
		directory, err := s.access.getParent(Entry{Path: staged.OutputPath})
		if err != nil {
			return err
		}
		return s.openRunDirectory(s.upload, directory)
	}
	directory := entry
	if !entry.IsDirectory() {
		_, name := splitPath(entry.Path)
		if directory, err = s.access.getParent(entry); err == nil {
			err = s.confirmName(s.upload, directory, name)
		}
	}
	switch {
	case err == nil && s.upload.isFile():
		return s.finishFile(s.upload)
	case err == nil && s.upload.marksWhenSaving():
		return s.markUnfinished(s.upload, directory)
	case err == nil && s.output.run.isOpen(): // a file may be sent again after the closing
		return s.openRunDirectory(s.upload, directory)
	default:
		return err
	}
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
	marks, err := t.listMarksWithName(parent.Directory, name)
	for _, mark := range marks {
		if err == nil && string(mark.record.GetFileName()) == name && mark.State != pb.UploadState_UPLOAD_STATE_ACTIVE {
			err = t.clearMark(parent.Directory, mark.Upload)
		}
	}
	return err
}

// completeUpload updates the marks after an upload has saved all of its root.
func (t *transaction) completeUpload(upload Upload) error {
	switch err := t.supersedeShards(upload); {
	case err != nil:
		return err
	case upload.isFile():
		return cmp.Or(t.confirmPath(upload, upload.Root), t.finishFile(upload))
	case !upload.isTree() || upload.Run != nil:
		return nil
	case upload.SendsDeclarations:
		return t.completeTree(upload)
	default:
		return t.completeUndeclaredTree(upload)
	}
}

// completeEndedUpload handles a client that had saved everything when its upload was ended, as by a move.
func (t *transaction) completeEndedUpload(id UploadID) error {
	mark, err := t.getMark(id)
	if err != nil || mark.State != pb.UploadState_UPLOAD_STATE_ENDED || mark.Owner != t.caller.GetName() {
		return err
	} else if mark.record.GetIsDeclared() {
		return t.closeAllDirectories(id)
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
	if err := cmp.Or(err, t.reviewMarks(root.parent)); err != nil {
		return err
	}
	whole, err := t.readWholeSummary(root.Directory, directory)
	if err != nil {
		return err
	}
	for upload, err := range t.scanUploadsWithin(root.Path, slices.Collect(maps.Keys(whole.marks))...) {
		isAffected := false
		if err == nil && upload.isTree() {
			isAffected = whole.marks[upload.ID] > 0
			if !isAffected && exnode.IsWithin(upload.Root, root.Path) {
				_, isAffected, err = t.GetEntry(upload.Root)
			}
			if isAffected {
				err = t.abortUpload(upload)
			}
		}
		if err == nil && !isAffected && exnode.IsWithin(upload.Root, root.Path) {
			err = t.recordFormerAncestors(upload)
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
	for upload, err := range t.scanUploadsWithin(path) {
		if err == nil && t.mayModify(upload.Owner) {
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
