//go:build interop

package interop

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func TestMountRefusesAHalfWrittenFile(t *testing.T) {
	t.Parallel()
	cluster, source, untilFile := harness.StartCluster(t, smallCluster), t.TempDir(), t.TempDir()+"/status"
	harness.WriteRandomFile(t, source+"/inputs", 1)
	harness.WriteRandomFile(t, source+"/chk_1", 1)
	require.NoError(t, os.WriteFile(untilFile, []byte("1"), 0o644))
	cluster.Run("put", source, "/run", "--watch", "--output", "rename:inputs", "--until-file", untilFile).RequireExitCode(1)
	mount, partialMount := startMount(t, cluster.User), startMount(t, cluster.User, "--partial")
	readFile := func(localPath string) error {
		_, err := os.ReadFile(localPath)
		return err
	}
	require.NoError(t, readFile(mount.directory+"/inputs"))
	require.ErrorIs(t, readFile(mount.directory+"/chk_1"), syscall.ENODATA)
	require.NoError(t, readFile(partialMount.directory+"/chk_1"))
	cluster.MustRun("uploads", "abort", "/run")
	require.NoError(t, readFile(mount.directory+"/chk_1"))
	require.Contains(t, mount.stop(), "is unfinished")
	partialMount.stop()
}

func TestMountReopensAFileOfARunningUploadFromItsCache(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/inputs", 1)
	finishWatch := cluster.StartWatch(source, "/run", "/run/inputs")
	mount := startMount(t, cluster.User, "--name-cache", "1h")
	_, firstErr := os.ReadFile(mount.directory + "/inputs")
	cluster.Pause(cluster.Managers()...)
	_, secondErr := os.ReadFile(mount.directory + "/inputs")
	cluster.Resume(cluster.Managers()...)
	require.NoError(t, firstErr)
	require.NoError(t, secondErr)
	mount.stop()
	finishWatch()
}
