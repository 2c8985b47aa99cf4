package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file answers whether a tree is whole. A tree upload's mark on a directory has three possible reasons:
//
//  1. A name that the upload has declared there is missing: no upload has saved or confirmed it since.
//  2. The directory is open: the upload has said that more is to come, and nobody has closed it.
//  3. A subdirectory has the upload's mark.
//
// Commands change only the reasons. settleMarks then clears each mark that has none left.

const (
	maxSelectionLength = 32
	// undeclaredRest is the declared name that stands for the names of later requests. Before the name of a
	// file, it stands for the other entries of the source that has this file.
	undeclaredRest = "./"
	// unlistedPrefix begins the names that stand for the unread entries of one local directory.
	unlistedPrefix = "./.unlisted-"
	// maxOtherUploadIDs bounds the size of a mark.
	maxOtherUploadIDs = 1 << 12
)

// covers reports whether the upload saves all that the upload of a mark would have found in the same source.
// A mark of format 2 does not say what is missing, so no other source covers it.
func (u Upload) covers(mark *pb.MarkRecord) bool {
	if !mark.GetIsDeclared() && len(mark.GetSourceId()) > 0 {
		return bytes.Equal(mark.GetSourceId(), u.encodeMark().GetSourceId())
	}
	return len(u.Selection) == 0 || bytes.Equal(u.Selection, mark.GetSelection())
}

// declareDirectory applies an update that has a declaration. A new directory is thus never visible without its mark.
func (s *fileSaver) declareDirectory(path string, update *pb.FileUpdate) error {
	declaration := update.GetDeclaration()
	if err := s.validateDeclaration(path, update); err != nil {
		return err
	}
	if commit := update.GetCommit(); commit != nil {
		if err := s.preserveOnlyCopyAt(path, commit); err != nil {
			return err
		} else if err := s.commitAttributes(path, commit); err != nil {
			return err
		}
	}
	directory, err := s.requireDirectory(path)
	if err != nil {
		return err
	}
	if path != rootPath {
		parent, err := s.access.getParent(directory)
		if err != nil {
			return err
		} else if err := s.confirmName(s.upload, parent, directory.getSortName()); err != nil {
			return err
		}
	}
	if !s.access.MayWrite(directory) {
		return nil // nobody marks someone else's run; each commit reports its own refusal
	}
	for _, name := range declaration.GetConfirmedNames() {
		if string(name) == unlistedPrefix && !s.predatesFormat(4) {
			err = cmp.Or(err, s.confirmUnlistedNames(directory))
		} else {
			err = cmp.Or(err, s.confirmName(s.upload, directory, string(name)))
		}
	}
	own := markID{s.upload.ID, directory.Directory}
	for _, name := range declaration.GetWithdrawnNames() {
		err = cmp.Or(err, s.deleteMissingName(own, string(name)))
	}
	if len(declaration.GetNames()) > 0 {
		err = cmp.Or(err, s.markUnfinished(s.upload, directory), s.addMissingNames(own, declaration.GetNames()))
	}
	if s.upload.Run != nil || directory.GetOutputPath() != "" {
		return cmp.Or(err, s.openRunDirectory(s.upload, directory))
	}
	return cmp.Or(err, s.applyExpectation(directory, declaration))
}

// confirmUnlistedNames states that the upload has found entries in a directory that an earlier one of its source could not list.
func (s *fileSaver) confirmUnlistedNames(directory Entry) error {
	sourceID := s.upload.encodeMark().GetSourceId()
	return s.visitMarks(directory.Directory, func(id markID, record *pb.MarkRecord) error {
		if len(sourceID) == 0 || !bytes.Equal(record.GetSourceId(), sourceID) || record.GetMissingCount() == 0 {
			return nil
		}
		names, _, err := Collect(s.scanMissingNamesWithPrefix(id, unlistedPrefix), -1)
		for _, name := range names {
			err = cmp.Or(err, s.deleteMissingName(id, string(name)))
		}
		return err
	})
}

func (s *fileSaver) validateDeclaration(path string, update *pb.FileUpdate) error {
	if !s.upload.isTree() || !s.upload.SendsDeclarations {
		return reject(connect.CodeInvalidArgument, "%q has a declaration, but its upload was not opened for a tree with sends_declarations", path)
	}
	if commit := update.GetCommit(); len(update.GetExtents()) > 0 || commit != nil && commit.GetAttributes().GetType() != pb.FileType_FILE_TYPE_DIRECTORY {
		return reject(connect.CodeInvalidArgument, "%q has a declaration, but is not saved as a directory", path)
	}
	for _, name := range update.GetDeclaration().GetNames() {
		element := strings.TrimSuffix(strings.TrimPrefix(string(name), undeclaredRest), "/")
		if string(name) != undeclaredRest && (element == "" || strings.Contains(element, "/") || ValidatePath(rootPath+element) != nil) {
			return reject(connect.CodeInvalidArgument, "the declaration of %q has the invalid name %q", path, name)
		}
	}
	return nil
}

func (s *fileSaver) applyExpectation(directory Entry, declaration *pb.Declaration) error {
	expectation, otherIDs := declaration.GetExpectation(), declaration.GetOtherUploadIds()
	if otherIDs = otherIDs[:min(len(otherIDs), maxOtherUploadIDs)]; s.predatesFormat(4) {
		otherIDs = nil
	}
	isShared := expectation == pb.Expectation_EXPECTATION_SHARED
	if isShared && s.predatesFormat(4) {
		return nil
	}
	switch expectation {
	case pb.Expectation_EXPECTATION_OPEN, pb.Expectation_EXPECTATION_FORMAT4_OPEN, pb.Expectation_EXPECTATION_SHARED:
		if err := s.markUnfinished(s.upload, directory); err != nil {
			return err
		}
		record, err := s.editMark(markID{s.upload.ID, directory.Directory})
		if err == nil {
			record.IsDeclared, record.IsClosed, record.IsShared, record.RunningUploadIds = true, false, isShared, otherIDs
		}
		return err
	case pb.Expectation_EXPECTATION_CLOSED:
		return s.visitMarks(directory.Directory, func(id markID, record *pb.MarkRecord) error {
			isNamed := record.GetIsDeclared() && slices.Contains(otherIDs, uint64(id.upload)) && s.mayCloseCovered(directory, record)
			record.IsClosed = record.GetIsClosed() || isNamed || s.mayClose(s.upload, directory, record)
			return nil
		})
	case pb.Expectation_EXPECTATION_VANISHED:
		return s.deleteVanishedDirectory(directory)
	default:
		return nil
	}
}

// mayClose reports whether the caller's upload may state that no more is to come for a mark on directory.
func (t *transaction) mayClose(upload Upload, directory Entry, mark *pb.MarkRecord) bool {
	return upload.covers(mark) && t.mayCloseCovered(directory, mark)
}

// mayCloseCovered is mayClose for a mark whose selection does not matter.
func (t *transaction) mayCloseCovered(directory Entry, mark *pb.MarkRecord) bool {
	return len(mark.GetFileName()) == 0 && mark.GetRunId() == 0 && (t.mayModify(mark.GetOwner()) || t.mayModify(directory.Owner))
}

// deleteVanishedDirectory deletes a directory in which only this upload has expected something, and nothing is saved or missing.
func (s *fileSaver) deleteVanishedDirectory(directory Entry) error {
	tree, err := s.readDirectory(directory.Directory)
	if err != nil || directory.Path == s.upload.Root || len(tree.summary.users) > 0 || !slices.Equal(tree.directMarks, []UploadID{s.upload.ID}) {
		return err
	}
	record, err := s.editMark(markID{s.upload.ID, directory.Directory})
	if err := cmp.Or(err, s.access.Check(RightUnlink, directory)); err != nil || record.GetMissingCount() > 0 {
		return err
	}
	s.getTreeChange(directory.parent).hasRemoval = true
	err = s.clearMark(directory.Directory, s.upload.ID)
	s.recordChange(Change{Kind: EntryRemoved, Path: directory.Path, Removal: &Removal{IsDirectory: true, IsWithdrawal: true}})
	return cmp.Or(err, s.reviewMarks(directory.parent), s.deleteEntry(directory))
}

// confirmName records that upload has saved a child of directory, or has found it saved.
func (t *transaction) confirmName(upload Upload, directory Entry, name string) error {
	if t.predatesFormat(3) {
		return nil
	} else if upload.isFile() && !strings.Contains(name, "/") && !t.predatesFormat(4) { // it sends no declaration that could confirm this
		if err := t.confirmName(upload, directory, getOpenName(name)); err != nil {
			return err
		}
	}
	return t.visitMarksWithName(markedDirectory{directory.Directory, directory.Path}, name, func(id markID, record *pb.MarkRecord) error {
		switch {
		case string(record.GetFileName()) == name && name != "" && upload.isTree() && upload.SendsDeclarations:
			t.recordChange(Change{Kind: UploadChanged, Path: directory.Path})
			return t.clearMark(id.directory, id.upload)
		case strings.Contains(name, "/") && (!upload.covers(record) || !t.access.MayWrite(directory)):
			return nil
		default:
			return t.deleteMissingName(id, name)
		}
	})
}

// confirmPath is confirmName for the file at path, if there is one and the caller may write it.
func (t *transaction) confirmPath(upload Upload, path string) error {
	file, found, err := t.access.GetEntry(path)
	if connect.CodeOf(err) == connect.CodePermissionDenied || err == nil && (!found || !t.access.MayWrite(file)) {
		return nil
	} else if err != nil {
		return err
	}
	parent, err := t.access.getParent(file)
	if err != nil {
		return err
	}
	return t.confirmName(upload, parent, file.name)
}

// completeTree closes what a successful upload has opened, and what the uploads that it covers have opened from the same root.
func (t *transaction) completeTree(upload Upload) error {
	shared, err := t.closeCompletedUpload(upload)
	if err != nil {
		return err
	}
	return t.supersedeCoveredUploads(upload, shared)
}

// supersedeCoveredUploads takes the result of closeCompletedUpload.
func (t *transaction) supersedeCoveredUploads(upload Upload, shared *pb.MarkRecord) error {
	err := t.visitRootMarks(upload.Root, func(root Entry, id markID, record *pb.MarkRecord) error {
		if record.GetIsClosed() || !t.mayClose(upload, root, record) || slices.Contains(shared.GetRunningUploadIds(), uint64(id.upload)) {
			return nil
		}
		other, isOpen, err := t.GetUpload(id.upload)
		if isOpen && !other.Interrupted { // its client may have just been killed, and a heartbeat takes this back
			other.IsRepeated = shared == nil // the client of a shared root has seen the other one running
			t.writeUpload(other)
			return err
		}
		return cmp.Or(err, t.supersedeUpload(id.upload))
	})
	return cmp.Or(err, t.closeSharedDirectories(upload.Root))
}

// visitRootMarks is visitMarks for the directory at path, if there is one. It skips the uploads that have marked its parent too.
// A closed mark that moveOpenName has created there does not count. No command before format 4 creates one.
func (t *transaction) visitRootMarks(path string, visit func(root Entry, id markID, record *pb.MarkRecord) error) error {
	root, found, err := t.GetEntry(path)
	if err != nil || !found || !root.IsDirectory() {
		return err
	}
	var marksAbove []UploadID
	if root.Path != rootPath {
		parent, err := t.getDirectory(root.parent)
		if err != nil {
			return err
		}
		marksAbove = parent.directMarks
	}
	return t.visitMarks(root.Directory, func(id markID, record *pb.MarkRecord) error {
		if slices.Contains(marksAbove, id.upload) {
			above, err := t.getFirstMark(id.upload, encodeMarkKey(id.upload, root.parent))
			if err != nil || !above.record.GetIsFromMove() || !above.record.GetIsClosed() {
				return err
			}
		}
		return visit(root, id, record)
	})
}

// supersedeUpload ends an inactive upload whose root another has completed. Its missing names stay.
func (t *transaction) supersedeUpload(id UploadID) error {
	upload, isOpen, err := t.GetUpload(id)
	if isOpen && err == nil {
		if !t.predatesFormat(4) { // its client may only be suspended
			t.setTombstone(encodeSupersededKey(id), &pb.TombstoneRecord{})
		}
		err = t.abortUpload(upload)
	}
	if err != nil {
		return err
	}
	return t.closeAllDirectories(id)
}

// closeAllDirectories closes the marks of an upload, except those of a run.
func (t *transaction) closeAllDirectories(upload UploadID) error { return t.closeMarks(upload, false) }

func (t *transaction) closeMarks(upload UploadID, closesRun bool) error {
	for directory, err := range rowstore.ScanRange(&t.rows, rowstore.WithPrefix(encodeMarkPrefix(upload)), decodeMarkedDirectoryID) {
		if err != nil {
			return err
		}
		record, err := t.editMark(markID{upload, directory})
		if err != nil {
			return err
		}
		if closesRun || record.GetRunId() == 0 {
			record.IsClosed, record.RunId = true, 0
		}
	}
	return nil
}
