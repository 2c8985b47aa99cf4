package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRunIsFoundAgedAndRestored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Managers: 3, Replicas: 1})
	admin, c, source := cluster.AdminAt("site-01"), cluster.NewClient("site-01"), t.TempDir()
	require.NoError(t, os.Mkdir(source+"/plt1", 0o755))
	for _, name := range []string{"log", "plt1/a", "plt1/b"} {
		harness.WriteRandomFile(t, source+"/"+name, 1000)
	}
	admin.MustRun("put", source+"/log", "/run/log")
	admin.MustRun("put", "--atomic", source+"/plt1", "/run/plt1")
	archive := admin.MustRun("get", "/run/plt1", "--tar", "-").Stdout
	require.Equal(t, "/run/log\x00/run/plt1\x00", admin.MustRun("find", "/run", "-0").Stdout)
	require.Empty(t, admin.MustRun("find", "/run", "--unread-for", "1s").Stdout)
	require.Equal(t, 2, admin.Run("find", "/run", "--older-than", "0").ExitCode)

	for _, step := range []struct {
		flags         string
		expectedCount int
	}{{"--replicas 2 --dry-run", 1}, {"--replicas 2", 2}, {"--replicas 1", 1}} {
		require.Contains(t, admin.MustRun(strings.Fields("policy set /run "+step.flags)...).Stdout, "3 of 3 files")
		entry, err := c.StatRange(t.Context(), "/run/plt1/a", 0, 0)
		require.NoError(t, err)
		require.Len(t, entry.FirstExtents[0].Replicas, step.expectedCount)
	}

	require.NotContains(t, admin.MustRun("policy", "set", "/run", "--retention", "never").Stderr, "trash")
	admin.MustRun("policy", "set", "/run", "--retention", "30d")
	require.Contains(t, admin.MustRun("put", source+"/log", "/run/log").Stdout, "removed the expiry of 1 file")
	require.Contains(t, admin.MustRun("put", "--atomic", source+"/plt1", "/run/plt1").Stdout, "removed the expiry of 2 files")

	admin.MustRun("policy", "set", "/run", "--retention", "1ms")
	harness.WaitUntil(t, "the run has expired", func() bool {
		_, err := c.Stat(t.Context(), "/run")
		return errors.Is(err, client.ErrNotFound)
	})
	require.Contains(t, admin.Run("policy", "set", "/run", "--retention", "never").Stderr, "stay in the trash")
	admin.MustRun("trash", "restore", "/run")
	require.Equal(t, archive, admin.MustRun("get", "/run/plt1", "--tar", "-").Stdout)
	require.NotContains(t, admin.MustRun("ls", "-l", "/run/log").Stdout, "expires")
}
