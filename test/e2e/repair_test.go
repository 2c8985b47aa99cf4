package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// repairFixture has /run/file, in five extents, and /run/empty.
type repairFixture struct {
	*harness.Cluster
	t       *testing.T
	content []byte
}

// maintenanceReport holds the JSON fields of augment, trim, verify and status.
type maintenanceReport struct {
	Files, Extents, Version int
	UnderReplicatedExtents  int   `json:"under_replicated_extents"`
	LostExtents             int   `json:"lost_extents"`
	MissingExtents          []any `json:"missing_extents"`
	Stale                   bool
}

func startRepairFixture(t *testing.T, options localcluster.Options) repairFixture {
	t.Parallel()
	source := t.TempDir()
	f := repairFixture{Cluster: harness.StartCluster(t, options), t: t, content: harness.WriteRandomFile(t, filepath.Join(source, "file"), 4<<16+1)}
	harness.WriteRandomFile(t, filepath.Join(source, "empty"), 0)
	f.MustRun("put", source, "/run", "--extent-size", "64KiB")
	return f
}

func (f repairFixture) runReport(expectedExitCode int, arguments ...string) maintenanceReport {
	return harness.DecodeLastLine[maintenanceReport](f.Run(append(arguments, "--json")...).RequireExitCode(expectedExitCode))
}

// requireReplicas checks each extent's replica count, and whether site holds one of them.
func (f repairFixture) requireReplicas(replicaCount int, site exnode.Site, expectsSite bool) {
	f.t.Helper()
	type replica struct{ Site exnode.Site }
	type entry struct {
		Extents []struct{ Replicas []replica }
	}
	extents := harness.DecodeLastLine[entry](f.MustRun("stat", "--json", "/run/file")).Extents
	require.Len(f.t, extents, 5)
	for _, extent := range extents {
		require.Len(f.t, extent.Replicas, replicaCount)
		require.Equal(f.t, expectsSite, slices.Contains(extent.Replicas, replica{site}))
	}
}

func (f repairFixture) requireIntact() {
	require.Equal(f.t, maintenanceReport{Files: 2, Extents: 5}, f.runReport(0, "verify", "/run"))
	require.Equal(f.t, string(f.content), f.MustRun("cat", "/run/file").Stdout)
}

func TestAugmentTrimAndDrain(t *testing.T) {
	f := startRepairFixture(t, localcluster.Options{Sites: 5})
	version := fmt.Sprint(f.runReport(0, "augment", "/run", "--replicas", "5").Version)
	f.requireReplicas(5, "site-05", true)
	f.runReport(4, "augment", "/run", "--replicas", "6")
	f.runReport(6, "trim", "/run", "--replicas", "2")
	f.runReport(3, "trim", "/absent")
	f.runReport(3, "trim", "/run", "--site", "site-5")

	f.runReport(0, "trim", "/run/file", "--site", "site-05", "--if-version", version)
	f.requireReplicas(4, "site-05", false)
	f.runReport(6, "trim", "/run/file", "--if-version", version)
	f.runReport(0, "augment", "/run/file", "--site", "site-05")
	f.runReport(0, "trim", "/run")
	f.runReport(0, "trim", "/run")
	f.requireReplicas(3, "site-05", true)

	f.runReport(3, "drain", "site-99")
	f.MustRun("drain", f.Depots()[0].Address)
	f.MustRun("drain", "site-01")
	f.requireReplicas(3, "site-01", false)
	f.Kill(f.Depots()[0])
	f.runReport(0, "refresh", "/run")
	f.requireIntact()
}

func TestRacingAugmentsAndTrimsSurviveManagerRestarts(t *testing.T) {
	f := startRepairFixture(t, localcluster.Options{Sites: 6})
	for _, manager := range f.Managers() {
		f.MustRun("augment", "/run", "--replicas", "6")
		commands := []*harness.Command{
			f.Command("trim", "/run").Start(),
			f.AdminAt("site-02").Command("augment", "/run", "--replicas", "5").Start(),
			f.AdminAt("site-03").Command("trim", "/run", "--replicas", "4").Start(),
		}
		f.Kill(manager)
		for _, command := range commands {
			result := command.Wait()
			require.Contains(t, []int{0, 6}, result.ExitCode, result.Stderr)
		}
		f.requireIntact()
		f.Start(manager)
		f.WaitUntilReady()
	}
}

func TestSitesKeepFailingUntilTheFileIsLost(t *testing.T) {
	f := startRepairFixture(t, localcluster.Options{Sites: 7, RepairWindow: 8 * time.Second})
	depots := f.Depots()
	for failed := range slices.Chunk(depots[:4], 2) {
		f.Kill(failed...)
		harness.WaitUntil(t, "every extent is back at k", func() bool { return f.Run("verify", "/run").ExitCode == 0 })
	}
	f.requireIntact()

	f.Kill(depots[4:]...)
	verified := f.runReport(5, "verify", "/run")
	require.Equal(t, 5, verified.LostExtents)
	require.Len(t, verified.MissingExtents, 5)
	harness.WaitUntil(t, "status shows the loss", func() bool { return f.runReport(0, "status").LostExtents == 5 })
	require.Contains(t, f.MustRun("status").Stdout, "/run/file")
	harness.WaitUntil(t, "augment reports the loss", func() bool { return f.Run("augment", "/run", "--replicas", "3").ExitCode == 5 })
	require.Contains(t, f.MustRun("depots").Stdout, "offline")

	f.Start(depots[4:]...)
	f.requireIntact()
	f.Kill(f.Managers()[1:]...)
	harness.WaitUntil(t, "status answers without a quorum", func() bool { return f.runReport(7, "status", "--timeout", "1s").Stale })
}
