package localsource

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func acceptContent(io.ReaderAt) error { return nil }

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
		before       func(path string) error
		inQuarantine func(path, quarantinedPath string) error
		expected     map[string]string
	}{
		"unchanged":       {expected: map[string]string{}},
		"written before":  {before: write, expected: map[string]string{"file": "changed"}},
		"replaced before": {before: func(path string) error { return errors.Join(write(path+".new"), os.Rename(path+".new", path)) }, expected: map[string]string{"file": "changed"}},
		"written late":    {inQuarantine: func(_, moved string) error { return write(moved) }, expected: map[string]string{"file": "changed"}},
		"created again":   {inQuarantine: func(path, _ string) error { return write(path) }, expected: map[string]string{"file": "changed"}},
		"written late, and created again": {
			inQuarantine: func(path, moved string) error { return errors.Join(os.WriteFile(path, nil, 0o644), write(moved)) },
			expected:     map[string]string{"file": "", "file.~1~": "changed"},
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
			original := waitInQuarantine
			defer func() { waitInQuarantine = original }()
			waitInQuarantine = func() {
				if test.inQuarantine != nil {
					require.NoError(t, test.inQuarantine(path, directory+"/"+quarantineName+"/file"))
				}
			}
			if err := entry.Remove(acceptContent, false); err != nil {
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
	require.ErrorIs(t, entry.Remove(acceptContent, false), ErrHasWriter)
	require.NoError(t, writer.Close())

	entry.source.tree.filesystems.Store(entry.version.Device, filesystem{})
	errDiffers := errors.New("the content differs")
	require.ErrorIs(t, entry.Remove(func(io.ReaderAt) error { return errDiffers }, false), errDiffers)
	requireContents(t, directory, map[string]string{"file": ""})
}

func TestEveryStateOfAKilledRemovalIsRestored(t *testing.T) {
	quarantine := fmt.Sprintf("%s%d-earlier/", quarantinePrefix, os.Getpid())
	for _, argument := range []string{"run", "run/output/renamed"} {
		t.Chdir(t.TempDir())
		moved := "run/output/" + quarantine
		createFiles(t, moved+"renamed", moved+"linked", moved+"reused", "run/output/reused")
		require.NoError(t, os.Link(moved+"linked", "run/output/linked"))
		require.NoError(t, RestoreInterruptedRemovals([]string{argument}))
		requireContents(t, "run/output", map[string]string{
			"renamed": moved + "renamed", "linked": moved + "linked", "reused": "run/output/reused", "reused.~1~": moved + "reused",
		})
	}
}

func TestWalkSkipsTheQuarantineOfAnotherProcess(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/"+quarantinePrefix+"1-other/file")
	_, err := walkAgain(t, "run")
	require.NoError(t, err)
}
