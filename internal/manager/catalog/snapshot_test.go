package catalog_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/failstop"
)

func newSnapshotWithFile(t testing.TB, path string) []byte {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile(path, 2))
	return encodeSnapshot(t, s.Store)
}

func TestRestoreReplacesTheStateButNotOpenViews(t *testing.T) {
	snapshot := newSnapshotWithFile(t, "/restored")
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/old", 5))
	before := s.GetView()

	require.NoError(t, s.Store.Restore(bytes.NewReader(snapshot)))
	require.Equal(t, snapshot, encodeSnapshot(t, s.Store))
	_, known := s.GetView().ListChanges(1)
	require.False(t, known)
	<-before.Outdated()
	require.Equal(t, "/old", listEntries(t, before)[0].Path)
	checkInvariants(t, before)
}

// A partly loaded catalog would stop renewing the replicas that it lacks.
func TestDamagedSnapshotChangesNothing(t *testing.T) {
	snapshot := newSnapshotWithFile(t, "/restored")
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/old", 1))
	for index := range snapshot {
		require.Error(t, s.Store.Restore(bytes.NewReader(snapshot[:index])), "truncated at %d", index)
		damaged := bytes.Clone(snapshot)
		damaged[index] ^= 0x40
		require.Error(t, s.Store.Restore(bytes.NewReader(damaged)), "damaged at %d", index)
	}
	require.Equal(t, []string{"/old"}, s.listSortKeys())
}

// writeParts returns the paths of the parts of a snapshot of store, and the result of their verification.
func writeParts(t *testing.T, store *catalog.Store) (paths []string, _ error) {
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	directory := t.TempDir()
	for index := range snapshot.CountParts() {
		var part bytes.Buffer
		require.NoError(t, snapshot.WritePart(index, io.Discard), "a failed transfer is repeated")
		require.NoError(t, snapshot.WritePart(index, &part))
		paths = append(paths, filepath.Join(directory, fmt.Sprint(index)))
		require.NoError(t, os.WriteFile(paths[index], part.Bytes(), 0o600))
	}
	return paths, snapshot.VerifyParts()
}

// openSplitCatalog returns a catalog on disk that has one file, and whose snapshots have several parts.
func openSplitCatalog(t *testing.T, path string, extentCount int) session {
	catalog.SetMinPartBytes(t, 1)
	fixture := catalogtest.Open(t, catalog.StoreConfig{Directory: t.TempDir()})
	fixture.AddSites(3)
	s := session{Fixture: fixture, t: t}.switchUser("alice")
	s.mustSaveFile(catalogtest.NewFile(path, extentCount))
	require.NoError(t, s.Store.FlushTables("Nei"))
	return s
}

func TestInstalledPartsReplaceTheStateButNotOpenViews(t *testing.T) {
	source, s := openSplitCatalog(t, "/installed", 2), openSplitCatalog(t, "/old", 5)
	paths, err := writeParts(t, source.Store)
	require.NoError(t, err)
	require.Greater(t, len(paths), 2)
	before := s.GetView()

	require.NoError(t, s.Store.Install(paths))
	require.Equal(t, encodeSnapshot(t, source.Store), encodeSnapshot(t, s.Store))
	checkInvariants(t, s.GetView())
	require.Equal(t, "/old", listEntries(t, before)[0].Path)
	checkInvariants(t, before)
}

func TestDamagedPartChangesNothing(t *testing.T) {
	source, s := openSplitCatalog(t, "/installed", 2), openSplitCatalog(t, "/old", 1)
	paths, err := writeParts(t, source.Store)
	require.NoError(t, err)
	for _, path := range paths {
		part, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, damaged := range [][]byte{nil, part[:len(part)-1], append([]byte{part[0] ^ 1}, part[1:]...)} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			require.Error(t, s.Store.Install(paths))
		}
		require.NoError(t, os.WriteFile(path, part, 0o600))
	}
	require.Equal(t, []string{"/old"}, s.listSortKeys())
}

func TestPartsOfADamagedCopyFailTheirVerification(t *testing.T) {
	s := openSplitCatalog(t, "/file", 1)
	require.NoError(t, s.Store.OverwriteRow([]byte("iextra"), []byte{}))
	_, err := writeParts(t, s.Store)
	require.ErrorIs(t, err, failstop.ErrDamaged)
	require.ErrorIs(t, s.Store.VerifyRows(t.Context(), 4), failstop.ErrDamaged)
}

func FuzzRestore(f *testing.F) {
	f.Add(newSnapshotWithFile(f, "/file"))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		fixture := catalogtest.New(t)
		if fixture.Store.Restore(bytes.NewReader(snapshot)) != nil {
			require.Zero(t, fixture.Store.AppliedIndex())
		}
	})
}
