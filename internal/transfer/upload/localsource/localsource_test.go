package localsource

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

func openRoot(t *testing.T, path string) *Entry {
	t.Helper()
	tree, err := OpenTree([]string{path}, nil, nil)
	require.NoError(t, err)
	root, err := tree.Lookup("")
	require.NoError(t, err)
	return root
}

func listRelativePaths(t *testing.T, tree *Tree) (paths []string) {
	t.Helper()
	for entry, err := range tree.Entries() {
		require.NoError(t, err)
		paths = append(paths, entry.RelativePath)
	}
	return paths
}

func createFiles(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o755))
		require.NoError(t, os.WriteFile(name, []byte(name), 0o644))
	}
}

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
			root := openRoot(t, path)
			if !root.HasReliableTimes() {
				t.Skip("the temporary directory keeps no reliable times")
			}
			buffer := make([]byte, 4)
			_, err := root.ReadAt(buffer, 4)
			require.NoError(t, err)
			require.Equal(t, "inal", string(buffer))

			require.NoError(t, change(path))
			if os.Chtimes(path, time.Time{}, root.ModTime()) == nil {
				changed, err := os.Stat(path)
				require.NoError(t, err)
				require.False(t, fingerprint.IsSame(newEntry(root.source, path, "", changed).Fingerprint(), root.Fingerprint()))
			}
			_, err = root.ReadAt(buffer, 0)
			require.ErrorIs(t, err, ErrChanged)
			require.ErrorIs(t, root.CheckUnchanged(), ErrChanged)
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
	tree, err := OpenTree([]string{directory + "/link"}, nil, nil)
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

func TestFileWithoutItsStatedSizeCountsAsChanged(t *testing.T) {
	for _, path := range []string{"/proc/version", "/sys/devices/system/cpu/online"} {
		if _, err := os.Stat(path); err != nil {
			t.Skipf("this system has no %s", path)
		}
		root := openRoot(t, path)
		_, err := root.ReadAt(make([]byte, root.Size()), 0)
		require.ErrorIs(t, err, ErrChanged, path)
	}
}

func TestFingerprintIgnoresOnlyTheDevice(t *testing.T) {
	saved := &Entry{version: fileVersion{Device: 1 << 40, Inode: 2, ChangeTime: 3, ModificationTime: 4, Size: 5}}
	for current, expected := range map[fileVersion]bool{
		{7, 2, 3, 4, 5}: true, {7, 9, 3, 4, 5}: false, {7, 2, 9, 4, 5}: false, {7, 2, 3, 9, 5}: false, {7, 2, 3, 4, 5 + 1<<20}: false,
	} {
		require.Equal(t, expected, fingerprint.IsSame((&Entry{version: current}).Fingerprint(), saved.Fingerprint()), current)
	}
	require.False(t, fingerprint.IsSame(nil, nil))
	require.True(t, fingerprint.IsSame(saved.Fingerprint(), fingerprint.MarkForRemoval(saved.Fingerprint())))
}

func TestRoundChangeTimeIsTrustedOnlyWhereItIsTheRule(t *testing.T) {
	const round, exact = int64(1_700_000_000 * time.Second), int64(1_700_000_000*time.Second + 123)
	require.True(t, filesystem{hasChangeTime: true}.keepsChangeTime(exact))
	require.False(t, filesystem{hasChangeTime: true}.keepsChangeTime(round))
	require.True(t, filesystem{hasChangeTime: true, hasWholeSeconds: true}.keepsChangeTime(round))
	require.False(t, filesystem{}.keepsChangeTime(exact))
}

func TestPatternsSelectEntriesAndTheDirectoriesAboveThem(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/a/b/x.h5", "run/a/b/x.log", "run/a/logs/y.log", "run/tmp/z.h5")
	tree, err := OpenTree([]string{"run"}, []string{"*.h5"}, []string{"run/tmp/"})
	require.NoError(t, err)
	require.Equal(t, []string{"", "a", "a/b", "a/b/x.h5"}, listRelativePaths(t, tree))
	require.NoError(t, tree.CheckMatches())
	_, err = tree.Lookup("a/b/x.log")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestSeveralSourcesMergeUnlessTwoFilesCollide(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "a/plots/1", "b/plots/2", "c/plots/1", "log")
	tree, err := OpenTree([]string{"a/plots", "b/", "log", "./log"}, nil, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"plots", "plots/1", "", "plots", "plots/2", "log"}, listRelativePaths(t, tree))
	entry, err := tree.Lookup("plots/2")
	require.NoError(t, err)
	require.Equal(t, "b/plots/2", entry.Path)

	for _, paths := range [][]string{{"a/plots/1", "c/plots/1"}, {"a/plots", "c/."}} {
		_, err = OpenTree(paths, nil, nil)
		require.ErrorContains(t, err, "a/plots/1 and c/", paths)
	}
}
