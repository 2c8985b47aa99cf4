//go:build interop

package interop

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
	"github.com/suvela/depotfs/test/killedput"
)

// requirePlaceholder checks what zarr 2 and tar need to fail: a regular file that is not empty, and that cannot be opened.
func requirePlaceholder(t *testing.T, localPath string) {
	t.Helper()
	info, err := os.Stat(localPath)
	require.NoError(t, err)
	require.True(t, info.Mode().IsRegular() && info.Size() > 0, localPath)
	_, err = os.ReadFile(localPath)
	require.ErrorIs(t, err, syscall.ENODATA, localPath)
}

func TestMountShowsDeclaredNamesAsFilesThatFailToOpen(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	for _, name := range []string{"flat/.zarray", "cube/0/1/0", "table/2020/01/a.parquet"} {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	oldContent := harness.WriteRandomFile(t, source+"/chk.h5", 1)
	cluster.MustRun("put", source, "/run")
	mount, partialMount := startMount(t, cluster.User), startMount(t, cluster.User, "--partial")
	require.NoError(t, sampledata.CompareContents(source, mount.directory)) // fills its caches

	declared := []string{"chk.h5", "flat/3", "cube/0/1/3", "cube/1/0/0", "group/step/zarr.json", "table/2021/01/a.parquet"}
	killedput.Declare(t, cluster, source, "/run", declared...)
	cluster.MustRun("chmod", "u+r", "/run") // waits for the mount's leases, which the killed put may not have done
	for _, name := range declared {
		requirePlaceholder(t, mount.directory+"/"+name)
	}
	matches, err := filepath.Glob(mount.directory + "/table/*/*/*.parquet")
	require.NoError(t, err)
	require.Equal(t, []string{mount.directory + "/table/2020/01/a.parquet", mount.directory + "/table/2021/01/a.parquet"}, matches)
	require.NoError(t, sampledata.CompareContents(source+"/table/2020", mount.directory+"/table/2020"))
	_, err = os.Stat(mount.directory + "/flat/4")
	require.ErrorIs(t, err, syscall.ENOENT, "a sparse array")
	harness.RequireFileContent(t, partialMount.directory+"/chk.h5", oldContent)
	require.NoFileExists(t, partialMount.directory+"/flat/3")

	cluster.MustRun("put", source, "/run")
	require.NoError(t, sampledata.CompareContents(source, mount.directory))
	require.Contains(t, mount.stop(), "is unfinished")
	partialMount.stop()
}
