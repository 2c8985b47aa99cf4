package localsource

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// openRootOn returns the file at path as if its filesystem had the statfs type magic.
func openRootOn(t *testing.T, path string, magic uint32) *Entry {
	root := openRoot(t, path)
	root.source.tree.filesystems.Store(root.version.Device, classifyFilesystem(magic))
	return root
}

func replaceHideFile(t *testing.T, replacement func(directory *os.Root, name, hiddenName string) error) {
	original := hideFile
	t.Cleanup(func() { hideFile = original })
	hideFile = replacement
}

func TestFingerprintOfAFileReadBesideAWriterMatchesNoStatus(t *testing.T) {
	for _, isRecent := range []bool{true, false} {
		path := t.TempDir() + "/restart"
		createFiles(t, path)
		readEntry := func() *Entry {
			entry := openRootOn(t, path, lustreMagic) // it trusts any ctime
			entry.isRecent = isRecent
			_, err := entry.ReadAt(make([]byte, 1), 0)
			require.NoError(t, err)
			return entry
		}
		writer, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		duringWrite := readEntry()
		require.NoError(t, writer.Close())
		afterWrite := readEntry()

		require.False(t, duringWrite.HasReliableTimes())
		require.True(t, afterWrite.HasReliableTimes())
		require.False(t, fingerprint.IsSame(duringWrite.Fingerprint(), afterWrite.Fingerprint()))
		identity, _ := fingerprint.GetIdentity(duringWrite.Fingerprint())
		require.Equal(t, afterWrite.GetIdentity(), identity)
	}
}

func TestMappingWithoutADescriptorCountsAsAWriter(t *testing.T) {
	path := t.TempDir() + "/field\n 1.dat"
	createFiles(t, path)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.ErrorIs(t, openRootOn(t, path, unix.NFS_SUPER_MAGIC).remove(acceptContent), ErrHasWriter)
	require.False(t, openRootOn(t, path, unix.OVERLAYFS_SUPER_MAGIC).HasReliableTimes())
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, openRootOn(t, path, unix.NFS_SUPER_MAGIC).remove(acceptContent))
}

func TestWritersAreDetectableOnlyOnKnownLocalFilesystems(t *testing.T) {
	path := t.TempDir() + "/log"
	createFiles(t, path)
	for magic, expected := range map[uint32]bool{
		unix.EXT4_SUPER_MAGIC: true, unix.TMPFS_MAGIC: true, unix.OVERLAYFS_SUPER_MAGIC: false,
		lustreMagic: false, unix.NFS_SUPER_MAGIC: false, unix.FUSE_SUPER_MAGIC: false, unix.OCFS2_SUPER_MAGIC: false,
	} {
		require.Equal(t, expected, openRootOn(t, path, magic).CanDetectWriters(), "type %#x", magic)
	}
	withoutLease := openRoot(t, path)
	withoutLease.source.tree.filesystems.Store(withoutLease.version.Device, filesystem{refusesLeases: true})
	require.False(t, withoutLease.CanDetectWriters())
}

func TestRemoveTestsTheLockOfAFileThatCannotBeHidden(t *testing.T) {
	replaceHideFile(t, func(*os.Root, string, string) error { return syscall.ENOSPC })
	path := t.TempDir() + "/plot.h5"
	createFiles(t, path)
	locker, err := os.Open(path) // like a writer on another host, it shows only by its lock
	require.NoError(t, err)
	defer locker.Close()
	require.NoError(t, unix.Flock(int(locker.Fd()), unix.LOCK_EX))
	require.ErrorIs(t, openRoot(t, path).remove(acceptContent), ErrHasWriter)
	require.FileExists(t, path)
}

func TestRemoveFollowsARenameOfItsDirectory(t *testing.T) {
	for _, expected := range []map[string]string{{}, {"state": "written while hidden"}} {
		t.Chdir(t.TempDir())
		createFiles(t, "chk1.temp/state")
		replaceHideFile(t, func(directory *os.Root, name, hiddenName string) error {
			require.NoError(t, directory.Rename(name, hiddenName))
			if content, isWritten := expected[name]; isWritten {
				require.NoError(t, directory.WriteFile(hiddenName, []byte(content), 0o644))
			}
			return os.Rename("chk1.temp", "chk1")
		})
		if err := openRoot(t, "chk1.temp/state").remove(acceptContent); len(expected) > 0 {
			require.ErrorIs(t, err, ErrChanged)
		} else {
			require.NoError(t, err)
		}
		requireContents(t, "chk1", expected)
		require.Empty(t, directorySlots)
	}
}

func TestOverlapIsFoundThroughLinksAndNesting(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/chk1/state", "run/chk10/state")
	require.NoError(t, os.Symlink("chk1", "run/best"))
	for paths, expected := range map[[2]string]bool{
		{"run/chk1", "run/chk10"}: false, {"run/best", "run/chk1"}: true, {"run", "run/chk1"}: true, {"run/best/state", "run/chk1"}: true,
	} {
		tree, err := OpenTree(paths[:], nil, nil)
		require.NoError(t, err)
		require.Equal(t, expected, tree.HasOverlappingSources(), paths)
	}
}
