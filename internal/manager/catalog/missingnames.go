package catalog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file stores the reasons for marks. See declarations.go.

const (
	// missingNameCost is what a missing name costs the owner of its mark, in addition to its length. It is part of the stored format.
	missingNameCost = 32
	// maxListedMissingPaths is enough to tell a user what kind of entry is missing.
	maxListedMissingPaths = 10
)

// markID names one upload's mark on one directory.
type markID struct {
	upload    UploadID
	directory DirectoryID
}

func (s *state) encodeMissingKey(id markID, name string) key {
	if !s.isIndexed(id.upload) {
		return id.encodeFormat4Key(name)
	}
	return markedName{name: name, upload: id.upload}.encodeKey(id.directory)
}

func (r *reader) scanMissingNames(id markID) Scan[[]byte] {
	return r.scanMissingNamesWithPrefix(id, "")
}

// scanMissingNamesWithPrefix steps over the names of the directory's other marks.
func (r *reader) scanMissingNamesWithPrefix(id markID, namePrefix string) Scan[[]byte] {
	if !r.isIndexed(id.upload) {
		return r.scanFormat4Names(id, namePrefix, "")
	}
	return func(yield func([]byte, error) bool) {
		for row, err := range r.scanMarkedNames(id.directory, namePrefix, "") {
			if (err != nil || row.upload == id.upload && !row.isFileUpload) && !yield([]byte(row.name), err) {
				return
			}
		}
	}
}

// editMark returns the transaction's copy of the record of a mark that exists.
func (t *transaction) editMark(id markID) (*pb.MarkRecord, error) {
	if record, isEdited := t.editedMarks[id]; isEdited {
		return record, nil
	}
	record, found, err := rowstore.Get(&t.rows, encodeMarkKey(id.upload, id.directory), rowstore.DecodeMessage[pb.MarkRecord])
	if !found {
		return &pb.MarkRecord{}, err
	}
	if t.editedMarks == nil {
		t.editedMarks = map[markID]*pb.MarkRecord{}
	}
	t.editedMarks[id] = record
	return record, err
}

// visitMarks calls visit with the result of editMark for each mark on one directory.
func (t *transaction) visitMarks(id DirectoryID, visit func(markID, *pb.MarkRecord) error) error {
	directory, err := t.getDirectory(id)
	if err != nil {
		return err
	}
	return t.visitMarksOf(slices.Clone(directory.directMarks), id, visit)
}

// visitMarksOf is visitMarks for some of the uploads that have marked the directory.
func (t *transaction) visitMarksOf(uploads []UploadID, id DirectoryID, visit func(markID, *pb.MarkRecord) error) error {
	t.budget.chargeWork(len(uploads)/marksPerCountedRow, 0)
	for _, upload := range uploads {
		record, err := t.editMark(markID{upload, id})
		if err == nil {
			err = visit(markID{upload, id}, record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reviewMarks has settleMarks check the marks of a directory that is about to lose marked descendants.
func (t *transaction) reviewMarks(id DirectoryID) error {
	return t.visitMarks(id, func(markID, *pb.MarkRecord) error { return nil })
}

// countMissingName accounts for one more missing name if sign is 1, or for one less if it is -1.
func (t *transaction) countMissingName(record *pb.MarkRecord, length int, sign int64) {
	record.MissingCount += sign
	t.charges.addToAccount(record.GetOwner(), account{catalogBytes: sign * int64(missingNameCost+length)})
}

func (r *reader) isMissing(id markID, name string) (bool, error) {
	_, found, err := rowstore.Get(&r.rows, r.encodeMissingKey(id, name), func(_, _ []byte) (struct{}, error) { return struct{}{}, nil })
	return found, err
}

func (t *transaction) addMissingNames(id markID, names [][]byte) error {
	record, err := t.editMark(id)
	if err != nil || len(names) == 0 {
		return err
	}
	hadNames := record.GetMissingCount() > 0
	record.IsDeclared = true
	for _, name := range slices.CompactFunc(slices.SortedFunc(slices.Values(names), bytes.Compare), bytes.Equal) {
		if hadNames {
			if isMissing, err := t.isMissing(id, string(name)); err != nil {
				return err
			} else if isMissing {
				continue
			}
		}
		t.setNewRow(t.encodeMissingKey(id, string(name)), nil)
		t.markIndexes.recordChange(id)
		t.countMissingName(record, len(name), 1)
	}
	return t.recordMissingNamesChange(id.directory)
}

// recordMissingNamesChange outdates the cached listings of a directory, which show its missing names.
func (t *transaction) recordMissingNamesChange(id DirectoryID) error {
	if t.predatesFormat(5) || t.markEdits.isRecorded[id] {
		return nil
	} else if t.markEdits.isRecorded == nil {
		t.markEdits.isRecorded = map[DirectoryID]bool{}
	}
	t.markEdits.isRecorded[id] = true
	return t.recordMarkerChange(id)
}

// deleteMissingName does nothing if the mark does not exist, or does not have the name.
func (t *transaction) deleteMissingName(id markID, name string) error {
	record, err := t.editMark(id)
	if err != nil || record.GetMissingCount() == 0 {
		return err
	}
	isMissing, err := t.isMissing(id, name)
	if !isMissing {
		return err
	}
	t.deleteKnownRow(t.encodeMissingKey(id, name))
	t.countMissingName(record, len(name), -1)
	return t.recordMissingNamesChange(id.directory)
}

// deleteMissingNames prepares for the deletion of a mark's record.
func (t *transaction) deleteMissingNames(id markID) error {
	record, err := t.editMark(id)
	delete(t.editedMarks, id)
	if rowKey := t.getFileUploadKey(id, record); rowKey != nil {
		t.deleteKnownRow(rowKey)
	}
	switch {
	case err != nil || record.GetMissingCount() == 0:
		return err
	case t.isIndexed(id.upload):
		if count := int(record.GetMissingCount()); count < minMissingRange {
			t.budget.chargeWork(2*count, 0) // now, so that isBatchFull allows for reading and deleting the rows
		}
		t.markEdits.addCleared(id, record)
		return nil
	case record.GetMissingCount() >= minMissingRange:
		return t.deleteMissingRange(id, record)
	}
	for name, err := range t.scanMissingNames(id) {
		if err != nil {
			return err
		}
		t.deleteKnownRow(t.encodeMissingKey(id, string(name)))
		t.countMissingName(record, len(name), -1)
	}
	return nil
}

// copyMark adds a mark, with its reasons, to those of destination.
func (t *transaction) copyMark(id markID, destination DirectoryID) error {
	original, err := t.editMark(id)
	names, _, namesErr := Collect(t.scanMissingNames(id), -1)
	if err := cmp.Or(err, namesErr); err != nil {
		return err
	}
	empty := proto.CloneOf(original)
	empty.MissingCount = 0
	if err := t.setMark(destination, id.upload, empty); err != nil {
		return err
	}
	copied, err := t.editMark(markID{id.upload, destination})
	if err != nil {
		return err
	}
	copied.IsClosed = copied.GetIsClosed() && original.GetIsClosed()
	return t.addMissingNames(markID{id.upload, destination}, names)
}

// settleMarks ends a command. It clears each edited mark that has no reason left, and then looks at its parent's. It writes the others.
func (t *transaction) settleMarks() error {
	for _, id := range slices.Sorted(maps.Keys(t.markEdits.cleared)) {
		if err := t.deleteClearedNames(id); err != nil {
			return err
		}
	}
	if len(t.editedMarks) == 0 {
		return nil
	} else if err := t.propagateChanges(); err != nil {
		return err
	}
	// The summaries stay as they are now, so a chain of n directories takes n steps and not n².
	clearedBelow := map[markID]int64{}
	queue := slices.SortedFunc(maps.Keys(t.editedMarks), func(a, b markID) int {
		return cmp.Or(cmp.Compare(a.upload, b.upload), cmp.Compare(b.directory, a.directory))
	})
	for index := 0; index < len(queue); index++ {
		id := queue[index]
		record, err := t.editMark(id)
		directory, directoryErr := t.getDirectory(id.directory)
		markCount, countErr := t.countMarks(id.directory, id.upload)
		if err := cmp.Or(err, directoryErr, countErr); err != nil {
			return err
		}
		if !record.GetIsClosed() || record.GetMissingCount() > 0 || markCount > 1+clearedBelow[id] {
			continue
		}
		top, path, err := t.getDirectoryPath(id.directory)
		if err := cmp.Or(err, t.clearMark(id.directory, id.upload)); err != nil {
			return err
		}
		if top == rootDirectory {
			t.recordChange(Change{Kind: UploadChanged, Path: path})
		}
		if parent := (markID{id.upload, directory.parent}); id.directory > lastReservedDirectory {
			clearedBelow[parent] += markCount
			queue = append(queue, parent)
		}
	}
	for _, id := range queue {
		if record, isKept := t.editedMarks[id]; isKept {
			t.setMessage(encodeMarkKey(id.upload, id.directory), record)
			delete(t.editedMarks, id)
		}
	}
	return nil
}

// ListMissingPaths returns a few of the declared entries below a directory that are not saved, from the directories that the caller may list.
func (a *Access) ListMissingPaths(path string) (paths [][]byte, err error) {
	marks, err := a.ListMarksAt(path)
	if err != nil {
		return nil, err
	}
	for _, mark := range marks {
		for directory, err := range a.reader.scanMarkedDirectories(mark.Upload) {
			if err != nil || len(paths) == maxListedMissingPaths {
				return paths, err
			} else if directory.path == "" || !exnode.IsWithin(directory.path, path) {
				continue
			}
			if isVisible, err := a.MaySeePath(joinPath(directory.path, exnode.UnfinishedMarkerName), path); err != nil {
				return nil, err
			} else if !isVisible {
				continue
			}
			names, _, err := Collect(a.reader.scanMissingNames(markID{mark.Upload, directory.id}), maxListedMissingPaths-len(paths))
			if err != nil {
				return nil, err
			}
			for _, name := range names {
				paths = slices.CompactFunc(append(paths, []byte(joinPath(directory.path, formatMissingName(string(name))))), bytes.Equal)
			}
		}
	}
	return paths, nil
}

// formatMissingName returns a half-written file's own name, and "*" for any other unknown rest.
func formatMissingName(name string) string {
	rest, isRest := strings.CutPrefix(name, undeclaredRest)
	if !isRest {
		return name
	} else if fileName, isFile := strings.CutSuffix(rest, "/"); isFile {
		return fileName
	}
	return "*"
}
