package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/test/harness"
)

// spaceUnit is the size of every file in these tests, and the unit of their capacities.
const spaceUnit = 64 << 10

// refusalTimeoutFlag is for a put that may be refused, since that first waits for space until its timeout.
const refusalTimeoutFlag = "--timeout=8s"

// spaceFixture is a cluster with one depot at each of the sites "site-01" and up, and three managers at sites of their own.
type spaceFixture struct {
	*harness.Cluster
	t *testing.T
}

func startSpaceFixture(t *testing.T, capacityUnits ...int) spaceFixture {
	return startSpaceFixtureWithWindow(t, 8*time.Second, capacityUnits...)
}

func startSpaceFixtureWithWindow(t *testing.T, repairWindow time.Duration, capacityUnits ...int) spaceFixture {
	t.Parallel()
	topology := &localcluster.Topology{}
	for index, unitCount := range capacityUnits {
		depots := []localcluster.Depot{{Capacity: units.Size(unitCount * spaceUnit)}}
		topology.Sites = append(topology.Sites, localcluster.Site{Name: getSiteName(index + 1), Depots: depots})
	}
	for index := range 3 {
		topology.Sites = append(topology.Sites, localcluster.Site{Name: exnode.Site(fmt.Sprint("managers-", index)), Manager: true})
	}
	return spaceFixture{harness.StartCluster(t, localcluster.Options{Topology: topology, MaxLease: time.Minute, RepairWindow: repairWindow}), t}
}

func getSiteName(number int) exnode.Site { return exnode.Site(fmt.Sprintf("site-%02d", number)) }

// preparePut returns the command that saves a new tree of fileCount files.
func (f spaceFixture) preparePut(remotePath string, fileCount int, arguments ...string) *harness.Command {
	source := f.t.TempDir()
	for index := range fileCount {
		harness.WriteRandomFile(f.t, filepath.Join(source, fmt.Sprint(index)), spaceUnit)
	}
	return f.Command(append([]string{"put", source, remotePath}, arguments...)...)
}

// fillPool saves trees of fileCount files until one is refused, and returns the number of files saved.
func (f spaceFixture) fillPool(fileCount int) (savedCount int) {
	for {
		result := f.preparePut(fmt.Sprint("/fill/", savedCount), fileCount, refusalTimeoutFlag).Run()
		if result.ExitCode != 0 {
			require.Contains(f.t, result.RequireExitCode(4).Stderr, "space")
			return savedCount
		}
		savedCount += fileCount
	}
}

// loseSitesAndWaitForRepair kills the depots of sites for good, and waits until every extent is verified at k.
func (f spaceFixture) loseSitesAndWaitForRepair(sites ...exnode.Site) {
	f.Kill(f.NodesAt(sites...)...)
	harness.WaitUntil(f.t, "every extent is back at k", func() bool { return f.Run("verify", "/").ExitCode == 0 })
}

func (f spaceFixture) addUser(name, quota string) harness.User {
	user := logInNewUser(f.t, f.User, name)
	f.MustRun("user", "quota", name, quota)
	return user
}

func (f spaceFixture) getTargetReplicas(remotePath string) int {
	type policy struct {
		TargetReplicas int `json:"target_replicas"`
	}
	return harness.DecodeLastLine[policy](f.MustRun("stat", "--json", remotePath)).TargetReplicas
}

func TestRefusedAugmentChangesNothing(t *testing.T) {
	f := startSpaceFixture(t, 50, 50, 50, 50, 50, 50, 200)
	f.preparePut("/run", 70).Run().RequireExitCode(0)

	require.Contains(t, f.addUser("mira", "1kB").Run("augment", "/run", "--replicas", "4", "--timeout", "5s").RequireExitCode(4).Stderr, "quota exceeded")
	// The free bytes would suffice, but too many of them are at one site.
	f.Run("augment", "/run", "--replicas", "6", "--timeout", "5s").RequireExitCode(4)

	require.Equal(t, 3, f.getTargetReplicas("/run/0"))
}

func TestSurplusReplicasGiveWayToRepair(t *testing.T) {
	f := startSpaceFixture(t, 50, 50, 50, 50, 50, 50, 50)
	f.preparePut("/plain", 30).Run().RequireExitCode(0)
	f.preparePut("/popular", 33).Run().RequireExitCode(0)
	f.MustRun("augment", "/popular", "--replicas", "7")

	f.loseSitesAndWaitForRepair("site-01", "site-02")
}

func TestUnequalSitesAdmitOnlyWhatCanBeRepaired(t *testing.T) {
	f := startSpaceFixture(t, 200, 200, 200, 20, 20, 20, 20)
	// Without two large sites, the small ones must hold two replicas of everything: 40 files.
	require.Equal(t, 36, f.fillPool(12))

	f.loseSitesAndWaitForRepair("site-01", "site-02")
}

func TestNearlyFullPoolIsReportedAndOversizedPutDoesNotWait(t *testing.T) {
	f := startSpaceFixture(t, 400, 400, 400, 400)
	source := filepath.Join(t.TempDir(), "file")
	harness.WriteRandomFile(t, source, 450*spaceUnit)
	require.NotContains(t, f.Run("put", source, "/oversized", refusalTimeoutFlag).RequireExitCode(4).Stderr, "waiting")
	require.NotContains(t, f.Run("doctor").Stdout, "uploads are refused")

	require.NoError(t, os.Truncate(source, 340*spaceUnit))
	f.MustRun("put", source, "/large")
	require.Contains(t, f.Run("doctor").RequireExitCode(1).Stdout, "uploads are refused")
	harness.WaitUntil(t, "the metrics show the remaining room", func() bool {
		metrics := f.ScrapeMetrics(f.Managers()[0])
		return metrics["depotfs_cluster_uploads_refused"] == 1 && metrics["depotfs_cluster_admissible_bytes"] > 1<<20
	})
}

func TestConcurrentPutsShareOneLimit(t *testing.T) {
	f := startSpaceFixture(t, 1000, 100, 100, 100)
	var puts []*harness.Command
	for index := range 7 {
		puts = append(puts, f.preparePut(fmt.Sprint("/run-", index), 18, refusalTimeoutFlag))
	}
	for _, put := range puts {
		put.Start()
	}
	exitCodeCounts := map[int]int{}
	for _, put := range puts {
		exitCodeCounts[put.Wait().ExitCode]++
	}
	require.Equal(t, map[int]int{0: 5, 4: 2}, exitCodeCounts)

	f.loseSitesAndWaitForRepair("site-01")
}

func TestDrainThatLeavesNoRoomIsRefused(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100, 100, 20, 20, 20)
	f.preparePut("/run", 50).Run().RequireExitCode(0)

	require.Contains(t, f.Run("drain", "site-01", "--timeout", "5s").RequireExitCode(4).Stderr, "repair")

	require.NotContains(t, f.MustRun("depots").Stdout, "draining")
}

func TestDrainThatLeavesNoRoomForAddedReplicasIsRefused(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100, 100, 100, 100, 20)
	f.preparePut("/run", 30).Run().RequireExitCode(0)
	f.MustRun("augment", "/run", "--replicas", "6")

	require.Contains(t, f.Run("drain", "site-01", "--timeout", "5s").RequireExitCode(4).Stderr, "trim")

	require.NotContains(t, f.MustRun("depots").Stdout, "draining")
	f.MustRun("trim", "/run", "--replicas", "5")
	f.MustRun("drain", "site-01")
}

func TestSymlinksCountAgainstTheQuota(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100)
	source := t.TempDir()
	for index := range 2000 {
		require.NoError(t, os.Symlink(strings.Repeat("x", 1000), filepath.Join(source, fmt.Sprint(index))))
	}
	require.Contains(t, f.addUser("mira", "1kB").Run("put", source, "/links", "--timeout", "15s").RequireExitCode(4).Stderr, "quota exceeded")
}

func TestTrashGivesWayOldestFirst(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100, 100)
	for _, remotePath := range []string{"/old", "/recent"} {
		f.preparePut(remotePath, 45).Run().RequireExitCode(0)
		f.MustRun("rm", "-r", remotePath)
	}
	f.preparePut("/run", 50).Run().RequireExitCode(0)
	require.NotContains(t, f.MustRun("trash", "ls").Stdout, "/old")
	require.Contains(t, f.MustRun("trash", "ls").Stdout, "/recent")
	f.preparePut("/more", 25).Run().RequireExitCode(0)

	f.loseSitesAndWaitForRepair("site-01")
}

func TestDrainedAndRevokedDepotsAreForgotten(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100, 100, 100)
	f.preparePut("/run", 10).Run().RequireExitCode(0)
	drained, revoked := f.NodesAt("site-01")[0], f.NodesAt("site-02")[0]
	f.MustRun("drain", "site-01")
	f.Kill(drained)
	f.MustRun("node", "revoke", revoked.Name)

	countDepots := func() int { return len(harness.DecodeLines[struct{}](f.MustRun("depots", "--json"))) }
	harness.WaitUntil(t, "two depots are forgotten", func() bool { return countDepots() == 3 })
	require.Contains(t, f.MustRun("catalog", "inventory", "--json").Stdout, `"unreachable_depots":0`)

	f.Start(drained)
	harness.WaitUntil(t, "the drained depot is listed again", func() bool { return countDepots() == 4 })
	require.Contains(t, f.MustRun("depots").Stdout, "draining")
}

func TestUploadThatLostItsReservationIsAdmittedAgain(t *testing.T) {
	f := startSpaceFixture(t, 1000, 100, 100, 100)
	connection, err := f.Connect("site-01")
	require.NoError(t, err)
	defer connection.Close()
	uploads := managerclient.NewService(connection.Managers, pbconnect.NewUploadServiceClient)
	const reservedBytes = 60 * spaceUnit
	stalled, err := uploads.OpenUpload(t.Context(), &pb.OpenUploadRequest{RequestId: managerclient.NewRequestID(), Root: []byte("/stalled"), RemainingBytes: reservedBytes})
	require.NoError(t, err)
	// This waits until the silent upload has lost its reservation.
	f.preparePut("/second", 60).Run().RequireExitCode(0)

	_, err = uploads.UpdateUpload(t.Context(), &pb.UpdateUploadRequest{Token: stalled.GetToken(), RemainingBytes: reservedBytes})

	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
}

func (f spaceFixture) getUsedBytes(site exnode.Site) int64 {
	type depot struct {
		Site      exnode.Site
		UsedBytes int64 `json:"used_bytes"`
	}
	depots := harness.DecodeLines[depot](f.MustRun("depots", "--json"))
	return depots[slices.IndexFunc(depots, func(listed depot) bool { return listed.Site == site })].UsedBytes
}

func TestLenderRetiresADepotWithoutAnAdmin(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100, 100)
	f.preparePut("/run", 20).Run().RequireExitCode(0)
	lender := harness.NewUser(t, "")
	retireDepot := func(site exnode.Site, arguments ...string) harness.Result {
		return lender.Run(append([]string{"depot", "retire", "--dir", string(f.NodesAt(site)[0].Directory)}, arguments...)...)
	}

	retired := retireDepot("site-01").RequireExitCode(0)
	require.Contains(t, retired.Stdout, "take its disk")
	f.Wipe(f.NodesAt("site-01")...)
	f.MustRun("verify", "/")

	blocked := retireDepot("site-02", "--timeout", "2s").RequireExitCode(1)
	require.Contains(t, blocked.Stderr, "left to move") // the first depot may be empty before its first report
	require.Contains(t, blocked.Stderr, "keep the disk for now")
	require.Contains(t, blocked.Stderr, "too few sites")
	f.MustRun("verify", "/")
	retireDepot("site-02", "--cancel").RequireExitCode(0)
	f.preparePut("/later", 1).Run().RequireExitCode(0)
}

func TestLoweredCapacityMovesTheExcess(t *testing.T) {
	// With a short window, repair would replace the depot's replicas while it restarts.
	f := startSpaceFixtureWithWindow(t, 3*time.Minute, 100, 100, 100, 100)
	f.preparePut("/run", 60).Run().RequireExitCode(0)
	depot := f.NodesAt("site-01")[0]
	config, err := depot.Directory.LoadConfig()
	require.NoError(t, err)
	config.Capacity = 10 * spaceUnit
	f.Stop(depot)
	require.NoError(t, depot.Directory.SaveConfig(config))

	f.Start(depot)

	harness.WaitUntil(t, "the depot is within its capacity", func() bool { return strings.Contains(f.ReadLog(depot), "within its capacity") })
	f.WaitUntilReady()
	harness.WaitUntil(t, "the managers list only the excess as moved", func() bool { return f.getUsedBytes("site-01") == 10*spaceUnit })
	f.MustRun("verify", "/")
}

func TestReplicasLeaveADepotThatIsRenewedButCannotReachAManager(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100, 100)
	f.preparePut("/run", 20).Run().RequireExitCode(0)
	depot := f.NodesAt("site-01")[0]
	f.Stop(depot)
	config, err := depot.Directory.LoadConfig()
	require.NoError(t, err)
	config.SourceAddress = netip.IPv6Loopback() // the managers have IPv4 addresses, so every dial fails, even after they announce them
	require.NoError(t, depot.Directory.SaveConfig(config))

	f.Start(depot)

	harness.WaitUntil(t, "no replica is listed at the site", func() bool { return !strings.Contains(f.MustRun("stat", "-r", "--json", "/run").Stdout, `"site-01"`) })
	f.MustRun("verify", "/")
}

func TestStatusSaysWhyRepairIsImpossible(t *testing.T) {
	f := startSpaceFixture(t, 100, 100, 100)
	require.Contains(t, f.MustRun("status").Stdout, "up to 6.3 MiB more would be admitted")
	f.preparePut("/run", 5).Run().RequireExitCode(0)

	f.Kill(f.NodesAt("site-01")...)

	harness.WaitUntil(t, "status names the reason", func() bool { return strings.Contains(f.MustRun("status").Stdout, "bring a site back") })
	require.Contains(t, f.MustRun("status", "--json").Stdout, `"upload_refusal":"too few sites`)
}

// readCPUSeconds returns the user and system time of a running node. It needs Linux.
func readCPUSeconds(t *testing.T, member localcluster.Node) float64 {
	process, err := member.Directory.InspectProcess()
	require.NoError(t, err)
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.PID))
	require.NoError(t, err)
	const userTimeIndex, ticksPerSecond = 13, 100
	var userTicks, systemTicks float64
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(stat))[userTimeIndex:], " "), &userTicks, &systemTicks)
	require.NoError(t, err)
	require.Positive(t, userTicks)
	return (userTicks + systemTicks) / ticksPerSecond
}

func TestFilesPinnedToASiteThatIsDownLeaveTheManagersIdle(t *testing.T) {
	if !*runLongTests {
		t.Skip("needs -long")
	}
	const fileCount = 200_000
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 4, Managers: 3, RepairWindow: time.Minute}), t.TempDir()
	for index := range fileCount {
		directory := filepath.Join(source, fmt.Sprint(index/1000))
		require.NoError(t, os.MkdirAll(directory, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), fmt.Append(nil, index), 0o644))
	}
	cluster.MustRun("put", source, "/run", "--site", "site-04")
	getDamagedCount := func() int {
		startedAt := time.Now()
		report := harness.DecodeLastLine[maintenanceReport](cluster.MustRun("status", "--json"))
		t.Logf("status counted %d extents in %v", report.UnderReplicatedExtents, time.Since(startedAt))
		return report.UnderReplicatedExtents
	}
	cluster.Kill(cluster.NodesAt("site-04")...)
	harness.WaitUntil(t, "the damage is counted", func() bool { return getDamagedCount() > 0 })
	harness.WaitUntil(t, "the damage is repaired", func() bool {
		time.Sleep(2 * time.Second)
		return getDamagedCount() == 0
	})

	sumCPUSeconds := func() (total float64) {
		for _, manager := range cluster.Managers() {
			total += readCPUSeconds(t, manager)
		}
		return total
	}
	harness.WaitUntil(t, "the managers together use under a quarter of a core", func() bool {
		const period = 10 * time.Second
		before := sumCPUSeconds()
		time.Sleep(period)
		cores := (sumCPUSeconds() - before) / period.Seconds()
		t.Logf("the managers use %.2f cores", cores)
		return cores < 0.25
	})
}
