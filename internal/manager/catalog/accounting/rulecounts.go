package accounting

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Each directory counts what each rule has pinned in its tree, so a scan finds a rule's pins wherever they have been moved.
// The counts have rows of their own, because every command rewrites the records of the directories above its changes.

func encodeRuleCountPrefix(id core.DirectoryID) core.Key {
	return core.NewKey(core.TableRuleCount).WithUint64(uint64(id))
}

func decodeRuleCount(_, value []byte) (Totals, error) {
	return Totals{Files: core.DecodeInt64(value), Bytes: core.DecodeInt64(value[8:])}, nil
}

// CountRulePins counts the files below a directory that a rule has pinned. In a transaction, it lags until PropagateChanges.
func (r *Reader) CountRulePins(ruleID uint64, id core.DirectoryID) (Totals, error) {
	pinned, _, err := rowstore.Get(&r.Rows, encodeRuleCountPrefix(id).WithUint64(ruleID), decodeRuleCount)
	return pinned, err
}

// ListRuleCounts is CountRulePins for all rules, by ID.
func (r *Reader) ListRuleCounts(id core.DirectoryID) (map[uint64]Totals, error) {
	counts := map[uint64]Totals{}
	if r.PredatesFormat(5) {
		return counts, nil
	}
	keys := rowstore.WithPrefix(encodeRuleCountPrefix(id))
	_, _, err := core.Collect(rowstore.ScanRange(&r.Rows, keys, func(suffix, value []byte) (_ struct{}, err error) {
		counts[uint64(core.DecodeInt64(suffix[core.DirectoryIDSize:]))], err = decodeRuleCount(suffix, value)
		return struct{}{}, err
	}), -1)
	return counts, err
}

func (t *Transaction) addRuleCounts(id core.DirectoryID, changes map[uint64]Totals) error {
	for _, ruleID := range slices.Sorted(maps.Keys(changes)) {
		pinned, err := t.CountRulePins(ruleID, id)
		if err != nil {
			return err
		}
		if rowKey, pinned := encodeRuleCountPrefix(id).WithUint64(ruleID), pinned.Add(changes[ruleID], 1); pinned.Files == 0 {
			t.DeleteRow(rowKey)
		} else {
			t.SetRow(rowKey, core.AppendInt64(core.AppendInt64(nil, pinned.Files), pinned.Bytes))
		}
	}
	return nil
}
