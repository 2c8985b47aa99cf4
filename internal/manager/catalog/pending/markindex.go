package pending

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The table of marked names is keyed by directory, name and upload. A commit and a listing therefore find the marks that concern a
// name without visiting the directory's other marks. It has a row for each missing name, and for each mark of an upload of one file.
// An upload that was opened before format 5 has no rows there; see format4marks.go.

// minIndexedMarks is the number of marks on a directory from which an index is cheaper than a lookup in each mark.
const minIndexedMarks = 4

// markedName is a row of that table.
type markedName struct {
	name   string
	upload core.UploadID
	// isFileUpload means that name is the FileName of the mark, and not one of its missing names.
	isFileUpload bool
	value        []byte // empty, or the varints of the declared size and mod time
}

func encodeMarkedNamePrefix(directory core.DirectoryID, namePrefix string) core.Key {
	return core.NewKey(core.TableMarkedName).WithUint64(uint64(directory)).WithString(namePrefix)
}

// encodeKey ends the name with a NUL byte, which no name contains.
func (m markedName) encodeKey(directory core.DirectoryID) core.Key {
	rowKey := encodeMarkedNamePrefix(directory, m.name).WithString("\x00").WithUint64(uint64(m.upload))
	if m.isFileUpload {
		return rowKey.WithString("f")
	}
	return rowKey
}

func decodeMarkedName(suffix, value []byte) (markedName, error) {
	name, rest, _ := bytes.Cut(suffix[core.DirectoryIDSize:], []byte{0})
	upload, isFileUpload := core.UploadID(core.DecodeInt64(rest)), bytes.HasSuffix(rest[8:], []byte("f"))
	return markedName{name: string(name), upload: upload, isFileUpload: isFileUpload, value: bytes.Clone(value)}, nil
}

func (r *Reader) scanMarkedNames(directory core.DirectoryID, namePrefix, firstName string) core.Scan[markedName] {
	if previousName, _, isAfter := strings.Cut(firstName, "\x00"); isAfter {
		firstName = previousName + "\x01" // beyond the rows of previousName
	}
	keys := rowstore.WithPrefix(encodeMarkedNamePrefix(directory, namePrefix)).StartAt(encodeMarkedNamePrefix(directory, firstName))
	return rowstore.ScanRange(&r.Rows, keys, decodeMarkedName)
}

// IsIndexed reports whether an upload has its rows in the table of marked names. An upload's ID is the revision that opened it.
func (r *Reader) IsIndexed(upload core.UploadID) bool {
	return r.FirstFormat5Revision != 0 && core.Revision(upload) >= r.FirstFormat5Revision
}

// selectUnindexed returns the prefix of sortedUploads for which IsIndexed is false.
func (r *Reader) selectUnindexed(sortedUploads []core.UploadID) []core.UploadID {
	if index := slices.IndexFunc(sortedUploads, r.IsIndexed); index >= 0 {
		sortedUploads = sortedUploads[:index]
	}
	return slices.Clip(sortedUploads)
}

// ListUploadsWithName returns, in order, the uploads whose marks on a directory may have name as a missing name or as their FileName.
// Those are all unindexed ones, and the indexed ones that do.
func (r *Reader) ListUploadsWithName(id core.DirectoryID, name string) ([]core.UploadID, error) {
	directory, err := r.GetDirectory(id)
	if err != nil {
		return nil, err
	}
	uploads := r.selectUnindexed(directory.DirectMarks)
	if len(uploads) == len(directory.DirectMarks) {
		return slices.Clone(uploads), nil
	}
	rows, _, err := core.Collect(r.scanMarkedNames(id, name+"\x00", ""), -1)
	for _, row := range rows {
		if _, isMarked := slices.BinarySearch(directory.DirectMarks, row.upload); isMarked { // see markEdits.cleared
			uploads = append(uploads, row.upload)
		}
	}
	return uploads, err
}

// VisitMarksWithName is VisitMarks, except that it may skip the marks of which name is neither a missing name nor the file name.
func (t *Transaction) VisitMarksWithName(parent MarkedDirectory, name string, visit func(MarkID, *pb.MarkRecord) error) error {
	directory, err := t.GetDirectory(parent.ID)
	if err != nil {
		return err
	} else if len(directory.DirectMarks) < minIndexedMarks {
		return t.VisitMarks(parent.ID, visit)
	}
	uploads, err := t.ListUploadsWithName(parent.ID, name)
	if err != nil {
		return err
	}
	unindexed := t.selectUnindexed(uploads)
	selected, err := t.selectFormat4Uploads(parent, name, unindexed)
	if err != nil {
		return err
	}
	return t.visitMarksOf(slices.Concat(selected, uploads[len(unindexed):]), parent.ID, visit)
}

// ListMarksWithName describes the marks of the result of ListUploadsWithName.
func (r *Reader) ListMarksWithName(id core.DirectoryID, name string) ([]Mark, error) {
	uploads, err := r.ListUploadsWithName(id, name)
	if err != nil {
		return nil, err
	}
	return r.DescribeDirectMarks(id, uploads)
}

// getFileUploadKey returns the key of the row that a mark has if it is that of an indexed upload of one file, and otherwise nil.
func (r *Reader) getFileUploadKey(id MarkID, record *pb.MarkRecord) core.Key {
	if len(record.GetFileName()) == 0 || !r.IsIndexed(id.Upload) {
		return nil
	}
	return markedName{name: string(record.GetFileName()), upload: id.Upload, isFileUpload: true}.encodeKey(id.Directory)
}

// markEdits is what one command has done to the missing names of each directory.
type markEdits struct {
	// isRecorded has the directories for which recordMissingNamesChange has recorded a change.
	isRecorded map[core.DirectoryID]bool
	// cleared has the indexed marks that have been cleared, and whose missing names are still stored. Finding those
	// takes a scan of the directory's rows, so deleteClearedNames makes one for all of them.
	cleared map[core.DirectoryID]map[core.UploadID]*pb.MarkRecord
}

func (e *markEdits) addCleared(id MarkID, record *pb.MarkRecord) {
	if e.cleared[id.Directory] == nil {
		e.cleared[id.Directory] = map[core.UploadID]*pb.MarkRecord{}
	}
	e.cleared[id.Directory][id.Upload] = record
}

// deleteClearedNames deletes the missing names of the cleared marks of one directory.
// If they are many, and the majority, it deletes all rows as one range and writes the others again.
func (t *Transaction) deleteClearedNames(id core.DirectoryID) error {
	cleared, remainingCount := t.markEdits.cleared[id], 0
	delete(t.markEdits.cleared, id)
	for _, record := range cleared {
		remainingCount += int(record.GetMissingCount())
	}
	keys, unmetered := rowstore.WithPrefix(encodeMarkedNamePrefix(id, "")), rowstore.Reader{Source: t.Batch}
	isRange := remainingCount >= core.MinMissingRange
	if isRange {
		rowCount := 0
		if err := unmetered.VisitRows(keys, func(_, _ []byte) bool { rowCount++; return rowCount <= 2*remainingCount }); err != nil {
			return err
		}
		isRange = rowCount <= 2*remainingCount
	}
	var keptRows []markedName
	for row, err := range rowstore.ScanRange(&unmetered, keys, decodeMarkedName) {
		if err != nil || remainingCount == 0 && !isRange {
			return err
		}
		switch record := cleared[row.upload]; {
		case record != nil && !row.isFileUpload:
			remainingCount--
			if t.countMissingName(record, len(row.name), -1); !isRange {
				t.DeleteKnownRow(row.encodeKey(id), row.value...)
			}
		case isRange:
			t.Budget.ChargeWork(1, len(row.name))
			keptRows = append(keptRows, row)
		default:
			t.Budget.ChargeRead(len(row.name))
		}
	}
	if isRange {
		t.DeleteRange(keys)
	}
	for _, row := range keptRows {
		t.SetNewRow(row.encodeKey(id), row.value)
	}
	return nil
}

// ListMissingNames returns, in order, up to limit of the names from firstName on that any mark of a directory misses.
// The result is empty only if there is none.
func (r *Reader) ListMissingNames(id core.DirectoryID, firstName string, limit int) (names []string, _ error) {
	directory, err := r.GetDirectory(id)
	if err != nil || len(directory.DirectMarks) == 0 {
		return nil, err
	}
	for row, err := range r.scanMarkedNames(id, "", firstName) {
		if err != nil {
			return nil, err
		} else if len(names) == limit {
			break
		}
		if !row.isFileUpload {
			names = append(names, row.name)
		}
	}
	for _, upload := range r.selectUnindexed(directory.DirectMarks) {
		unindexed, _, scanErr := core.Collect(r.scanFormat4Names(MarkID{upload, id}, "", firstName), limit)
		for _, name := range unindexed {
			names = append(names, string(name))
		}
		err = cmp.Or(err, scanErr)
	}
	slices.Sort(names)
	return slices.Compact(names[:min(len(names), limit)]), err
}
