package catalog_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

// The third release wrote the fixture while it ran its tests. Each log is named by the SHA-256 of the
// rows at its end, and NAME.snapshot, if present, is the state at its start. The rows must
// be identical, because managers that are upgraded at different points of a log compare their digests.
func TestFormat3CommandsHaveTheirReleasedEffect(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/format3-logs.zip")
	require.NoError(t, err)
	defer archive.Close()
	names, err := fs.Glob(archive, "*.log")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		t.Run(name[:8], func(t *testing.T) {
			replayed := catalogtest.New(t)
			if start, err := fs.ReadFile(archive, name+".snapshot"); err == nil {
				require.NoError(t, replayed.Store.Restore(bytes.NewReader(start)))
			}
			log, err := fs.ReadFile(archive, name)
			require.NoError(t, err)
			replayRecordedLog(t, replayed, name, log)
			_, rows, _ := bytes.Cut(encodeSnapshot(t, replayed.Store), []byte("\n"))
			require.Equal(t, name, fmt.Sprintf("%x.log", sha256.Sum256(rows)))
		})
	}
}
