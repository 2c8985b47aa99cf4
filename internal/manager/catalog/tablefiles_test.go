package catalog_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/failstop"
)

func TestDamageOfCachedRowsIsFound(t *testing.T) {
	var reported error
	config := catalog.StoreConfig{Directory: t.TempDir(), OnCorruption: func(err error) { reported = err }}
	store := openRestoredStore(t, config, newSnapshotWithFile(t, "/directory/file"))
	defer store.Close()
	require.NoError(t, store.VerifyRows(t.Context(), 1))
	require.NoError(t, store.VerifyTableFiles(t.Context()))

	paths, err := filepath.Glob(filepath.Join(config.Directory, "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[0] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, store.VerifyRows(t.Context(), 1), "the scan reads Pebble's cache")
	require.True(t, failstop.IsDamage(store.VerifyTableFiles(t.Context())))
	require.Error(t, reported)
}
