package localsource

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

func TestLabelOfADownloadIsSkippedAndRemovedWithItsDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "chk")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, fingerprint.OutputLabelName, "7 8"), 0o755))
	tree, err := OpenTree([]string{directory}, nil, nil)
	require.NoError(t, err)
	var entries []*Entry
	for entry, err := range tree.Entries() {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	require.Len(t, entries, 1)
	require.NoError(t, Remove(entries, func(int, io.ReaderAt) error { return nil }))
	require.NoDirExists(t, directory)
}
