package catalog

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// uploadTable is a decoded copy of the rows of the uploads. Interrupted ones can pile up for days, so
// they are kept apart and sorted for searches by root. The slices are replaced, never modified, because views share them.
type uploadTable struct{ active, interrupted []*Upload }

func compareUploadRoots(a, b *Upload) int {
	return cmp.Or(strings.Compare(a.Root, b.Root), cmp.Compare(a.ID, b.ID))
}

func (u *uploadTable) selectList(upload Upload) *[]*Upload {
	if upload.Interrupted {
		return &u.interrupted
	}
	return &u.active
}

func (r *reader) loadUploadRows() error {
	r.uploadRows = uploadTable{}
	for upload, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableUpload)), decodeUpload) {
		if err != nil {
			return err
		}
		list := r.uploadRows.selectList(upload)
		*list = append(*list, &upload)
	}
	slices.SortFunc(r.uploadRows.active, compareUploadRoots)
	slices.SortFunc(r.uploadRows.interrupted, compareUploadRoots)
	return nil
}

// ScanUploads iterates over the active and interrupted uploads in order of ID. It does not see writes made after the call.
func (r *reader) ScanUploads() Scan[Upload] {
	return scanByID(r.uploadRows.active, r.uploadRows.interrupted)
}

// ScanActiveUploads is ScanUploads without the interrupted ones.
func (r *reader) ScanActiveUploads() Scan[Upload] { return scanByID(r.uploadRows.active) }

// scanUploadsWithin is ScanUploads for those whose root is at or below path, and those with one of extraIDs.
func (r *reader) scanUploadsWithin(path string, extraIDs ...UploadID) Scan[Upload] {
	var selected []*Upload
	for _, id := range extraIDs {
		if upload, found, err := r.GetUpload(id); err != nil {
			return func(yield func(Upload, error) bool) { yield(upload, err) }
		} else if found && !exnode.IsWithin(upload.Root, path) {
			selected = append(selected, &upload)
		}
	}
	for _, list := range [][]*Upload{r.uploadRows.active, r.uploadRows.interrupted} {
		index, _ := slices.BinarySearchFunc(list, &Upload{Root: path}, compareUploadRoots)
		for ; index < len(list) && strings.HasPrefix(list[index].Root, path); index++ {
			if exnode.IsWithin(list[index].Root, path) {
				selected = append(selected, list[index])
			}
		}
	}
	return scanByID(selected)
}

func scanByID(lists ...[]*Upload) Scan[Upload] {
	uploads := slices.Concat(lists...)
	slices.SortFunc(uploads, func(a, b *Upload) int { return cmp.Compare(a.ID, b.ID) })
	return func(yield func(Upload, error) bool) {
		for _, upload := range uploads {
			if !yield(*upload, nil) {
				return
			}
		}
	}
}

// replaceUploadRow stores record, or deletes the row if record is nil.
func (t *transaction) replaceUploadRow(id UploadID, record *pb.UploadRecord) {
	previous, found, err := t.GetUpload(id)
	t.writeErr = cmp.Or(t.writeErr, err)
	if found {
		list := t.uploadRows.selectList(previous)
		index, _ := slices.BinarySearchFunc(*list, &previous, compareUploadRoots)
		*list = slices.Concat((*list)[:index], (*list)[index+1:])
	}
	if record == nil {
		t.deleteRow(encodeUploadKey(id))
		return
	}
	// The copy is decoded from the row, so that it equals what a restart loads.
	value, encodeErr := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	upload, decodeErr := decodeUpload(nil, value)
	t.writeErr = cmp.Or(t.writeErr, encodeErr, decodeErr)
	t.setRow(encodeUploadKey(id), value)
	list := t.uploadRows.selectList(upload)
	index, _ := slices.BinarySearchFunc(*list, &upload, compareUploadRoots)
	*list = slices.Concat((*list)[:index], []*Upload{&upload}, (*list)[index:])
}
