package pending

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// UploadTable is a decoded copy of the rows of the uploads. Interrupted ones can pile up for days, so
// they are kept apart and sorted for searches by root. The slices are replaced, never modified, because views share them.
type UploadTable struct{ Active, interrupted []*Upload }

func compareUploadRoots(a, b *Upload) int {
	return cmp.Or(strings.Compare(a.Root, b.Root), cmp.Compare(a.ID, b.ID))
}

func (u *UploadTable) selectList(upload Upload) *[]*Upload {
	if upload.Interrupted {
		return &u.interrupted
	}
	return &u.Active
}

// LoadUploadRows reads all uploads into memory.
func (r *Reader) LoadUploadRows() error {
	r.UploadRows = UploadTable{}
	for upload, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableUpload)), decodeUpload) {
		if err != nil {
			return err
		}
		list := r.UploadRows.selectList(upload)
		*list = append(*list, &upload)
	}
	slices.SortFunc(r.UploadRows.Active, compareUploadRoots)
	slices.SortFunc(r.UploadRows.interrupted, compareUploadRoots)
	return nil
}

// ScanUploads iterates over the active and interrupted uploads in order of ID. It does not see writes made after the call.
func (r *Reader) ScanUploads() iter.Seq[Upload] {
	return scanByID(r.UploadRows.Active, r.UploadRows.interrupted)
}

// ScanActiveUploads is ScanUploads without the interrupted ones.
func (r *Reader) ScanActiveUploads() iter.Seq[Upload] { return scanByID(r.UploadRows.Active) }

// ScanUploadsWithin is ScanUploads for those whose root is at or below path.
func (r *Reader) ScanUploadsWithin(path string) iter.Seq[Upload] {
	var selected []*Upload
	for _, list := range [][]*Upload{r.UploadRows.Active, r.UploadRows.interrupted} {
		index, _ := slices.BinarySearchFunc(list, &Upload{Root: path}, compareUploadRoots)
		for ; index < len(list) && strings.HasPrefix(list[index].Root, path); index++ {
			if exnode.IsWithin(list[index].Root, path) {
				selected = append(selected, list[index])
			}
		}
	}
	return scanByID(selected)
}

func scanByID(lists ...[]*Upload) iter.Seq[Upload] {
	uploads := slices.Concat(lists...)
	slices.SortFunc(uploads, func(a, b *Upload) int { return cmp.Compare(a.ID, b.ID) })
	return func(yield func(Upload) bool) {
		for _, upload := range uploads {
			if !yield(*upload) {
				return
			}
		}
	}
}

// ReplaceUploadRow stores record, or deletes the row if record is nil.
func (t *Transaction) ReplaceUploadRow(id core.UploadID, record *pb.UploadRecord) {
	previous, found, err := t.GetUpload(id)
	t.WriteErr = cmp.Or(t.WriteErr, err)
	if found {
		list := t.UploadRows.selectList(previous)
		index, _ := slices.BinarySearchFunc(*list, &previous, compareUploadRoots)
		*list = slices.Concat((*list)[:index], (*list)[index+1:])
	}
	if record == nil {
		t.DeleteRow(encodeUploadKey(id))
		return
	}
	// The copy is decoded from the row, so that it equals what a restart loads.
	value, encodeErr := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	upload, decodeErr := decodeUpload(nil, value)
	t.WriteErr = cmp.Or(t.WriteErr, encodeErr, decodeErr)
	t.SetRow(encodeUploadKey(id), value)
	list := t.UploadRows.selectList(upload)
	index, _ := slices.BinarySearchFunc(*list, &upload, compareUploadRoots)
	*list = slices.Concat((*list)[:index], []*Upload{&upload}, (*list)[index:])
}
