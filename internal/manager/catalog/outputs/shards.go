package outputs

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The uploads of one transfer's shards are all of its state. Each keeps its marks and pending files after it has saved
// its share. The last one compares the whole source with the destination, and only then ends the others.

// joinShards sets the Shard of a new or resumed upload. previous is the one that it resumes, or the zero value.
func (t *Transaction) joinShards(upload *pending.Upload, previous pending.Upload, request *pb.Shard) (err error) {
	if request == nil {
		return nil
	} else if request.GetCount() > shard.MaxCount || request.GetIndex() >= request.GetCount() || !upload.IsResumable() {
		return core.Reject(connect.CodeInvalidArgument, "invalid shard %d/%d: it needs a source, shards count from 0, and there can be at most %d",
			request.GetIndex(), request.GetCount(), shard.MaxCount)
	} else if length := len(request.GetSourceId()); length > core.MaxSourceLength {
		return core.Reject(connect.CodeInvalidArgument, "source_id has %d bytes, the limit is %d", length, core.MaxSourceLength)
	}
	others := t.ListShardUploads(*upload, func(pending.Upload) bool { return true })
	stagingVersion, isUpdate := previous.Shard.GetStagingVersion(), previous.Shard.GetIsUpdate()
	if stagingVersion == 0 && len(others) == 0 {
		isUpdate, err = t.hasContentAt(upload.Root)
	}
	for _, other := range others {
		if !other.Interrupted && !other.Shard.GetHasSavedShare() && other.Shard.GetCount() != request.GetCount() {
			return core.Reject(connect.CodeAborted, "shard %d/%d of %q is running, so this one cannot be %d/%d; a killed shard counts as running for %v",
				other.Shard.GetIndex(), other.Shard.GetCount(), upload.Root, request.GetIndex(), request.GetCount(), pending.InterruptTimeout)
		}
		stagingVersion, isUpdate = cmp.Or(stagingVersion, other.Shard.GetStagingVersion()), isUpdate || other.Shard.GetIsUpdate()
	}
	upload.Shard = &pb.Shard{
		Index: request.GetIndex(), Count: request.GetCount(), StagingVersion: cmp.Or(stagingVersion, uint64(upload.ID)), IsUpdate: isUpdate,
		SourceId: request.GetSourceId(), ReplacedSourceId: previous.Shard.GetReplacedSourceId(),
	}
	if previous.Shard.GetHasSavedShare() {
		upload.Shard.ReplacedSourceId = previous.Shard.GetSourceId()
	}
	return err
}

// hasContentAt reports whether path has any entry but an empty directory.
func (r *Reader) hasContentAt(path string) (bool, error) {
	entry, found, err := r.GetEntry(path)
	if !found || !entry.IsDirectory() {
		return found, err
	}
	directory, err := r.GetDirectory(entry.Directory)
	return err == nil && len(directory.Summary.Users) > 0, err
}

// endShard applies a [pb.ShardEnd]. It can fail with ErrStepFull.
func (t *Transaction) endShard(upload pending.Upload, end *pb.ShardEnd) (*pb.ShardStatus, error) {
	if upload.Shard == nil {
		return nil, core.Reject(connect.CodeInvalidArgument, "the upload of %q is no shard", upload.Root)
	}
	others := t.ListShardUploads(upload, upload.HasSameAttempt)
	hasExpiredShare, err := t.HasExpiredShare(upload)
	if err = cmp.Or(err, checkReplacedShares(upload, others)); err != nil {
		return nil, err
	}
	status := &pb.ShardStatus{Revision: uint64(t.Revision()), UnsavedIndexes: listUnsavedIndexes(upload, others, hasExpiredShare)}
	isUnfinished := func(other pending.Upload) bool {
		return !other.Shard.GetHasSavedShare() && (upload.IsShardOf(other) || !other.Interrupted)
	}
	hasJoinedSince := func(other pending.Upload) bool { return other.Generation > end.GetComparedRevision() }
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
	t.WriteUpload(upload)
	return status, nil
}

// checkReplacedShares fails a shard that would await another job's, because its own job's shard of that index has exited already.
func checkReplacedShares(upload pending.Upload, others []pending.Upload) error {
	sourceID := upload.Shard.GetSourceId()
	for _, other := range others {
		if len(sourceID) > 0 && upload.IsShardOf(other) && !other.Shard.GetHasSavedShare() &&
			bytes.Equal(other.Shard.GetReplacedSourceId(), sourceID) && !bytes.Equal(other.Shard.GetSourceId(), sourceID) {
			return core.Reject(connect.CodeAborted, "an upload of another source has taken over the saved share of shard %d/%d of %q",
				other.Shard.GetIndex(), other.Shard.GetCount(), upload.Root)
		}
	}
	return nil
}

// listUnsavedIndexes returns the shards that are awaited. With hasExpiredShare, one without an upload may have succeeded already.
func listUnsavedIndexes(upload pending.Upload, others []pending.Upload, hasExpiredShare bool) (indexes []uint32) {
	isSaved := map[uint32]bool{upload.Shard.GetIndex(): true}
	for _, other := range others {
		if upload.IsShardOf(other) {
			isSaved[other.Shard.GetIndex()] = other.Shard.GetHasSavedShare()
		}
	}
	for index := range upload.Shard.GetCount() {
		if saved, hasBegun := isSaved[index]; !saved && (hasBegun || !upload.Shard.GetIsUpdate() && !hasExpiredShare) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// confirmRemovedSources deletes the names that shards have declared after another upload had saved them. That one has removed
// their sources, so no walk confirms them. It stops at the first name that is really missing, which keeps the tree unfinished.
func (t *Transaction) confirmRemovedSources(uploads []pending.Upload) error {
	for _, upload := range uploads {
		for directory, err := range t.ScanMarkedDirectories(upload.ID) {
			if err != nil {
				return err
			}
			id := pending.MarkID{Upload: upload.ID, Directory: directory.ID}
			for name, err := range t.ScanMissingNames(id) {
				if err != nil || directory.Path == "" || bytes.ContainsRune(name, '/') {
					return err
				}
				entry, found, err := t.GetEntry(core.JoinPath(directory.Path, string(name)))
				if !found || entry.IsFile() && !fingerprint.IsMarkedForRemoval(entry.Attributes.GetSourceFingerprint()) {
					return err
				} else if err := t.ChargeStep(1); err != nil {
					return err
				} else if err := t.DeleteMissingName(id, string(name)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (t *Transaction) dropShardUploads(uploads []pending.Upload) error {
	for _, upload := range uploads {
		if t.IsBatchFull() {
			return core.ErrStepFull
		} else if err := t.ChargeStep(abortRowCount + len(uploads)/extentsPerStepEntry); err != nil {
			return err
		} else if err := t.DropShardUpload(upload); err != nil {
			return err
		}
	}
	return nil
}

// JoinPieces applies a [pb.Piece]. The extents stay listed throughout, so nothing is copied or freed.
func (w *OutputWriter) JoinPieces(path string, piece *pb.Piece) (*pb.JoinResult, error) {
	if w.upload.Shard == nil || len(piece.GetSourceVersion()) > core.MaxSourceLength {
		return nil, core.Reject(connect.CodeInvalidArgument, "the piece of %q needs a shard's upload, and a source_version of at most %d bytes",
			path, core.MaxSourceLength)
	} else if w.ChargeStep(int(w.upload.Shard.GetCount())/extentsPerStepEntry) != nil {
		return &pb.JoinResult{MustRepeat: true}, nil
	}
	own, found, err := w.GetPendingContent(w.upload.ID, path)
	if !found { // another shard has taken it over
		return &pb.JoinResult{}, err
	}
	own.Piece = piece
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
		w.StepEntryCount += len(extents) / extentsPerStepEntry
		insertedBytes := w.InsertedBytes
		for _, extent := range slices.DeleteFunc(extents, func(extent replication.Extent) bool { return extent.Content == own.ID }) {
			w.DeleteExtent(extent)
			extent.Content = own.ID
			w.InsertExtent(&own, extent)
		}
		for _, other := range others {
			own.TailOrigin.Content = min(own.GetFirstContentID(0), other.GetFirstContentID(0))
			result.NeedsReread = result.GetNeedsReread() || other.Piece.GetNeedsReread()
			w.DeleteContent(other)
		}
		own.Piece, w.InsertedBytes = nil, insertedBytes // the other shards had reserved their space
	}
	w.WriteContent(&own)
	return result, nil
}

// findOtherPieces returns the pending files of the other shards that have the path and source version of own.
func (w *OutputWriter) findOtherPieces(own replication.Content) (pieces []replication.Content, err error) {
	for _, upload := range w.ListShardUploads(w.upload, w.upload.IsShardOf) {
		other, _, getErr := w.GetPendingContent(upload.ID, own.Path)
		if err = cmp.Or(err, getErr); other.Piece != nil && bytes.Equal(other.Piece.GetSourceVersion(), own.Piece.GetSourceVersion()) {
			pieces = append(pieces, other)
		}
	}
	return pieces, err
}

// listPieceExtents reports whether the extents of pieces have each byte of a file of fileSize bytes once, and if so returns them.
func (r *Reader) listPieceExtents(pieces []replication.Content, fileSize int64) (extents []replication.Extent, isWhole bool, _ error) {
	var byteCount, extentCount int64
	for _, piece := range pieces {
		byteCount, extentCount = byteCount+piece.Size, extentCount+piece.ExtentCount
	}
	if byteCount != fileSize {
		return nil, false, nil
	} else if extentCount > replication.MaxConcatenatedExtents {
		return nil, false, core.Reject(connect.CodeInvalidArgument, "the pieces of %q have more than %d extents",
			pieces[0].Path, replication.MaxConcatenatedExtents)
	}
	for _, piece := range pieces {
		listed, _, err := core.Collect(r.ScanExtents(piece.ID, 0), -1)
		if err != nil {
			return nil, false, err
		}
		extents = append(extents, listed...)
	}
	slices.SortFunc(extents, func(a, b replication.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	var end int64
	for _, extent := range extents {
		if extent.Offset != end {
			return nil, false, nil
		}
		end = extent.End()
	}
	return extents, true, nil
}
