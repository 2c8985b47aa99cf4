package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/harness"
)

type depotListing struct {
	ID                 string `json:"depot"`
	Address            string
	Online             bool
	UsedBytes          int64 `json:"used_bytes"`
	DamagedAllocations int64 `json:"damaged_allocations"`
}

func findOnlineDepot(c *harness.Cluster, depot localcluster.Node) depotListing {
	listings := harness.DecodeLines[depotListing](c.MustRun("depots", "--json"))
	if index := slices.IndexFunc(listings, func(listed depotListing) bool { return listed.Online && listed.Address == depot.Address }); index >= 0 {
		return listings[index]
	}
	return depotListing{}
}

// startDamageCluster saves a small and a large file on three sites, so each depot
// has a replica of both. The audit cycle is too slow to find anything during a test.
func startDamageCluster(t *testing.T, maxLease time.Duration) *harness.Cluster {
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, Managers: 3, MaxLease: maxLease, RepairWindow: 1000 * time.Hour})
	source := t.TempDir()
	harness.WriteRandomFile(t, filepath.Join(source, "small"), 1000)
	harness.WriteRandomFile(t, filepath.Join(source, "large"), 300_000)
	c.MustRun("put", source, "/run")
	return c
}

func listDataFiles(t *testing.T, depot localcluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(depot.DataDirectory(), "*", "*"))
	require.NoError(t, err)
	return paths
}

func TestPurgedAndTruncatedFilesAreReplacedWithoutARead(t *testing.T) {
	t.Parallel()
	c := startDamageCluster(t, 6*time.Second)
	depots := c.Depots()
	for _, path := range listDataFiles(t, depots[0]) {
		require.NoError(t, os.Remove(path))
	}
	for _, path := range listDataFiles(t, depots[1]) {
		require.NoError(t, os.Truncate(path, 10))
	}
	harness.WaitUntil(t, "both depots have new replicas", func() bool {
		return c.ScrapeMetrics(depots[0])["depotfs_depot_received_bytes_total"] >= 2*301_000 &&
			c.ScrapeMetrics(depots[1])["depotfs_depot_received_bytes_total"] >= 2*301_000
	})
	harness.WaitUntil(t, "every extent is back at k", func() bool { return c.Run("verify", "/run").ExitCode == 0 })
	harness.WaitUntil(t, "depots shows the damage", func() bool {
		damaged := findOnlineDepot(c, depots[0])
		return damaged.DamagedAllocations == 2 && damaged.UsedBytes == 301_000
	})
	require.Zero(t, findOnlineDepot(c, depots[2]).DamagedAllocations)
	require.Contains(t, c.MustRun("depots").Stdout, "2, last ")
}

func TestRemovalEndsTheReportOfLostFiles(t *testing.T) {
	t.Parallel()
	c := startDamageCluster(t, time.Hour)
	for _, depot := range c.Depots() {
		for _, path := range listDataFiles(t, depot) {
			require.NoError(t, os.Remove(path))
		}
	}
	c.Run("refresh", "/run").RequireExitCode(5)
	c.Run("status", "--check").RequireExitCode(5)

	c.MustRun("rm", "-r", "/run")

	require.Zero(t, harness.DecodeLastLine[maintenanceReport](c.MustRun("status", "--json")).LostExtents)
	c.MustRun("trash", "restore", "/run")
	c.Run("status", "--check").RequireExitCode(5)
}

func TestRefreshReportsPurgedFilesAndVerifyFindsThemRestored(t *testing.T) {
	t.Parallel()
	c := startDamageCluster(t, time.Hour)
	movePaths := map[string]string{}
	for _, depot := range c.Depots() {
		for _, path := range listDataFiles(t, depot) {
			movePaths[path] = filepath.Join(string(depot.Directory), filepath.Base(path))
			require.NoError(t, os.Rename(path, movePaths[path]))
		}
	}
	c.Run("refresh", "/run").RequireExitCode(5)
	require.EqualValues(t, 2, harness.DecodeLastLine[maintenanceReport](c.MustRun("status", "--json")).LostExtents)
	require.Contains(t, c.Run("verify", "/run").RequireExitCode(5).Stdout, "("+c.Depots()[0].Address+"): 2 replicas absent, corrupt or unreadable")

	for path, movePath := range movePaths {
		require.NoError(t, os.Rename(movePath, path))
	}
	require.NotContains(t, c.MustRun("verify", "/run").Stdout, "Depot")
}

func getHealthStatus(t *testing.T, c *harness.Cluster, depot localcluster.Node) int {
	connection, err := c.Connect(depot.Site)
	require.NoError(t, err)
	defer connection.Close()
	httpClient := connection.Dialer.NewClient(identity.RoleDepot)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Get("https://" + depot.Address + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestDepotOutlivesAPurgeOfItsMetadataAndReportsItsHealth(t *testing.T) {
	t.Parallel()
	c := startDamageCluster(t, time.Hour)
	depot := c.Depots()[0]
	original := findOnlineDepot(c, depot)
	for _, name := range []string{"depot.lock", "depot.json", "journal.0", "journal.1"} {
		require.NoError(t, os.Remove(filepath.Join(depot.DataDirectory(), name)))
	}
	c.MustRun("refresh", "/run")
	require.Equal(t, http.StatusOK, getHealthStatus(t, c, depot))

	require.NoError(t, os.Rename(depot.DataDirectory(), depot.DataDirectory()+".moved"))
	require.Equal(t, http.StatusServiceUnavailable, getHealthStatus(t, c, depot))
	require.NoError(t, os.Rename(depot.DataDirectory()+".moved", depot.DataDirectory()))
	require.Equal(t, http.StatusOK, getHealthStatus(t, c, depot))

	c.Kill(depot)
	c.Start(depot)
	c.WaitUntilReady()
	c.MustRun("verify", "/run")

	c.Wipe(depot)
	c.Start(depot)
	require.Contains(t, c.ReadLog(depot), `"previous_depot":"`+original.ID)
}

func TestDepotWaitsForItsDisk(t *testing.T) {
	t.Parallel()
	c := startDamageCluster(t, time.Hour)
	depot := c.Depots()[0]
	original := findOnlineDepot(c, depot)
	c.Stop(depot)
	// Mounting needs privileges, so the record names a mount point that is an ordinary directory, as an unmounted one is.
	record := fmt.Sprintf(`{"version": 1, "depot": %q, "data_dir": %q, "mount_point": %[2]q}`, original.ID, depot.DataDirectory())
	require.NoError(t, os.WriteFile(filepath.Join(string(depot.Directory), "disk.json"), []byte(record), 0o600))
	require.NoError(t, os.Rename(depot.DataDirectory(), depot.DataDirectory()+".unmounted"))

	started := make(chan error, 1)
	go func() { started <- c.Cluster.Start(t.Context(), depot) }()
	harness.WaitUntil(t, "the depot waits or starts", func() bool {
		return len(started) > 0 || strings.Contains(c.ReadLog(depot), "waiting for the depot's disk")
	})
	require.NoDirExists(t, depot.DataDirectory())
	require.NoError(t, os.Rename(depot.DataDirectory()+".unmounted", depot.DataDirectory()))
	require.NoError(t, <-started)
	c.WaitUntilReady()
	require.Equal(t, original.ID, findOnlineDepot(c, depot).ID)
	c.MustRun("verify", "/run")
}
