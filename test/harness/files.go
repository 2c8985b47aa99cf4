package harness

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

// WriteRandomFile creates a file and its parent directories, with content seeded by its base name, and returns the content.
func WriteRandomFile(t testing.TB, path string, size int) []byte {
	t.Helper()
	data := sampledata.GenerateBytes(filepath.Base(path), size)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, data, 0o644))
	return data
}

// RequireFileContent fails the test unless the file holds exactly expected.
func RequireFileContent(t testing.TB, path string, expected []byte) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "%s differs: it has %d bytes, expected %d", path, len(actual), len(expected))
}
