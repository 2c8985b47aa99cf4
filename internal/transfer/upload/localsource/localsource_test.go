package localsource

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadDetectsEveryKindOfChange(t *testing.T) {
	changes := map[string]func(path string) error{
		"append":    func(path string) error { return os.WriteFile(path, []byte("original and more"), 0o644) },
		"truncate":  func(path string) error { return os.Truncate(path, 2) },
		"overwrite": func(path string) error { return os.WriteFile(path, []byte("ORIGINAL"), 0o644) },
		"remove":    os.Remove,
		"replace by a FIFO": func(path string) error {
			require.NoError(t, os.Remove(path))
			return syscall.Mkfifo(path, 0o644)
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(path, []byte("original"), 0o644))
			tree, err := OpenTree(path)
			require.NoError(t, err)
			buffer := make([]byte, 4)
			_, err = tree.Root.ReadAt(buffer, 4)
			require.NoError(t, err)
			require.Equal(t, "inal", string(buffer))

			require.NoError(t, change(path))
			if os.Chtimes(path, time.Time{}, tree.Root.ModTime()) == nil {
				changed, err := os.Stat(path)
				require.NoError(t, err)
				require.NotEqual(t, tree.Root.Fingerprint(), newEntry(path, "", changed).Fingerprint())
			}
			_, err = tree.Root.ReadAt(buffer, 0)
			require.ErrorIs(t, err, ErrChanged)
			require.ErrorIs(t, tree.Root.CheckUnchanged(), ErrChanged)
		})
	}
}

func TestReadDelayCoversTheTimestampResolution(t *testing.T) {
	now := time.Unix(1_000_000, 500)
	require.Equal(t, fineTimestampResolution, computeReadDelay(now, now))
	require.Equal(t, fineTimestampResolution, computeReadDelay(now.Add(time.Hour), now))
	require.Equal(t, coarseTimestampResolution, computeReadDelay(now.Truncate(time.Second), now))
	require.Zero(t, computeReadDelay(now.Add(-time.Hour), now))
}

func TestEntriesFollowOnlyTheRootLink(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(directory+"/tree/a/empty", 0o755))
	require.NoError(t, os.WriteFile(directory+"/tree/a/file", nil, 0o644))
	require.NoError(t, os.Symlink("..", directory+"/tree/a/loop"))
	require.NoError(t, os.Symlink("tree", directory+"/link"))
	tree, err := OpenTree(directory + "/link")
	require.NoError(t, err)
	for range 2 { // the second walk is cached
		types := map[string]fs.FileMode{}
		for entry, err := range tree.Entries() {
			require.NoError(t, err)
			types[entry.RelativePath] = entry.Mode().Type()
		}
		require.Equal(t, map[string]fs.FileMode{"": fs.ModeDir, "a": fs.ModeDir, "a/empty": fs.ModeDir, "a/file": 0, "a/loop": fs.ModeSymlink}, types)
	}
}

func TestFileLongerThanItsStatedSizeIsRejected(t *testing.T) {
	tree, err := OpenTree("/proc/version")
	if err != nil {
		t.Skip("this system has no /proc")
	}
	require.Error(t, tree.Root.CheckUnchanged())
}

func TestFileShorterThanItsStatedSizeIsRejected(t *testing.T) {
	tree, err := OpenTree("/sys/devices/system/cpu/online")
	if err != nil || tree.Root.Size() < 4096 {
		t.Skip("this system has no sysfs")
	}
	_, err = tree.Root.ReadAt(make([]byte, tree.Root.Size()), 0)
	require.ErrorContains(t, err, "/sys/devices/system/cpu/online has fewer than its stated")
}
