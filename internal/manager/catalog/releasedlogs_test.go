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

// The release of each format wrote its fixture while it ran its tests. Each log is named by the SHA-256 of the
// rows at its end, and NAME.snapshot, if present, is the state at its start. The rows must
// be identical, because managers that are upgraded at different points of a log compare their digests.
func TestCommandsOfEarlierFormatsHaveTheirReleasedEffect(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"format3", "format4", "format5"} {
		t.Run(format, func(t *testing.T) { replayReleasedLogs(t, "testdata/"+format+"-logs.zip") })
	}
}

func replayReleasedLogs(t *testing.T, archivePath string) {
	archive, err := zip.OpenReader(archivePath)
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
