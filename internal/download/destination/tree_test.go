package destination

import (
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/download/fetch/fetchtest"
)

var fileAttributes = exnode.Attributes{Type: exnode.TypeFile, Mode: 0o644, ModTime: time.Unix(1e9, 0)}

func openTestTree(t *testing.T, localPath string) *Tree {
	tree, err := OpenTree(localPath)
	require.NoError(t, err)
	return tree
}

func requireContent(t *testing.T, localPath, expected string) {
	t.Helper()
	actual, err := os.ReadFile(localPath)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestNothingIsWrittenOutsideTheTree(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(outside+"/file", []byte("original"), 0o600))
	require.NoError(t, os.Symlink(outside, root+"/directory"))
	require.NoError(t, os.Symlink(outside+"/file", root+"/file"))
	require.NoError(t, os.Symlink(outside+"/file", root+"/"+entry{name: "resumed"}.getPartialEntry().name))

	tree := openTestTree(t, root)
	require.NoError(t, tree.WriteFile("directory/file", []byte("new"), fileAttributes))
	require.NoError(t, tree.WriteFile("file", []byte("new"), fileAttributes))
	require.Error(t, tree.NewPartial("resumed").Write(0, []byte("new")))
	require.Error(t, tree.WriteFile("../file", []byte("new"), fileAttributes))
	require.Error(t, tree.WriteFile(outside+"/file", []byte("new"), fileAttributes))
	require.NoError(t, tree.Finish())
	requireContent(t, outside+"/file", "original")
	requireContent(t, root+"/directory/file", "new")
}

func TestEntriesOfAnotherTypeAreNotDeleted(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(root+"/directory", 0o700))
	require.NoError(t, os.WriteFile(root+"/file", []byte("original"), 0o600))
	tree := openTestTree(t, root)
	require.Error(t, tree.WriteFile("directory", nil, fileAttributes))
	require.Error(t, tree.MakeSymlink("directory", exnode.Attributes{LinkTarget: "x"}))
	require.ErrorContains(t, tree.MakeDirectory("file"), "not a directory")
	require.NoError(t, tree.Finish())
	requireContent(t, root+"/file", "original")
}

func TestTwoDownloadsCannotShareAPartialFile(t *testing.T) {
	root := t.TempDir()
	tree := openTestTree(t, root)
	first := tree.NewPartial("a")
	require.NoError(t, first.Write(0, []byte("first")))
	require.ErrorIs(t, tree.NewPartial("a").Write(0, []byte("other")), ErrBusy)
	require.ErrorIs(t, tree.NewPartial("a").Resume(), ErrBusy)
	require.NoError(t, first.Publish(5, fileAttributes))
	first.Close()
	require.NoError(t, tree.Finish())
	requireContent(t, root+"/a", "first")
}

func TestReadOnlyDirectoryAcceptsARerunAndAnExistingRootKeepsItsMode(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Chmod(root, 0o710))
	t.Cleanup(func() { require.NoError(t, os.Chmod(root+"/sub", 0o700)) })
	for _, content := range []string{"first", "second"} {
		tree := openTestTree(t, root)
		for _, name := range []string{RootName, "sub"} {
			require.NoError(t, tree.DeclareDirectory(name, exnode.Attributes{Mode: 0o500, ModTime: time.Unix(1, 0)}))
		}
		require.NoError(t, tree.WriteFile("sub/a", []byte(content), fileAttributes))
		require.NoError(t, tree.Finish())
		requireContent(t, root+"/sub/a", content)
	}
	for localPath, expected := range map[string]fs.FileMode{root: 0o710, root + "/sub": 0o500} {
		info, err := os.Stat(localPath)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm())
	}
}

func TestConcurrentUnalignedWritesAreExactWithMapping(t *testing.T) {
	const partSize, partCount = 100_003, 64
	root, expected := t.TempDir(), fetchtest.GenerateData(1, partSize*partCount)
	tree := openTestTree(t, root)
	partial := tree.NewPartial("a")
	defer partial.Close()
	require.NoError(t, partial.Write(0, nil))
	partial.mappedWrites = semaphore.NewWeighted(maxMappedWrites) // as on tmpfs
	partial.writerCount.Store(minBacklogForMapping)
	var writers errgroup.Group
	for index := range int64(partCount) {
		writers.Go(func() error { return partial.Write(index*partSize, expected[index*partSize:][:partSize]) })
	}
	require.NoError(t, writers.Wait())
	require.NoError(t, partial.Publish(partSize*partCount, fileAttributes))
	require.NoError(t, tree.Finish())
	requireContent(t, root+"/a", string(expected))
}

func TestAnotherFileUnderThePartialNameIsNeverPublished(t *testing.T) {
	root, partialName := t.TempDir(), entry{name: "a"}.getPartialEntry().name
	tree := openTestTree(t, root)
	partial := tree.NewPartial("a")
	defer partial.Close()
	require.NoError(t, partial.Write(0, []byte("right")))
	require.ErrorContains(t, tree.WriteFile(partialName, []byte("wrong"), fileAttributes), "reserved")

	require.NoError(t, os.Remove(root+"/"+partialName))
	require.NoError(t, os.WriteFile(root+"/"+partialName, []byte("wrong"), 0o600))
	require.Error(t, partial.Publish(5, fileAttributes))
	require.NoError(t, tree.Finish())
	require.NoFileExists(t, root+"/a")
}
