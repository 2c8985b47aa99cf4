package destination

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

// recordingSyncer records the state that each sync makes durable.
type recordingSyncer struct {
	DeferredSyncer
	err error
	// watchedPath is looked up during each sync.
	watchedPath string

	mutex sync.Mutex
	syncs []syncRecord
}

type syncRecord struct {
	fs.FileInfo
	watchedPathExists bool
}

func (s *recordingSyncer) Sync(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	_, lookupErr := os.Lstat(s.watchedPath)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncs = append(s.syncs, syncRecord{info, lookupErr == nil})
	return s.err
}

// requireDurable checks that localPath has not changed since its last sync, and returns its first.
func (s *recordingSyncer) requireDurable(t *testing.T, localPath string) syncRecord {
	t.Helper()
	info, err := os.Stat(localPath)
	require.NoError(t, err)
	syncs := slices.DeleteFunc(slices.Clone(s.syncs), func(record syncRecord) bool { return !os.SameFile(record.FileInfo, info) })
	require.NotEmpty(t, syncs, "%s was not synced", localPath)
	last := syncs[len(syncs)-1]
	require.Equal(t, []any{info.Size(), info.Mode(), info.ModTime()}, []any{last.Size(), last.Mode(), last.ModTime()}, localPath)
	return syncs[0]
}

func TestContentIsDurableBeforeItsNameAndNamesBeforeFinishReturns(t *testing.T) {
	for _, mode := range []fs.FileMode{0o644, 0o400} {
		base := t.TempDir()
		syncer := &recordingSyncer{watchedPath: base + "/new/root/sub/a"}
		tree, err := OpenTree(base+"/new/root", newTestOptions(t, syncer))
		require.NoError(t, err)
		require.NoError(t, tree.DeclareDirectory("sub", exnode.Attributes{Mode: 0o750, ModTime: fileAttributes.ModTime}))
		require.NoError(t, writeFile(tree, "sub/a", []byte("data"), exnode.Attributes{Mode: mode, ModTime: fileAttributes.ModTime}))
		require.NoError(t, tree.Finish())

		require.False(t, syncer.requireDurable(t, syncer.watchedPath).watchedPathExists)
		for _, directory := range []string{"", "/new", "/new/root", "/new/root/sub"} {
			require.True(t, syncer.requireDurable(t, base+directory).watchedPathExists)
		}
	}
}

func TestIdenticalFileIsSynced(t *testing.T) {
	root, syncer := t.TempDir(), &recordingSyncer{}
	require.NoError(t, os.WriteFile(root+"/a", []byte("data"), 0o600))
	tree, err := OpenTree(root, newTestOptions(t, syncer))
	require.NoError(t, err)
	node := exnode.ExNode{File: exnode.File{Attributes: fileAttributes, Size: 4}, Extents: exnode.IterateExtents([]exnode.Extent{newExtent(0, "data")})}
	isIdentical, err := tree.KeepIfIdentical(t.Context(), "a", node, func(int64) {})
	require.NoError(t, err)
	require.True(t, isIdentical)
	require.NoError(t, tree.Finish())
	syncer.requireDurable(t, root+"/a")
}

func TestFileWhoseSyncFailedIsNeitherPublishedNorResumable(t *testing.T) {
	root := t.TempDir()
	tree, err := OpenTree(root, newTestOptions(t, &recordingSyncer{err: syscall.EIO}))
	require.NoError(t, err)
	require.ErrorIs(t, writeFile(tree, "a", []byte("data"), fileAttributes), syscall.EIO)
	require.ErrorIs(t, tree.Finish(), syscall.EIO)
	requireNames(t, root)
}

func TestModificationTimeSurvivesALateWriteBack(t *testing.T) {
	root := t.TempDir()
	var writeBack sync.Once
	tree, err := OpenTree(root, newTestOptions(t, injectingSyncer{onSync: func() (err error) {
		writeBack.Do(func() {
			names, _ := filepath.Glob(root + "/.depotfs-*")
			err = os.Chtimes(names[0], time.Now(), time.Now())
		})
		return err
	}}))
	require.NoError(t, err)
	require.NoError(t, writeFile(tree, "a", []byte("data"), fileAttributes))
	require.NoError(t, tree.Finish())
	info, err := os.Stat(root + "/a")
	require.NoError(t, err)
	require.Equal(t, fileAttributes.ModTime, info.ModTime())
}
