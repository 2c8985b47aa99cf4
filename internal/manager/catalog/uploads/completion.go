package uploads

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// covers reports whether the upload saves all that the upload of a mark would have found in the same source.
// A mark of format 2 does not say what is missing, so no other source covers it.
func covers(upload pending.Upload, mark *pb.MarkRecord) bool {
	if !mark.GetIsDeclared() && len(mark.GetSourceId()) > 0 {
		return bytes.Equal(mark.GetSourceId(), upload.EncodeMark().GetSourceId())
	}
	return len(upload.Selection) == 0 || bytes.Equal(upload.Selection, mark.GetSelection())
}

// MayClose reports whether the caller's upload may state that no more is to come for a mark on directory.
func (t *Transaction) MayClose(upload pending.Upload, directory namespace.Entry, mark *pb.MarkRecord) bool {
	return covers(upload, mark) && t.MayCloseCovered(directory, mark)
}

// MayCloseCovered is MayClose for a mark whose selection does not matter.
func (t *Transaction) MayCloseCovered(directory namespace.Entry, mark *pb.MarkRecord) bool {
	return len(mark.GetFileName()) == 0 && mark.GetRunId() == 0 && (t.MayModify(mark.GetOwner()) || t.MayOverruleMarks(directory))
}

// MayOverruleMarks reports whether the caller may clear other users' marks on a directory. The owner of an implicit parent is only its first user.
func (t *Transaction) MayOverruleMarks(directory namespace.Entry) bool {
	return t.IsAdmin() || t.MayModify(directory.Owner) && (directory.Attributes.GetMode() != namespace.SharedDirectoryMode || t.PredatesFormat(6))
}

// ConfirmName records that upload has saved a child of directory, or has found it saved.
func (t *Transaction) ConfirmName(upload pending.Upload, directory namespace.Entry, name string) error {
	if t.PredatesFormat(3) {
		return nil
	} else if upload.IsFile() && !strings.Contains(name, "/") && !t.PredatesFormat(4) { // it sends no declaration that could confirm this
		if err := t.ConfirmName(upload, directory, pending.GetOpenName(name)); err != nil {
			return err
		}
	}
	return t.VisitMarksWithName(pending.MarkedDirectory{ID: directory.Directory, Path: directory.Path}, name, func(id pending.MarkID, record *pb.MarkRecord) error {
		switch {
		case string(record.GetFileName()) == name && name != "" && upload.IsTree() && upload.SendsDeclarations:
			t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: directory.Path})
			return t.ClearMark(id.Directory, id.Upload)
		case strings.Contains(name, "/") && (!covers(upload, record) || !t.Access.MayWrite(directory)):
			return nil
		default:
			return t.DeleteMissingName(id, name)
		}
	})
}

// ConfirmPath is ConfirmName for the file at path, if there is one and the caller may write it.
func (t *Transaction) ConfirmPath(upload pending.Upload, path string) error {
	file, found, err := t.Access.GetEntry(path)
	if connect.CodeOf(err) == connect.CodePermissionDenied || err == nil && (!found || !t.Access.MayWrite(file)) {
		return nil
	} else if err != nil {
		return err
	}
	parent, err := t.Access.GetParent(file)
	if err != nil {
		return err
	}
	return t.ConfirmName(upload, parent, file.Name)
}

// completeTree closes what a successful upload has opened, and what the uploads that it covers have opened from the same root.
func (t *Transaction) completeTree(upload pending.Upload) error {
	shared, err := t.closeCompletedUpload(upload)
	if err != nil {
		return err
	}
	return t.SupersedeCoveredUploads(upload, shared)
}

// SupersedeCoveredUploads takes the result of closeCompletedUpload.
func (t *Transaction) SupersedeCoveredUploads(upload pending.Upload, shared *pb.MarkRecord) error {
	err := t.VisitRootMarks(upload.Root, func(root namespace.Entry, id pending.MarkID, record *pb.MarkRecord) error {
		if record.GetIsClosed() || !t.MayClose(upload, root, record) || slices.Contains(shared.GetRunningUploadIds(), uint64(id.Upload)) {
			return nil
		}
		other, isOpen, err := t.GetUpload(id.Upload)
		if isOpen && !other.Interrupted { // its client may have just been killed, and a heartbeat takes this back
			other.IsRepeated = shared == nil // the client of a shared root has seen the other one running
			t.WriteUpload(other)
			return err
		}
		return cmp.Or(err, t.supersedeUpload(id.Upload))
	})
	return cmp.Or(err, t.closeSharedDirectories(upload.Root))
}

// VisitRootMarks is VisitMarks for the directory at path, if there is one. It skips the uploads that have marked its parent too.
// A closed mark that MoveOpenName has created there does not count. No command before format 4 creates one.
func (t *Transaction) VisitRootMarks(path string, visit func(root namespace.Entry, id pending.MarkID, record *pb.MarkRecord) error) error {
	root, found, err := t.GetEntry(path)
	if err != nil || !found || !root.IsDirectory() {
		return err
	}
	var marksAbove []core.UploadID
	if root.Path != core.RootPath {
		parent, err := t.GetDirectory(root.Parent)
		if err != nil {
			return err
		}
		marksAbove = parent.DirectMarks
	}
	return t.VisitMarks(root.Directory, func(id pending.MarkID, record *pb.MarkRecord) error {
		if slices.Contains(marksAbove, id.Upload) {
			above, err := t.GetFirstMark(id.Upload, pending.EncodeMarkKey(id.Upload, root.Parent))
			if err != nil || !above.Record.GetIsFromMove() || !above.Record.GetIsClosed() {
				return err
			}
		}
		return visit(root, id, record)
	})
}

// supersedeUpload ends an inactive upload whose root another has completed. Its missing names stay.
func (t *Transaction) supersedeUpload(id core.UploadID) error {
	upload, isOpen, err := t.GetUpload(id)
	if isOpen && err == nil {
		if !t.PredatesFormat(4) { // its client may only be suspended
			t.SetTombstone(pending.EncodeSupersededKey(id), &pb.TombstoneRecord{})
		}
		err = t.AbortUpload(upload)
	}
	if err != nil {
		return err
	}
	return t.CloseAllDirectories(id)
}

// ApplyCompletion closes the upload of a SaveFiles command if the command's completion
// holds, and reports whether it did. response has the results of the command's own updates.
func (t *Transaction) ApplyCompletion(command *pb.SaveFilesCommand, response *pb.SaveFilesResponse) (bool, error) {
	completion := command.GetCompletion()
	if completion == nil {
		return false, nil
	}
	commitCount := countCommitted(response)
	for _, requestID := range completion.GetEarlierRequestIds() {
		earlier, _, err := t.GetResult(&pb.Command{Caller: t.Caller, RequestId: requestID})
		if err != nil {
			return false, err
		}
		commitCount += countCommitted(earlier.GetSaveFiles())
	}
	if commitCount != completion.GetCommitCount() {
		return false, nil
	}
	return true, t.CloseUpload(&pb.CloseUploadRequest{Token: command.GetToken(), Completed: true})
}

func countCommitted(response *pb.SaveFilesResponse) (commitCount uint32) {
	for _, result := range response.GetResults() {
		if result.GetVersion() != 0 {
			commitCount++
		}
	}
	return commitCount
}

// closeEndedGeneration handles the CloseUpload of a client whose generation has already ended, as by a completion or a move.
func (t *Transaction) closeEndedGeneration(request *pb.CloseUploadRequest) error {
	// The token may name a generation that is, or may become, that of an open upload.
	if generation := request.GetToken().GetGeneration(); len(request.GetOrphanDepotNumbers()) > 0 && !t.IsFormat1Command &&
		generation < uint64(t.Revision()) && t.NewEndedGenerationTest()(generation) {
		t.EnqueueOrphansOn(request.GetOrphanDepotNumbers(), generation)
	}
	if !request.GetCompleted() {
		return nil
	}
	return t.completeEndedUpload(core.UploadID(request.GetToken().GetId()))
}

// ListShardUploads returns the other uploads that match, of the shards of any count with the destination of upload.
func (r *Reader) ListShardUploads(upload pending.Upload, matches func(pending.Upload) bool) (uploads []pending.Upload) {
	for other := range r.ScanUploadsWithin(upload.Root) {
		if other.Shard != nil && other.ID != upload.ID && other.Owner == upload.Owner && other.Root == upload.Root &&
			other.Kind == upload.Kind && bytes.Equal(other.Selection, upload.Selection) && matches(other) {
			uploads = append(uploads, other)
		}
	}
	return uploads
}

// awaitsRunningShard reports whether upload is a saved share that a slower shard will need.
func (t *Transaction) awaitsRunningShard(upload pending.Upload) bool {
	return upload.Shard.GetHasSavedShare() && !t.PredatesFormat(6) && len(t.ListShardUploads(upload, func(other pending.Upload) bool {
		return upload.IsShardOf(other) && t.Time().Sub(other.LastHeartbeat) <= pending.InterruptTimeout && !other.Shard.GetHasSavedShare()
	})) > 0
}

// encodeExpiredShareKey is that of a tombstone. One that outlasts its transfer only makes the last running shard of the next send more.
func encodeExpiredShareKey(upload pending.Upload) core.Key {
	return core.NewKey(core.TableTombstone).WithString("x").WithString(upload.Owner).WithString(upload.Root)
}

// HasExpiredShare reports whether a shard with the destination of upload has succeeded, and its upload has expired since.
func (t *Transaction) HasExpiredShare(upload pending.Upload) (found bool, err error) {
	if !t.PredatesFormat(6) {
		_, found, err = t.GetTombstone(encodeExpiredShareKey(upload))
	}
	return found, err
}

// supersedeShards takes an undivided upload that has succeeded. It ends the interrupted shards that it covers, so the
// running ones can no longer wait for those.
func (t *Transaction) supersedeShards(upload pending.Upload) error {
	if upload.Shard != nil || t.PredatesFormat(5) {
		return nil
	}
	for other := range t.ScanUploadsWithin(upload.Root) {
		switch {
		case other.Shard == nil || other.Owner != upload.Owner || other.Root != upload.Root:
		case len(upload.Selection) > 0 && !bytes.Equal(upload.Selection, other.Selection):
		case other.Interrupted && other.Run == nil:
			if err := t.DropShardUpload(other); err != nil {
				return err
			}
		default:
			other.Shard = proto.CloneOf(other.Shard)
			other.Shard.IsUpdate = true
			t.WriteUpload(other)
		}
	}
	return nil
}

// DropShardUpload ends the upload of a shard whose share another upload has covered.
func (t *Transaction) DropShardUpload(upload pending.Upload) (err error) {
	if upload.IsFile() {
		err = t.ClearMarksWithin(upload.ID, "")
	}
	return cmp.Or(err, t.supersedeUpload(upload.ID))
}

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
