package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

const noDepotQuorumMessage = "the managers hear from the depots of only"

func TestManagersThatAreCutOffFromAnUnforcedRecoveryAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	c, hosts, blockHosts := startFilteredCluster(t)
	survivor, cutOff, admin := c.Managers()[0], c.Managers()[1:], c.AdminAt("site-1")
	c.Stop(survivor)
	blockHosts(append(c.Depots(), survivor), hosts[1:]...)
	blockHosts(cutOff, hosts[0], netip.MustParseAddr("127.0.0.1")) // the second is the depots' host
	c.MustRun("manager", "recover", "--dir", string(survivor.Directory))
	c.Start(survivor)
	c.AdminAt("site-0").MustRun("chmod", "600", "/file")

	admin.Run("rm", "--purge", "/file", "--timeout", "5s").RequireExitCode(7)

	admin.MustRun("stat", "/file")
}

func TestChangesNeedMostOfTheSitesThatHaveNotLeft(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 5, DepotsPerSite: 1, Managers: 1, Replicas: 1, RepairWindow: 2 * time.Second})
	depots := c.Depots()
	waitForSiteCount := func(expected int) {
		harness.WaitUntil(t, fmt.Sprintf("a depot knows of %d sites", expected), func() bool {
			return countKnownSites(string(depots[0].Directory)) == expected
		})
	}
	waitForSiteCount(5)
	c.Kill(depots[3:]...)
	waitForSiteCount(3)
	c.Kill(depots[2])
	waitForSiteCount(2) // that change needs a quorum too
	c.Start(depots[2:]...)
	waitForSiteCount(5)

	c.Kill(depots[2:]...)
	harness.WaitUntil(t, "changes are refused", func() bool {
		return strings.Contains(c.Run("trash", "empty", "--timeout", "5s").Stderr, noDepotQuorumMessage)
	})
	require.Contains(t, c.Run("doctor").Stdout, noDepotQuorumMessage)
	c.MustRun("node", "revoke", depots[4].Name)

	c.MustRun("trash", "empty")
}

func TestJoinForgetsTheEpochOfAFormerCluster(t *testing.T) {
	t.Parallel()
	c, directory := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}), t.TempDir()
	for _, name := range []string{"epoch.json", "promise.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(`{"version": 1, "epoch": 1}`), 0o600))
	}
	token := strings.TrimSpace(c.MustRun("token", "create", "--role", "depot", "--site", "lender").Stdout)

	c.Command("depot", "run", "--token", token, "--name", "lent", "--dir", directory, "--address", harness.NewAddressAllocator(t)(), "--capacity", "1GB").Start()

	harness.WaitUntil(t, "the depot has joined", func() bool { return countKnownSites(directory) > 0 })
	require.NoFileExists(t, filepath.Join(directory, "epoch.json"))
	require.NoFileExists(t, filepath.Join(directory, "promise.json"))
}

func countKnownSites(depotDirectory string) int {
	record, _ := os.ReadFile(filepath.Join(depotDirectory, "depots.json"))
	return strings.Count(string(record), `"name":`)
}

func TestRestoreOfABackupFromBeforeTheGrowthWaitsForTheNewSites(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	backupPath, manager, allocateAddress := writeBackup(t, c), c.Managers()[0], harness.NewAddressAllocator(t)
	var depots []*harness.Command
	var directories []string
	for _, site := range []string{"new-1", "new-2"} {
		token, directory := strings.TrimSpace(c.MustRun("token", "create", "--role", "depot", "--site", site).Stdout), t.TempDir()
		depots = append(depots, c.Command("depot", "run", "--token", token, "--name", site, "--dir", directory, "--address", allocateAddress(), "--capacity", "1GB").Start())
		directories = append(directories, directory)
	}
	harness.WaitUntil(t, "the depots know of the new sites", func() bool {
		return countKnownSites(string(c.Depots()[0].Directory)) == 3 && countKnownSites(directories[0]) == 3
	})
	c.Wipe(manager)
	for _, depot := range depots {
		require.NoError(t, depot.Process.Kill())
		depot.Wait()
	}
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)

	requireStaged(t, c)

	c.Command("depot", "run", "--dir", directories[0]).Start()
	putMarkerFile(c, "/restored")
}

func TestDrainedSitesDoNotCountTowardTheQuorum(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	depots := c.Depots()
	waitForSiteCount := func(expected int) {
		harness.WaitUntil(t, fmt.Sprintf("a depot knows of %d sites", expected), func() bool {
			return countKnownSites(string(depots[0].Directory)) == expected
		})
	}
	waitForSiteCount(3)

	c.MustRun("drain", depots[1].Name)
	c.MustRun("drain", depots[2].Name)
	waitForSiteCount(1)

	c.MustRun("drain", "--cancel", depots[2].Name)
	waitForSiteCount(2)
}
