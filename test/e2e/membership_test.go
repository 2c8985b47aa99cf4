package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// waitForVoters waits until exactly the expected managers vote, and all of them are ready.
func waitForVoters(t *testing.T, c *harness.Cluster, expected []localcluster.Node) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%d managers are the voters", len(expected)), func() bool {
		rows := harness.DecodeLines[managerRow](c.Run("manager", "list", "--json"))
		voters := slices.DeleteFunc(rows, func(row managerRow) bool { return row.Role == "standby" })
		return len(voters) == len(expected) && !slices.ContainsFunc(voters, func(row managerRow) bool {
			return row.State != "ready" || !slices.ContainsFunc(expected, func(node localcluster.Node) bool { return node.Name == row.Name })
		})
	})
}

func TestCatalogSurvivesRestartsOnTopOfPermanentLosses(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 5, Managers: 5})
	managers := c.Managers()
	for lostCount := 1; lostCount <= 2; lostCount++ {
		restarted := managers[lostCount+2:]
		c.Wipe(managers[lostCount-1])
		waitForVoters(t, c, managers[lostCount:])
		c.Kill(restarted...)
		c.Start(restarted...)
		waitForVoters(t, c, managers[lostCount:])
		putMarkerFile(c, fmt.Sprint("/after-loss-", lostCount))
	}
	c.Start(managers[:2]...)
	waitForVoters(t, c, managers)
	requireMarkerFile(t, c, "/after-loss-1")
}

// inboundFilter stands between a node's address and the node, and can refuse the connections from some hosts.
type inboundFilter struct {
	isBlocked atomic.Pointer[func(source netip.Addr) bool]
	accepted  sync.Map // net.Conn to its source
}

// moveListener makes a stopped node listen at an address that no other node knows, and returns that address.
func moveListener(t *testing.T, node localcluster.Node, allocateAddress func() string) string {
	config, err := node.Directory.LoadConfig()
	require.NoError(t, err)
	config.ListenAddress = allocateAddress()
	require.NoError(t, node.Directory.SaveConfig(config))
	return config.ListenAddress
}

func startInboundFilter(t *testing.T, address, nodeAddress string) *inboundFilter {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	filter := &inboundFilter{}
	filter.blockSources(func(netip.Addr) bool { return false })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go filter.forwardConnection(conn, nodeAddress)
		}
	}()
	return filter
}

func (f *inboundFilter) forwardConnection(conn net.Conn, nodeAddress string) {
	defer conn.Close()
	source := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	f.accepted.Store(conn, source)
	defer f.accepted.Delete(conn)
	if (*f.isBlocked.Load())(source) {
		return
	}
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, conn) // either end may close at any time
	}()
	_, _ = io.Copy(conn, node)
}

func (f *inboundFilter) blockSources(isBlocked func(source netip.Addr) bool) {
	f.isBlocked.Store(&isBlocked)
	for conn, source := range f.accepted.Range {
		if isBlocked(source.(netip.Addr)) {
			conn.(net.Conn).Close()
		}
	}
}

func TestLeaderThatDepotsCannotConnectToHandsOver(t *testing.T) {
	t.Parallel()
	managerHost, depotHost := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.83.2.1")
	topology := &localcluster.Topology{}
	for index := range 7 {
		site := localcluster.Site{Name: exnode.Site(fmt.Sprint("site-", index)), Address: managerHost, Manager: index < 3}
		if !site.Manager {
			site.Address, site.Depots = depotHost, []localcluster.Depot{{}}
		}
		topology.Sites = append(topology.Sites, site)
	}
	c, allocateAddress := harness.StartCluster(t, localcluster.Options{Topology: topology, RepairWindow: 12 * time.Second}), harness.NewAddressAllocator(t)
	filters := map[string]*inboundFilter{}
	c.Stop(c.Managers()...)
	for _, manager := range c.Managers() {
		filters[manager.Name] = startInboundFilter(t, manager.Address, moveListener(t, manager, allocateAddress))
	}
	c.Start(c.Managers()...)
	c.WaitUntilReady()
	putMarkerFile(c, "/file", "--site", "site-3", "--site", "site-4", "--site", "site-5")
	getLeaderName := func() string {
		rows := waitForManagers(t, c, 3)
		return rows[max(0, slices.IndexFunc(rows, func(row managerRow) bool { return row.Role == "leader" }))].Name
	}
	leader := c.SelectNodes(func(node localcluster.Node) bool { return node.Name == getLeaderName() })[0]

	filters[leader.Name].blockSources(func(source netip.Addr) bool { return source == depotHost })
	harness.WaitUntil(t, "another manager leads", func() bool { return getLeaderName() != leader.Name })
	c.Wipe(c.Depots()[0])
	harness.WaitUntil(t, "the manager behind the filter reports the repair", func() bool {
		metrics := c.ScrapeMetrics(leader)
		return metrics["depotfs_site_online_depots"] == 3 && metrics["depotfs_cluster_under_replicated_extents"] == 0
	})
}

func TestManagerThatCannotConnectToDepotsRefersItsClients(t *testing.T) {
	t.Parallel()
	topology := &localcluster.Topology{}
	for index := range 3 {
		topology.Sites = append(topology.Sites, localcluster.Site{
			Name: exnode.Site(fmt.Sprint("site-", index)), Address: netip.AddrFrom4([4]byte{127, 83, 3, byte(1 + index)}), Manager: true,
		})
		topology.Sites = append(topology.Sites, localcluster.Site{Name: exnode.Site(fmt.Sprint("depots-", index)), Depots: []localcluster.Depot{{}}})
	}
	c, allocateAddress := harness.StartCluster(t, localcluster.Options{Topology: topology}), harness.NewAddressAllocator(t)
	c.Stop(c.Depots()...)
	for _, depot := range c.Depots() {
		filter := startInboundFilter(t, depot.Address, moveListener(t, depot, allocateAddress))
		filter.blockSources(func(source netip.Addr) bool { return source == topology.Sites[0].Address })
	}
	c.Start(c.Depots()...)
	waitForOutput(t, c.AdminAt("site-1"), "doctor", 1, "manager-01 cannot connect to the depots at depots-0, depots-1, depots-2")
	waitForOutput(t, c.User, "doctor", 1, "this host cannot connect to depot-001 at depots-0")

	// The client at site-0 starts each call at manager-01.
	c.AdminAt("site-1").Command("put", "-", "/file").WithStdin(strings.NewReader("text")).Run().RequireExitCode(0)
	harness.WaitUntil(t, "verify succeeds", func() bool { return c.Run("verify", "--timeout", "5s", "/file").ExitCode == 0 })
}
