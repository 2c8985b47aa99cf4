package localsource

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapForWriting returns a shared mapping of the file at path, whose descriptor is closed.
func mapForWriting(t *testing.T, path string) []byte {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	return mapping
}

func TestFileInMemoryIsProvenUnchangedOnlyWithoutAWriter(t *testing.T) {
	const beforeRead, afterRead, afterProof = 0, 1, 2
	for name, test := range map[string]struct {
		mappedAt, unmappedAt int
		magic                uint32
		isProven             bool
	}{
		"writer before":     {beforeRead, beforeRead, unix.TMPFS_MAGIC, true},
		"writer at start":   {beforeRead, afterRead, unix.TMPFS_MAGIC, false},
		"writer in between": {afterRead, afterRead, unix.TMPFS_MAGIC, false},
		"writer at end":     {afterRead, afterProof, unix.TMPFS_MAGIC, false},
		"other hosts":       {beforeRead, beforeRead, unix.FUSE_SUPER_MAGIC, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
			var mapping []byte
			runWriter := func(step int) {
				if step == test.mappedAt {
					mapping = mapForWriting(t, path)
				}
				if step == test.unmappedAt {
					require.NoError(t, unix.Munmap(mapping))
				}
			}
			runWriter(beforeRead)
			reader := openRootOn(t, path, test.magic).NewWatchingReader()
			defer reader.Close()
			_, err := reader.ReadAt(make([]byte, 1), 0)
			require.NoError(t, err)
			runWriter(afterRead)
			require.Equal(t, test.isProven, reader.IsProvenUnchanged())
			runWriter(afterProof)
		})
	}
}

func TestReaderOpensItsFileOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run", "file")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	reader, buffer := openRoot(t, path).NewReader(), make([]byte, 3)
	_, err := reader.ReadAt(buffer, 0)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Dir(path), filepath.Dir(path)+"-moved")) // another open would fail
	_, err = reader.ReadAt(buffer, 3)
	require.NoError(t, err)
	require.Equal(t, "ten", string(buffer))

	reader.Close()
	require.Empty(t, keptFileSlots)
	_, err = reader.ReadAt(buffer, 3)
	require.ErrorIs(t, err, ErrChanged)
}
