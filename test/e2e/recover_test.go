package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func requireManagerExit(t *testing.T, c *harness.Cluster, manager localcluster.Node, expectedReason string) {
	command := c.Command("manager", "run", "--dir", string(manager.Directory)).Start()
	defer time.AfterFunc(harness.Timeout, func() { _ = command.Process.Kill() }).Stop()
	require.Contains(t, command.Wait().RequireExitCode(1).Stderr, expectedReason)
}

func requireManagerExpelled(t *testing.T, c *harness.Cluster, manager localcluster.Node) {
	requireManagerExit(t, c, manager, "removed from the group")
}

// startWithoutQuorum returns when each of the managers answers.
func startWithoutQuorum(t *testing.T, c *harness.Cluster, managers ...localcluster.Node) {
	c.Start(managers...)
	harness.WaitUntil(t, "the restarted managers answer", func() bool {
		rows := harness.DecodeLines[managerRow](c.Run("manager", "list", "--json"))
		return len(slices.DeleteFunc(rows, func(row managerRow) bool { return row.State != "recovering" })) == len(managers)
	})
}

// recoverMostAdvanced prepares a recovery on whichever of two stopped managers has the more recent log, and leaves both stopped.
func recoverMostAdvanced(t *testing.T, c *harness.Cluster, first, second localcluster.Node) {
	startWithoutQuorum(t, c, second)
	result := c.Run("manager", "recover", "--dir", string(first.Directory))
	c.Stop(second)
	if result.ExitCode != 0 {
		require.Contains(t, result.Stderr, second.Name+" has a more recent log")
		c.MustRun("manager", "recover", "--dir", string(second.Directory))
	}
}

func TestManagersRemovedAfterARecoveryStopWhenTheyReturn(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, Replicas: 1})
	survivor, lost := c.Managers()[0], c.Managers()[1:]
	c.Kill(c.Managers()...)
	c.MustRun("manager", "recover", "--dir", string(survivor.Directory))
	c.Start(survivor)
	for _, manager := range lost {
		c.MustRun("manager", "remove", manager.Name)
	}
	c.MustRun("node", "revoke", lost[0].Name)

	for _, manager := range lost {
		requireManagerExpelled(t, c, manager)
	}
	putMarkerFile(c, "/file")

	// The revoked manager's node directory is all that is left of the managers.
	backupPath := writeBackup(t, c)
	c.Wipe(survivor, lost[0])
	c.MustRun("catalog", "restore", "--dir", string(lost[0].Directory), backupPath)
	c.Start(lost[0])
	requireMarkerFile(t, c, "/file")
	putMarkerFile(c, "/other")
	require.Contains(t, c.MustRun("manager", "list").Stdout, "restored-")
	harness.WaitUntil(t, "the new name can be revoked", func() bool { return strings.Contains(c.MustRun("node", "list").Stdout, "restored-") })
}

func TestAbandonedRecoveryStopsWhenItReturns(t *testing.T) {
	t.Parallel()
	t.Run("started", func(t *testing.T) { testAbandonedRecovery(t, true) })
	t.Run("never started", func(t *testing.T) { testAbandonedRecovery(t, false) })
}

func testAbandonedRecovery(t *testing.T, isStarted bool) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, Replicas: 1})
	waitForManagers(t, c, 3)
	survivors, abandoned := c.Managers()[:2], c.Managers()[2]
	c.Stop(c.Managers()...)
	if isStarted {
		c.Kill(c.Depots()...) // they would tell the last recovery of the others
	}
	for range 2 {
		c.MustRun("manager", "recover", "--dir", string(abandoned.Directory), fmt.Sprint("--force=", isStarted))
		if isStarted {
			c.Start(abandoned)
			c.MustRun("ls", "/")
			c.Kill(abandoned)
		}
	}
	c.Start(c.Depots()...)
	recoverMostAdvanced(t, c, survivors[0], survivors[1])
	c.Start(survivors...)
	c.MustRun("manager", "remove", abandoned.Name)
	waitForManagers(t, c, 2)
	requireManagerExit(t, c, abandoned, map[bool]string{true: "removed from the group", false: "the catalog is working"}[isStarted])
}
