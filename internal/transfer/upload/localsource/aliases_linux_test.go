package localsource

import (
	"os"
	"testing"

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
	require.ErrorIs(t, openRootOn(t, "link", unix.NFS_SUPER_MAGIC).remove(acceptContent), ErrHasWriter)
	require.NoError(t, openRootOn(t, "other/field", unix.NFS_SUPER_MAGIC).remove(acceptContent))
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
		tree.PrepareRemovals()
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
	tree.PrepareRemovals()
	require.False(t, tree.HasOverlappingSources())
}

func TestRemovalFollowsARenameOfItsDirectory(t *testing.T) {
	originalWait := waitForOpens
	defer func() { waitForOpens = originalWait }()
	t.Chdir(t.TempDir())
	createFiles(t, "run/a/state")
	waitForOpens = func() { require.NoError(t, os.Rename("run/a", "outside")) }
	entry, err := openRoot(t, "run").source.tree.Lookup("a/state")
	require.NoError(t, err)
	require.NoError(t, entry.remove(acceptContent))
	requireContents(t, "outside", map[string]string{})
	require.Empty(t, directorySlots)
}
