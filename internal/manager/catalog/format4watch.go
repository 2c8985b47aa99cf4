package catalog

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Up to format 4, a watch guessed which files form an output, and which other watches shared its root.
// This file has what the marks and the log entries of such a watch still need.

// checkNotFromFormat4Watch rejects a whole command, which ends its client. After the rejection
// of single updates, that would go on saving into directories that have no mark.
func (s *state) checkNotFromFormat4Watch(updates []*pb.FileUpdate) error {
	if !s.predatesFormat(5) && slices.ContainsFunc(updates, func(update *pb.FileUpdate) bool {
		expectation := update.GetDeclaration().GetExpectation()
		return expectation == pb.Expectation_EXPECTATION_FORMAT4_OPEN || expectation == pb.Expectation_EXPECTATION_SHARED ||
			len(update.GetDeclaration().GetOtherUploadIds()) > 0 || len(update.GetRenamedFrom()) > 0
	}) {
		return reject(connect.CodeFailedPrecondition, "this client guesses the outputs of a run; upgrade depotfs, and name them with --output")
	}
	return nil
}

// closeSharedDirectories closes what the completed uploads of a root have left open for the others, once none has that root open.
func (t *transaction) closeSharedDirectories(path string) error {
	if t.predatesFormat(4) {
		return nil
	}
	var completed []UploadID
	isOpen := false
	err := t.visitRootMarks(path, func(_ Entry, id markID, record *pb.MarkRecord) error {
		if isOpen = isOpen || !record.GetIsClosed() && len(record.GetFileName()) == 0; record.GetIsShared() {
			completed = append(completed, id.upload)
		}
		return nil
	})
	for _, id := range completed {
		if err == nil && !isOpen {
			err = t.closeAllDirectories(id)
		}
	}
	return err
}

// closeCompletedUpload closes all directories of an upload, or only its root if that is shared. It then returns the root's mark.
func (t *transaction) closeCompletedUpload(upload Upload) (shared *pb.MarkRecord, _ error) {
	if t.predatesFormat(4) {
		return nil, t.closeAllDirectories(upload.ID)
	}
	root, _, err := t.GetEntry(upload.Root)
	if err == nil && root.IsDirectory() {
		var record *pb.MarkRecord
		if record, err = t.editMark(markID{upload.ID, root.Directory}); record.GetIsShared() {
			record.IsClosed = true
			return record, err
		}
	}
	return nil, cmp.Or(err, t.closeAllDirectories(upload.ID))
}
