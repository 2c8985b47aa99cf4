package e2e

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestUnstartedRebuildReplacesNoCatalogOfARestartedMajority(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"recovery", "repeated recovery", "failed start", "restore", "forced after the refusal"} {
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
			if name == "repeated recovery" {
				c.MustRun("manager", "recover", "--dir", string(abandoned.Directory))
			}
			if name == "failed start" {
				failFirstStart(t, c, abandoned)
			}
			startWithoutQuorum(t, c, working...)
			requireRefusals := func() {
				result := c.Run("manager", "recover", "--dir", string(abandoned.Directory))
				require.Contains(t, result.RequireExitCode(1).Stderr, "more recent log")
				requireManagerExit(t, c, abandoned, "more recent log")
			}

			requireRefusals()
			c.Stop(working...)
			requireRefusals()

			if name == "forced after the refusal" {
				c.MustRun("manager", "recover", "--force", "--dir", string(abandoned.Directory))
				c.Start(c.Managers()...)
				waitForManagers(t, c, 3)
				c.Run("stat", "/file").RequireExitCode(3)
				return
			}
			if name == "recovery" || name == "restore" { // as the refusal advises
				require.NoError(t, os.Remove(filepath.Join(string(abandoned.Directory), "rebuild.json")))
				working = c.Managers()
			} else {
				recoverMostAdvanced(t, c, working[0], working[1])
			}
			c.Start(working...)
			waitForVoters(t, c, working)
			harness.WaitUntil(t, "the recovered catalog has the file", func() bool { return c.Run("cat", "/file").ExitCode == 0 })
		})
	}
}

// failFirstStart runs manager while its port is in use.
func failFirstStart(t *testing.T, c *harness.Cluster, manager localcluster.Node) {
	listener, err := net.Listen("tcp", manager.Address)
	require.NoError(t, err)
	defer listener.Close()
	require.Contains(t, c.Run("manager", "run", "--dir", string(manager.Directory)).RequireExitCode(1).Stderr, "address already in use")
}

func TestRestoreReplacesACatalogThatIsOlderThanTheBackup(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1})
	waitForManagers(t, c, 3)
	lost, stale := c.Managers()[:2], c.Managers()[2]
	c.Stop(stale)
	putMarkerFile(c, "/file")
	backupPath := writeBackup(t, c)
	c.Wipe(lost...)
	c.MustRun("catalog", "restore", backupPath, "--dir", string(lost[0].Directory))
	startWithoutQuorum(t, c, stale)

	c.Start(lost...)

	waitForManagers(t, c, 3)
	requireMarkerFile(t, c, "/file")
}

func TestStartWithoutTheAuthorityKeepsTheCheckOfARecovery(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1})
	waitForManagers(t, c, 3)
	c.Stop(c.Managers()...)
	directory := string(c.Managers()[0].Directory)
	c.MustRun("manager", "recover", "--dir", directory)
	require.FileExists(t, filepath.Join(directory, "rebuild.json"))
	require.NoError(t, os.Remove(filepath.Join(directory, "authority.pem")))

	c.Run("manager", "run", "--dir", directory).RequireExitCode(1)

	require.FileExists(t, filepath.Join(directory, "rebuild.json"))
}
