package catalog

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Every command rewrites the records of the directories above its changes. So the guarded totals of a directory that has
// too many are rows, of which a command writes only those that change.

func encodeGuardRowPrefix(id DirectoryID) key { return newKey(tableGuarded).withUint64(uint64(id)) }

func (r *reader) scanGuardRows(id DirectoryID) Scan[*pb.GuardedTotals] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeGuardRowPrefix(id)), rowstore.DecodeMessage[pb.GuardedTotals])
}

// readGuardedTotals returns the guarded totals of the directory with id, from its record or its rows. The caller must not modify them.
func (r *reader) readGuardedTotals(id DirectoryID, directory *Directory) (guardedTotals, error) {
	if !directory.hasTooManyGuards {
		return directory.guarded, nil
	}
	rows, _, err := Collect(r.scanGuardRows(id), -1)
	return decodeGuardedTotals(rows), err
}

// addToGuardRows adds change to the rows of the directory with id, and deletes those that become zero.
func (t *transaction) addToGuardRows(id DirectoryID, change guardedTotals) (hasDeletedRow bool, _ error) {
	for _, guards := range slices.Sorted(maps.Keys(change)) {
		rowKey := encodeGuardRowPrefix(id).withString(guards)
		row, _, err := rowstore.Get(&t.rows, rowKey, rowstore.DecodeMessage[pb.GuardedTotals])
		if err != nil {
			return false, err
		}
		sum := decodeGuardedTotals([]*pb.GuardedTotals{row})
		if sum.add(guards, change[guards], 1); len(sum) > 0 {
			t.setMessage(rowKey, sum.encode()[0])
		} else {
			t.deleteRow(rowKey)
			hasDeletedRow = true
		}
	}
	return hasDeletedRow, nil
}

// inlineGuardRows moves the rows of the directory with id back into its record, if they take at most maxBytes there.
func (t *transaction) inlineGuardRows(id DirectoryID, directory *Directory, maxBytes int) error {
	var rows []*pb.GuardedTotals
	for row, err := range t.scanGuardRows(id) {
		if maxBytes -= len(row.GetGuards()) + encodedTotalsBytes; err != nil || maxBytes < 0 {
			return err
		}
		rows = append(rows, row)
	}
	for _, row := range rows {
		t.deleteRow(encodeGuardRowPrefix(id).withString(row.GetGuards()))
	}
	directory.guarded, directory.hasTooManyGuards = decodeGuardedTotals(rows), false
	return nil
}
