package localsource

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openSharedFile returns the entry of directory/file and a writer that is as invisible to it as one on another host.
func openSharedFile(t *testing.T, directory string) (*Entry, *os.File) {
	writer, err := os.Create(directory + "/file")
	require.NoError(t, err)
	t.Cleanup(func() { writer.Close() })
	_, err = writer.WriteString("saved")
	require.NoError(t, err)
	entry, err := openRoot(t, directory).source.tree.Lookup("file")
	require.NoError(t, err)
	entry.source.tree.filesystems.Store(entry.version.Device, filesystem{refusesLeases: true})
	entry.source.tree.writers.readAt = time.Now().Add(time.Hour) // the table stays empty
	require.False(t, entry.HasWriter())
	require.True(t, entry.MayHaveUnseenWriter())
	return entry, writer
}

func readEmptiedFile(t *testing.T, directory string) (path, content string) {
	paths, err := filepath.Glob(directory + "/" + EmptiedDirectoryName + "/*")
	require.NoError(t, err)
	require.Len(t, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return paths[0], string(data)
}

// walkAgain returns a new tree of directory, which must have no visible entry, and the errors of its walk.
func walkAgain(t *testing.T, directory string) (tree *Tree, walkErr error) {
	tree = openRoot(t, directory).source.tree
	for entry, err := range tree.Entries() {
		require.True(t, err != nil || entry.RelativePath == "")
		walkErr = errors.Join(walkErr, err)
	}
	return tree, walkErr
}

func TestWriteAfterARemovalIsKeptAndReported(t *testing.T) {
	directory := t.TempDir()
	entry, writer := openSharedFile(t, directory)
	require.NoError(t, entry.Remove(acceptContent, true))
	_, content := readEmptiedFile(t, directory)
	require.Empty(t, content)

	_, err := writer.WriteString("later")
	require.NoError(t, err)
	tree, err := walkAgain(t, directory)
	require.ErrorIs(t, err, ErrWrittenAfterRemoval)
	require.ErrorContains(t, err, directory+"/file ")
	_, err = tree.RemoveEmptiedFiles(true)
	require.ErrorIs(t, err, ErrWrittenAfterRemoval)
	_, content = readEmptiedFile(t, directory)
	require.Equal(t, "\x00\x00\x00\x00\x00later", content)
}

func TestEmptiedFileStaysUntilItsWritersHaveEndedOrItIsOld(t *testing.T) {
	for _, haveWritersEnded := range []bool{false, true} {
		directory := t.TempDir()
		entry, _ := openSharedFile(t, directory)
		require.NoError(t, entry.Remove(acceptContent, true))
		tree, err := walkAgain(t, directory)
		require.NoError(t, err)
		keptCount, err := tree.RemoveEmptiedFiles(false)
		require.NoError(t, err)
		require.Equal(t, 1, keptCount)

		if path, _ := readEmptiedFile(t, directory); !haveWritersEnded {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-maxWriterPause-time.Hour)))
		}
		_, err = tree.RemoveEmptiedFiles(haveWritersEnded)
		require.NoError(t, err)
		requireContents(t, directory, map[string]string{})
	}
}

// A kill just before the truncation leaves the same state.
func TestFileWithAnotherLinkKeepsItsBytes(t *testing.T) {
	directory, otherLink := t.TempDir(), t.TempDir()+"/link"
	createFiles(t, otherLink)
	require.NoError(t, os.Link(otherLink, directory+"/file"))
	require.NoError(t, openRoot(t, directory+"/file").Remove(acceptContent, true))
	tree, err := walkAgain(t, directory)
	require.NoError(t, err)
	_, err = tree.RemoveEmptiedFiles(true)
	require.NoError(t, err)
	requireContents(t, directory, map[string]string{})
	requireContents(t, filepath.Dir(otherLink), map[string]string{"link": otherLink})
}

func TestLockedFileIsNotEmptied(t *testing.T) {
	for name, lockFile := range map[string]func(descriptor uintptr) error{
		"flock": func(descriptor uintptr) error { return unix.Flock(int(descriptor), unix.LOCK_SH) },
		"fcntl": func(descriptor uintptr) error {
			return unix.FcntlFlock(descriptor, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		},
	} {
		directory := t.TempDir()
		entry, writer := openSharedFile(t, directory)
		require.NoError(t, lockFile(writer.Fd()))
		require.ErrorIs(t, entry.Remove(acceptContent, true), ErrHasWriter, name)
		requireContents(t, directory, map[string]string{"file": "saved"})
	}
}
