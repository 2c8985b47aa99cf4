package catalog_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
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
	<-before.Superseded()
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

func FuzzRestore(f *testing.F) {
	f.Add(newSnapshotWithFile(f, "/file"))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		fixture := catalogtest.New(t)
		if fixture.Store.Restore(bytes.NewReader(snapshot)) != nil {
			require.Zero(t, fixture.Store.AppliedIndex())
		}
	})
}
