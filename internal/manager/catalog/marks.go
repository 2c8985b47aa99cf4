package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A mark says that an upload has not saved all that it has for a directory. It is stored with the
// directory, so it moves with it and outlives the upload. The summaries count the marks of each
// subtree, and the table of marks, which is keyed by upload, finds them all when the upload completes.

func encodeMarkPrefix(upload UploadID) key { return newKey(tableMark).withUint64(uint64(upload)) }

func encodeMarkKey(upload UploadID, directory DirectoryID) key {
	return encodeMarkPrefix(upload).withUint64(uint64(directory))
}

func decodeMarkedDirectoryID(suffix, _ []byte) (DirectoryID, error) {
	return DirectoryID(decodeInt64(suffix[len(suffix)-directoryIDSize:])), nil
}

// Mark describes the upload that has left marks. All marks of one upload have the same description.
type Mark struct {
	Upload   UploadID
	Owner    string
	OpenedAt Time
	State    pb.UploadState
	// IsDirect means that the directory for which the mark was listed has it, and not only one below.
	IsDirect bool

	record *pb.MarkRecord
}

// getMark describes an upload that has at least one mark.
func (r *reader) getMark(id UploadID) (Mark, error) { return r.getFirstMark(id, encodeMarkPrefix(id)) }

// getFirstMark steps over every deleted row with the prefix, so a loop that clears marks must pass a whole key.
func (r *reader) getFirstMark(id UploadID, prefix key) (Mark, error) {
	record, _, err := rowstore.GetFirst(&r.rows, rowstore.WithPrefix(prefix), rowstore.DecodeMessage[pb.MarkRecord])
	mark := Mark{Upload: id, Owner: record.GetOwner(), OpenedAt: Time(record.GetOpenTime()), State: pb.UploadState_UPLOAD_STATE_ENDED, record: record}
	upload, isOpen, uploadErr := r.GetUpload(id)
	if isOpen {
		mark.State = upload.GetState()
	}
	return mark, cmp.Or(err, uploadErr)
}

// ListMarks describes the uploads that have marks in a tree, in order of ID.
func (r *reader) ListMarks(tree Tree) ([]Mark, error) {
	whole, err := r.readWholeSummary(tree.id, tree.directory)
	if err != nil {
		return nil, err
	}
	return r.describeMarks(tree, slices.Sorted(maps.Keys(whole.marks)))
}

func (r *reader) describeMarks(tree Tree, ids []UploadID) (marks []Mark, _ error) {
	for _, id := range ids {
		mark, err := r.getMark(id)
		if err != nil {
			return nil, err
		}
		_, mark.IsDirect = slices.BinarySearch(tree.directory.directMarks, id)
		marks = append(marks, mark)
	}
	return marks, nil
}

// maxSampledMarks bounds the open uploads of one state that SampleMarks names for a directory, and for those below it.
const maxSampledMarks = 8

// SampleMarks is ListMarks without most of the marks of a job that has many open uploads.
func (r *reader) SampleMarks(tree Tree) ([]Mark, error) {
	whole, err := r.readWholeSummary(tree.id, tree.directory)
	if err != nil {
		return nil, err
	}
	return r.describeMarks(tree, r.sampleUploads(slices.Sorted(maps.Keys(whole.marks)), tree.directory))
}

// sampleUploads takes the sorted uploads that have marks at or below directory. It keeps all that have ended.
func (r *reader) sampleUploads(sortedIDs []UploadID, directory *Directory) []UploadID {
	type class struct{ isInterrupted, isDirect bool }
	counts := map[class]int{}
	return r.omitOpenUploads(sortedIDs, func(upload *Upload) bool {
		_, isDirect := slices.BinarySearch(directory.directMarks, upload.ID)
		counts[class{upload.Interrupted, isDirect}]++
		return counts[class{upload.Interrupted, isDirect}] > maxSampledMarks
	})
}

// ListMarksAt describes the uploads that have yet to finish a canonical path. If that is
// not a directory, they are the uploads of that file and those that have marked it, and if it does not exist, also the
// uploads of the tree in which it may yet appear.
func (a *Access) ListMarksAt(path string) ([]Mark, error) {
	deepest, err := a.findDeepestEntry(path, true)
	exists := deepest.Path == path
	directory := deepest
	if err == nil && !deepest.IsDirectory() {
		directory, err = a.getParent(deepest)
	}
	if err != nil {
		return nil, err
	}
	tree, err := a.reader.GetTree(directory)
	if err != nil {
		return nil, err
	}
	if directory.Path == path {
		return a.reader.ListMarks(tree)
	}
	marks, err := a.reader.describeDirectMarks(directory.Directory, a.reader.omitOtherFileUploads(tree.directory.directMarks, path))
	marks = slices.DeleteFunc(marks, func(mark Mark) bool {
		if name := string(mark.record.GetFileName()); name != "" {
			return joinPath(directory.Path, name) != path
		}
		return exists
	})
	if err != nil || !exists {
		return marks, err
	}
	fileMarks, err := a.reader.ListFileMarks(deepest)
	return append(marks, fileMarks...), err
}

// omitOtherFileUploads spares a caller the marks of most open uploads of one file that has another name than path's.
func (r *reader) omitOtherFileUploads(sortedIDs []UploadID, path string) []UploadID {
	_, name := splitPath(path)
	return r.omitOpenUploads(sortedIDs, func(upload *Upload) bool {
		_, fileName := splitPath(upload.Root)
		return fileName != name && r.isIndexed(upload.ID) && upload.isFile()
	})
}

// omitOpenUploads returns sortedIDs without the open uploads that shouldOmit selects, unless they are few. It does no I/O.
func (r *reader) omitOpenUploads(sortedIDs []UploadID, shouldOmit func(*Upload) bool) (kept []UploadID) {
	if len(sortedIDs) <= maxSampledMarks {
		return sortedIDs
	}
	isOmitted := make([]bool, len(sortedIDs))
	for _, upload := range slices.Concat(r.uploadRows.active, r.uploadRows.interrupted) {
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

func (r *reader) listDirectMarks(id DirectoryID) ([]Mark, error) {
	directory, err := r.getDirectory(id)
	if err != nil {
		return nil, err
	}
	return r.describeDirectMarks(id, directory.directMarks)
}

// describeDirectMarks takes uploads that have marked the directory with id.
func (r *reader) describeDirectMarks(id DirectoryID, uploads []UploadID) (marks []Mark, _ error) {
	for _, upload := range uploads {
		mark, err := r.getFirstMark(upload, encodeMarkKey(upload, id))
		if err != nil {
			return nil, err
		}
		mark.IsDirect = true
		marks = append(marks, mark)
	}
	return marks, nil
}

// markedDirectory is a directory with a mark of some upload.
type markedDirectory struct {
	id   DirectoryID
	path string // empty if the directory has been removed
}

func (r *reader) scanMarkedDirectories(upload UploadID) Scan[markedDirectory] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeMarkPrefix(upload)), func(suffix, _ []byte) (markedDirectory, error) {
		id, _ := decodeMarkedDirectoryID(suffix, nil)
		top, path, err := r.getDirectoryPath(id)
		if top != rootDirectory {
			path = ""
		}
		return markedDirectory{id: id, path: path}, err
	})
}

func (t *transaction) setMark(id DirectoryID, upload UploadID, record *pb.MarkRecord) error {
	directory, err := t.editDirectory(id)
	if err != nil {
		return err
	}
	index, isMarked := slices.BinarySearch(directory.directMarks, upload)
	if !isMarked {
		if t.markEdits.cleared[id][upload] != nil {
			if err := t.deleteClearedNames(id); err != nil {
				return err
			}
		}
		directory.directMarks = slices.Insert(directory.directMarks, index, upload)
		t.setMessage(encodeMarkKey(upload, id), record)
		t.markIndexes.recordChange(markID{upload, id})
		if rowKey := t.getFileUploadKey(markID{upload, id}, record); rowKey != nil {
			t.setNewRow(rowKey, nil)
		}
		return t.countMark(id, upload, 1)
	}
	return nil
}

func (t *transaction) clearMark(id DirectoryID, upload UploadID) error {
	directory, err := t.editDirectory(id)
	if err != nil {
		return err
	}
	if index, isMarked := slices.BinarySearch(directory.directMarks, upload); isMarked {
		directory.directMarks = slices.Delete(directory.directMarks, index, index+1)
		err := t.deleteMissingNames(markID{upload, id})
		t.deleteRow(encodeMarkKey(upload, id))
		return cmp.Or(err, t.countMark(id, upload, -1))
	}
	return nil
}

func (t *transaction) countMark(id DirectoryID, upload UploadID, count int64) error {
	change := t.getTreeChange(id)
	change.summary.addMarks(upload, count)
	change.isVisible = true
	return t.recordMarkerChange(id)
}

func (t *transaction) recordMarkerChange(id DirectoryID) error {
	top, path, err := t.getDirectoryPath(id)
	if top == rootDirectory {
		t.recordChange(Change{Kind: MarkerChanged, Path: joinPath(path, exnode.UnfinishedMarkerName)})
	}
	return err
}

// clearDirectMarks clears those marks of one directory that shouldClear selects.
func (t *transaction) clearDirectMarks(id DirectoryID, shouldClear func(Mark) bool) error {
	marks, err := t.listDirectMarks(id)
	for _, mark := range marks {
		if err == nil && shouldClear(mark) {
			err = t.clearMark(id, mark.Upload)
		}
	}
	return err
}

func (t *transaction) clearAllDirectMarks(id DirectoryID) error {
	return t.clearDirectMarks(id, func(Mark) bool { return true })
}

func (t *transaction) copyDirectMarks(source, destination DirectoryID) error {
	marks, err := t.listDirectMarks(source)
	for _, mark := range marks {
		if err == nil {
			err = t.copyMark(markID{mark.Upload, source}, destination)
		}
	}
	return err
}

// clearMarksWithin clears an upload's marks at or below a path. The empty path also selects those of removed directories.
func (t *transaction) clearMarksWithin(upload UploadID, path string) error {
	for directory, err := range t.scanMarkedDirectories(upload) {
		if err == nil && (path == "" || directory.path != "" && exnode.IsWithin(directory.path, path)) {
			err = t.clearMark(directory.id, upload)
		} else if err == nil {
			err = t.reviewMarks(directory.id) // it may be marked only for a subdirectory's sake
		}
		if err != nil {
			return err
		}
	}
	return nil
}
