//go:build interop

package interop

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestKnownMountBugs(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/other", 1000)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)

	t.Run("chmod advances ctime", func(t *testing.T) {
		var before, after unix.Stat_t
		require.NoError(t, unix.Stat(mount.directory+"/other", &before))
		cluster.ForTest(t).MustRun("chmod", "700", "/run/other")
		harness.WaitUntil(t, "the mount shows the mode", func() bool {
			return unix.Stat(mount.directory+"/other", &after) == nil && after.Mode != before.Mode
		})
		knownbug.ExpectFailure(t, after.Ctim.Nano() > before.Ctim.Nano(), "chmod does not advance ctime")
	})
	mount.stop()
}
