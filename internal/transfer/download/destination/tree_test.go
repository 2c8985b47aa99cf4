package destination

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

var fileAttributes = exnode.Attributes{Type: exnode.TypeFile, Mode: 0o644, ModTime: time.Unix(1e9, 0)}

func newTestOptions(t *testing.T, syncer Syncer) Options {
	return Options{Syncer: syncer, RootMode: 0o755, OnWarning: func(message string) { t.Error(message) }}
}

func openTestTree(t *testing.T, localPath string) *Tree {
	tree, err := OpenTree(localPath, newTestOptions(t, DiskSyncer{}))
	require.NoError(t, err)
	return tree
}

func writeFile(tree *Tree, name string, content []byte, attributes exnode.Attributes) error {
	partial := tree.NewPartial(name, string(content), 0)
	defer partial.Close()
	if err := partial.Write(0, content); err != nil {
		return err
	}
	return partial.Publish(int64(len(content)), attributes)
}

func newExtent(offset int64, content string) exnode.Extent {
	return exnode.Extent{Offset: offset, Length: int64(len(content)), Digest: exnode.ComputeDigest([]byte(content))}
}

func requireNames(t *testing.T, directory string, expected ...string) {
	t.Helper()
	actual, err := fs.Glob(os.DirFS(directory), "*")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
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
	require.NoError(t, os.Symlink(outside+"/file", root+"/"+formatContentPrefix("resumed", "key")))

	tree := openTestTree(t, root)
	require.NoError(t, writeFile(tree, "directory/file", []byte("new"), fileAttributes))
	require.NoError(t, writeFile(tree, "file", []byte("new"), fileAttributes))
	resumed := tree.NewPartial("resumed", "key", 0)
	defer resumed.Close()
	require.NoError(t, errors.Join(resumed.Resume(), resumed.Write(0, []byte("new"))))
	require.Error(t, writeFile(tree, "../file", []byte("new"), fileAttributes))
	require.Error(t, writeFile(tree, outside+"/file", []byte("new"), fileAttributes))
	require.NoError(t, tree.Finish())
	requireContent(t, outside+"/file", "original")
	requireContent(t, root+"/directory/file", "new")
}

func TestEntriesOfAnotherTypeAreNotDeleted(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(root+"/directory", 0o700))
	require.NoError(t, os.WriteFile(root+"/file", []byte("original"), 0o600))
	tree := openTestTree(t, root)
	require.Error(t, writeFile(tree, "directory", nil, fileAttributes))
	require.Error(t, tree.MakeSymlink("directory", exnode.Attributes{LinkTarget: "x"}))
	require.ErrorContains(t, tree.MakeDirectory("file"), "not a directory")
	require.NoError(t, tree.Finish())
	requireContent(t, root+"/file", "original")
}

func TestConcurrentDownloadsOfOneFileAllSucceed(t *testing.T) {
	root := t.TempDir()
	var partials []*Partial
	for _, content := range []string{"same", "same", "else"} {
		tree := openTestTree(t, root)
		defer func() { require.NoError(t, tree.Finish()) }()
		partial := tree.NewPartial("a", content, 0)
		defer partial.Close()
		require.NoError(t, partial.Resume())
		require.NoError(t, partial.Write(0, []byte(content)))
		partials = append(partials, partial)
	}
	for _, partial := range partials {
		require.NoError(t, partial.Publish(4, fileAttributes))
		requireContent(t, root+"/a", partial.contentKey)
	}
	requireNames(t, root, "a")
}

// startUnlockedPartial writes the start of file "a" as a download of its own would on a file system without locks.
func startUnlockedPartial(t *testing.T, root, content string) *Partial {
	tree := openTestTree(t, root)
	partial := tree.NewPartial("a", "key", 0)
	t.Cleanup(func() {
		partial.Close()
		require.NoError(t, tree.Finish())
	})
	require.NoError(t, errors.Join(partial.Resume(), partial.Write(0, []byte(content))))
	require.NoError(t, unix.Flock(int(partial.file.Fd()), unix.LOCK_UN))
	return partial
}

func TestDelayedRenamePublishesNoOtherDownloadsFileWithoutLocks(t *testing.T) {
	root := t.TempDir()
	delayed := startUnlockedPartial(t, root, "whole")
	delayed.BeforeReplace = func() error {
		require.NoError(t, startUnlockedPartial(t, root, "whole").Publish(5, fileAttributes))
		startUnlockedPartial(t, root, "wh")
		return nil
	}
	require.ErrorIs(t, delayed.Publish(5, fileAttributes), ErrPartialLost)
	requireContent(t, root+"/a", "whole")
}

func TestDownloadContinuesFromAFileThatAnotherHasTakenOver(t *testing.T) {
	root := t.TempDir()
	first := startUnlockedPartial(t, root, "whole")
	second := startUnlockedPartial(t, root, "wh")
	require.ErrorIs(t, first.Publish(5, fileAttributes), ErrPartialLost)
	restarted := first.Restart()
	defer restarted.Close()
	for _, partial := range []*Partial{restarted, second} {
		require.True(t, partial.ReuseExtent(newExtent(0, "whole")))
		require.NoError(t, partial.Publish(5, fileAttributes))
		requireContent(t, root+"/a", "whole")
	}
	requireNames(t, root, "a")
}

func TestDownloadedEntriesHaveACurrentAccessTime(t *testing.T) {
	root := t.TempDir()
	tree := openTestTree(t, root)
	require.NoError(t, tree.DeclareDirectory("sub", exnode.Attributes{Mode: 0o755, ModTime: fileAttributes.ModTime}))
	require.NoError(t, writeFile(tree, "sub/file", []byte("data"), fileAttributes))
	require.NoError(t, tree.MakeSymlink("sub/link", exnode.Attributes{LinkTarget: "file", ModTime: fileAttributes.ModTime}))
	require.NoError(t, tree.Finish())
	for _, name := range []string{"/sub", "/sub/file", "/sub/link"} {
		var stat unix.Stat_t
		require.NoError(t, unix.Lstat(root+name, &stat))
		require.Equal(t, fileAttributes.ModTime, getModTime(stat), name)
		require.WithinDuration(t, time.Now(), time.Unix(stat.Atim.Unix()), time.Hour, name)
	}
}

func TestDirectoriesKeepAnInheritedSetgidBit(t *testing.T) {
	base := t.TempDir()
	require.NoError(t, os.Chmod(base, 0o770|fs.ModeSetgid))
	tree := openTestTree(t, base+"/root")
	for _, name := range []string{RootName, "sub"} {
		require.NoError(t, tree.DeclareDirectory(name, exnode.Attributes{Mode: 0o570}))
	}
	require.NoError(t, tree.MakeDirectory("sub"))
	require.NoError(t, tree.Finish())
	for _, localPath := range []string{base + "/root", base + "/root/sub"} {
		info, err := os.Stat(localPath)
		require.NoError(t, err)
		require.Equal(t, fs.ModeDir|fs.ModeSetgid|0o570, info.Mode())
		require.NoError(t, os.Chmod(localPath, 0o700))
	}
}

func TestSparseWritesAreExactOverEarlierBytes(t *testing.T) {
	const blockCount = 8
	random, root := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	tree := openTestTree(t, root)
	for range 30 {
		partial := tree.NewPartial("a", "key", 0)
		var expected []byte
		for range 2 {
			expected = make([]byte, blockCount*holeSize)
			for range random.IntN(blockCount) {
				expected[random.IntN(len(expected))] = 1
			}
			split := random.IntN(2) * random.IntN(len(expected))
			require.NoError(t, partial.Write(int64(split), expected[split:]))
			require.NoError(t, partial.Write(0, expected[:split]))
		}
		require.NoError(t, partial.Publish(int64(len(expected)), fileAttributes))
		partial.Close()
		requireContent(t, root+"/a", string(expected))
	}
	require.NoError(t, writeFile(tree, "a", make([]byte, 100*holeSize), fileAttributes))
	require.NoError(t, tree.Finish())
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(root+"/a", &stat))
	require.EqualValues(t, 100*holeSize, stat.Size)
	require.LessOrEqual(t, stat.Blocks*512, int64(holeSize))
}

func TestSimilarNamesAreKeptApartWhereTheFileSystemAllows(t *testing.T) {
	for _, names := range [][]string{{"T.dat", "t.dat", "t.dat."}, {"e\u0301", "\u00c9", "\u00e9"}, {"STRASSE", "stra\u00dfe"}, {"I", "\u0131"}} {
		root := t.TempDir()
		tree := openTestTree(t, root)
		for _, name := range names {
			require.Equal(t, foldName(names[0]), foldName(name))
			require.NoError(t, writeFile(tree, name, []byte(name), fileAttributes))
		}
		require.NoError(t, tree.Finish())
		requireNames(t, root, names...)
	}
}

func TestDownloadsOfDifferentContentsDoNotMixWithoutLocks(t *testing.T) {
	root := t.TempDir()
	tree, otherTree := openTestTree(t, root), openTestTree(t, root)
	first, second := tree.NewPartial("a", "first", 0), otherTree.NewPartial("a", "second", 0)
	defer first.Close()
	defer second.Close()
	require.NoError(t, first.Write(0, []byte("same 1")))
	require.NoError(t, unix.Flock(int(first.file.Fd()), unix.LOCK_UN))

	require.NoError(t, second.Resume())
	require.True(t, second.ReuseExtent(newExtent(0, "same ")))
	require.False(t, second.ReuseExtent(newExtent(5, "2")))
	require.NoError(t, second.Write(5, []byte("22")))
	require.NoError(t, first.Write(6, []byte("1")))
	require.ErrorContains(t, first.Publish(7, fileAttributes), "another download")
	require.NoError(t, second.Publish(7, fileAttributes))
	require.NoError(t, errors.Join(tree.Finish(), otherTree.Finish()))
	requireContent(t, root+"/a", "same 22")
	requireNames(t, root, "a")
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
		require.NoError(t, writeFile(tree, "sub/a", []byte(content), fileAttributes))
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
	partial := tree.NewPartial("a", "key", 0)
	defer partial.Close()
	require.NoError(t, partial.Write(0, nil))
	partial.mapping, partial.writes.writeMapped = newFileMapping(partial.file), partial.writeMapped // as on tmpfs
	var writers errgroup.Group
	for index := range int64(partCount) {
		writers.Go(func() error { return partial.Write(index*partSize, expected[index*partSize:][:partSize]) })
	}
	require.NoError(t, writers.Wait())
	require.NoError(t, partial.Publish(partSize*partCount, fileAttributes))
	require.NoError(t, tree.Finish())
	requireContent(t, root+"/a", string(expected))
}

func TestRemoteEntryCannotTakeTheNameOfAPartialFile(t *testing.T) {
	root := t.TempDir()
	partial := startUnlockedPartial(t, root, "right")
	require.ErrorContains(t, writeFile(partial.tree, partial.hiddenName, []byte("wrong"), fileAttributes), "reserved")
	require.NoError(t, partial.Publish(5, fileAttributes))
	requireContent(t, root+"/a", "right")
}
