package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestAbandonedRebuildOfAMemberStopsAndReplacesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"restore", "recovery", "forced restore", "forced recovery"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1})
			waitForManagers(t, c, 3)
			working, abandoned, arguments := c.Managers()[:2], c.Managers()[2], []string{"manager", "recover"}
			if strings.Contains(name, "restore") {
				arguments = []string{"catalog", "restore", writeBackup(t, c)}
				c.Wipe(c.Managers()...)
			} else {
				c.Stop(c.Managers()...)
			}
			c.Kill(c.Depots()...)
			c.MustRun(append(arguments, "--dir", string(abandoned.Directory), fmt.Sprint("--force=", strings.Contains(name, "forced")))...)
			c.Start(c.Depots()...)
			if strings.Contains(name, "restore") {
				c.MustRun(append(arguments, "--dir", string(working[0].Directory))...)
			} else {
				recoverMostAdvanced(t, c, working[0], working[1])
			}
			c.Start(working...)
			waitForVoters(t, c, working)
			putMarkerFile(c, "/later")

			requireManagerExit(t, c, abandoned, "was staged here, but")

			harness.WaitUntil(t, "the working catalog serves", func() bool { return c.Run("cat", "/later").ExitCode == 0 })
		})
	}
}

func TestUnstartedRecoveryReplacesNoCatalogThatWorksAgain(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1})
	waitForManagers(t, c, 3)
	working, abandoned := c.Managers()[:2], c.Managers()[2]
	c.Stop(abandoned)
	putMarkerFile(c, "/file")
	c.Pause(working...)
	c.MustRun("manager", "recover", "--timeout", "1s", "--dir", string(abandoned.Directory))
	c.Resume(working...)
	harness.WaitUntil(t, "the group has a leader", func() bool { return c.Run("stat", "/file").ExitCode == 0 })

	requireManagerExit(t, c, abandoned, "the catalog is working")

	require.Len(t, c.MustRun("cat", "/file").Stdout, markerFileSize)
}

func TestDepotsThatHeardOfAnAbandonedRestoreFreeForTheWorkingGroup(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1, MaxLease: time.Hour})
	waitForManagers(t, c, 3)
	working, abandoned, backupPath := c.Managers()[:2], c.Managers()[2], writeBackup(t, c)
	c.Wipe(c.Managers()...)
	c.Kill(c.Depots()...)
	c.MustRun("catalog", "restore", "--force", backupPath, "--dir", string(abandoned.Directory))
	c.Start(abandoned)
	c.MustRun("ls", "/") // it has a higher epoch than the next restore, which no depot can know
	c.Stop(abandoned)
	c.Start(c.Depots()...)
	c.MustRun("catalog", "restore", backupPath, "--dir", string(working[0].Directory))
	c.Start(working...)
	waitForVoters(t, c, working)
	harness.WaitUntil(t, "the hold is released", func() bool { return c.Run("catalog", "release").ExitCode == 0 })
	c.Stop(working...)
	c.Start(abandoned)
	for _, depot := range c.Depots() {
		harness.WaitUntil(t, "the depot has heard of the abandoned epoch", func() bool {
			var record struct{ Epoch uint64 }
			data, _ := os.ReadFile(filepath.Join(string(depot.Directory), "epoch.json"))
			return json.Unmarshal(data, &record) == nil && record.Epoch > 1
		})
	}
	c.Stop(abandoned)
	c.Start(working...)
	requireManagerExpelled(t, c, abandoned)
	putMarkerFile(c, "/file")
	c.Stop(working...)
	c.Start(working...)

	c.MustRun("rm", "--purge", "/file")

	harness.WaitUntil(t, "the depots have freed the file", func() bool {
		depots := harness.DecodeLines[map[string]any](c.MustRun("depots", "--json"))
		return !slices.ContainsFunc(depots, func(depot map[string]any) bool { return depot["online"] != true || depot["used_bytes"] != 0.0 })
	})
}

func TestFormerHostOfAManagerThatWasRestoredElsewhereIsExpelled(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 2, Replicas: 1})
	waitForManagers(t, c, 2)
	former, other, backupPath, copyPath := c.Managers()[0], c.Managers()[1], writeBackup(t, c), filepath.Join(t.TempDir(), "copy")
	c.Wipe(former, other)
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(string(former.Directory))))
	c.MustRun("catalog", "restore", "--dir", copyPath, "--address", harness.NewAddressAllocator(t)(), backupPath)
	c.Command("manager", "run", "--dir", copyPath).Start()
	c.Start(other)
	harness.WaitUntil(t, "the restored catalog serves", func() bool { return c.Run("ls", "/").ExitCode == 0 })

	require.NotContains(t, c.MustRun("manager", "list").Stdout, former.Name)
	requireManagerExpelled(t, c, former)
}

func TestRetirementThatIsCancelledInTheHoldIsForgotten(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	manager, depot := c.Managers()[0], c.Depots()[0]
	readRevision := func() string {
		revision, _ := os.ReadFile(filepath.Join(string(depot.Directory), "retiring"))
		return string(revision)
	}
	c.MustRun("depot", "retire", "--dir", string(depot.Directory))
	backupPath := writeBackup(t, c)
	c.MustRun("depot", "retire", "--dir", string(depot.Directory))
	discardedRevision := readRevision()
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	harness.WaitUntil(t, "the depot has repeated its request", func() bool { return readRevision() != discardedRevision })

	c.MustRun("drain", "--cancel", depot.Name)

	harness.WaitUntil(t, "the depot has forgotten its retirement", func() bool { return readRevision() == "" })
}

func TestRestoreAtANewAddressRepeatsNoCancelledRetirement(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	manager, depot := c.Managers()[0], c.Depots()[0]
	c.MustRun("depot", "retire", "--dir", string(depot.Directory))
	c.MustRun("drain", "--cancel", depot.Name)
	harness.WaitUntil(t, "the depot has forgotten its retirement", func() bool {
		_, err := os.Stat(filepath.Join(string(depot.Directory), "retiring"))
		return os.IsNotExist(err)
	})
	putMarkerFile(c, "/file")
	backupPath := writeBackup(t, c)
	c.Wipe(manager)

	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), "--address", harness.NewAddressAllocator(t)(), backupPath)
	c.Command("manager", "run", "--dir", string(manager.Directory)).Start()

	admin := harness.NewUser(t, filepath.Join(string(manager.Directory), "admin.json"))
	var depots []map[string]any
	harness.WaitUntil(t, "the depots have found the new address", func() bool {
		depots = harness.DecodeLines[map[string]any](admin.MustRun("depots", "--json"))
		return !slices.ContainsFunc(depots, func(depot map[string]any) bool { return depot["online"] != true })
	})
	require.False(t, slices.ContainsFunc(depots, func(depot map[string]any) bool { return depot["draining"] == true }))
	require.Len(t, admin.MustRun("cat", "/file").Stdout, markerFileSize)
}
