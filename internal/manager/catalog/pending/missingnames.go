package pending

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file stores the reasons for marks. See saving/declarations.go.

// missingNameCost is what a missing name costs the owner of its mark, in addition to its length. It is part of the stored format.
const missingNameCost = 32

// MarkID names one upload's mark on one directory.
type MarkID struct {
	Upload    core.UploadID
	Directory core.DirectoryID
}

// EncodeMissingKey returns the key of one missing name of a mark.
func (r *Reader) EncodeMissingKey(id MarkID, name string) core.Key {
	if !r.IsIndexed(id.Upload) {
		return id.encodeFormat4Key(name)
	}
	return markedName{name: name, upload: id.Upload}.encodeKey(id.Directory)
}

// ScanMissingNames iterates over the missing names of a mark, in order.
func (r *Reader) ScanMissingNames(id MarkID) core.Scan[[]byte] {
	return r.ScanMissingNamesWithPrefix(id, "")
}

// ScanMissingNamesWithPrefix steps over the names of the directory's other marks.
func (r *Reader) ScanMissingNamesWithPrefix(id MarkID, namePrefix string) core.Scan[[]byte] {
	if !r.IsIndexed(id.Upload) {
		return r.scanFormat4Names(id, namePrefix, "")
	}
	return func(yield func([]byte, error) bool) {
		for row, err := range r.scanMarkedNames(id.Directory, namePrefix, "") {
			if (err != nil || row.upload == id.Upload && !row.isFileUpload) && !yield([]byte(row.name), err) {
				return
			}
		}
	}
}

// EditMark returns the transaction's copy of the record of a mark that exists.
func (t *Transaction) EditMark(id MarkID) (*pb.MarkRecord, error) {
	if record, isEdited := t.editedMarks[id]; isEdited {
		return record, nil
	}
	record, found, err := rowstore.Get(&t.Rows, EncodeMarkKey(id.Upload, id.Directory), rowstore.DecodeMessage[pb.MarkRecord])
	if !found {
		return &pb.MarkRecord{}, err
	}
	t.editedMarks[id] = record
	return record, err
}

// VisitMarks calls visit with the result of EditMark for each mark on one directory.
func (t *Transaction) VisitMarks(id core.DirectoryID, visit func(MarkID, *pb.MarkRecord) error) error {
	directory, err := t.GetDirectory(id)
	if err != nil {
		return err
	}
	return t.visitMarksOf(slices.Clone(directory.DirectMarks), id, visit)
}

// visitMarksOf is VisitMarks for some of the uploads that have marked the directory.
func (t *Transaction) visitMarksOf(uploads []core.UploadID, id core.DirectoryID, visit func(MarkID, *pb.MarkRecord) error) error {
	t.Budget.ChargeWork(len(uploads)/core.MarksPerCountedRow, 0)
	for _, upload := range uploads {
		record, err := t.EditMark(MarkID{upload, id})
		if err == nil {
			err = visit(MarkID{upload, id}, record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReviewMarks has SettleMarks check the marks of a directory that is about to lose marked descendants.
func (t *Transaction) ReviewMarks(id core.DirectoryID) error {
	return t.VisitMarks(id, func(MarkID, *pb.MarkRecord) error { return nil })
}

// countMissingName accounts for one more missing name if sign is 1, or for one less if it is -1.
func (t *Transaction) countMissingName(record *pb.MarkRecord, length int, sign int64) {
	record.MissingCount += sign
	t.Charges.AddToAccount(record.GetOwner(), accounting.Account{CatalogBytes: sign * int64(missingNameCost+length)})
}

// IsMissing reports whether a mark has name among its missing names.
func (r *Reader) IsMissing(id MarkID, name string) (bool, error) {
	return r.Rows.HasRow(r.EncodeMissingKey(id, name))
}

// AddMissingNames adds those of names that a mark does not have yet.
func (t *Transaction) AddMissingNames(id MarkID, names [][]byte) error {
	return t.AddDeclaredNames(id, &pb.Declaration{Names: names})
}

// AddDeclaredNames is AddMissingNames for the names of declaration, with their sizes and mod times.
func (t *Transaction) AddDeclaredNames(id MarkID, declaration *pb.Declaration) error {
	names, sizes, modTimes := declaration.GetNames(), declaration.GetSizes(), declaration.GetModTimes()
	record, err := t.EditMark(id)
	if err != nil || len(names) == 0 {
		return err
	}
	hadNames := record.GetMissingCount() > 0
	record.IsDeclared = true
	values := map[string][]byte{}
	for index, size := range sizes[:min(len(sizes), len(names))] {
		var modTime int64
		if index < len(modTimes) {
			modTime = modTimes[index]
		}
		if (size > 0 || modTime != 0) && t.IsIndexed(id.Upload) {
			values[string(names[index])] = binary.AppendVarint(binary.AppendUvarint(nil, uint64(max(size, 0))), modTime)
		}
	}
	for _, name := range slices.CompactFunc(slices.SortedFunc(slices.Values(names), bytes.Compare), bytes.Equal) {
		rowKey, value := t.EncodeMissingKey(id, string(name)), values[string(name)]
		if hadNames {
			if isMissing, err := t.IsMissing(id, string(name)); err != nil {
				return err
			} else if isMissing {
				if value != nil { // a resumed upload may have found another size
					t.SetRow(rowKey, value)
				}
				continue
			}
		}
		t.SetNewRow(rowKey, value)
		t.markIndexes.recordChange(id)
		t.countMissingName(record, len(name), 1)
	}
	return t.recordMissingNamesChange(id.Directory)
}

// GetDeclaredFile returns the greatest size and the earliest mod time with which an upload has declared name in a directory. Each is 0 if it is unknown.
func (r *Reader) GetDeclaredFile(id core.DirectoryID, name string) (size, modTime int64, _ error) {
	rows, _, err := core.Collect(r.scanMarkedNames(id, name+"\x00", ""), -1)
	for _, row := range rows {
		declaredSize, length := binary.Uvarint(row.value)
		size = max(size, int64(declaredSize))
		if declaredTime, _ := binary.Varint(row.value[max(length, 0):]); declaredTime != 0 {
			modTime = min(cmp.Or(modTime, declaredTime), declaredTime)
		}
	}
	return size, modTime, err
}

// recordMissingNamesChange outdates the cached listings of a directory, which show its missing names.
func (t *Transaction) recordMissingNamesChange(id core.DirectoryID) error {
	if t.PredatesFormat(5) || t.markEdits.isRecorded[id] {
		return nil
	}
	t.markEdits.isRecorded[id] = true
	return t.recordMarkerChange(id)
}

// DeleteMissingName does nothing if the mark does not exist, or does not have the name.
func (t *Transaction) DeleteMissingName(id MarkID, name string) error {
	record, err := t.EditMark(id)
	if err != nil || record.GetMissingCount() == 0 {
		return err
	}
	rowKey := t.EncodeMissingKey(id, name)
	value, isMissing, err := rowstore.Get(&t.Rows, rowKey, func(_, value []byte) ([]byte, error) { return bytes.Clone(value), nil })
	if !isMissing {
		return err
	}
	t.DeleteKnownRow(rowKey, value...)
	t.countMissingName(record, len(name), -1)
	return t.recordMissingNamesChange(id.Directory)
}

// deleteMissingNames prepares for the deletion of a mark's record.
func (t *Transaction) deleteMissingNames(id MarkID) error {
	record, err := t.EditMark(id)
	delete(t.editedMarks, id)
	if rowKey := t.getFileUploadKey(id, record); rowKey != nil {
		t.DeleteKnownRow(rowKey)
	}
	switch {
	case err != nil || record.GetMissingCount() == 0:
		return err
	case t.IsIndexed(id.Upload):
		if count := int(record.GetMissingCount()); count < core.MinMissingRange {
			t.Budget.ChargeWork(2*count, 0) // now, so that IsBatchFull allows for reading and deleting the rows
		}
		t.markEdits.addCleared(id, record)
		return nil
	case record.GetMissingCount() >= core.MinMissingRange:
		return t.deleteMissingRange(id, record)
	}
	for name, err := range t.ScanMissingNames(id) {
		if err != nil {
			return err
		}
		t.DeleteKnownRow(t.EncodeMissingKey(id, string(name)))
		t.countMissingName(record, len(name), -1)
	}
	return nil
}

// copyMark adds a mark, with its reasons, to those of destination.
func (t *Transaction) copyMark(id MarkID, destination core.DirectoryID) error {
	original, err := t.EditMark(id)
	names, _, namesErr := core.Collect(t.ScanMissingNames(id), -1)
	if err := cmp.Or(err, namesErr); err != nil {
		return err
	}
	empty := proto.CloneOf(original)
	empty.MissingCount = 0
	if err := t.SetMark(destination, id.Upload, empty); err != nil {
		return err
	}
	copied, err := t.EditMark(MarkID{id.Upload, destination})
	if err != nil {
		return err
	}
	copied.IsClosed = copied.GetIsClosed() && original.GetIsClosed()
	return t.AddMissingNames(MarkID{id.Upload, destination}, names)
}

// SettleMarks ends a command. It clears each edited mark that has no reason left, and then looks at its parent's. It writes the others.
func (t *Transaction) SettleMarks() error {
	for _, id := range slices.Sorted(maps.Keys(t.markEdits.cleared)) {
		if err := t.deleteClearedNames(id); err != nil {
			return err
		}
	}
	if len(t.editedMarks) == 0 {
		return nil
	} else if err := t.PropagateChanges(); err != nil {
		return err
	}
	// The summaries stay as they are now, so a chain of n directories takes n steps and not n².
	clearedBelow := map[MarkID]int64{}
	queue := slices.SortedFunc(maps.Keys(t.editedMarks), func(a, b MarkID) int {
		return cmp.Or(cmp.Compare(a.Upload, b.Upload), cmp.Compare(b.Directory, a.Directory))
	})
	for index := 0; index < len(queue); index++ {
		id := queue[index]
		record, err := t.EditMark(id)
		directory, directoryErr := t.GetDirectory(id.Directory)
		markCount, countErr := t.CountMarks(id.Directory, id.Upload)
		if err := cmp.Or(err, directoryErr, countErr); err != nil {
			return err
		}
		if !record.GetIsClosed() || record.GetMissingCount() > 0 || markCount > 1+clearedBelow[id] {
			continue
		}
		top, path, err := t.GetDirectoryPath(id.Directory)
		if err := cmp.Or(err, t.ClearMark(id.Directory, id.Upload)); err != nil {
			return err
		}
		if top == core.RootDirectory {
			t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: path})
		}
		if parent := (MarkID{id.Upload, directory.Parent}); id.Directory > core.LastReservedDirectory {
			clearedBelow[parent] += markCount
			queue = append(queue, parent)
		}
	}
	for _, id := range queue {
		if record, isKept := t.editedMarks[id]; isKept {
			t.SetMessage(EncodeMarkKey(id.Upload, id.Directory), record)
			delete(t.editedMarks, id)
		}
	}
	return nil
}

const (
	// MaxSelectionLength bounds the digest of a selection, which each mark stores.
	MaxSelectionLength = 32
	// UndeclaredRest is the declared name that stands for the names of later requests. Before the name of a
	// file, it stands for the other entries of the source that has this file.
	UndeclaredRest = "./"
	// UnlistedPrefix begins the names that stand for the unread entries of one local directory.
	UnlistedPrefix = "./.unlisted-"
	// MaxOtherUploadIDs bounds the size of a mark.
	MaxOtherUploadIDs = 1 << 12
)

// GetOpenName returns the missing name that stands for the rest of a file.
func GetOpenName(fileName string) string { return UndeclaredRest + fileName + "/" }
