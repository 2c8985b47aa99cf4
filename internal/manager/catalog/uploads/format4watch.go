package uploads

import (
	"cmp"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// closeSharedDirectories closes what the completed uploads of a root have left open for the others, once none has that root open.
func (t *Transaction) closeSharedDirectories(path string) error {
	if t.PredatesFormat(4) {
		return nil
	}
	var completed []core.UploadID
	isOpen := false
	err := t.VisitRootMarks(path, func(_ namespace.Entry, id pending.MarkID, record *pb.MarkRecord) error {
		if isOpen = isOpen || !record.GetIsClosed() && len(record.GetFileName()) == 0; record.GetIsShared() {
			completed = append(completed, id.Upload)
		}
		return nil
	})
	for _, id := range completed {
		if err == nil && !isOpen {
			err = t.CloseAllDirectories(id)
		}
	}
	return err
}

// closeCompletedUpload closes all directories of an upload, or only its root if that is shared. It then returns the root's mark.
func (t *Transaction) closeCompletedUpload(upload pending.Upload) (shared *pb.MarkRecord, _ error) {
	if t.PredatesFormat(4) {
		return nil, t.CloseAllDirectories(upload.ID)
	}
	root, _, err := t.GetEntry(upload.Root)
	if err == nil && root.IsDirectory() {
		var record *pb.MarkRecord
		if record, err = t.EditMark(pending.MarkID{Upload: upload.ID, Directory: root.Directory}); record.GetIsShared() {
			record.IsClosed = true
			return record, err
		}
	}
	return nil, cmp.Or(err, t.CloseAllDirectories(upload.ID))
}
