package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ScanContents iterates over the saved and pending contents whose ID is above after.
func (r *reader) ScanContents(after exnode.ContentID) Scan[Content] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableContent)).StartAfter(newKey(tableContent).withContent(after)), decodeContent)
}

// ListHiddenEntries returns all that is in the trash or awaits deletion, each below a path of its own.
func (r *reader) ListHiddenEntries() (entries []Entry, err error) {
	for _, id := range []DirectoryID{trashDirectory, purgedDirectory} {
		found, _, err := Collect(r.NewAccess(nil).ScanTree(newRootEntry(id), ""), math.MaxInt)
		entries = append(entries, found...)
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// CheckDirectories recomputes every directory's record from its descendants, and looks for rows that none of them reaches.
func (r *reader) CheckDirectories() error {
	rowCounts := map[byte]int{}
	for _, id := range []DirectoryID{rootDirectory, trashDirectory, purgedDirectory} {
		if _, err := r.checkDirectory(newRootEntry(id), rowCounts); err != nil {
			return err
		}
	}
	for _, table := range []byte{tableEntry, tableDirectory, tableMark, tableMarkCount, tableRuleCount, tableMarkedName, tableFormat4Missing, tableTrash, tableTrashPath, tableFormat1Entry, tableFormat1LastMove} {
		keys := rowstore.WithPrefix(newKey(table))
		if table == tableDirectory {
			keys = keys.StartAfter(encodeDirectoryKey(lastReservedDirectory))
		}
		if rows, _, err := Collect(rowstore.ScanRange(&r.rows, keys, rowstore.DecodeKeySuffix), math.MaxInt); err != nil || len(rows) != rowCounts[table] {
			return cmp.Or(err, fmt.Errorf("table %c has %d rows, expected %d", table, len(rows), rowCounts[table]))
		}
	}
	return nil
}

func (r *reader) checkDirectory(entry Entry, rowCounts map[byte]int) (*Directory, error) {
	directory, err := r.getDirectory(entry.Directory)
	if err != nil {
		return nil, err
	}
	for _, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodeMarkCountPrefix(entry.Directory)), rowstore.DecodeKeySuffix) {
		if err != nil {
			return nil, err
		}
		rowCounts[tableMarkCount]++
	}
	directory = new(*directory)
	rulePins, countErr := r.listRuleCounts(entry.Directory)
	if directory.summary, err = r.readWholeSummary(entry.Directory, directory); cmp.Or(err, countErr) != nil {
		return nil, cmp.Or(err, countErr)
	}
	directory.summary.rulePins = rulePins
	rowCounts[tableRuleCount] += len(rulePins)
	var expected summary
	for _, upload := range directory.directMarks {
		expected.addMarks(upload, 1)
		rowCounts[tableMark]++
		if err := r.countNameRows(markID{upload, entry.Directory}, rowCounts); err != nil {
			return nil, err
		}
	}
	for child, err := range r.scanChildren(entry, "") {
		if err != nil {
			return nil, err
		}
		rowCounts[tableEntry]++
		if entry.Directory == trashDirectory {
			rowCounts[tableTrash]++
			rowCounts[tableTrashPath]++
		}
		r.addExpectedEntry(&expected, child)
		below := &Directory{parent: entry.Directory, name: child.name}
		if child.IsDirectory() {
			rowCounts[tableDirectory]++
			below, err = r.checkDirectory(child, rowCounts)
		} else if child.IsFile() {
			var content Content
			content, err = r.RequireContent(child.Content)
			below.summary.addContent(content.charged, 1)
			below.parent, below.name = content.directory, content.name
		}
		if err != nil {
			return nil, err
		}
		expected.add(below.summary, 1)
		if below.parent != entry.Directory || below.name != child.name || below.version > directory.version || 1+len(child.name)+below.maxPathLength > directory.maxPathLength {
			return nil, fmt.Errorf("%q has %+v, and its parent %+v", child.Path, below, directory)
		}
	}
	if isSame := proto.Equal(expected.encode(), directory.summary.encode()) && maps.Equal(expected.rulePins, rulePins); !isSame {
		return nil, fmt.Errorf("%q has summary %v, expected %v", entry.Path, directory.summary.encode(), expected.encode())
	}
	return directory, r.checkGuards(entry, directory)
}

func (r *reader) addExpectedEntry(expected *summary, entry Entry) {
	if expected.addEntry(entry, 1); r.isCountedForGroup(entry) {
		expected.groups.add(groupShare{entry.Group, entry.Owner}, entry.Size)
	}
}

func (r *reader) countNameRows(id markID, rowCounts map[byte]int) error {
	mark, err := r.getFirstMark(id.upload, encodeMarkKey(id.upload, id.directory))
	if r.isIndexed(id.upload) {
		rowCounts[tableMarkedName] += int(mark.record.GetMissingCount()) + min(len(mark.record.GetFileName()), 1)
	} else {
		rowCounts[tableFormat4Missing] += int(mark.record.GetMissingCount())
	}
	return err
}

func (r *reader) checkGuards(entry Entry, directory *Directory) error {
	isGuardKnown := entry.Directory > lastReservedDirectory && (directory.guard != "" || entry.Directory <= r.lastGuarded)
	if isGuardKnown && directory.guard != encodeGuard(entry) {
		return fmt.Errorf("%q has guard %q, expected %q", entry.Path, directory.guard, encodeGuard(entry))
	} else if entry.Directory == trashDirectory || entry.Directory == purgedDirectory {
		return nil
	}
	var expected guardedTotals
	var expectedSum uint64
	for child, err := range r.scanChildren(entry, "") {
		if err != nil {
			return err
		} else if !child.IsDirectory() {
			continue
		}
		below, err := r.getDirectory(child.Directory)
		if err != nil {
			return err
		}
		below.visitGuardedTotals(child.Directory, func(guards string, totals Totals) { expected.add(guards, totals, 1) })
		expectedSum += below.protectionHash + below.protectionSum
		isHashKnown := below.protectionHash != 0 || !r.predatesFormat(5) && child.Directory <= r.lastGuarded
		if isHashKnown && below.protectionHash != hashProtection(child.getProtection()) {
			return fmt.Errorf("%q has the hash of another protection than %v", child.Path, child.getProtection())
		}
	}
	if directory.protectionSum != expectedSum {
		return fmt.Errorf("%q has protection sum %x, expected %x", entry.Path, directory.protectionSum, expectedSum)
	}
	guarded, err := r.readGuardedTotals(entry.Directory, directory)
	if err == nil && !maps.Equal(expected, guarded) {
		return fmt.Errorf("%q has guarded totals %v, expected %v", entry.Path, guarded, expected)
	}
	return err
}

// CountGuardRows counts the rows of all directories that have too many guards.
func (v *View) CountGuardRows() (rowCount int, err error) {
	err = v.rows.VisitRows(rowstore.WithPrefix(newKey(tableGuarded)), func(_, _ []byte) bool {
		rowCount++
		return true
	})
	return rowCount, err
}

// CountRowReads counts the rows that read makes the view read.
func (v *View) CountRowReads(read func()) (rowCount int) {
	v.rows.OnRead = func(int) { rowCount++ }
	defer func() { v.rows.OnRead = nil }()
	read()
	return rowCount
}

// GetCatalogUsage returns the part of a user's usage that is for records, not for data.
func (r *reader) GetCatalogUsage(user string) int64 {
	stored, _ := r.getAccount(user)
	return stored.getUsage() - stored.dataBytes
}

// SetMigrationBatchSize applies until the test ends. The test must not be parallel.
func SetMigrationBatchSize(t testing.TB, size int) {
	previous := migrationBatchSize
	migrationBatchSize = size
	t.Cleanup(func() { migrationBatchSize = previous })
}

// WriteRows creates a database with the rows of a snapshot, whatever their format.
func WriteRows(config StoreConfig, snapshot []byte) error {
	db, err := pebble.Open(config.Directory, newPebbleOptions(config))
	if err != nil {
		return err
	}
	err = rowstore.ReadSnapshot(bytes.NewReader(snapshot), func(rowKey, value []byte) error { return db.Set(rowKey, value, pebble.NoSync) })
	return cmp.Or(err, db.Flush(), db.Close())
}

// WriteFormat1Files creates a catalog of format 1 with files in directories of 100. It has no extents, which a migration does not read.
func WriteFormat1Files(config StoreConfig, fileCount int) error {
	store, err := OpenStore(config)
	if err != nil {
		return err
	}
	for first := 0; first < fileCount && err == nil; first += 100 {
		t := store.beginTransaction(1, nil)
		directory := fmt.Sprintf("/output%07d/", first/100)
		t.format = 1
		t.setMessage(newKey(tableFormat1Entry).withString(directory), &pb.EntryRecord{Owner: "alice", Attributes: newDirectoryAttributes(format1ParentMode)})
		for index := first; index < first+100; index++ {
			id, path := exnode.ContentID(index+1), fmt.Sprintf("%sCell_D_%05d", directory, index-first)
			attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: 0o644, SourceFingerprint: make([]byte, 17)}
			t.setMessage(newKey(tableFormat1Entry).withString(path), &pb.EntryRecord{Owner: "alice", Attributes: attributes, ContentId: uint64(id), Size: 1})
			t.setMessage(newKey(tableContent).withContent(id), &pb.ContentRecord{Path: []byte(path), Owner: "alice", Size: 1, Policy: &pb.Policy{MinReplicas: 3, TargetReplicas: 3}})
		}
		err = store.commitTransaction(t)
		t.close()
	}
	return cmp.Or(err, store.Close())
}

// SetMaxTombstones lasts until the end of a test, which must not be parallel.
func SetMaxTombstones(t *testing.T, count uint64) {
	previous := maxTombstones
	maxTombstones = count
	t.Cleanup(func() { maxTombstones = previous })
}

// SetMaxReservationEntries lasts until the end of a test, which must not be parallel.
func SetMaxReservationEntries(t *testing.T, count int) { setLimit(t, &maxReservationEntries, count) }

// SetMaxCheckedParts lasts until the end of a test, which must not be parallel.
func SetMaxCheckedParts(t *testing.T, count int) { setLimit(t, &maxCheckedParts, count) }

func setLimit[T any](t *testing.T, limit *T, value T) {
	previous := *limit
	*limit = value
	t.Cleanup(func() { *limit = previous })
}

// GetCatalogBytes returns what a user's records cost before the allowance.
func (r *reader) GetCatalogBytes(user string) int64 {
	stored, _ := r.getAccount(user)
	return stored.catalogBytes
}

// CountExpiringRows counts those rows.
func (r *reader) CountExpiringRows() (int, error) {
	rows, _, err := Collect(rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableExpiring)), rowstore.DecodeKeySuffix), -1)
	return len(rows), err
}
