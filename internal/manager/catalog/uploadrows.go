package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// uploadRow is an in-memory copy of a row of the upload table. Most commands scan that table. In
// the database, a scan would step over every upload that has closed since the last compaction.
type uploadRow struct{ keySuffix, value []byte }

func (r *reader) loadUploadRows() (err error) {
	r.uploadRows, _, err = Collect(rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableUpload)), func(suffix, value []byte) (uploadRow, error) {
		return uploadRow{bytes.Clone(suffix), bytes.Clone(value)}, nil
	}), -1)
	return err
}

// ScanUploads iterates over the active and interrupted uploads in order of ID. It does not see writes made after it starts.
func (r *reader) ScanUploads() Scan[Upload] {
	return func(yield func(Upload, error) bool) {
		for _, row := range r.uploadRows {
			upload, err := decodeUpload(row.keySuffix, row.value)
			if !yield(upload, rowstore.WrapError(err)) || err != nil {
				return
			}
		}
	}
}

// replaceUploadRow stores record, or deletes the row if record is nil.
func (t *transaction) replaceUploadRow(id UploadID, record *pb.UploadRecord) {
	rowKey := encodeUploadKey(id)
	var replacement []uploadRow
	if record == nil {
		t.deleteRow(rowKey)
	} else {
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		t.writeErr = cmp.Or(t.writeErr, err)
		t.setRow(rowKey, value)
		replacement = []uploadRow{{rowKey[1:], value}}
	}
	start, found := slices.BinarySearchFunc(t.uploadRows, rowKey[1:], func(row uploadRow, suffix key) int { return bytes.Compare(row.keySuffix, suffix) })
	end := start
	if found {
		end++
	}
	t.uploadRows = slices.Concat(t.uploadRows[:start], replacement, t.uploadRows[end:])
}
