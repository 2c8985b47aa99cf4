package localsource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

func TestHiddenFileIsGoneOnlyOnceItIsUnlinked(t *testing.T) {
	t.Chdir(t.TempDir())
	createFiles(t, "run/plt1")
	tree, err := OpenTree([]string{"run"}, nil, nil)
	require.NoError(t, err)
	goneCount := 0
	scanner := tree.NewScanner(ScanOptions{OnChange: func(*Entry, bool) {}, OnGone: func(string, fingerprint.Identity, bool) { goneCount++ }})
	scanner.Scan()
	require.NoError(t, os.Rename("run/plt1", "run/"+hiddenPrefix+"plt1"))
	scanner.Scan()
	scanner.Recheck("plt1")
	require.Zero(t, goneCount)
	require.NoError(t, os.Remove("run/"+hiddenPrefix+"plt1"))
	scanner.Recheck("plt1")
	require.Equal(t, 1, goneCount)
}
