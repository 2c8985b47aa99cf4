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
	for changeTime, expected := range map[int64][]Rename{birthTime: {{OldPath: "old", NewPath: "new"}}, birthTime - 1: nil} {
		finder := NewRenameFinder()
		finder.AddGone("old", entry.GetIdentity(), changeTime, false)
		finder.AddNew(entry)
		require.Equal(t, expected, finder.TakeRenames())
	}
}

func TestExchangeOfRewrittenDirectoriesNeedsTheirCreationTime(t *testing.T) {
	source := t.TempDir()
	for _, name := range []string{"a", "b"} {
		require.NoError(t, os.Mkdir(source+"/"+name, 0o755))
	}
	require.NoError(t, os.WriteFile(source+"/b/data", nil, 0o644))
	birthTime := readBirthTime(source + "/b")
	if birthTime == 0 {
		t.Skip("the file system has no creation times")
	}
	tree, err := OpenTree([]string{source}, nil, nil)
	require.NoError(t, err)
	for changeTime, expected := range map[int64][]Rename{birthTime: {{OldPath: "a/data", NewPath: "b/data"}}, birthTime - 1: nil} {
		finder, entries := NewRenameFinder(), []*Entry{}
		for _, rename := range [][2]string{{"b", "a"}, {"a", "b"}, {"a/data", "b/data"}} {
			entry, err := tree.Lookup(rename[1])
			require.NoError(t, err)
			identity := entry.GetIdentity()
			identity.Size++
			finder.AddGone(rename[0], identity, changeTime, entry.IsDir())
			entries = append(entries, entry)
		}
		for _, entry := range entries {
			finder.AddNew(entry)
		}
		require.Equal(t, expected, finder.TakeRenames())
	}
}
