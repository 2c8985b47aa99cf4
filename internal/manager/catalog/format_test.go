package catalog_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

// The archive has a database and its snapshot, written by the first release. Do not regenerate it.
func TestFormat1Opens(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format1.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	opened := catalogtest.Open(t, catalog.StoreConfig{Directory: filepath.Join(directory, "catalog")})

	snapshot, err := archive.Open("snapshot")
	require.NoError(t, err)
	defer snapshot.Close()
	restored := catalogtest.New(t)
	require.NoError(t, restored.Store.Restore(snapshot))

	for _, view := range []*catalog.View{opened.GetView(), restored.GetView()} {
		checkInvariants(t, view)
		require.Equal(t, catalog.Counters{Files: 1, Bytes: 200, Extents: 4, Allocations: 12}, view.Counters())
		require.Len(t, listQueuedFrees(t, view), 3)
		require.Len(t, collectAll(t, view.ScanExpired()), 1)
	}
}

// An earlier release checks only the first line before it replaces its own catalog.
func TestSnapshotVersionRisesWithTheFormat(t *testing.T) {
	header, _, _ := bytes.Cut(encodeSnapshot(t, catalogtest.New(t).Store), []byte("\n"))
	require.Equal(t, fmt.Sprint("depotfs catalog snapshot ", catalog.FormatVersion), string(header))
}
