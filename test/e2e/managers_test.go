package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

type managerRow struct {
	Name, Role, State string
}

// waitForManagers waits until "manager list" shows exactly count managers, all of them ready voters.
func waitForManagers(t *testing.T, c *harness.Cluster, count int) (rows []managerRow) {
	t.Helper()
	harness.WaitUntil(t, "every manager is a ready voter", func() bool {
		result := c.Run("manager", "list", "--json")
		rows = harness.DecodeLines[managerRow](result)
		return result.ExitCode == 0 && len(rows) == count &&
			!slices.ContainsFunc(rows, func(row managerRow) bool { return row.State != "ready" || row.Role == "standby" })
	})
	return rows
}

const markerFileSize = 1000

// putMarkerFile saves a file of one extent whose content derives from its path, and returns its version.
func putMarkerFile(c *harness.Cluster, path string, flags ...string) uint64 {
	content := bytes.NewReader(sampledata.GenerateBytes(path, markerFileSize))
	result := c.Command(append([]string{"put", "--json", "-", path}, flags...)...).WithStdin(content).Run().RequireExitCode(0)
	return harness.DecodeLastLine[struct{ Version uint64 }](result).Version
}

func requireMarkerFile(t *testing.T, c *harness.Cluster, path string) {
	t.Helper()
	require.Equal(t, string(sampledata.GenerateBytes(path, markerFileSize)), c.MustRun("cat", path).Stdout)
}

func TestManagersRestartTogetherWithEmptyAndOldDisks(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{})
	managers, oldCopy := c.Managers(), filepath.Join(t.TempDir(), "old")
	c.Stop(managers[1])
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(managers[1].DataDirectory())))
	c.Start(managers[1])
	putMarkerFile(c, "/acknowledged")

	c.Kill(managers...)
	c.Wipe(managers[:2]...)
	require.NoError(t, os.CopyFS(managers[1].DataDirectory(), os.DirFS(oldCopy)))
	c.Start(managers[:2]...)
	c.Run("ls", "--timeout", "4s").RequireExitCode(7)
	c.Start(managers[2])
	requireMarkerFile(t, c, "/acknowledged")
}

func TestManagerRemove(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Managers: 4})
	rows := waitForManagers(t, c, 4)
	leaderIndex := slices.IndexFunc(rows, func(row managerRow) bool { return row.Role == "leader" })
	c.Run("manager", "remove", "unknown").RequireExitCode(3)
	c.MustRun("manager", "remove", rows[leaderIndex].Name)
	waitForManagers(t, c, 3)
	putMarkerFile(c, "/file")
}

func TestManagerRecoverAfterLostMajority(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Managers: 4})
	managers := c.Managers()
	survivor, lagging := managers[2], managers[3]
	c.Kill(lagging)
	require.Contains(t, c.Run("manager", "recover", "--dir", string(survivor.Directory)).RequireExitCode(1).Stderr, "another process")
	oldVersion := putMarkerFile(c, "/acknowledged")
	c.Run("manager", "recover", "--dir", string(lagging.Directory)).RequireExitCode(1)

	c.Kill(managers[:3]...)
	c.Wipe(managers[:2]...)
	c.Start(survivor)
	require.Contains(t, c.Run("manager", "list").RequireExitCode(7).Stdout, "recovering")
	require.Contains(t, c.Run("manager", "recover", "--dir", string(lagging.Directory)).RequireExitCode(1).Stderr, survivor.Name+" has a more recent log")

	c.Stop(survivor)
	require.Contains(t, c.Run("manager", "recover", "--dir", string(managers[0].Directory)).RequireExitCode(1).Stderr, "empty catalog")
	c.MustRun("manager", "recover", "--dir", string(survivor.Directory))
	c.Start(survivor)
	requireMarkerFile(t, c, "/acknowledged")
	c.MustRun("manager", "remove", managers[0].Name)
	c.Start(managers[1], lagging)
	waitForManagers(t, c, 3)
	require.Greater(t, putMarkerFile(c, "/next"), oldVersion)
	require.Contains(t, c.MustRun("status").Stdout, "catalog release")
	c.MustRun("catalog", "release")
	require.NotContains(t, c.MustRun("status").Stdout, "catalog release")
}
