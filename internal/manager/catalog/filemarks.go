package catalog

import (
	"cmp"

	"google.golang.org/protobuf/proto"
)

// This file makes the missing name that marks a half-written file follow that file.

// getOpenName returns the missing name that stands for the rest of a file.
func getOpenName(fileName string) string { return undeclaredRest + fileName + "/" }

// takeOpenName deletes the open name of an entry, and returns the marks that had it.
func (t *transaction) takeOpenName(entry Entry) (ids []markID, _ error) {
	if t.predatesFormat(4) || !entry.IsFile() {
		return nil, nil
	}
	marks, err := t.ListFileMarks(entry)
	for _, mark := range marks {
		id := markID{mark.Upload, entry.parent}
		ids, err = append(ids, id), cmp.Or(err, t.deleteMissingName(id, getOpenName(entry.name)))
	}
	return ids, err
}

// moveOpenName follows the move of source to destinationPath. replaced is the entry that was there, or nil.
func (t *transaction) moveOpenName(source Entry, destinationPath string, replaced *Entry) error {
	if replaced != nil {
		if _, err := t.takeOpenName(*replaced); err != nil {
			return err
		}
	}
	ids, err := t.takeOpenName(source)
	if err != nil || len(ids) == 0 {
		return err
	}
	moved, err := t.access.RequireEntry(destinationPath)
	if err != nil {
		return err
	}
	for _, id := range ids {
		original, err := t.editMark(id)
		if err != nil {
			return err
		}
		closed := proto.CloneOf(original)
		closed.MissingCount, closed.IsClosed, closed.IsShared, closed.IsFromMove = 0, true, false, true
		names := [][]byte{[]byte(getOpenName(moved.name))}
		if err := cmp.Or(t.setMark(moved.parent, id.upload, closed), t.addMissingNames(markID{id.upload, moved.parent}, names)); err != nil {
			return err
		}
	}
	return nil
}
