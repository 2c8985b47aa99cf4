package accounting

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A user's totals of a tree omit the entries of the directories that the user may not list. To avoid a walk, a directory's
// record sums its descendants by the guards between it and them.
//
// A guard is "OWNER:GROUP:CLASS", where CLASS says who besides the owner may list: nobody if it is empty, only the
// members of GROUP if it is "g", and only the others if it is "o". The guard "#ID" stands for those below a
// directory that has too many for its record. They are in rows of their own.

const (
	// A record's guarded totals may take minGuardedBytes, and guardedBytesPerUser more for each user in its summary.
	minGuardedBytes, guardedBytesPerUser = 1024, 256
	// encodedTotalsBytes is the estimated size of a [pb.GuardedTotals] without its guards.
	encodedTotalsBytes = 16
	// GuardBackfillBatchSize is the number of directories that one tick visits.
	GuardBackfillBatchSize = 2048
)

// GuardedTotals is keyed by sorted guards that are separated by spaces. It has no empty key and no zero value.
type GuardedTotals map[string]Totals

// Add adds totals if sign is 1, or subtracts them if sign is -1.
func (g *GuardedTotals) Add(guards string, totals Totals, sign int64) {
	if guards != "" {
		setNonzero(g, guards, (*g)[guards].Add(totals, sign))
	}
}

func (g GuardedTotals) encode() (messages []*pb.GuardedTotals) {
	for _, guards := range slices.Sorted(maps.Keys(g)) {
		totals := g[guards]
		messages = append(messages, &pb.GuardedTotals{Guards: guards, Files: totals.Files, Symlinks: totals.Symlinks, Directories: totals.Directories, Bytes: totals.Bytes})
	}
	return messages
}

func decodeGuardedTotals(messages []*pb.GuardedTotals) (decoded GuardedTotals) {
	for _, message := range messages {
		decoded.Add(message.GetGuards(), Totals{message.GetFiles(), message.GetSymlinks(), message.GetDirectories(), message.GetBytes()}, 1)
	}
	return decoded
}

// joinGuards adds guard to a key of GuardedTotals. A guard that admits only its owner replaces that owner's other guards.
func joinGuards(guards, guard string) string {
	if guard == "" || guards == "" || guards == guard {
		return cmp.Or(guards, guard)
	}
	owner, rest, _ := strings.Cut(guard, ":")
	joined := strings.Fields(guards)
	if slices.Contains(joined, guard) || slices.Contains(joined, owner+"::") {
		return guards
	} else if rest == ":" {
		joined = slices.DeleteFunc(joined, func(other string) bool { return strings.HasPrefix(other, owner+":") })
	}
	joined = append(joined, guard)
	slices.Sort(joined)
	return strings.Join(joined, " ")
}

// VisitGuardedTotals yields the descendants of the directory with id, by the guards between its parent and them.
func (d *Directory) VisitGuardedTotals(id core.DirectoryID, visit func(guards string, totals Totals)) {
	if d.HasTooManyGuards {
		visit(joinGuards(fmt.Sprintf("#%016x", uint64(id)), d.Guard), d.Summary.SumTotals())
		return
	}
	var guardedSum Totals
	for guards, totals := range d.Guarded {
		visit(joinGuards(guards, d.Guard), totals)
		guardedSum = guardedSum.Add(totals, 1)
	}
	if d.Guard != "" {
		visit(d.Guard, d.Summary.SumTotals().Add(guardedSum, -1))
	}
}

// CountGuardedTotals adds a directory's descendants to the guarded totals of its parent if sign is 1, and subtracts
// them if it is -1. Every change of the directory's parent, guard or totals lies between two such calls.
func (t *Transaction) CountGuardedTotals(id core.DirectoryID, directory *Directory, sign int64) {
	if id > core.LastReservedDirectory && directory.Parent != core.TrashDirectory && directory.Parent != core.PurgedDirectory {
		directory.VisitGuardedTotals(id, func(guards string, totals Totals) {
			t.GetTreeChange(directory.Parent).guarded.Add(guards, totals, sign)
		})
	}
}

// applyGuardedChange is called after the summary has been updated.
func (t *Transaction) applyGuardedChange(id core.DirectoryID, directory *Directory, change GuardedTotals) error {
	if len(change) == 0 {
		return nil
	}
	maxBytes := minGuardedBytes + guardedBytesPerUser*len(directory.Summary.Users)
	if directory.HasTooManyGuards {
		if hasDeletedRow, err := t.addToGuardRows(id, change); err != nil || !hasDeletedRow {
			return err
		}
		return t.inlineGuardRows(id, directory, maxBytes/2)
	}
	for guards, totals := range change {
		directory.Guarded.Add(guards, totals, 1)
	}
	byteCount := 0
	for guards := range directory.Guarded {
		byteCount += len(guards) + encodedTotalsBytes
	}
	if byteCount <= maxBytes {
		return nil
	}
	_, err := t.addToGuardRows(id, directory.Guarded)
	directory.Guarded, directory.HasTooManyGuards = nil, true
	return err
}

// Every command rewrites the records of the directories above its changes. So the guarded totals of a directory that has
// too many are rows, of which a command writes only those that change.

func encodeGuardRowPrefix(id core.DirectoryID) core.Key {
	return core.NewKey(core.TableGuarded).WithUint64(uint64(id))
}

func (r *Reader) scanGuardRows(id core.DirectoryID) core.Scan[*pb.GuardedTotals] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(encodeGuardRowPrefix(id)), rowstore.DecodeMessage[pb.GuardedTotals])
}

// ReadGuardedTotals returns the guarded totals of the directory with id, from its record or its rows. The caller must not modify them.
func (r *Reader) ReadGuardedTotals(id core.DirectoryID, directory *Directory) (GuardedTotals, error) {
	if !directory.HasTooManyGuards {
		return directory.Guarded, nil
	}
	rows, _, err := core.Collect(r.scanGuardRows(id), -1)
	return decodeGuardedTotals(rows), err
}

// addToGuardRows adds change to the rows of the directory with id, and deletes those that become zero.
func (t *Transaction) addToGuardRows(id core.DirectoryID, change GuardedTotals) (hasDeletedRow bool, _ error) {
	for _, guards := range slices.Sorted(maps.Keys(change)) {
		rowKey := encodeGuardRowPrefix(id).WithString(guards)
		row, _, err := rowstore.Get(&t.Rows, rowKey, rowstore.DecodeMessage[pb.GuardedTotals])
		if err != nil {
			return false, err
		}
		sum := decodeGuardedTotals([]*pb.GuardedTotals{row})
		if sum.Add(guards, change[guards], 1); len(sum) > 0 {
			t.SetMessage(rowKey, sum.encode()[0])
		} else {
			t.DeleteRow(rowKey)
			hasDeletedRow = true
		}
	}
	return hasDeletedRow, nil
}

// inlineGuardRows moves the rows of the directory with id back into its record, if they take at most maxBytes there.
func (t *Transaction) inlineGuardRows(id core.DirectoryID, directory *Directory, maxBytes int) error {
	var rows []*pb.GuardedTotals
	for row, err := range t.scanGuardRows(id) {
		if maxBytes -= len(row.GetGuards()) + encodedTotalsBytes; err != nil || maxBytes < 0 {
			return err
		}
		rows = append(rows, row)
	}
	for _, row := range rows {
		t.DeleteRow(encodeGuardRowPrefix(id).WithString(row.GetGuards()))
	}
	directory.Guarded, directory.HasTooManyGuards = decodeGuardedTotals(rows), false
	return nil
}
