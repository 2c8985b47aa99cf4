package localsource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHiddenEntryIsGoneOnlyOnceItIsDeleted(t *testing.T) {
	for file, expectedCount := range map[string]int{"run/plt1": 1, "run/plt1/level/data": 3} {
		t.Chdir(t.TempDir())
		createFiles(t, file)
		goneCount := 0
		scanner := openRoot(t, "run").source.tree.NewScanner(ScanOptions{OnChange: func(*Entry) bool { return false },
			OnGone: func(string, bool) { goneCount++ }})
		scanner.Scan()
		require.NoError(t, os.Rename("run/plt1", "run/"+hiddenPrefix+"plt1"))
		scanner.Scan()
		scanner.Recheck("plt1")
		require.Zero(t, goneCount)
		require.NoError(t, os.RemoveAll("run/"+hiddenPrefix+"plt1"))
		scanner.Recheck("plt1")
		require.Equal(t, expectedCount, goneCount)
	}
}
