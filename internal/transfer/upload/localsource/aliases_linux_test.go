package localsource

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMappingUnderAnotherPathCountsAsAWriter(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "job/field", "other/field")
	require.NoError(t, os.Link("job/field", "link"))
	file, err := os.OpenFile("job/field", os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.ErrorIs(t, openRootOn(t, "link", unix.NFS_SUPER_MAGIC).Remove(acceptContent), ErrHasWriter)
	require.NoError(t, openRootOn(t, "other/field", unix.NFS_SUPER_MAGIC).Remove(acceptContent))
	require.NoError(t, unix.Munmap(mapping))
}

// A symbolic link that appears after OpenTree stands in for a bind mount, which needs root.
func TestOverlapIsFoundByInode(t *testing.T) {
	for _, test := range []struct {
		target, argument string
		expected         bool
	}{{"run", "mount", true}, {"run/plt1", "mount", true}, {"run/plt1", "mount/state", true}, {"other", "mount", false}, {"other", "mount/state", false}} {
		t.Chdir(t.TempDir())
		createFiles(t, "run/plt1/state", "mount/state")
		tree, err := OpenTree([]string{"run", test.argument}, nil, nil)
		require.NoError(t, err)
		require.NoError(t, os.Rename("mount", "other"))
		require.NoError(t, os.Symlink(test.target, "mount"))
		tree.DetectRepeatedDirectories()
		require.Equal(t, test.expected, tree.HasOverlappingSources(), test)
	}
}

func TestOverlapInAnExcludedDirectoryIsIgnored(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/cache/state", "mount/state")
	tree, err := OpenTree([]string{"run", "mount"}, nil, []string{"cache"})
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll("mount"))
	require.NoError(t, os.Symlink("run/cache", "mount"))
	tree.DetectRepeatedDirectories()
	require.False(t, tree.HasOverlappingSources())
}

func TestContendedRemovalHoldsNoDescriptorDuringItsWait(t *testing.T) {
	originalSlots, originalWait := directorySlots, waitForOpens
	defer func() { directorySlots, waitForOpens = originalSlots, originalWait }()
	for newPath, expected := range map[string]map[string]string{"run/a": {}, "run/b": {}, "outside": {hiddenPrefix + "state": "run/a/state"}} {
		t.Chdir(t.TempDir())
		createFiles(t, "run/a/state")
		directorySlots = make(chan struct{}, 2)
		tree := openRoot(t, "run").source.tree
		tree.indexDirectories(time.Now())
		_, _, err := tree.directories.acquireDirectory("run")
		require.NoError(t, err)
		waitForOpens = func() {
			require.Len(t, directorySlots, 1)
			require.NoError(t, unix.Rename("run/a", newPath))
			require.NoError(t, os.MkdirAll("run/a", 0o755))
		}
		entry, err := tree.Lookup("a/state")
		require.NoError(t, err)
		if err := entry.Remove(acceptContent); len(expected) > 0 {
			require.ErrorContains(t, err, hiddenPrefix+"state")
		} else {
			require.NoError(t, err)
		}
		requireContents(t, newPath, expected)
		require.Len(t, directorySlots, 1)
	}
}
