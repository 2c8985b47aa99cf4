package uploads

import (
	"cmp"
	"errors"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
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
		case silence > upload.GetDropTimeout(t.Settings()):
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
