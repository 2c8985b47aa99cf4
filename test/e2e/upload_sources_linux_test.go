package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestPutOfFilesThatOthersHaveOpen(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})

	t.Run("writer is named", func(t *testing.T) {
		user, source := cluster.ForTest(t), t.TempDir()
		harness.WriteRandomFile(t, source+"/closed", 10)
		harness.WriteRandomFile(t, source+"/checkpoint", 10)
		writer, err := os.OpenFile(source+"/checkpoint", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		for range 2 { // the second put skips the file
			notices := user.MustRun("put", source, "/open").Stderr
			require.Contains(t, notices, source+"/checkpoint is still open for writing")
			require.NotContains(t, notices, source+"/closed")
		}
	})

	t.Run("lease is waited for", func(t *testing.T) {
		user, path := cluster.ForTest(t), t.TempDir()+"/leased"
		data := harness.WriteRandomFile(t, path, 1000)
		holder, err := os.Open(path)
		require.NoError(t, err)
		// A child process of another test may share the descriptor that wrote the file, until it execs.
		harness.WaitUntil(t, "the lease is granted", func() bool {
			_, err := unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
			return err == nil
		})
		put := user.Command("put", path, "/leased").Start()
		harness.WaitUntil(t, "put asks for the lease", func() bool {
			lease, err := unix.FcntlInt(holder.Fd(), unix.F_GETLEASE, 0)
			require.NoError(t, err)
			return lease != unix.F_WRLCK
		})
		require.NoError(t, holder.Close())
		put.Wait().RequireExitCode(0)
		requireRemoteContent(t, user, "/leased", data)
	})

	t.Run("stated size is wrong", func(t *testing.T) {
		expected, err := os.ReadFile("/proc/version")
		require.NoError(t, err)
		runPut(cluster.ForTest(t), "/proc/version", "/version")
		requireRemoteContent(t, cluster.ForTest(t), "/version", expected)
	})
}
