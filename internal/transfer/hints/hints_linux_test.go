package hints

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledFileHasNoHints(t *testing.T) {
	directory := t.TempDir()
	file, _ := Load(directory, "key")
	require.NoError(t, syscall.Mkfifo(file.path, 0o600)) // opening it blocks until there is a writer
	_, hints := Load(directory, "key")
	require.Zero(t, hints)
	require.NoError(t, os.WriteFile(file.path, nil, 0o600))
}
