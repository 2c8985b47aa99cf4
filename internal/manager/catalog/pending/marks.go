package pending

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A mark says that an upload has not saved all that it has for a directory. It is stored with the
// directory, so it moves with it and outlives the upload. The summaries count the marks of each
// subtree, and the table of marks, which is keyed by upload, finds them all when the upload completes.

// EncodeMarkPrefix returns the prefix of all marks of upload.
func EncodeMarkPrefix(upload core.UploadID) core.Key {
	return core.NewKey(core.TableMark).WithUint64(uint64(upload))
}

// EncodeMarkKey returns the key of one mark.
func EncodeMarkKey(upload core.UploadID, directory core.DirectoryID) core.Key {
	return EncodeMarkPrefix(upload).WithUint64(uint64(directory))
}

// DecodeMarkedDirectoryID is the decoder of rows whose key ends with a directory's ID.
func DecodeMarkedDirectoryID(suffix, _ []byte) (core.DirectoryID, error) {
	return core.DirectoryID(core.DecodeInt64(suffix[len(suffix)-core.DirectoryIDSize:])), nil
}

// Mark describes the upload that has left marks. All marks of one upload have the same description.
type Mark struct {
	Upload   core.UploadID
	Owner    string
	OpenedAt core.Time
	State    pb.UploadState
	// IsDirect means that the directory for which the mark was listed has it, and not only one below.
	IsDirect bool

	Record *pb.MarkRecord
}

// GetMark describes an upload that has at least one mark.
func (r *Reader) GetMark(id core.UploadID) (Mark, error) {
	return r.GetFirstMark(id, EncodeMarkPrefix(id))
}

// GetFirstMark steps over every deleted row with the prefix, so a loop that clears marks must pass a whole key.
func (r *Reader) GetFirstMark(id core.UploadID, prefix core.Key) (Mark, error) {
	record, _, err := rowstore.GetFirst(&r.Rows, rowstore.WithPrefix(prefix), rowstore.DecodeMessage[pb.MarkRecord])
	mark := Mark{Upload: id, Owner: record.GetOwner(), OpenedAt: core.Time(record.GetOpenTime()), State: pb.UploadState_UPLOAD_STATE_ENDED, Record: record}
	upload, isOpen, uploadErr := r.GetUpload(id)
	if isOpen {
		mark.State = upload.GetState()
	}
	return mark, cmp.Or(err, uploadErr)
}

// maxSampledMarks bounds the open uploads of one state that SampleMarks names for a directory, and for those below it.
const maxSampledMarks = 8

// SampleUploads takes the sorted uploads that have marks at or below directory. It keeps all that have ended.
func (r *Reader) SampleUploads(sortedIDs []core.UploadID, directory *accounting.Directory) []core.UploadID {
	type class struct{ isInterrupted, isDirect bool }
	counts := map[class]int{}
	return r.omitOpenUploads(sortedIDs, func(upload *Upload) bool {
		_, isDirect := slices.BinarySearch(directory.DirectMarks, upload.ID)
		counts[class{upload.Interrupted, isDirect}]++
		return counts[class{upload.Interrupted, isDirect}] > maxSampledMarks
	})
}

// OmitOtherFileUploads spares a caller the marks of most open uploads of one file that has another name than path's.
func (r *Reader) OmitOtherFileUploads(sortedIDs []core.UploadID, path string) []core.UploadID {
	_, name := core.SplitPath(path)
	return r.omitOpenUploads(sortedIDs, func(upload *Upload) bool {
		_, fileName := core.SplitPath(upload.Root)
		return fileName != name && r.IsIndexed(upload.ID) && upload.IsFile()
	})
}

// omitOpenUploads returns sortedIDs without the open uploads that shouldOmit selects, unless they are few. It does no I/O.
func (r *Reader) omitOpenUploads(sortedIDs []core.UploadID, shouldOmit func(*Upload) bool) (kept []core.UploadID) {
	if len(sortedIDs) <= maxSampledMarks {
		return sortedIDs
	}
	isOmitted := make([]bool, len(sortedIDs))
	for _, upload := range slices.Concat(r.UploadRows.Active, r.UploadRows.interrupted) {
		if index, isMarked := slices.BinarySearch(sortedIDs, upload.ID); isMarked {
			isOmitted[index] = shouldOmit(upload)
		}
	}
	for index, id := range sortedIDs {
		if !isOmitted[index] {
			kept = append(kept, id)
		}
	}
	return kept
}

// ListDirectMarks describes the marks of one directory, without those below it.
func (r *Reader) ListDirectMarks(id core.DirectoryID) ([]Mark, error) {
	directory, err := r.GetDirectory(id)
	if err != nil {
		return nil, err
	}
	return r.DescribeDirectMarks(id, directory.DirectMarks)
}

// DescribeDirectMarks takes uploads that have marked the directory with id.
func (r *Reader) DescribeDirectMarks(id core.DirectoryID, uploads []core.UploadID) (marks []Mark, _ error) {
	for _, upload := range uploads {
		mark, err := r.GetFirstMark(upload, EncodeMarkKey(upload, id))
		if err != nil {
			return nil, err
		}
		mark.IsDirect = true
		marks = append(marks, mark)
	}
	return marks, nil
}

// MarkedDirectory is a directory with a mark of some upload.
type MarkedDirectory struct {
	ID   core.DirectoryID
	Path string // empty if the directory has been removed
}

// ScanMarkedDirectories iterates over the directories that upload has marked, in order of ID.
func (r *Reader) ScanMarkedDirectories(upload core.UploadID) core.Scan[MarkedDirectory] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(EncodeMarkPrefix(upload)), func(suffix, _ []byte) (MarkedDirectory, error) {
		id, _ := DecodeMarkedDirectoryID(suffix, nil)
		top, path, err := r.GetDirectoryPath(id)
		if top != core.RootDirectory {
			path = ""
		}
		return MarkedDirectory{ID: id, Path: path}, err
	})
}

// SetMark marks a directory with record, unless upload has marked it already.
func (t *Transaction) SetMark(id core.DirectoryID, upload core.UploadID, record *pb.MarkRecord) error {
	directory, err := t.EditDirectory(id)
	if err != nil {
		return err
	}
	index, isMarked := slices.BinarySearch(directory.DirectMarks, upload)
	if !isMarked {
		if t.markEdits.cleared[id][upload] != nil {
			if err := t.deleteClearedNames(id); err != nil {
				return err
			}
		}
		directory.DirectMarks = slices.Insert(directory.DirectMarks, index, upload)
		t.SetMessage(EncodeMarkKey(upload, id), record)
		t.markIndexes.recordChange(MarkID{upload, id})
		if rowKey := t.getFileUploadKey(MarkID{upload, id}, record); rowKey != nil {
			t.SetNewRow(rowKey, nil)
		}
		return t.countMark(id, upload, 1)
	}
	return nil
}

// ClearMark deletes a mark with its missing names, if it exists.
func (t *Transaction) ClearMark(id core.DirectoryID, upload core.UploadID) error {
	directory, err := t.EditDirectory(id)
	if err != nil {
		return err
	}
	if index, isMarked := slices.BinarySearch(directory.DirectMarks, upload); isMarked {
		directory.DirectMarks = slices.Delete(directory.DirectMarks, index, index+1)
		err := cmp.Or(t.recordReveal(MarkID{upload, id}), t.deleteMissingNames(MarkID{upload, id}))
		t.DeleteRow(EncodeMarkKey(upload, id))
		return cmp.Or(err, t.countMark(id, upload, -1))
	}
	return nil
}

// recordReveal precedes the closing or clearing of a mark. If that may have made placeholders
// of saved files, their change time advances, so that an incremental backup tries them again.
func (t *Transaction) recordReveal(id MarkID) error {
	if t.PredatesFormat(6) {
		return nil
	}
	record, err := t.EditMark(id)
	if err != nil || record.GetRunId() == 0 && !record.GetIsFromAttempt() && record.GetMissingCount() == 0 {
		return err
	}
	directory, err := t.EditDirectory(id.Directory)
	if err == nil {
		directory.RevealTime = max(directory.RevealTime, t.ProposeTime)
	}
	return err
}

func (t *Transaction) countMark(id core.DirectoryID, upload core.UploadID, count int64) error {
	change := t.GetTreeChange(id)
	change.Summary.AddMarks(upload, count)
	change.IsVisible = true
	return t.recordMarkerChange(id)
}

func (t *Transaction) recordMarkerChange(id core.DirectoryID) error {
	top, path, err := t.GetDirectoryPath(id)
	if top == core.RootDirectory {
		t.RecordChange(changelog.Change{Kind: changelog.MarkerChanged, Path: core.JoinPath(path, exnode.UnfinishedMarkerName)})
	}
	return err
}

// ClearDirectMarks clears those marks of one directory that shouldClear selects.
func (t *Transaction) ClearDirectMarks(id core.DirectoryID, shouldClear func(Mark) bool) error {
	marks, err := t.ListDirectMarks(id)
	for _, mark := range marks {
		if err == nil && shouldClear(mark) {
			err = t.ClearMark(id, mark.Upload)
		}
	}
	return err
}

// ClearAllDirectMarks clears the marks of every upload on one directory.
func (t *Transaction) ClearAllDirectMarks(id core.DirectoryID) error {
	return t.ClearDirectMarks(id, func(Mark) bool { return true })
}

// CopyDirectMarks gives destination the marks of source, with their reasons.
func (t *Transaction) CopyDirectMarks(source, destination core.DirectoryID) error {
	marks, err := t.ListDirectMarks(source)
	for _, mark := range marks {
		if err == nil {
			err = t.copyMark(MarkID{mark.Upload, source}, destination)
		}
	}
	return err
}

// ClearMarksWithin clears an upload's marks at or below a path. The empty path also selects those of removed directories.
func (t *Transaction) ClearMarksWithin(upload core.UploadID, path string) error {
	for directory, err := range t.ScanMarkedDirectories(upload) {
		if err == nil && (path == "" || directory.Path != "" && exnode.IsWithin(directory.Path, path)) {
			err = t.ClearMark(directory.ID, upload)
		} else if err == nil {
			err = t.ReviewMarks(directory.ID) // it may be marked only for a subdirectory's sake
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HasTooManyMarks reports whether the changes of clearing an upload's marks could exceed half of MaxCommandBytes.
func (t *Transaction) HasTooManyMarks(upload core.UploadID) bool {
	marks := rowstore.ScanRange(&t.Rows, rowstore.WithPrefix(EncodeMarkPrefix(upload)), DecodeMarkedDirectoryID)
	_, hasMore, err := core.Collect(marks, core.MaxCommandBytes/2/exnode.MaxPathLength)
	t.WriteErr = cmp.Or(t.WriteErr, err)
	return hasMore && !t.PredatesFormat(4)
}

// CloseAllDirectories closes the marks of an upload, except those of a run.
func (t *Transaction) CloseAllDirectories(upload core.UploadID) error {
	return t.CloseMarks(upload, false)
}

// CloseMarks states that no more is to come in an upload's directories. It skips those of a run unless closesRun is set.
func (t *Transaction) CloseMarks(upload core.UploadID, closesRun bool) error {
	for directory, err := range rowstore.ScanRange(&t.Rows, rowstore.WithPrefix(EncodeMarkPrefix(upload)), DecodeMarkedDirectoryID) {
		if err != nil {
			return err
		}
		record, err := t.EditMark(MarkID{upload, directory})
		if err != nil {
			return err
		}
		if closesRun {
			if err := t.recordReveal(MarkID{upload, directory}); err != nil {
				return err
			}
		}
		if closesRun || record.GetRunId() == 0 {
			record.IsClosed, record.RunId = true, 0
		}
	}
	return nil
}
