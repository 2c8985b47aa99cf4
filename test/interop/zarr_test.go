//go:build interop

package interop

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestMountReportsAnAbsentChunkOfAnUnfinishedZarrStore(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	harness.WriteRandomFile(t, source+"/rho/zarr.json", 1)
	cluster.Run("put", "--partial", source, "/run/42").RequireExitCode(0)
	mount, partialMount := startMount(t, cluster.User), startMount(t, cluster.User, "--partial")
	readChunk := func(mountPoint string) error {
		_, err := os.ReadFile(mountPoint + "/42/rho/c/0/1")
		return err
	}
	require.ErrorIs(t, readChunk(mount.directory), syscall.ENODATA)
	require.ErrorIs(t, readChunk(partialMount.directory), syscall.ENOENT)
	cluster.Run("put", source, "/run/42").RequireExitCode(0)
	require.ErrorIs(t, readChunk(mount.directory), syscall.ENOENT)
	require.Contains(t, mount.stop(), "is unfinished")
	partialMount.stop()
}
