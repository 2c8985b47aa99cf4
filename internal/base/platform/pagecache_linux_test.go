package platform

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsCachedNeedsEveryPageOfARange(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	const writtenSize = 1 << 20
	_, err = file.Write(make([]byte, writtenSize))
	require.NoError(t, err)
	require.NoError(t, file.Truncate(64*writtenSize))

	require.True(t, IsCached(file, 1, writtenSize-1))
	require.False(t, IsCached(file, 1, 64*writtenSize-1))
}
