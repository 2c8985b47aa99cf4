package harness

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// GenerateBytes returns incompressible data that depends only on seed.
func GenerateBytes(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data) // it never fails
	return data
}

// WriteRandomFile creates a file and its parent directories, with content seeded by its base name, and returns the content.
func WriteRandomFile(t testing.TB, path string, size int) []byte {
	t.Helper()
	data := GenerateBytes(filepath.Base(path), size)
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
