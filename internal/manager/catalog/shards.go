package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The uploads of one transfer's shards are all of its state. Each keeps its marks and pending files after it has saved
// its share. The last one compares the whole source with the destination, and only then ends the others.

// listShardUploads returns the other uploads that match, of the shards of any count with the destination of upload.
func (r *reader) listShardUploads(upload Upload, matches func(Upload) bool) (uploads []Upload, _ error) {
	for other, err := range r.scanUploadsWithin(upload.Root) {
		if err != nil {
			return nil, err
		}
		if other.Shard != nil && other.ID != upload.ID && other.Owner == upload.Owner && other.Root == upload.Root &&
			other.Kind == upload.Kind && bytes.Equal(other.Selection, upload.Selection) && matches(other) {
			uploads = append(uploads, other)
		}
	}
	return uploads, nil
}

// hasSameAttempt is also true of two uploads without a run.
func (u Upload) hasSameAttempt(other Upload) bool {
	return u.Run.GetAttemptRevision() == other.Run.GetAttemptRevision()
}

// isShardOf reports whether two results of listShardUploads divide the source in the same way.
func (u Upload) isShardOf(other Upload) bool {
	return u.hasSameAttempt(other) && u.Shard.GetCount() == other.Shard.GetCount()
}

// joinShards sets the Shard of a new or resumed upload. previous is the one that it resumes, or the zero value.
func (t *transaction) joinShards(upload *Upload, previous Upload, request *pb.Shard) error {
	if request == nil {
		return nil
	} else if request.GetCount() > shard.MaxCount || request.GetIndex() >= request.GetCount() || !upload.IsResumable() {
		return reject(connect.CodeInvalidArgument, "invalid shard %d/%d: it needs a source, shards count from 0, and there can be at most %d",
			request.GetIndex(), request.GetCount(), shard.MaxCount)
	}
	others, err := t.listShardUploads(*upload, func(Upload) bool { return true })
	if err != nil {
		return err
	}
	stagingVersion, isUpdate := previous.Shard.GetStagingVersion(), previous.Shard.GetIsUpdate()
	if stagingVersion == 0 && len(others) == 0 {
		isUpdate, err = t.hasContentAt(upload.Root)
	}
	for _, other := range others {
		if !other.Interrupted && !other.Shard.GetHasSavedShare() && other.Shard.GetCount() != request.GetCount() {
			return reject(connect.CodeAborted, "shard %d/%d of %q is running, so this one cannot be %d/%d; a killed shard counts as running for %v",
				other.Shard.GetIndex(), other.Shard.GetCount(), upload.Root, request.GetIndex(), request.GetCount(), interruptTimeout)
		}
		stagingVersion, isUpdate = cmp.Or(stagingVersion, other.Shard.GetStagingVersion()), isUpdate || other.Shard.GetIsUpdate()
	}
	upload.Shard = &pb.Shard{
		Index: request.GetIndex(), Count: request.GetCount(), StagingVersion: cmp.Or(stagingVersion, uint64(upload.ID)), IsUpdate: isUpdate,
	}
	return err
}

// hasContentAt reports whether path has any entry but an empty directory.
func (r *reader) hasContentAt(path string) (bool, error) {
	entry, found, err := r.GetEntry(path)
	if !found || !entry.IsDirectory() {
		return found, err
	}
	directory, err := r.getDirectory(entry.Directory)
	return err == nil && len(directory.summary.users) > 0, err
}

// supersedeShards takes an undivided upload that has succeeded. It ends the interrupted shards that it covers, so the
// running ones can no longer wait for those.
func (t *transaction) supersedeShards(upload Upload) error {
	if upload.Shard != nil || t.predatesFormat(5) {
		return nil
	}
	for other, err := range t.scanUploadsWithin(upload.Root) {
		switch {
		case err != nil || other.Shard == nil || other.Owner != upload.Owner || other.Root != upload.Root:
		case len(upload.Selection) > 0 && !bytes.Equal(upload.Selection, other.Selection):
		case other.Interrupted && other.Run == nil:
			err = t.dropShardUpload(other)
		default:
			other.Shard = proto.CloneOf(other.Shard)
			other.Shard.IsUpdate = true
			t.writeUpload(other)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getStagingVersion names the staging directories of an upload without a run.
func (u Upload) getStagingVersion() uint64 { return cmp.Or(u.Shard.GetStagingVersion(), uint64(u.ID)) }

// sharesStagedOutputs reports whether another shard still needs what an upload without a run has staged.
func (r *reader) sharesStagedOutputs(upload Upload) (bool, error) {
	if upload.Shard == nil {
		return false, nil
	}
	others, err := r.listShardUploads(upload, func(other Upload) bool { return other.getStagingVersion() == upload.getStagingVersion() })
	return len(others) > 0, err
}

// endShard applies a [pb.ShardEnd]. It can fail with errStepFull.
func (t *transaction) endShard(upload Upload, end *pb.ShardEnd) (*pb.ShardStatus, error) {
	if upload.Shard == nil {
		return nil, reject(connect.CodeInvalidArgument, "the upload of %q is no shard", upload.Root)
	}
	others, err := t.listShardUploads(upload, upload.hasSameAttempt)
	if err != nil {
		return nil, err
	}
	status := &pb.ShardStatus{Revision: uint64(t.revision), UnsavedIndexes: listUnsavedIndexes(upload, others)}
	isUnfinished := func(other Upload) bool {
		return !other.Shard.GetHasSavedShare() && (upload.isShardOf(other) || !other.Interrupted)
	}
	hasJoinedSince := func(other Upload) bool { return other.Generation > end.GetComparedRevision() }
	switch {
	case slices.ContainsFunc(others, isUnfinished):
	case end.GetComparedRevision() == 0 || slices.ContainsFunc(others, hasJoinedSince):
		status.State = pb.ShardState_SHARD_STATE_LAST
		return status, nil
	case end.GetIsWhole():
		status.State = pb.ShardState_SHARD_STATE_COMPLETED
		if err := t.confirmRemovedSources(append(others, upload)); err != nil {
			return nil, err
		}
		return status, t.dropShardUploads(others)
	}
	status.State, upload.Shard = pb.ShardState_SHARD_STATE_SHARE_SAVED, proto.CloneOf(upload.Shard)
	upload.Shard.HasSavedShare = true
	t.writeUpload(upload)
	return status, nil
}

// listUnsavedIndexes returns the shards that are awaited.
func listUnsavedIndexes(upload Upload, others []Upload) (indexes []uint32) {
	isSaved := map[uint32]bool{upload.Shard.GetIndex(): true}
	for _, other := range others {
		if upload.isShardOf(other) {
			isSaved[other.Shard.GetIndex()] = other.Shard.GetHasSavedShare()
		}
	}
	for index := range upload.Shard.GetCount() {
		if saved, hasBegun := isSaved[index]; !saved && (hasBegun || !upload.Shard.GetIsUpdate()) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// confirmRemovedSources deletes the names that shards have declared after another upload had saved them. That one has removed
// their sources, so no walk confirms them. It stops at the first name that is really missing, which keeps the tree unfinished.
func (t *transaction) confirmRemovedSources(uploads []Upload) error {
	for _, upload := range uploads {
		for directory, err := range t.scanMarkedDirectories(upload.ID) {
			if err != nil {
				return err
			}
			id := markID{upload.ID, directory.id}
			for name, err := range t.scanMissingNames(id) {
				if err != nil || directory.path == "" || bytes.ContainsRune(name, '/') {
					return err
				}
				entry, found, err := t.GetEntry(joinPath(directory.path, string(name)))
				if !found || entry.IsFile() && !fingerprint.IsMarkedForRemoval(entry.Attributes.GetSourceFingerprint()) {
					return err
				} else if err := t.chargeStep(1); err != nil {
					return err
				} else if err := t.deleteMissingName(id, string(name)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (t *transaction) dropShardUploads(uploads []Upload) error {
	for _, upload := range uploads {
		if t.isBatchFull() {
			return errStepFull
		} else if err := t.chargeStep(abortRowCount + len(uploads)/extentsPerStepEntry); err != nil {
			return err
		} else if err := t.dropShardUpload(upload); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) dropShardUpload(upload Upload) (err error) {
	if upload.isFile() {
		err = t.clearMarksWithin(upload.ID, "")
	}
	return cmp.Or(err, t.supersedeUpload(upload.ID))
}

// joinPieces applies a [pb.Piece]. The extents stay listed throughout, so nothing is copied or freed.
func (w *outputWriter) joinPieces(path string, piece *pb.Piece) (*pb.JoinResult, error) {
	if w.upload.Shard == nil || len(piece.GetSourceVersion()) > maxSourceLength {
		return nil, reject(connect.CodeInvalidArgument, "the piece of %q needs a shard's upload, and a source_version of at most %d bytes",
			path, maxSourceLength)
	} else if w.chargeStep(int(w.upload.Shard.GetCount())/extentsPerStepEntry) != nil {
		return &pb.JoinResult{MustRepeat: true}, nil
	}
	own, found, err := w.getPendingContent(w.upload.ID, path)
	if !found { // another shard has taken it over
		return &pb.JoinResult{}, err
	}
	own.piece = piece
	others, err := w.findOtherPieces(own)
	if err != nil {
		return nil, err
	}
	extents, isWhole, err := w.listPieceExtents(append(others, own), piece.GetFileSize())
	if err != nil {
		return nil, err
	}
	result := &pb.JoinResult{IsJoined: isWhole, NeedsReread: piece.GetNeedsReread()}
	if isWhole {
		w.stepEntryCount += len(extents) / extentsPerStepEntry
		insertedBytes := w.insertedBytes
		for _, extent := range slices.DeleteFunc(extents, func(extent Extent) bool { return extent.Content == own.ID }) {
			w.deleteExtent(extent)
			extent.Content = own.ID
			w.insertExtent(&own, extent)
		}
		for _, other := range others {
			own.tailOrigin.content = min(own.getFirstContentID(0), other.getFirstContentID(0))
			result.NeedsReread = result.GetNeedsReread() || other.piece.GetNeedsReread()
			w.deleteContent(other)
		}
		own.piece, w.insertedBytes = nil, insertedBytes // the other shards had reserved their space
	}
	w.writeContent(&own)
	return result, nil
}

// findOtherPieces returns the pending files of the other shards that have the path and source version of own.
func (w *outputWriter) findOtherPieces(own Content) (pieces []Content, _ error) {
	uploads, err := w.listShardUploads(w.upload, w.upload.isShardOf)
	for _, upload := range uploads {
		other, _, getErr := w.getPendingContent(upload.ID, own.Path)
		if err = cmp.Or(err, getErr); other.piece != nil && bytes.Equal(other.piece.GetSourceVersion(), own.piece.GetSourceVersion()) {
			pieces = append(pieces, other)
		}
	}
	return pieces, err
}

// listPieceExtents reports whether the extents of pieces have each byte of a file of fileSize bytes once, and if so returns them.
func (r *reader) listPieceExtents(pieces []Content, fileSize int64) (extents []Extent, isWhole bool, _ error) {
	var byteCount, extentCount int64
	for _, piece := range pieces {
		byteCount, extentCount = byteCount+piece.Size, extentCount+piece.ExtentCount
	}
	if byteCount != fileSize {
		return nil, false, nil
	} else if extentCount > maxConcatenatedExtents {
		return nil, false, reject(connect.CodeInvalidArgument, "the pieces of %q have more than %d extents",
			pieces[0].Path, maxConcatenatedExtents)
	}
	for _, piece := range pieces {
		listed, _, err := Collect(r.ScanExtents(piece.ID, 0), -1)
		if err != nil {
			return nil, false, err
		}
		extents = append(extents, listed...)
	}
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	var end int64
	for _, extent := range extents {
		if extent.Offset != end {
			return nil, false, nil
		}
		end = extent.End()
	}
	return extents, true, nil
}
