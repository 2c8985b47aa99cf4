package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Every command rewrites the records of the directories above its changes, so those records must not grow with
// other uploads. A record therefore spills its mark counts into rows once it has more than maxInlineMarkCounts.
// From then on its own counts are changes to those rows, and may be negative.
const maxInlineMarkCounts = 16

func encodeMarkCountPrefix(id DirectoryID) key { return newKey(tableMarkCount).withUint64(uint64(id)) }

// countMarks returns how many directories an upload has marked in the tree of the directory with id.
func (r *reader) countMarks(id DirectoryID, upload UploadID) (int64, error) {
	directory, err := r.getDirectory(id)
	if err != nil {
		return 0, err
	}
	var spilledCount int64
	if directory.hasSpilledMarks {
		spilledCount, _, err = rowstore.Get(&r.rows, encodeMarkCountPrefix(id).withUint64(uint64(upload)), decodeInt64Value)
	}
	return directory.summary.marks[upload] + spilledCount, err
}

// readWholeSummary returns the summary of the directory with id, with the spilled mark counts. The caller must not modify it.
func (r *reader) readWholeSummary(id DirectoryID, directory *Directory) (summary, error) {
	whole := directory.summary
	if !directory.hasSpilledMarks {
		return whole, nil
	}
	whole.marks = maps.Clone(whole.marks)
	_, _, err := Collect(rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeMarkCountPrefix(id)), func(suffix, value []byte) (struct{}, error) {
		whole.addMarks(UploadID(decodeInt64(suffix[directoryIDSize:])), decodeInt64(value))
		return struct{}{}, nil
	}), -1)
	return whole, err
}

// spillMarkCounts moves all mark counts of a directory's record into rows. The caller must write the record.
func (t *transaction) spillMarkCounts(id DirectoryID) error {
	directory, err := t.getDirectory(id)
	if err != nil || len(directory.summary.marks) == 0 {
		return err
	}
	for _, upload := range slices.Sorted(maps.Keys(directory.summary.marks)) {
		count, countErr := t.countMarks(id, upload)
		if rowKey := encodeMarkCountPrefix(id).withUint64(uint64(upload)); count == 0 {
			t.deleteRow(rowKey)
		} else {
			t.setRow(rowKey, appendInt64(nil, count))
		}
		err = cmp.Or(err, countErr)
	}
	directory.summary.marks, directory.hasSpilledMarks = nil, true
	return err
}
