package platform

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMakeAbsoluteResolvesSymlinksBeforeDotDot(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/scratch/job", 0o700))
	require.NoError(t, os.Symlink("scratch/job", root+"/link"))
	t.Chdir(root + "/link")
	for path, expected := range map[string]string{"../data": "/scratch/data", "..": "/scratch", "..data": "/link/..data", root + "/link/../new": "/scratch/new"} {
		actual, err := MakeAbsolute(path)
		require.NoError(t, err)
		require.Equal(t, root+expected, actual)
	}
}
