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

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// startFilteredCluster has three managers, at hosts. blockHosts makes targets refuse the connections from blocked, and accept all others.
func startFilteredCluster(t *testing.T) (
	_ *harness.Cluster, hosts []netip.Addr, blockHosts func(targets []localcluster.Node, blocked ...netip.Addr),
) {
	topology := &localcluster.Topology{}
	for index := range 3 {
		hosts = append(hosts, netip.AddrFrom4([4]byte{127, 83, 9, byte(1 + index)}))
		topology.Sites = append(topology.Sites,
			localcluster.Site{Name: exnode.Site(fmt.Sprint("site-", index)), Address: hosts[index], Manager: true},
			localcluster.Site{Name: exnode.Site(fmt.Sprint("depots-", index)), Depots: []localcluster.Depot{{}}})
	}
	c, allocateAddress := harness.StartCluster(t, localcluster.Options{Topology: topology}), harness.NewAddressAllocator(t)
	nodes, filters := slices.Concat(c.Managers(), c.Depots()), map[string]*inboundFilter{}
	c.Stop(nodes...)
	for _, node := range nodes {
		filters[node.Name] = startInboundFilter(t, node.Address, moveListener(t, node, allocateAddress))
	}
	blockHosts = func(targets []localcluster.Node, blocked ...netip.Addr) {
		for _, node := range targets {
			filters[node.Name].blockSources(func(source netip.Addr) bool { return slices.Contains(blocked, source) })
		}
	}
	c.Start(nodes...)
	c.WaitUntilReady()
	putMarkerFile(c, "/file")
	return c, hosts, blockHosts
}

func TestRecoveryThatReachesOnlyDepotsReplacesNoWorkingCatalog(t *testing.T) {
	t.Parallel()
	c, hosts, blockHosts := startFilteredCluster(t)
	isolated, working := c.Managers()[0], c.Managers()[1:]
	c.Stop(isolated)
	blockHosts(working, hosts[0])
	c.AdminAt("site-1").MustRun("mv", "/file", "/later")
	c.MustRun("manager", "recover", "--dir", string(isolated.Directory))

	requireManagerExit(t, c, isolated, "the depots reach managers whose catalog is working")

	c.AdminAt("site-1").MustRun("cat", "/later")
}

func TestManagersThatAreCutOffFromARecoveredGroupFreeNothingAndStopServing(t *testing.T) {
	t.Parallel()
	c, hosts, blockHosts := startFilteredCluster(t)
	survivor, cutOff, admin := c.Managers()[0], c.Managers()[1:], c.AdminAt("site-1")
	c.Stop(survivor)
	blockHosts(append(c.Depots(), survivor), hosts[1:]...)
	blockHosts(cutOff, hosts[0])
	admin.MustRun("rm", "/file")
	admin.MustRun("trash", "empty", "/file") // its frees are retried until the depots answer

	c.MustRun("manager", "recover", "--force", "--dir", string(survivor.Directory)) // the depots can still connect to the others
	c.Start(survivor)
	for _, depot := range c.Depots() {
		harness.WaitUntil(t, "the depot has heard of the new epoch", func() bool {
			_, err := os.Stat(filepath.Join(string(depot.Directory), "epoch.json"))
			return err == nil
		})
	}
	blockHosts(c.Depots())
	unblockedAt := time.Now()
	for _, manager := range cutOff {
		harness.WaitUntil(t, "the manager refuses users", func() bool { return strings.Contains(c.ReadLog(manager), "refuses users' requests") })
	}
	time.Sleep(time.Until(unblockedAt.Add(5 * time.Second))) // the frees of this period must be refused

	admin.Run("stat", "--timeout", "1s", "/file").RequireExitCode(7)
	for _, arguments := range [][]string{{"user", "add", "late", "--site", "site-1"}, {"catalog", "backup", filepath.Join(t.TempDir(), "backup")}, {"manager", "remove", survivor.Name}} {
		admin.Run(append(arguments, "--timeout", "1s")...).RequireExitCode(7)
	}
	require.Len(t, c.AdminAt("site-0").MustRun("cat", "/file").Stdout, markerFileSize)

	c.Stop(survivor)
	admin.Run("stat", "--timeout", "5s", "/file").RequireExitCode(7) // longer than the interval at which they ask the depots
}
