package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

type inventorySummary struct {
	Held      bool
	Missing   int `json:"missing_allocations"`
	Unlisted  int `json:"unlisted_allocations"`
	Adoptable int `json:"adoptable_allocations"`
}

func takeInventory(c *harness.Cluster) inventorySummary {
	return harness.DecodeLastLine[inventorySummary](c.MustRun("catalog", "inventory", "--json"))
}

// The catalog goes back in time and the depots do not (longhorn/longhorn#3391).
func TestRestoreFindsMovedReplicasAndHoldsUnlistedAllocations(t *testing.T) {
	t.Parallel()
	const maxLease = 10 * time.Second
	c := harness.StartCluster(t, localcluster.Options{Managers: 2, Replicas: 2, MaxLease: maxLease})
	managers, backupPath := c.Managers(), filepath.Join(t.TempDir(), "catalog.snapshot")
	putMarkerFile(c, "/moved", "--site", "site-01", "--site", "site-02")
	putMarkerFile(c, "/removed")
	c.MustRun("catalog", "backup", backupPath)

	c.MustRun("rm", "--purge", "/removed")
	c.MustRun("augment", "/moved", "--site", "site-03", "--site", "site-04")
	c.MustRun("trim", "/moved", "--site", "site-01", "--site", "site-02")
	lostVersion := putMarkerFile(c, "/newer")
	harness.WaitUntil(t, "delisted replicas are freed", func() bool { return takeInventory(c) == inventorySummary{} })

	// The second manager renews during the restore, which can outlast maxLease on a busy disk.
	c.Kill(managers[0])
	c.Wipe(managers[0])
	c.MustRun("catalog", "restore", "--force", "--dir", string(managers[0].Directory), backupPath)
	c.Kill(managers[1])
	c.Start(managers[0])
	c.Wipe(managers[1])
	c.Start(managers[1])
	harness.WaitUntil(t, "the moved replicas are adopted", func() bool {
		return takeInventory(c).Adoptable == 0 && c.Run("verify", "/moved").ExitCode == 0
	})
	requireMarkerFile(t, c, "/moved")
	c.Run("cat", "/removed").RequireExitCode(5)
	c.Run("stat", "/newer").RequireExitCode(3)
	require.Greater(t, putMarkerFile(c, "/held"), lostVersion)
	c.MustRun("rm", "--purge", "/held")

	time.Sleep(maxLease) // every lease from before the restore ends
	inventory := takeInventory(c)
	require.True(t, inventory.Held)
	require.GreaterOrEqual(t, inventory.Unlisted, 6, "two allocations each of /moved, /newer and /held")

	c.Kill(c.Depots()[0])
	require.Contains(t, c.Run("catalog", "release").RequireExitCode(1).Stderr, "unreachable")
	c.Start(c.Depots()[0])
	c.MustRun("catalog", "release")
	harness.WaitUntil(t, "unlisted allocations expire", func() bool { return takeInventory(c) == inventorySummary{} })
	requireMarkerFile(t, c, "/moved")
}

func TestRestoreReplacesExistingCatalogOnlyWhenForcedAndIntact(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{})
	restored, backupPath := c.Managers()[0], filepath.Join(t.TempDir(), "catalog.snapshot")
	putMarkerFile(c, "/older")
	c.MustRun("catalog", "backup", backupPath)
	info, err := os.Stat(backupPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	putMarkerFile(c, "/newer")

	truncatedPath := backupPath + ".truncated"
	c.MustRun("catalog", "backup", truncatedPath)
	require.NoError(t, os.Truncate(truncatedPath, info.Size()/2))
	c.Stop(restored)
	directoryFlag := "--dir=" + string(restored.Directory)
	require.Contains(t, c.Run("catalog", "restore", directoryFlag, backupPath).RequireExitCode(1).Stderr, "--force")
	require.Contains(t, c.Run("catalog", "restore", "--force", directoryFlag, truncatedPath).RequireExitCode(1).Stderr, "is truncated")
	c.Start(restored)
	waitForManagers(t, c, 3)
	requireMarkerFile(t, c, "/newer")

	c.Stop(restored)
	c.MustRun("catalog", "restore", "--force", directoryFlag, backupPath)
	c.Start(restored)
	for _, manager := range c.Managers() {
		harness.WaitUntil(t, manager.Name+" serves the restored catalog", func() bool {
			return strings.TrimSpace(c.AdminAt(manager.Site).MustRun("ls").Stdout) == "older"
		})
	}
	requireMarkerFile(t, c, "/older")

	c.Kill(c.Managers()...)
	c.Wipe(c.Managers()...)
	c.MustRun("catalog", "restore", directoryFlag, backupPath) // no catalog is left, so it needs no --force
	c.Start(c.Managers()...)
	requireMarkerFile(t, c, "/older")
}

func TestRestoreRefusesTheBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}
	c, other := harness.StartCluster(t, options), harness.StartCluster(t, options)
	putMarkerFile(c, "/own")
	// writeBackups returns the paths of one backup in the current version and in version 1.
	writeBackups := func(source *harness.Cluster) []string {
		path := filepath.Join(t.TempDir(), "backup")
		source.MustRun("catalog", "backup", path)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		snapshot := regexp.MustCompile(`^depotfs catalog backup .*\n`).ReplaceAll(content, nil)
		require.NoError(t, os.WriteFile(path+".1", snapshot, 0o600))
		return []string{path, path + ".1"}
	}
	ownPaths, manager := writeBackups(c), c.Managers()[0]
	restoreBackup := func(path string) harness.Result {
		return c.Run("catalog", "restore", "--force", "--dir", string(manager.Directory), path)
	}

	c.Stop(manager)
	for _, path := range writeBackups(other) {
		require.Contains(t, restoreBackup(path).RequireExitCode(1).Stderr, "another cluster")
	}
	c.Start(manager)
	requireMarkerFile(t, c, "/own")

	c.Stop(manager)
	for _, path := range ownPaths {
		restoreBackup(path).RequireExitCode(0)
	}
	c.Start(manager)
	requireMarkerFile(t, c, "/own")
}
