package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestUnstartedRebuildReplacesNoCatalogOfARestartedMajority(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"recovery", "restore"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1})
			waitForManagers(t, c, 3)
			working, abandoned, backupPath := c.Managers()[:2], c.Managers()[2], writeBackup(t, c)
			c.Stop(abandoned)
			putMarkerFile(c, "/file")
			c.Kill(working...)
			if name == "restore" {
				c.Wipe(abandoned)
				c.MustRun("catalog", "restore", backupPath, "--dir", string(abandoned.Directory))
			} else {
				c.MustRun("manager", "recover", "--dir", string(abandoned.Directory))
			}
			c.Start(working...)
			harness.WaitUntil(t, "both restarted managers answer", func() bool {
				rows := harness.DecodeLines[managerRow](c.Run("manager", "list", "--json"))
				return len(slices.DeleteFunc(rows, func(row managerRow) bool { return row.State != "recovering" })) == len(working)
			})

			command := c.Command("manager", "run", "--dir", string(abandoned.Directory)).Start()
			defer time.AfterFunc(harness.Timeout, func() { _ = command.Process.Kill() }).Stop()
			require.Contains(t, command.Wait().RequireExitCode(1).Stderr, "more recent log")

			c.Stop(working...)
			c.MustRun("manager", "recover", "--dir", string(working[0].Directory))
			c.Start(working[0]) // first, because the other's log may be longer
			c.Start(working[1])
			waitForVoters(t, c, working)
			harness.WaitUntil(t, "the recovered catalog has the file", func() bool { return c.Run("cat", "/file").ExitCode == 0 })
		})
	}
}
