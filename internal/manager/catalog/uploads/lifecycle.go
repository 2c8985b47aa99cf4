package uploads

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// abortRepeatedStream also clears the stream's mark if its file has been saved since, because FinishFile has left that to an active upload.
func (t *Transaction) abortRepeatedStream(upload pending.Upload) error {
	file, found, err := t.GetEntry(upload.Root)
	if found && file.Revision > core.Revision(upload.ID) {
		err = t.ClearMarksWithin(upload.ID, "")
	}
	return cmp.Or(err, t.AbortUpload(upload))
}

// CloseUpload executes the command with which a client completes, interrupts or abandons its upload.
func (t *Transaction) CloseUpload(request *pb.CloseUploadRequest) error {
	upload, err := t.RequireUpload(request.GetToken(), t.Caller.GetName())
	if connect.CodeOf(err) == connect.CodeAborted && (!errorkind.IsCatalogRebuilt(err) || !request.GetCompleted()) {
		return t.closeEndedGeneration(request)
	}
	if err == nil && len(request.GetOrphanDepotNumbers()) > 0 {
		t.EnqueueOrphansOn(request.GetOrphanDepotNumbers(), upload.Generation)
		err = t.DeleteRegistrations(upload.Generation)
		upload.Generation = uint64(t.Revision()) // rejects the client's requests that are still in transit
	}
	switch {
	case err != nil:
		return err
	case request.GetKeepResumable():
		t.SetInterrupted(upload, true)
		if upload.IsResumable() {
			return nil
		}
		return cmp.Or(t.discardPendingFiles(upload), t.discardStagedOutputs(upload))
	case request.GetCompleted():
		return cmp.Or(t.completeUpload(upload), t.DropUpload(upload))
	case upload.IsFile(): // a file is saved whole or not at all, and its client wants no trace
		return cmp.Or(t.ClearMarksWithin(upload.ID, ""), t.DropUpload(upload))
	default:
		return t.DropUpload(upload)
	}
}

func (t *Transaction) discardPendingFiles(upload pending.Upload) error {
	for content, err := range t.ScanPending(upload.ID, "") {
		if err != nil {
			return err
		} else if t.Caller == nil && t.IsBatchFull() {
			return core.ErrBatchFull
		}
		t.DiscardContent(content)
	}
	return nil
}

// DropUpload deletes an upload and discards its pending files.
func (t *Transaction) DropUpload(upload pending.Upload) error {
	if err := t.discardPendingFiles(upload); err != nil {
		return err
	} else if err := t.discardStagedOutputs(upload); err != nil {
		return err
	}
	t.ReplaceUploadRow(upload.ID, nil)
	t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: upload.Root})
	return t.DeleteRegistrations(upload.Generation)
}

// AbortUpload drops an upload without its client, which may have died with allocations in flight.
func (t *Transaction) AbortUpload(upload pending.Upload) error {
	t.EnqueueOrphans(upload.Generation)
	err := t.DropUpload(upload)
	if errors.Is(err, core.ErrBatchFull) { // the generation ends now, because its unlisted allocations will be freed
		err, upload.Generation = cmp.Or(t.DeleteRegistrations(upload.Generation), err), uint64(t.Revision())
		t.WriteUpload(upload)
	}
	return err
}

// ExpireUploads is part of a tick. It interrupts or drops the uploads whose clients have been silent.
func (t *Transaction) ExpireUploads() (err error) {
	for upload := range t.ScanUploads() {
		switch silence := t.Time().Sub(upload.LastHeartbeat); {
		case silence > pending.InterruptTimeout && (upload.RootRemoved || upload.IsRepeated) && t.HasTooManyMarks(upload.ID):
			err = t.AbortUpload(upload) // its directories stay unfinished
		case silence > pending.InterruptTimeout && upload.RootRemoved:
			err = t.abortRemovedUpload(upload)
		case silence > pending.InterruptTimeout && upload.IsRepeated && upload.IsTree():
			err = cmp.Or(t.supersedeUpload(upload.ID), t.closeSharedDirectories(upload.Root))
		case silence > pending.InterruptTimeout && upload.IsRepeated:
			err = t.abortRepeatedStream(upload)
		case silence > upload.GetDropTimeout(t.Settings()) && t.awaitsRunningShard(upload):
			upload.LastHeartbeat = t.Time()
			t.WriteUpload(upload)
		case silence > upload.GetDropTimeout(t.Settings()):
			if upload.Shard.GetHasSavedShare() && !t.PredatesFormat(6) {
				t.SetTombstone(encodeExpiredShareKey(upload), &pb.TombstoneRecord{})
			}
			err = t.AbortUpload(upload)
		case silence > pending.InterruptTimeout && !upload.Interrupted:
			t.SetInterrupted(upload, true)
		}
		if err != nil || t.IsBatchFull() {
			return err
		}
	}
	return nil
}

// AbortUploadsInto ends the tree uploads whose root, or one of whose unfinished directories, is about
// to leave its path. They would otherwise save the rest there, and report the whole as saved.
func (t *Transaction) AbortUploadsInto(root namespace.Entry) error {
	if !root.IsDirectory() {
		return nil
	}
	directory, err := t.ReadDirectory(root.Directory)
	if err := cmp.Or(err, t.ReviewMarks(root.Parent)); err != nil {
		return err
	}
	whole, err := t.ReadWholeSummary(root.Directory, directory)
	if err != nil {
		return err
	}
	uploads := slices.Collect(t.ScanUploadsWithin(root.Path))
	for _, id := range slices.Sorted(maps.Keys(whole.Marks)) {
		if upload, found, err := t.GetUpload(id); err != nil {
			return err
		} else if found && !exnode.IsWithin(upload.Root, root.Path) {
			uploads = append(uploads, upload)
		}
	}
	slices.SortFunc(uploads, func(a, b pending.Upload) int { return cmp.Compare(a.ID, b.ID) })
	for _, upload := range uploads {
		isWithin, isAffected := exnode.IsWithin(upload.Root, root.Path), upload.IsTree() && whole.Marks[upload.ID] > 0
		if upload.IsTree() && isWithin && !isAffected {
			var uploadRoot namespace.Entry
			uploadRoot, isAffected, err = t.GetEntry(upload.Root)
			// An atomic upload that has published its root has only to close.
			hasPublished := uploadRoot.Output.GetPublishedRevision() > upload.Generation && upload.Run == nil && upload.Shard == nil
			isAffected = isAffected && (!hasPublished || t.PredatesFormat(6))
		}
		if isAffected {
			err = t.AbortUpload(upload)
		} else if isWithin && err == nil {
			err = t.RecordFormerAncestors(upload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AbandonUploads drops the caller's uploads at or below a path that is removed recursively, which returns their
// space: an interrupted one at once, and an active one if its client, which may have just been killed, stays silent.
func (t *Transaction) AbandonUploads(path string) (uploadCount int, _ error) {
	for upload := range t.ScanUploadsWithin(path) {
		if !t.MayModify(upload.Owner) {
			continue
		}
		uploadCount++
		if upload.RootRemoved = true; !upload.Interrupted {
			t.WriteUpload(upload)
		} else if err := t.abortRemovedUpload(upload); err != nil {
			return 0, err
		}
	}
	return uploadCount, nil
}

// abortRemovedUpload keeps the marks in the trash, so that a restored tree is still unfinished.
func (t *Transaction) abortRemovedUpload(upload pending.Upload) error {
	return cmp.Or(t.ClearMarksWithin(upload.ID, core.RootPath), t.AbortUpload(upload))
}
