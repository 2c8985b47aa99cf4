package saving

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Marks say whether a tree is whole. A tree upload's mark on a directory has three possible reasons:
//
//  1. A name that the upload has declared there is missing: no upload has saved or confirmed it since.
//  2. The directory is open: the upload has said that more is to come, and nobody has closed it.
//  3. A subdirectory has the upload's mark.
//
// Commands change only the reasons. SettleMarks then clears each mark that has none left.

// declareDirectory applies an update that has a declaration. A new directory is thus never visible without its mark.
func (s *fileSaver) declareDirectory(path string, update *pb.FileUpdate) error {
	declaration := update.GetDeclaration()
	if err := s.validateDeclaration(path, update); err != nil {
		return err
	}
	if commit := update.GetCommit(); commit != nil {
		if err := s.PreserveOnlyCopyAt(path, commit); err != nil {
			return err
		} else if err := s.commitAttributes(path, commit); err != nil {
			return err
		}
	}
	directory, err := s.RequireDirectory(path)
	if err != nil {
		return err
	}
	if path != core.RootPath {
		parent, err := s.Access.GetParent(directory)
		if err != nil {
			return err
		} else if err := s.ConfirmName(s.upload, parent, directory.GetSortName()); err != nil {
			return err
		}
	}
	if !s.Access.MayWrite(directory) {
		return nil // nobody marks someone else's run; each commit reports its own refusal
	}
	for _, name := range declaration.GetConfirmedNames() {
		switch {
		case string(name) == pending.UnlistedPrefix && !s.PredatesFormat(4):
			err = cmp.Or(err, s.confirmNamesOfSource(directory, pending.UnlistedPrefix))
		case batchNamePattern.Match(name) && !s.PredatesFormat(6):
			err = cmp.Or(err, s.confirmNamesOfSource(directory, ""), s.ConfirmName(s.upload, directory, string(name)))
		default:
			err = cmp.Or(err, s.ConfirmName(s.upload, directory, string(name)))
		}
	}
	own := pending.MarkID{Upload: s.upload.ID, Directory: directory.Directory}
	for _, name := range declaration.GetWithdrawnNames() {
		err = cmp.Or(err, s.DeleteMissingName(own, string(name)))
	}
	if len(declaration.GetNames()) > 0 {
		err = cmp.Or(err, s.MarkUnfinished(s.upload, directory), s.AddDeclaredNames(own, declaration))
	}
	if s.upload.Run != nil || directory.GetOutputPath() != "" {
		return cmp.Or(err, s.OpenRunDirectory(s.upload, directory))
	}
	return cmp.Or(err, s.applyExpectation(directory, declaration))
}

// batchNamePattern matches the name that stands for a batch of uploads. Its confirmation ends all that the batch has declared, in earlier attempts too.
var batchNamePattern = regexp.MustCompile(`^\./batch-[0-9a-f]{64}$`)

// confirmNamesOfSource confirms the names with namePrefix in the marks that the upload's source has left.
func (s *fileSaver) confirmNamesOfSource(directory namespace.Entry, namePrefix string) error {
	sourceID := s.upload.EncodeMark().GetSourceId()
	return s.VisitMarks(directory.Directory, func(id pending.MarkID, record *pb.MarkRecord) error {
		if len(sourceID) == 0 || !bytes.Equal(record.GetSourceId(), sourceID) || record.GetMissingCount() == 0 {
			return nil
		}
		names, _, err := core.Collect(s.ScanMissingNamesWithPrefix(id, namePrefix), -1)
		for _, name := range names {
			err = cmp.Or(err, s.DeleteMissingName(id, string(name)))
		}
		return err
	})
}

func (s *fileSaver) validateDeclaration(path string, update *pb.FileUpdate) error {
	if !s.upload.IsTree() || !s.upload.SendsDeclarations {
		return core.Reject(connect.CodeInvalidArgument, "%q has a declaration, but its upload was not opened for a tree with sends_declarations", path)
	}
	if commit := update.GetCommit(); len(update.GetExtents()) > 0 || commit != nil && commit.GetAttributes().GetType() != pb.FileType_FILE_TYPE_DIRECTORY {
		return core.Reject(connect.CodeInvalidArgument, "%q has a declaration, but is not saved as a directory", path)
	}
	for _, name := range update.GetDeclaration().GetNames() {
		element := strings.TrimSuffix(strings.TrimPrefix(string(name), pending.UndeclaredRest), "/")
		if string(name) != pending.UndeclaredRest && (element == "" || strings.Contains(element, "/") || core.ValidatePath(core.RootPath+element) != nil) {
			return core.Reject(connect.CodeInvalidArgument, "the declaration of %q has the invalid name %q", path, name)
		}
	}
	return nil
}

func (s *fileSaver) applyExpectation(directory namespace.Entry, declaration *pb.Declaration) error {
	expectation, otherIDs := declaration.GetExpectation(), declaration.GetOtherUploadIds()
	if otherIDs = otherIDs[:min(len(otherIDs), pending.MaxOtherUploadIDs)]; s.PredatesFormat(4) {
		otherIDs = nil
	}
	isShared := expectation == pb.Expectation_EXPECTATION_SHARED
	if isShared && s.PredatesFormat(4) {
		return nil
	}
	switch expectation {
	case pb.Expectation_EXPECTATION_OPEN, pb.Expectation_EXPECTATION_FORMAT4_OPEN, pb.Expectation_EXPECTATION_SHARED:
		if err := s.MarkUnfinished(s.upload, directory); err != nil {
			return err
		}
		record, err := s.EditMark(pending.MarkID{Upload: s.upload.ID, Directory: directory.Directory})
		if err == nil {
			record.IsDeclared, record.IsClosed, record.IsShared, record.RunningUploadIds = true, false, isShared, otherIDs
		}
		return err
	case pb.Expectation_EXPECTATION_CLOSED:
		return s.VisitMarks(directory.Directory, func(id pending.MarkID, record *pb.MarkRecord) error {
			isNamed := record.GetIsDeclared() && slices.Contains(otherIDs, uint64(id.Upload)) && s.MayCloseCovered(directory, record)
			record.IsClosed = record.GetIsClosed() || isNamed || s.MayClose(s.upload, directory, record)
			return nil
		})
	case pb.Expectation_EXPECTATION_VANISHED:
		return s.deleteVanishedDirectory(directory)
	default:
		return nil
	}
}

// deleteVanishedDirectory deletes a directory in which only this upload has expected something, and nothing is saved or missing.
func (s *fileSaver) deleteVanishedDirectory(directory namespace.Entry) error {
	tree, err := s.ReadDirectory(directory.Directory)
	if err != nil || directory.Path == s.upload.Root || len(tree.Summary.Users) > 0 || !slices.Equal(tree.DirectMarks, []core.UploadID{s.upload.ID}) {
		return err
	}
	record, err := s.EditMark(pending.MarkID{Upload: s.upload.ID, Directory: directory.Directory})
	if err := cmp.Or(err, s.Access.Check(namespace.RightUnlink, directory)); err != nil || record.GetMissingCount() > 0 {
		return err
	}
	s.GetTreeChange(directory.Parent).HasRemoval = true
	err = s.ClearMark(directory.Directory, s.upload.ID)
	s.RecordChange(changelog.Change{Kind: changelog.EntryRemoved, Path: directory.Path, Removal: &changelog.Removal{IsDirectory: true, IsWithdrawal: true}})
	return cmp.Or(err, s.ReviewMarks(directory.Parent), s.DeleteEntry(directory))
}

// reopenIfConfirmed follows a commit, before its name is confirmed. If another upload has confirmed the name
// already, it may have done so for the files that this one has yet to replace, and nothing else marks the mix.
func (s *fileSaver) reopenIfConfirmed(path string, commit *pb.FileCommit) error {
	if !commit.GetIsDeclared() || s.PredatesFormat(4) || !s.upload.IsTree() || path == s.upload.Root ||
		s.upload.Run != nil || s.Saving.IsStaged {
		return nil
	}
	parent, err := s.Access.GetParent(namespace.Entry{Path: path})
	if err != nil {
		return err
	}
	_, name := core.SplitPath(path)
	if parent.GetOutputPath() != "" {
		return nil
	} else if isMissing, err := s.IsMissing(pending.MarkID{Upload: s.upload.ID, Directory: parent.Directory}, name); err != nil || isMissing {
		return err
	}
	return s.OpenUndeclared(s.upload, path)
}

// keepUnfinished follows recordSavedEntry for a new content.
func (s *fileSaver) keepUnfinished(path string, commit *pb.FileCommit) error {
	if !commit.GetIsUnfinished() || !s.upload.IsFile() {
		return nil
	}
	parent, err := s.Access.GetParent(namespace.Entry{Path: path})
	if err != nil || !s.Access.MayWrite(parent) {
		return err
	}
	_, name := core.SplitPath(path)
	own := pending.MarkID{Upload: s.upload.ID, Directory: parent.Directory}
	return cmp.Or(s.MarkUnfinished(s.upload, parent), s.AddMissingNames(own, [][]byte{[]byte(pending.GetOpenName(name))}))
}

// recordPendingFile marks the directory of a file that has been started, and creates it if need be.
func (s *fileSaver) recordPendingFile(path string) error {
	if !s.upload.MarksWhenSaving() {
		return nil
	}
	destination, err := s.FindCommitTarget(path, pb.FileType_FILE_TYPE_FILE)
	if err != nil {
		return err
	}
	return s.MarkUnfinished(s.upload, s.CreateParents(destination, 0))
}

// recordSavedEntry updates the marks after the upload has saved a new entry or a new content.
func (s *fileSaver) recordSavedEntry(entry namespace.Entry) (err error) {
	if staged, isStaged := s.ParseStagedPath(entry.Path); isStaged {
		directory, err := s.Access.GetParent(namespace.Entry{Path: staged.OutputPath})
		if err != nil {
			return err
		}
		return s.OpenRunDirectory(s.upload, directory)
	}
	directory := entry
	if !entry.IsDirectory() {
		_, name := core.SplitPath(entry.Path)
		if directory, err = s.Access.GetParent(entry); err == nil {
			err = s.ConfirmName(s.upload, directory, name)
		}
	}
	switch {
	case err == nil && s.upload.IsFile():
		return s.FinishFile(s.upload)
	case err == nil && s.upload.MarksWhenSaving():
		return s.MarkUnfinished(s.upload, directory)
	case err == nil && s.output.Run.IsOpen(): // a file may be sent again after the closing
		return s.OpenRunDirectory(s.upload, directory)
	default:
		return err
	}
}

func (s *fileSaver) recordProgress(path string, progress pb.DirectoryProgress) error {
	if !s.upload.IsTree() {
		return core.Reject(connect.CodeInvalidArgument, "%q has progress %s, but its upload has kind %s", path, progress, s.upload.Kind)
	}
	directory, err := s.RequireDirectory(path)
	switch {
	case err != nil:
		return err
	case progress == pb.DirectoryProgress_DIRECTORY_PROGRESS_UNFINISHED:
		return s.MarkUnfinished(s.upload, directory)
	default:
		s.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: path})
		return s.FinishDirectory(s.upload, directory.Directory, directory.Owner)
	}
}
