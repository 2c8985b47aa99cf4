package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The subdirectories of a former directory are found through its tombstone. Before later directories
// displace that, each protected subdirectory gets a detached tombstone, which is keyed by its own path and owner.

// maxDetachedEntries bounds the rows that are visited for one displaced tombstone. Directories without subdirectories are not read.
const maxDetachedEntries = 1 << 17

// maxDetachedTombstones bounds those that it writes, since they evict other tombstones.
const maxDetachedTombstones = 1 << 8

// detachBudget is what remains of those limits.
type detachBudget struct{ entryCount, tombstoneCount int }

func encodeDetachedTombstonePrefix(path string) key {
	return newKey(tableTombstone).withString("d").withString(path).withString("\x00")
}

func (r *reader) listDetachedTombstones(path string) ([]Entry, error) {
	if r.predatesFormat(4) {
		return nil, nil
	}
	directories, _, err := Collect(rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeDetachedTombstonePrefix(path)), func(suffix, value []byte) (Entry, error) {
		record, err := rowstore.DecodeMessage[pb.TombstoneRecord](suffix, value)
		return decodeFormerDirectory(record), err
	}), -1)
	return directories, err
}

// detachSubdirectories takes a former directory of path. An unprotected subdirectory deletes the tombstone of its predecessor.
func (t *transaction) detachSubdirectories(parent Entry, path string, budget *detachBudget) error {
	if budget.entryCount <= 0 {
		return nil
	}
	names, err := t.listFormerSubdirectoryNames(parent, budget)
	for _, name := range names {
		if err != nil || budget.tombstoneCount == 0 || t.budget.exceedsFraction(2) {
			break
		} else if len(path)+len(name) >= exnode.MaxPathLength { // tombstones of moved directories can form a cycle
			continue
		}
		var child Entry
		if child, err = t.findFormerChild(parent, name); err != nil || !child.IsDirectory() {
			continue
		}
		childPath := joinPath(path, name)
		if rowKey := encodeDetachedTombstonePrefix(childPath).withString(child.Owner); child.hidesMoreThanParent() || child.hasOwnGroup() {
			budget.tombstoneCount--
			tombstone := t.encodeDirectoryTombstone(child, parent.LinkRevision)
			tombstone.QueueOwner = child.Owner
			t.setTombstone(rowKey, tombstone)
		} else {
			_, _, err = t.takeTombstone(rowKey)
		}
		err = cmp.Or(err, t.detachSubdirectories(child, childPath, budget))
	}
	return err
}

// listFormerSubdirectoryNames returns the names for which findFormerChild may find a directory.
func (t *transaction) listFormerSubdirectoryNames(parent Entry, budget *detachBudget) (names []string, _ error) {
	prefixes := []key{encodeChildTombstoneKey(parent.Directory, ""), encodeChangedChildTombstoneKey(parent.Directory, "")}
	directory, exists, err := rowstore.Get(&t.rows, encodeDirectoryKey(parent.Directory), decodeDirectory)
	if exists && directory.summary.sumTotals().Directories > 0 {
		prefixes = append(prefixes, encodeEntryKey(parent.Directory, ""))
	}
	for _, prefix := range prefixes {
		err = cmp.Or(err, t.rows.VisitRows(rowstore.WithPrefix(prefix), func(rowKey, _ []byte) bool {
			name, _, _ := strings.Cut(string(rowKey[len(prefix):]), "\x00")
			if name, isDirectory := strings.CutSuffix(name, "/"); isDirectory || prefix[0] == tableTombstone {
				names = append(names, name)
			}
			budget.entryCount--
			return budget.entryCount > 0 && !t.budget.exceedsFraction(2)
		}))
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
