package accounting

import (
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Every command rewrites the records of the directories above its changes, so those records must not grow with
// other uploads. A record therefore spills its mark counts into rows once it has more than maxInlineMarkCounts.
// From then on its own counts are changes to those rows, and may be negative.
const maxInlineMarkCounts = 16

// EncodeMarkCountPrefix returns the prefix of a directory's spilled mark counts.
func EncodeMarkCountPrefix(id core.DirectoryID) core.Key {
	return core.NewKey(core.TableMarkCount).WithUint64(uint64(id))
}

// CountMarks returns how many directories an upload has marked in the tree of the directory with id.
func (r *Reader) CountMarks(id core.DirectoryID, upload core.UploadID) (int64, error) {
	directory, err := r.GetDirectory(id)
	if err != nil {
		return 0, err
	}
	var spilledCount int64
	if directory.hasSpilledMarks {
		spilledCount, _, err = rowstore.Get(&r.Rows, EncodeMarkCountPrefix(id).WithUint64(uint64(upload)), core.DecodeInt64Value)
	}
	return directory.Summary.Marks[upload] + spilledCount, err
}

// ReadWholeSummary returns the summary of the directory with id, with the spilled mark counts. The caller must not modify it.
func (r *Reader) ReadWholeSummary(id core.DirectoryID, directory *Directory) (Summary, error) {
	whole := directory.Summary
	if !directory.hasSpilledMarks {
		return whole, nil
	}
	whole.Marks = maps.Clone(whole.Marks)
	_, _, err := core.Collect(rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(EncodeMarkCountPrefix(id)), func(suffix, value []byte) (struct{}, error) {
		whole.AddMarks(core.UploadID(core.DecodeInt64(suffix[core.DirectoryIDSize:])), core.DecodeInt64(value))
		return struct{}{}, nil
	}), -1)
	return whole, err
}

// SpillMarkCounts moves all mark counts of a directory's record into rows. The caller must write the record.
func (t *Transaction) SpillMarkCounts(id core.DirectoryID) error {
	directory, err := t.GetDirectory(id)
	if err != nil || len(directory.Summary.Marks) == 0 {
		return err
	}
	for _, upload := range slices.Sorted(maps.Keys(directory.Summary.Marks)) {
		count, countErr := t.CountMarks(id, upload)
		if rowKey := EncodeMarkCountPrefix(id).WithUint64(uint64(upload)); count == 0 {
			t.DeleteRow(rowKey)
		} else {
			t.SetRow(rowKey, core.AppendInt64(nil, count))
		}
		err = cmp.Or(err, countErr)
	}
	directory.Summary.Marks, directory.hasSpilledMarks = nil, true
	return err
}

// ReadWholeDirectory returns the results of ReadDirectory and ReadWholeSummary.
func (t *Transaction) ReadWholeDirectory(id core.DirectoryID) (*Directory, Summary, error) {
	directory, err := t.ReadDirectory(id)
	if err != nil {
		return nil, Summary{}, err
	}
	whole, err := t.ReadWholeSummary(id, directory)
	return directory, whole, err
}
