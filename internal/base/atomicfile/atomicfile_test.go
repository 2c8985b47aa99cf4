package atomicfile

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteGoesThroughLinksAndKeepsThem(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("real/deep", 0o700))
	links := map[string]string{"shortcut": "real/deep", "first": "shortcut/second", "real/deep/second": "../file", "loop": "loop"}
	for name, target := range links {
		require.NoError(t, os.Symlink(target, name))
	}
	for _, content := range []string{"through a dangling link", "over a file"} {
		require.NoError(t, WritePrivate("first", []byte(content)))
		actual, err := os.ReadFile("real/file")
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	}
	require.ErrorIs(t, WritePrivate("loop", nil), syscall.ELOOP)
	for name, expected := range links {
		target, err := os.Readlink(name)
		require.NoError(t, err)
		require.Equal(t, expected, target)
	}
}
