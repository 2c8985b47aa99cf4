package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/harness"
)

func writeBackup(t *testing.T, c *harness.Cluster) string {
	path := filepath.Join(t.TempDir(), "catalog.snapshot")
	c.MustRun("catalog", "backup", path)
	return path
}

// The node directory is an old copy: it has no list of the other managers, and its certificate has expired.
func TestRestoreInAnOldNodeDirectory(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, Managers: 2, Replicas: 2})
	putMarkerFile(c, "/file")
	backupPath, restored, other := writeBackup(t, c), c.Managers()[0], c.Managers()[1]
	lateAdmin := c.LogInNewUser("deputy", "--admin")
	c.Wipe(restored)
	require.NoError(t, os.Remove(filepath.Join(string(restored.Directory), "membership")))
	expireCertificate := func() {
		authority, err := restored.Directory.LoadAuthority()
		require.NoError(t, err)
		expired, err := authority.IssueCredentials(identity.Identity{Role: identity.RoleManager, Name: restored.Name, Site: restored.Site}, nil, -time.Minute)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(restored.Directory.CredentialsPath(), expired, 0o600))
	}
	arguments := []string{"catalog", "restore", "--json", "--dir", string(restored.Directory), backupPath}

	expireCertificate()
	refusal := c.Run(arguments...).RequireExitCode(1)
	require.Contains(t, refusal.Stdout+refusal.Stderr, other.Name)
	c.Wipe(other)
	report := harness.DecodeLastLine[map[string]string](c.MustRun(arguments...))
	expireCertificate()
	c.Start(restored, other)

	waitForManagers(t, c, 2)
	requireMarkerFile(t, c, "/file")
	require.Contains(t, lateAdmin.Run("catalog", "backup", backupPath).RequireExitCode(1).Stderr, "new token")
	harness.NewUser(t, report["client_config"]).LogInNewUser("deputy", "--admin").MustRun("user", "list")
	lateAdmin.Run("user", "list").RequireExitCode(1)
	c.MustRun("user", "revoke", "deputy", "--device", "lost-laptop")
}

func TestLoginAfterARestoreAvoidsTheNameOfALostRevocation(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	putMarkerFile(c, "/file")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	device := harness.DecodeLastLine[map[string]any](c.LogInNewUser("mira").MustRun("user", "devices", "--json"))["device"].(string)
	c.MustRun("user", "revoke", "mira", "--device", device)
	harness.WaitUntil(t, "the depot has stored the revocation", func() bool {
		data, _ := os.ReadFile(filepath.Join(string(c.Depots()[0].Directory), "peers.json"))
		return strings.Contains(string(data), "mira/"+device)
	})
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	c.WaitUntilReady()

	c.MustRun("catalog", "confirm-modes")
	mira := c.LogInNewUser("mira")

	require.Len(t, mira.MustRun("cat", "/file").Stdout, markerFileSize)
}

func TestRepeatedRestoreReusesNoEpoch(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	restoreInOldDirectory := func() {
		c.Wipe(manager)
		require.NoError(t, os.Remove(filepath.Join(string(manager.Directory), "membership")))
		c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
		c.Start(manager)
	}
	for epoch := 1; epoch <= 2; epoch++ {
		restoreInOldDirectory()
		require.EqualValues(t, epoch, putMarkerFile(c, "/file")/consensus.EpochLength)
		harness.WaitUntil(t, "the depot has stored the epoch", func() bool {
			_, err := os.Stat(filepath.Join(string(c.Depots()[0].Directory), "epoch.json"))
			return err == nil
		})
	}

	c.Kill(c.Depots()...)
	restoreInOldDirectory()
	c.Start(c.Depots()...)
	require.Greater(t, int(putMarkerFile(c, "/file")/consensus.EpochLength), 2)
}

func TestPutSavesAgainWhatARestoreHasLost(t *testing.T) {
	t.Parallel()
	const fileCount = 60
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	source, manager := t.TempDir(), c.Managers()[0]
	for index := range fileCount {
		harness.WriteRandomFile(t, filepath.Join(source, strconv.Itoa(index)), 100_000)
	}
	countFiles := func() int {
		if result := c.Run("du", "/run", "--json"); result.ExitCode == 0 {
			return harness.DecodeLastLine[struct{ Files int }](result).Files
		}
		return 0
	}
	put := c.Command("put", source, "/run", "--bwlimit", "500KB").Start()
	// The put runs only between two counts, so that it cannot end during a slow one.
	runUntilMoreFiles := func(previousCount int) (count int) {
		harness.WaitUntil(t, "the put has saved more files", func() bool {
			require.NoError(t, put.Process.Signal(syscall.SIGCONT))
			time.Sleep(200 * time.Millisecond)
			require.NoError(t, put.Process.Signal(syscall.SIGSTOP))
			count = countFiles()
			return count > previousCount
		})
		return count
	}
	runUntilMoreFiles(0)
	backupPath := writeBackup(t, c)
	require.Less(t, runUntilMoreFiles(countFiles()), fileCount)

	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	require.NoError(t, put.Process.Signal(syscall.SIGCONT))
	put.Wait().RequireExitCode(0)
	require.Equal(t, fileCount, countFiles())
}

func TestReplacedDiskIsForgottenOnceItListsNoReplica(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1, MaxLease: time.Hour})
	listDepotIDs := func() []struct{ Depot string } {
		return harness.DecodeLines[struct{ Depot string }](c.MustRun("depots", "--json"))
	}
	oldID := listDepotIDs()[0]
	c.Wipe(c.Depots()...)
	c.Start(c.Depots()...)
	harness.WaitUntil(t, "only the new disk is listed", func() bool {
		ids := listDepotIDs()
		return len(ids) == 1 && ids[0] != oldID
	})
}
