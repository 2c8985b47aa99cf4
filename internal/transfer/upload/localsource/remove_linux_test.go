package localsource

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func acceptContent(io.ReaderAt) error { return nil }

func (e *Entry) remove(checkContent func(io.ReaderAt) error) error {
	return Remove([]*Entry{e}, func(_ int, data io.ReaderAt) error { return checkContent(data) })
}

// requireContents fails unless directory has exactly these files, and no other entries.
func requireContents(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	children, err := os.ReadDir(directory)
	require.NoError(t, err)
	actual := map[string]string{}
	for _, child := range children {
		content, err := os.ReadFile(directory + "/" + child.Name())
		require.NoError(t, err)
		actual[child.Name()] = string(content)
	}
	require.Equal(t, expected, actual)
}

func TestRemoveKeepsAFileThatChangesAtAnyStep(t *testing.T) {
	write := func(path string) error { return os.WriteFile(path, []byte("changed"), 0o644) }
	for name, test := range map[string]struct {
		before      func(path string) error
		whileHidden func(path, hiddenPath string) error
		expected    map[string]string
	}{
		"unchanged":       {expected: map[string]string{}},
		"written before":  {before: write, expected: map[string]string{"file": "changed"}},
		"replaced before": {before: func(path string) error { return errors.Join(write(path+".new"), os.Rename(path+".new", path)) }, expected: map[string]string{"file": "changed"}},
		"written late":    {whileHidden: func(_, moved string) error { return write(moved) }, expected: map[string]string{"file": "changed"}},
		"created again":   {whileHidden: func(path, _ string) error { return write(path) }, expected: map[string]string{"file": "changed"}},
		"written late, and created again": {
			whileHidden: func(path, moved string) error { return errors.Join(os.WriteFile(path, nil, 0o644), write(moved)) },
			expected:    map[string]string{"file": "", "file.~1~": "changed"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := directory + "/file"
			createFiles(t, path)
			entry := openRoot(t, path)
			if test.before != nil {
				require.NoError(t, test.before(path))
			}
			original := hideFile
			defer func() { hideFile = original }()
			hideFile = func(root *os.Root, name, hiddenName string) error {
				require.NoError(t, root.Rename(name, hiddenName))
				if test.whileHidden != nil {
					require.NoError(t, test.whileHidden(path, directory+"/"+hiddenName))
				}
				return nil
			}
			if err := entry.remove(acceptContent); err != nil {
				require.ErrorIs(t, err, ErrChanged)
			}
			requireContents(t, directory, test.expected)
		})
	}
}

func TestRemoveKeepsAFileWithAWriterOrOtherContent(t *testing.T) {
	directory := t.TempDir()
	path := directory + "/file"
	writer, err := os.Create(path)
	require.NoError(t, err)
	entry := openRoot(t, path)
	require.ErrorIs(t, entry.remove(acceptContent), ErrHasWriter)
	require.NoError(t, writer.Close())

	entry.source.tree.filesystems.Store(entry.version.Device, filesystem{})
	errDiffers := errors.New("the content differs")
	require.ErrorIs(t, entry.remove(func(io.ReaderAt) error { return errDiffers }), errDiffers)
	requireContents(t, directory, map[string]string{"file": ""})
}

func TestRemoveNeedsNoFreeSpace(t *testing.T) {
	original := hideFile
	defer func() { hideFile = original }()
	for _, errFull := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		hideFile = func(*os.Root, string, string) error { return &os.LinkError{Err: errFull} }
		directory := t.TempDir()
		createFiles(t, directory+"/file")
		require.NoError(t, openRoot(t, directory+"/file").remove(acceptContent))
		requireContents(t, directory, map[string]string{})
	}
}

func TestEveryStateOfAKilledRemovalIsRestored(t *testing.T) {
	for _, arguments := range [][]string{{"run"}, {"run/output/renamed", "run/output/linked", "run/output/reused"}} {
		t.Chdir(t.TempDir())
		moved := "run/output/" + hiddenPrefix
		createFiles(t, moved+"renamed", moved+"linked", moved+"reused", "run/output/reused")
		require.NoError(t, os.Link(moved+"linked", "run/output/linked"))
		require.NoError(t, RestoreInterruptedRemovals(arguments))
		requireContents(t, "run/output", map[string]string{
			"renamed": moved + "renamed", "linked": moved + "linked", "reused": "run/output/reused", "reused.~1~": moved + "reused",
		})
	}
}

func TestWalkSkipsAFileThatAnotherProcessIsRemoving(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/"+hiddenPrefix+"file")
	tree, err := OpenTree([]string{"run"}, nil, nil)
	require.NoError(t, err)
	require.Equal(t, []string{""}, listRelativePaths(t, tree))
}

func listEntries(t *testing.T, tree *Tree, relativePath string) (entries []*Entry) {
	for entry, err := range tree.EntriesAt(relativePath) {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

func TestDirectoryGoesOrStaysAsAWhole(t *testing.T) {
	const hidden = "run/" + hiddenPrefix + "plt1"
	originalWait := waitForOpens
	defer func() { waitForOpens = originalWait }()
	whole := []string{"", "plt1", "plt1/a", "plt1/level", "plt1/level/b"}
	for name, test := range map[string]struct {
		before, whileHidden []string // the files that are written
		expected            []string
	}{
		"unchanged":     {expected: []string{""}},
		"excluded file": {before: []string{"run/plt1/level/excluded"}, expected: []string{"", "plt1", "plt1/level", "plt1/level/excluded"}},
		"written late":  {whileHidden: []string{hidden + "/level/b"}, expected: whole},
		"added late":    {whileHidden: []string{hidden + "/level/c"}, expected: append(whole[:5:5], "plt1/level/c")},
		"created again": {whileHidden: []string{"run/plt1/new"}, expected: []string{"", "plt1", "plt1/new"}},
	} {
		t.Chdir(t.TempDir())
		createFiles(t, append(test.before, "run/plt1/a", "run/plt1/level/b")...)
		tree, err := OpenTree([]string{"run"}, nil, []string{"excluded"})
		require.NoError(t, err)
		waitForOpens = func() {
			require.NoDirExists(t, "run/plt1")
			time.Sleep(fineTimestampResolution)
			createFiles(t, test.whileHidden...)
		}
		if err := Remove(listEntries(t, tree, "plt1"), func(int, io.ReaderAt) error { return nil }); err != nil {
			require.ErrorIs(t, err, ErrChanged)
		}
		require.ElementsMatch(t, test.expected, listRelativePaths(t, openRoot(t, "run").source.tree), name)
		hiddenPaths, _ := filepath.Glob("run/.*")
		require.Empty(t, hiddenPaths, name)
	}
}

func TestOnlyAWholeDirectoryIsRestoredAfterAKill(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/"+hiddenPrefix+"plt1/a", "run/"+deletingPrefix+"7-plt-2/rest")
	require.NoError(t, RestoreInterruptedRemovals([]string{"run"}))
	tree := openRoot(t, "run").source.tree
	require.Equal(t, []string{"", "plt1", "plt1/a"}, listRelativePaths(t, tree))
	remainders := tree.PrepareRemovals()
	require.Len(t, remainders, 1)
	require.Equal(t, "plt-2", GetRemovedName(remainders[0]))
	require.NoError(t, Remove(listEntries(t, tree, remainders[0]), func(int, io.ReaderAt) error { return nil }))
	require.NoDirExists(t, "run/"+remainders[0])
}

func TestDirectoryWithAReadOnlySubdirectoryStaysWhole(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/plt1/a", "run/plt1/level/b")
	tree := openRoot(t, "run").source.tree
	require.NoError(t, errors.Join(os.Chmod(".", 0o777), os.Chmod("run", 0o777), os.Chmod("run/plt1", 0o777), os.Chmod("run/plt1/level", 0o555)))
	defer os.Chmod("run/plt1/level", 0o755) //nolint:errcheck // for the cleanup
	entries, result := listEntries(t, tree, "plt1"), make(chan error)
	go func() {
		runtime.LockOSThread()   // the thread ends with the goroutine
		_ = unix.Setfsuid(65534) // root may write any directory
		result <- Remove(entries, func(int, io.ReaderAt) error { return nil })
	}()
	require.ErrorIs(t, <-result, os.ErrPermission)
	require.ElementsMatch(t, []string{"", "plt1", "plt1/a", "plt1/level", "plt1/level/b"}, listRelativePaths(t, tree))
}
