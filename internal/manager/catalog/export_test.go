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
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/catalog/trees"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ScanContents iterates over the saved and pending contents whose ID is above after.
func (r *reader) ScanContents(after exnode.ContentID) core.Scan[replication.Content] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableContent)).StartAfter(core.NewKey(core.TableContent).WithContent(after)), replication.DecodeContent)
}

// ListHiddenEntries returns all that is in the trash or awaits deletion, each below a path of its own.
func (r *reader) ListHiddenEntries() (entries []namespace.Entry, err error) {
	for _, id := range []core.DirectoryID{core.TrashDirectory, core.PurgedDirectory} {
		found, _, err := core.Collect(r.NewAccess(nil).ScanTree(namespace.NewRootEntry(id), ""), math.MaxInt)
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
	for _, id := range []core.DirectoryID{core.RootDirectory, core.TrashDirectory, core.PurgedDirectory} {
		if _, err := r.checkDirectory(namespace.NewRootEntry(id), rowCounts); err != nil {
			return err
		}
	}
	for _, table := range []byte{core.TableEntry, core.TableDirectory, core.TableMark, core.TableMarkCount, core.TableRuleCount, core.TableMarkedName, core.TableFormat4Missing, core.TableTrash, core.TableTrashPath, core.TableFormat1Entry, core.TableFormat1LastMove} {
		keys := rowstore.WithPrefix(core.NewKey(table))
		if table == core.TableDirectory {
			keys = keys.StartAfter(accounting.EncodeDirectoryKey(core.LastReservedDirectory))
		}
		if rows, _, err := core.Collect(rowstore.ScanRange(&r.Rows, keys, rowstore.DecodeKeySuffix), math.MaxInt); err != nil || len(rows) != rowCounts[table] {
			return cmp.Or(err, fmt.Errorf("table %c has %d rows, expected %d", table, len(rows), rowCounts[table]))
		}
	}
	return nil
}

func (r *reader) checkDirectory(entry namespace.Entry, rowCounts map[byte]int) (*accounting.Directory, error) {
	directory, err := r.GetDirectory(entry.Directory)
	if err != nil {
		return nil, err
	}
	for _, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(accounting.EncodeMarkCountPrefix(entry.Directory)), rowstore.DecodeKeySuffix) {
		if err != nil {
			return nil, err
		}
		rowCounts[core.TableMarkCount]++
	}
	directory = new(*directory)
	rulePins, countErr := r.ListRuleCounts(entry.Directory)
	if directory.Summary, err = r.ReadWholeSummary(entry.Directory, directory); cmp.Or(err, countErr) != nil {
		return nil, cmp.Or(err, countErr)
	}
	directory.Summary.RulePins = rulePins
	rowCounts[core.TableRuleCount] += len(rulePins)
	var expected accounting.Summary
	for _, upload := range directory.DirectMarks {
		expected.AddMarks(upload, 1)
		rowCounts[core.TableMark]++
		if err := r.countNameRows(pending.MarkID{Upload: upload, Directory: entry.Directory}, rowCounts); err != nil {
			return nil, err
		}
	}
	for child, err := range r.ScanChildren(entry, "") {
		if err != nil {
			return nil, err
		}
		rowCounts[core.TableEntry]++
		if entry.Directory == core.TrashDirectory {
			rowCounts[core.TableTrash]++
			rowCounts[core.TableTrashPath]++
		}
		r.addExpectedEntry(&expected, child)
		below := &accounting.Directory{Parent: entry.Directory, Name: child.Name}
		if child.IsDirectory() {
			rowCounts[core.TableDirectory]++
			below, err = r.checkDirectory(child, rowCounts)
		} else if child.IsFile() {
			var content replication.Content
			content, err = r.RequireContent(child.Content)
			below.Summary.AddContent(content.Charged, 1)
			below.Parent, below.Name = content.Directory, content.Name
		}
		if err != nil {
			return nil, err
		}
		expected.Add(below.Summary, 1)
		if below.Parent != entry.Directory || below.Name != child.Name || below.Version > directory.Version || 1+len(child.Name)+below.MaxPathLength > directory.MaxPathLength {
			return nil, fmt.Errorf("%q has %+v, and its parent %+v", child.Path, below, directory)
		}
	}
	if isSame := proto.Equal(expected.Encode(), directory.Summary.Encode()) && maps.Equal(expected.RulePins, rulePins); !isSame {
		return nil, fmt.Errorf("%q has summary %v, expected %v", entry.Path, directory.Summary.Encode(), expected.Encode())
	}
	return directory, r.checkGuards(entry, directory)
}

func (r *reader) addExpectedEntry(expected *accounting.Summary, entry namespace.Entry) {
	if namespace.AddEntry(expected, entry, 1); r.IsCountedForGroup(entry) {
		expected.Groups.Add(accounting.GroupShare{Group: entry.Group, Owner: entry.Owner}, entry.Size)
	}
}

func (r *reader) countNameRows(id pending.MarkID, rowCounts map[byte]int) error {
	mark, err := r.GetFirstMark(id.Upload, pending.EncodeMarkKey(id.Upload, id.Directory))
	if r.IsIndexed(id.Upload) {
		rowCounts[core.TableMarkedName] += int(mark.Record.GetMissingCount()) + min(len(mark.Record.GetFileName()), 1)
	} else {
		rowCounts[core.TableFormat4Missing] += int(mark.Record.GetMissingCount())
	}
	return err
}

func (r *reader) checkGuards(entry namespace.Entry, directory *accounting.Directory) error {
	isGuardKnown := entry.Directory > core.LastReservedDirectory && (directory.Guard != "" || entry.Directory <= r.LastGuarded)
	if isGuardKnown && directory.Guard != namespace.EncodeGuard(entry) {
		return fmt.Errorf("%q has guard %q, expected %q", entry.Path, directory.Guard, namespace.EncodeGuard(entry))
	} else if entry.Directory == core.TrashDirectory || entry.Directory == core.PurgedDirectory {
		return nil
	}
	var expected accounting.GuardedTotals
	var expectedSum uint64
	for child, err := range r.ScanChildren(entry, "") {
		if err != nil {
			return err
		} else if !child.IsDirectory() {
			continue
		}
		below, err := r.GetDirectory(child.Directory)
		if err != nil {
			return err
		}
		below.VisitGuardedTotals(child.Directory, func(guards string, totals accounting.Totals) { expected.Add(guards, totals, 1) })
		expectedSum += below.ProtectionHash + below.ProtectionSum
		isHashKnown := below.ProtectionHash != 0 || !r.PredatesFormat(5) && child.Directory <= r.LastGuarded
		if isHashKnown && below.ProtectionHash != namespace.HashProtection(child.GetProtection()) {
			return fmt.Errorf("%q has the hash of another protection than %v", child.Path, child.GetProtection())
		}
	}
	if directory.ProtectionSum != expectedSum {
		return fmt.Errorf("%q has protection sum %x, expected %x", entry.Path, directory.ProtectionSum, expectedSum)
	}
	guarded, err := r.ReadGuardedTotals(entry.Directory, directory)
	if err == nil && !maps.Equal(expected, guarded) {
		return fmt.Errorf("%q has guarded totals %v, expected %v", entry.Path, guarded, expected)
	}
	return err
}

// CountGuardRows counts the rows of all directories that have too many guards.
func (v *View) CountGuardRows() (rowCount int, err error) {
	err = v.Rows.VisitRows(rowstore.WithPrefix(core.NewKey(core.TableGuarded)), func(_, _ []byte) bool {
		rowCount++
		return true
	})
	return rowCount, err
}

// CountRowReads counts the rows that read makes the view read.
func (v *View) CountRowReads(read func()) (rowCount int) {
	v.Rows.OnRead = func(int) { rowCount++ }
	defer func() { v.Rows.OnRead = nil }()
	read()
	return rowCount
}

// GetCatalogUsage returns the part of a user's usage that is for records, not for data.
func (r *reader) GetCatalogUsage(user string) int64 {
	stored, _ := r.GetAccount(user)
	return stored.GetUsage() - stored.DataBytes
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
		t.Format = 1
		t.SetMessage(core.NewKey(core.TableFormat1Entry).WithString(directory), &pb.EntryRecord{Owner: "alice", Attributes: namespace.NewDirectoryAttributes(privacy.Format1ParentMode)})
		for index := first; index < first+100; index++ {
			id, path := exnode.ContentID(index+1), fmt.Sprintf("%sCell_D_%05d", directory, index-first)
			attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: 0o644, SourceFingerprint: make([]byte, 17)}
			t.SetMessage(core.NewKey(core.TableFormat1Entry).WithString(path), &pb.EntryRecord{Owner: "alice", Attributes: attributes, ContentId: uint64(id), Size: 1})
			t.SetMessage(core.NewKey(core.TableContent).WithContent(id), &pb.ContentRecord{Path: []byte(path), Owner: "alice", Size: 1, Policy: &pb.Policy{MinReplicas: 3, TargetReplicas: 3}})
		}
		err = store.commitTransaction(t)
		t.Close()
	}
	return cmp.Or(err, store.Close())
}

// SetMaxTombstones lasts until the end of a test, which must not be parallel.
func SetMaxTombstones(t *testing.T, count uint64) {
	previous := core.MaxTombstones
	core.MaxTombstones = count
	t.Cleanup(func() { core.MaxTombstones = previous })
}

// SetMaxReservationEntries lasts until the end of a test, which must not be parallel.
func SetMaxReservationEntries(t *testing.T, count int) {
	setLimit(t, &privacy.MaxReservationEntries, count)
}

// SetMaxCheckedParts lasts until the end of a test, which must not be parallel.
func SetMaxCheckedParts(t *testing.T, count int) { setLimit(t, &trees.MaxCheckedParts, count) }

func setLimit[T any](t *testing.T, limit *T, value T) {
	previous := *limit
	*limit = value
	t.Cleanup(func() { *limit = previous })
}

// GetCatalogBytes returns what a user's records cost before the allowance.
func (r *reader) GetCatalogBytes(user string) int64 {
	stored, _ := r.GetAccount(user)
	return stored.CatalogBytes
}

// CountExpiringRows counts those rows.
func (r *reader) CountExpiringRows() (int, error) {
	rows, _, err := core.Collect(rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableExpiring)), rowstore.DecodeKeySuffix), -1)
	return len(rows), err
}
