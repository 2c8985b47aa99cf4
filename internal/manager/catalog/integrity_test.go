package catalog_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// readStoredCatalog returns the snapshot of a stored catalog, or the error with which it refuses requests and commands.
func readStoredCatalog(t *testing.T, config catalog.StoreConfig) ([]byte, error) {
	config.OnCorruption = func(error) {}
	store, err := catalog.OpenStore(config)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	view, readErr := catalog.New(store, nil).OpenStaleView(t.Context())
	_, applyErr := store.Apply(nil)
	require.Equal(t, readErr == nil, applyErr == nil)
	if readErr != nil {
		return nil, readErr
	}
	view.Close()
	return encodeSnapshot(t, store), nil
}

func openRestoredStore(t *testing.T, config catalog.StoreConfig, snapshot []byte) *catalog.Store {
	store, err := catalog.OpenStore(config)
	require.NoError(t, err)
	require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
	return store
}

func TestEveryLostChangedOrAddedRowIsFound(t *testing.T) {
	snapshot := newSnapshotWithFile(t, "/directory/file")
	requireFound := func(rowKey, value []byte) {
		config := catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()}
		store := openRestoredStore(t, config, snapshot)
		require.NoError(t, store.OverwriteRow(rowKey, value))
		require.ErrorIs(t, store.VerifyRows(t.Context(), 1), failstop.ErrDamaged, "key %q", rowKey)
		copied, err := store.Snapshot()
		require.NoError(t, err)
		_, err = copied.WriteTo(&bytes.Buffer{})
		require.ErrorIs(t, err, failstop.ErrDamaged, "key %q", rowKey)
		require.NoError(t, cmp.Or(copied.Close(), store.Close()))
		_, err = readStoredCatalog(t, config)
		require.ErrorIs(t, err, failstop.ErrDamaged, "key %q", rowKey)
	}
	require.NoError(t, rowstore.ReadSnapshot(bytes.NewReader(snapshot), func(rowKey, value []byte) error {
		if catalog.IsDigested(rowKey) {
			requireFound(rowKey, nil)
			requireFound(rowKey, append(bytes.Clone(value), 0))
			requireFound(append(bytes.Clone(rowKey), 0), append([]byte{}, value...))
		}
		return nil
	}))
}

func TestCatalogWithADamagedFileIsRefusedOrWhole(t *testing.T) {
	flipBit := func(getOffset func(length int) int) func(string) error {
		return func(path string) error {
			content, err := os.ReadFile(path)
			if len(content) > 0 {
				content[getOffset(len(content))] ^= 1
			}
			return cmp.Or(err, os.WriteFile(path, content, 0o600))
		}
	}
	// The original has rows in a table, and a later state record in its write-ahead log.
	original := catalog.StoreConfig{Directory: t.TempDir()}
	empty, err := readStoredCatalog(t, original)
	require.NoError(t, err)
	restored := newSnapshotWithFile(t, "/directory/file")
	store := openRestoredStore(t, original, restored)
	_, err = store.Apply([]consensus.Entry{{Index: store.AppliedIndex() + 1}})
	wholeStates := [][]byte{empty, restored, encodeSnapshot(t, store)}
	require.NoError(t, cmp.Or(err, store.Close()))

	paths, err := filepath.Glob(filepath.Join(original.Directory, "*"))
	require.NoError(t, err)
	refusalCount := 0
	for _, path := range paths {
		for name, damageFile := range map[string]func(string) error{
			"removed":            os.Remove,
			"emptied":            func(path string) error { return os.Truncate(path, 0) },
			"middle bit flipped": flipBit(func(length int) int { return length / 2 }),
			"last bit flipped":   flipBit(func(length int) int { return length - 1 }),
		} {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original.Directory)))
			require.NoError(t, damageFile(filepath.Join(directory, filepath.Base(path))))
			state, err := readStoredCatalog(t, catalog.StoreConfig{Directory: directory})
			if failstop.IsDamage(err) {
				refusalCount++
				continue
			}
			require.NoError(t, err, "%s %s", path, name)
			require.Contains(t, wholeStates, state, "%s %s", path, name)
		}
	}
	require.Positive(t, refusalCount)
}

func TestDamagedLastCopyRenewsAndCanBeSalvaged(t *testing.T) {
	config := catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()}
	store := openRestoredStore(t, config, newSnapshotWithFile(t, "/file"))
	require.NoError(t, cmp.Or(store.OverwriteRow([]byte("Vrevoked"), []byte{}), store.Close()))

	config.ReadOnly = true
	store, err := catalog.OpenStore(config)
	require.NoError(t, err)
	view := store.OpenView()
	rows := collectAll(t, view.ScanDepotIndex(1, catalog.IndexRow{}))
	require.NotEmpty(t, rows)
	require.ErrorIs(t, view.CheckDepotIndex(1, int64(len(rows))), failstop.ErrDamaged)
	view.Close()
	require.NoError(t, store.Close())

	config.ReadOnly, config.IgnoreDigest = false, true
	_, err = readStoredCatalog(t, config)
	require.NoError(t, err)
}

func TestCheckpointsDifferOnlyIfRowsDo(t *testing.T) {
	getCheckpoint := func(snapshot []byte) uint64 {
		fixture := catalogtest.New(t)
		require.NoError(t, fixture.Store.Restore(bytes.NewReader(snapshot)))
		fixture.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AdvanceTime{AdvanceTime: &pb.AdvanceTimeCommand{Time: int64(time.Second)}}})
		require.Len(t, fixture.Store.ListCheckpoints(), 1)
		digest := fixture.Store.ListCheckpoints()[0].GetDigest()
		require.NoError(t, fixture.Store.Restore(bytes.NewReader(snapshot)))
		require.Empty(t, fixture.Store.ListCheckpoints(), "a restored copy must not be compared by the digest of the replaced one")
		return digest
	}
	snapshot := newSnapshotWithFile(t, "/file")
	expected := getCheckpoint(snapshot)
	require.Equal(t, expected, getCheckpoint(snapshot))
	require.NotEqual(t, expected, getCheckpoint(newSnapshotWithFile(t, "/other")))
}

// BenchmarkVerifyRows times the check at a manager's start, on a catalog of large files.
func BenchmarkVerifyRows(b *testing.B) {
	fixture := catalogtest.Open(b, catalog.StoreConfig{Directory: b.TempDir()})
	fixture.AddSites(4)
	s := session{Fixture: fixture, t: b}.switchUser("alice")
	for index := range 10 {
		path := fmt.Sprint("/file-", index)
		for extents := range slices.Chunk(catalogtest.NewFile(path, 100_000).GetExtents(), benchmarkBatchSize) {
			s.saveFile(newRegistration(path, extents...))
		}
	}
	for b.Loop() {
		require.NoError(b, s.Store.VerifyRows(b.Context(), 4))
	}
	b.ReportMetric(float64(int64(b.N)*s.GetView().Counters().Allocations)/b.Elapsed().Seconds(), "allocations/s")
}

func TestRowsOfAnEarlierReleaseAreRefusedUntilTheirDigestIsConfirmed(t *testing.T) {
	config := catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem(), RequireConfirmedDigest: true}
	fixture := catalogtest.Open(t, config)
	reloadRows := func() { require.NoError(t, fixture.Store.Restore(bytes.NewReader(encodeSnapshot(t, fixture.Store)))) }
	advanceTime := func(seconds time.Duration) *pb.CatalogCheckpoint {
		fixture.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AdvanceTime{AdvanceTime: &pb.AdvanceTimeCommand{Time: int64(seconds * time.Second)}}})
		return fixture.Store.ListCheckpoints()[0]
	}
	requireRefusal := func() {
		_, err := fixture.OpenView(t.Context())
		require.ErrorContains(t, err, "has not yet matched")
		_, err = fixture.Propose(t.Context(), &pb.Command{Operation: &pb.Command_Configure{Configure: catalog.DefaultSettings.Encode()}})
		require.ErrorContains(t, err, "has not yet matched")
	}
	removeDigest(t, fixture.Store)
	requireRefusal()

	replacedCheckpoint := advanceTime(1) // which stores a digest
	reloadRows()
	fixture.Store.ConfirmDigest(replacedCheckpoint)
	requireRefusal()

	fixture.Store.ConfirmDigest(advanceTime(2))
	fixture.AddSites(1)
	reloadRows()
	require.Len(t, fixture.GetView().Depots().List(), 1)
}

// removeDigest makes an empty store look like one that an earlier release wrote.
func removeDigest(t *testing.T, store *catalog.Store) {
	state, err := proto.Marshal(&pb.StateRecord{FormatVersion: 2, CommandFormat: 2, Revision: 1, Settings: catalog.DefaultSettings.Encode()})
	require.NoError(t, cmp.Or(err, store.OverwriteRow([]byte("m"), state)))
	require.NoError(t, store.Restore(bytes.NewReader(encodeSnapshot(t, store))))
}

func TestClockStandsStillUntilTheDigestIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := catalogtest.Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem(), RequireConfirmedDigest: true})
		removeDigest(t, fixture.Store)
		go fixture.RunClock(t.Context())
		measureCatalogTime := func() time.Duration {
			time.Sleep(time.Minute)
			synctest.Wait()
			view := fixture.OpenLocalView()
			defer view.Close()
			return view.Time().Sub(0)
		}
		require.Less(t, measureCatalogTime(), time.Millisecond)
		fixture.Store.ConfirmDigest(fixture.Store.ListCheckpoints()[0])
		require.InDelta(t, time.Minute, measureCatalogTime(), float64(time.Millisecond))
	})
}
