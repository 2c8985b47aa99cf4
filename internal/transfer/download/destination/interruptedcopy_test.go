package destination

import (
	"bytes"
	"cmp"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

// injectingSyncer returns the result of onSync instead of a sync.
type injectingSyncer struct {
	DeferredSyncer
	onSync func() error
}

func (s injectingSyncer) Sync(*os.File) error { return s.onSync() }

// overwriteTestFile copies content over root/file in place.
func overwriteTestFile(t *testing.T, root string, content []byte, onSync func() error) error {
	options := newTestOptions(t, injectingSyncer{onSync: onSync})
	options.OnWarning = func(string) {}
	tree, err := OpenTree(root, options)
	require.NoError(t, err)
	defer tree.root.Close()
	partial := tree.NewPartial("file", "new", 0o600)
	defer partial.Close()
	require.NoError(t, partial.Write(0, content))
	err = tree.withEntry("file", func(final entry) error { return partial.overwriteInPlace(final, fileAttributes) })
	require.NoError(t, partial.Remove())
	return err
}

func TestFailedCopyInPlaceLeavesOneWholeVersion(t *testing.T) {
	for _, oldSize := range []int{-1, 0, 3, 3000} { // -1 means no file
		for _, failures := range [][]bool{{true, false}, {false, true, false}, {true}, {false, true}} { // the last element repeats
			root, expected, syncCount := t.TempDir(), sampledata.GenerateBytes("old", max(0, oldSize)), 0
			if oldSize >= 0 {
				require.NoError(t, os.WriteFile(root+"/file", expected, 0o600))
			}
			require.ErrorIs(t, overwriteTestFile(t, root, sampledata.GenerateBytes("new", 1000), func() error {
				if syncCount++; failures[min(syncCount, len(failures))-1] {
					return syscall.EIO
				}
				return nil
			}), syscall.EIO)
			if oldSize < 0 {
				requireNames(t, root)
				continue
			}
			content, err := os.ReadFile(root + "/file")
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, content), "%d bytes, failures %v", oldSize, failures)
			requireNames(t, root, "file")
		}
	}
}

func TestCopyInPlaceGivesUpItsBackupOnlyIfThatMakesRoom(t *testing.T) {
	for oldSize, fits := range map[int]bool{950: true, 300: false} {
		root, oldContent, newContent := t.TempDir(), sampledata.GenerateBytes("old", oldSize), sampledata.GenerateBytes("new", 1000)
		require.NoError(t, os.WriteFile(root+"/file", oldContent, 0o600))
		syncCount := 0
		err := overwriteTestFile(t, root, newContent, func() error {
			if syncCount++; syncCount == 2 { // the disk has taken 100 bytes
				return cmp.Or(os.Truncate(root+"/file", 100), error(syscall.ENOSPC))
			}
			return nil
		})
		require.Equal(t, fits, err == nil, err)
		content, err := os.ReadFile(root + "/file")
		require.NoError(t, err)
		require.True(t, bytes.Equal(map[bool][]byte{true: newContent, false: oldContent}[fits], content))
		requireNames(t, root, "file")
	}
}

func TestBackupFreesSpaceOnlyOnItsFileSystemAndInItsQuota(t *testing.T) {
	backup := unix.Stat_t{Dev: 1, Uid: 1, Size: 5}
	require.EqualValues(t, 5, countReclaimableBytes(backup, unix.Stat_t{Dev: 1, Uid: 2}, unix.ENOSPC))
	require.EqualValues(t, 5, countReclaimableBytes(backup, unix.Stat_t{Dev: 1, Uid: 1}, unix.EDQUOT))
	require.Zero(t, countReclaimableBytes(backup, unix.Stat_t{Dev: 2, Uid: 1}, unix.ENOSPC))
	require.Zero(t, countReclaimableBytes(backup, unix.Stat_t{Dev: 1, Uid: 2}, unix.EDQUOT))
}
