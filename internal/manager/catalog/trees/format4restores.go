package trees

import (
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/catalog/trash"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// In format 4, only the item that a restore brings back last records its upload. This file replays that.

// maxRestoreUploads bounds the uploads that one item records.
const maxRestoreUploads = 8

// listUnfinishedRestores returns the uploads that have restored other items of the removal of item, and still have a mark.
func (r *Reader) listUnfinishedRestores(item trash.Item) (uploadIDs []uint64, _ error) {
	for _, id := range item.RestoreUploadIDs {
		if mark, err := r.GetMark(core.UploadID(id)); err != nil {
			return nil, err
		} else if mark.Record != nil {
			uploadIDs = append(uploadIDs, id)
		}
	}
	return uploadIDs, nil
}

// recordFormat4RestoreUpload does nothing unless the caller may restore the item that last_id names.
func (t *Transaction) recordFormat4RestoreUpload(request *pb.RestoreTrashRequest) error {
	if request.GetLastId() == 0 || request.GetUploadId() == 0 || t.PredatesFormat(4) {
		return nil
	}
	name := core.TrashID(request.GetLastId()).GetName()
	record, found, err := rowstore.Get(&t.Rows, trash.EncodeTrashKey(name), rowstore.DecodeMessage[pb.TrashRecord])
	if !found || slices.Contains(record.GetRestoreUploadIds(), request.GetUploadId()) {
		return err
	}
	item, err := t.RequireTrashItem(name)
	if err != nil {
		return err
	} else if mayRestore, err := t.MayRestore(t.Access, item); !mayRestore {
		return err
	}
	uploadIDs, err := t.listUnfinishedRestores(item)
	record.RestoreUploadIds = uploadIDs[:min(len(uploadIDs), maxRestoreUploads-1)]
	record.RestoreUploadIds = append(record.RestoreUploadIds, request.GetUploadId())
	t.SetMessage(trash.EncodeTrashKey(name), record)
	return err
}
