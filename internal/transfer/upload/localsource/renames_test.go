package localsource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileCreatedAfterTheGoneOneIsNoRename(t *testing.T) {
	source := t.TempDir()
	require.NoError(t, os.WriteFile(source+"/new", nil, 0o644))
	birthTime := readBirthTime(source + "/new")
	if birthTime == 0 {
		t.Skip("the file system has no creation times")
	}
	tree, err := OpenTree([]string{source}, nil, nil)
	require.NoError(t, err)
	entry, err := tree.Lookup("new")
	require.NoError(t, err)
	for changeTime, expected := range map[int64][]Rename{birthTime: {{"old", "new"}}, birthTime - 1: nil} {
		finder := NewRenameFinder()
		finder.AddGone("old", entry.GetIdentity(), changeTime, false)
		finder.AddNew(entry)
		require.Equal(t, expected, finder.TakeRenames())
	}
}
