package catalog

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Each directory counts what each rule has pinned in its tree, so a scan finds a rule's pins wherever they have been moved.
// The counts have rows of their own, because every command rewrites the records of the directories above its changes.

func encodeRuleCountPrefix(id DirectoryID) key { return newKey(tableRuleCount).withUint64(uint64(id)) }

func decodeRuleCount(_, value []byte) (Totals, error) {
	return Totals{Files: decodeInt64(value), Bytes: decodeInt64(value[8:])}, nil
}

// countRulePins counts the files below a directory that a rule has pinned. In a transaction, it lags until propagateChanges.
func (r *reader) countRulePins(ruleID uint64, id DirectoryID) (Totals, error) {
	pinned, _, err := rowstore.Get(&r.rows, encodeRuleCountPrefix(id).withUint64(ruleID), decodeRuleCount)
	return pinned, err
}

// listRuleCounts is countRulePins for all rules, by ID.
func (r *reader) listRuleCounts(id DirectoryID) (map[uint64]Totals, error) {
	counts := map[uint64]Totals{}
	if r.predatesFormat(5) {
		return counts, nil
	}
	keys := rowstore.WithPrefix(encodeRuleCountPrefix(id))
	_, _, err := Collect(rowstore.ScanRange(&r.rows, keys, func(suffix, value []byte) (_ struct{}, err error) {
		counts[uint64(decodeInt64(suffix[directoryIDSize:]))], err = decodeRuleCount(suffix, value)
		return struct{}{}, err
	}), -1)
	return counts, err
}

func (t *transaction) addRuleCounts(id DirectoryID, changes map[uint64]Totals) error {
	for _, ruleID := range slices.Sorted(maps.Keys(changes)) {
		pinned, err := t.countRulePins(ruleID, id)
		if err != nil {
			return err
		}
		if rowKey, pinned := encodeRuleCountPrefix(id).withUint64(ruleID), pinned.add(changes[ruleID], 1); pinned.Files == 0 {
			t.deleteRow(rowKey)
		} else {
			t.setRow(rowKey, appendInt64(appendInt64(nil, pinned.Files), pinned.Bytes))
		}
	}
	return nil
}
