package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// requireStaged waits until manager has found that too few depots answer, and checks that it serves no user.
func requireStaged(t *testing.T, c *harness.Cluster) {
	harness.WaitUntil(t, "the manager waits for the depots", func() bool {
		return strings.Contains(c.Run("ls", "/", "--timeout", "500ms").RequireExitCode(7).Stderr, "waits for the depots of a majority")
	})
	require.Contains(t, c.Run("manager", "list", "--timeout", "2s").RequireExitCode(7).Stdout, "staged")
}

func TestRestoresThatNoDepotAnswersChooseDistinctEpochs(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	for index := range c.Depots() { // each majority lacks another depot
		c.Kill(c.Depots()...)
		c.Wipe(manager)
		require.NoError(t, os.Remove(filepath.Join(string(manager.Directory), "membership")))
		c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
		c.Start(manager, c.Depots()[index])
		if index == 0 {
			requireStaged(t, c)
		}

		c.Start(c.Depots()[(index+1)%3])

		require.EqualValues(t, index+1, putMarkerFile(c, "/file")/consensus.EpochLength)
	}
}

func TestStagedRestoreRenewsLeasesAndCanBeForced(t *testing.T) {
	t.Parallel()
	const maxLease = 10 * time.Second
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Managers: 1, Replicas: 1, MaxLease: maxLease})
	putMarkerFile(c, "/file", "--site", string(c.Depots()[0].Site))
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	c.Kill(c.Depots()[1:]...)
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	startedAt := time.Now()
	requireStaged(t, c)
	time.Sleep(time.Until(startedAt.Add(maxLease))) // every lease from before the restore ends

	c.Stop(manager)
	c.MustRun("manager", "recover", "--force", "--dir", string(manager.Directory))
	c.Start(manager)

	require.Len(t, c.MustRun("cat", "/file").Stdout, markerFileSize)
	require.Contains(t, c.MustRun("catalog", "inventory", "--json").Stdout, `"has_unconfirmed_modes":true`)
}

func TestRecoveryOfASurvivorThatLacksAChmodOpensNothing(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1})
	waitForVoters(t, c, c.Managers())
	survivor, bob := c.Managers()[0], c.LogInNewUser("bob")
	putMarkerFile(c, "/file")
	c.MustRun("chmod", "644", "/file")
	putMarkerFile(c, "/synced", "--replicas", "3") // at every voter, with all earlier commands
	c.Stop(survivor)
	c.MustRun("chmod", "600", "/file")
	c.Kill(c.Managers()[1:]...)
	c.MustRun("manager", "recover", "--dir", string(survivor.Directory))
	c.Start(survivor)

	require.Contains(t, bob.Run("cat", "/file").RequireExitCode(1).Stderr, `runs "depotfs catalog confirm-modes"`)

	c.MustRun("catalog", "confirm-modes")
	bob.MustRun("cat", "/file") // the survivor lacks the last chmod
}

func TestRestoreOpensNothingUntilTheModesAreConfirmed(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	alice, bob, source := c.LogInNewUser("alice"), c.LogInNewUser("bob"), filepath.Join(t.TempDir(), "file")
	harness.WriteRandomFile(t, source, 10)
	require.NoError(t, os.Chmod(source, 0o644))
	alice.MustRun("put", source, "/runs/alice/closed")
	alice.MustRun("put", source, "/runs/alice/open")
	alice.MustRun("put", source, "/top")
	bob.MustRun("put", source, "/runs/bob/open")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	alice.MustRun("chmod", "600", "/runs/alice/closed")
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)

	for _, arguments := range [][]string{
		{"cat", "/runs/alice/closed"}, {"cat", "/top"}, {"get", "/runs/alice", t.TempDir()}, {"ls", "/runs"}, {"du", "/runs"},
		{"rm", "/runs/alice/open"},
	} {
		require.Contains(t, bob.Run(arguments...).RequireExitCode(1).Stderr, `runs "depotfs catalog confirm-modes"`, arguments)
	}
	require.Equal(t, 1, harness.DecodeLastLine[struct{ Files int }](bob.Run("du", "/", "--json")).Files)
	bob.MustRun("cat", "/runs/bob/open")
	bob.Run("catalog", "confirm-modes", "alice").RequireExitCode(1)
	bob.Run("catalog", "confirm-modes", "--all").RequireExitCode(1)
	require.Contains(t, c.MustRun("catalog", "release").Stderr, "confirm-modes")
	require.Contains(t, c.Run("doctor").RequireExitCode(1).Stdout, "confirm-modes")

	alice.MustRun("chmod", "600", "/runs/alice/closed")
	alice.MustRun("catalog", "confirm-modes")
	bob.MustRun("cat", "/runs/alice/open")
	bob.Run("cat", "/runs/alice/closed").RequireExitCode(1)
	alice.Run("cat", "/runs/bob/open").RequireExitCode(1)

	c.MustRun("catalog", "confirm-modes", "--all")
	alice.MustRun("cat", "/runs/bob/open")
}

func TestRestoreReachesADepotAtItsNewAddress(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	backupPath, manager, depot := writeBackup(t, c), c.Managers()[0], c.Depots()[0]
	c.Stop(depot)
	c.Wipe(manager)
	c.Command("depot", "run", "--dir", string(depot.Directory), "--address", harness.NewAddressAllocator(t)()).Start()

	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)

	c.MustRun("ls", "/")
}
