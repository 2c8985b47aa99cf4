package harness

import (
	"cmp"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// Timeout bounds every wait. It is generous because it only has to detect a hang.
const Timeout = 3 * time.Minute

// Cluster is a running local cluster that belongs to one test. Its embedded
// User is an admin at the first site.
type Cluster struct {
	*localcluster.Cluster
	User
}

// StartCluster starts a cluster that is killed when the test ends. The default shape is
// small: four sites of one depot each, with a manager at each of the first three.
func StartCluster(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	return NewSharedCluster(t, options).GetCluster(t)
}

// SharedCluster is the cluster of one test's parallel subtests. It starts at its first use, because they queue
// behind every other parallel test of the package, and idle managers would take CPU time from those.
type SharedCluster struct{ startOnce func() (*Cluster, error) }

// NewSharedCluster is like StartCluster, but starts nothing yet.
func NewSharedCluster(parent testing.TB, options localcluster.Options) SharedCluster {
	return SharedCluster{sync.OnceValues(func() (*Cluster, error) { return startCluster(parent, options) })}
}

// GetCluster returns the running cluster, and fails t if it cannot start.
func (s SharedCluster) GetCluster(t testing.TB) *Cluster {
	t.Helper()
	c, err := s.startOnce()
	require.NoError(t, err)
	return c
}

// ForTest returns the running cluster's admin, reporting failures to a subtest.
func (s SharedCluster) ForTest(t testing.TB) User { return s.GetCluster(t).ForTest(t) }

func startCluster(t testing.TB, options localcluster.Options) (*Cluster, error) {
	if options.Sites == 0 && options.Topology == nil {
		options.Sites, options.Managers = 4, cmp.Or(options.Managers, 3)
	}
	options.DepotsPerSite = cmp.Or(options.DepotsPerSite, 1)
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.Binary, options.Timeout = cmp.Or(options.Binary, binaryPath), cmp.Or(options.Timeout, Timeout)
	options.StopWithCaller = true
	if options.Binary == os.Getenv(binaryVariable) {
		createWithOwnBinary(t, options)
	}
	local, err := localcluster.Up(t.Context(), options)
	if err != nil {
		return nil, err
	}

	c := &Cluster{Cluster: local, User: NewUser(t, local.ClientConfigPath(local.Sites()[0]))}
	t.Cleanup(func() {
		assert.NoError(t, local.Kill(local.Nodes()...))
		for _, member := range c.Nodes() {
			checkLog(t, member.Name, c.ReadLog(member))
		}
	})
	return c, nil
}

// checkLog fails the test if a server crashed or raced, and shows the end of its log if the test failed.
func checkLog(t testing.TB, serverName, log string) {
	const tailLineCount = 12
	for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "panic serving ", "fatal error: "} {
		if index := strings.Index(log, marker); index >= 0 {
			t.Errorf("%s: %.6000s", serverName, log[index:])
		}
	}
	if lines := slices.Collect(strings.Lines(log)); t.Failed() {
		t.Logf("end of the log of %s:\n%.4000s", serverName, strings.Join(lines[max(0, len(lines)-tailLineCount):], ""))
	}
}

// ReadLog returns everything that a node has logged.
func (c *Cluster) ReadLog(member localcluster.Node) string {
	c.t.Helper()
	log, err := os.ReadFile(member.LogPath())
	require.NoError(c.t, err)
	return string(log)
}

// ScrapeMetrics returns a node's metrics, each summed over its labels.
func (c *Cluster) ScrapeMetrics(member localcluster.Node) map[string]float64 {
	c.t.Helper()
	metrics, err := c.Cluster.ScrapeMetrics(c.t.Context(), member)
	require.NoError(c.t, err)
	return metrics
}

// AdminAt returns an admin at site.
func (c *Cluster) AdminAt(site exnode.Site) User {
	user := c.User
	user.ConfigPath = c.ClientConfigPath(site)
	return user
}

// NewClient returns an admin's client at site, which is closed when the test ends.
func (c *Cluster) NewClient(site exnode.Site) *client.Client {
	c.t.Helper()
	siteClient, err := c.Cluster.NewClient(site)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, siteClient.Close()) })
	return siteClient
}

// Start starts nodes and waits until they accept connections.
func (c *Cluster) Start(nodes ...localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Start(c.t.Context(), nodes...))
}

// Kill sends SIGKILL to nodes and waits until they have exited.
func (c *Cluster) Kill(nodes ...localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Kill(nodes...))
}

// Stop shuts nodes down gracefully.
func (c *Cluster) Stop(nodes ...localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Stop(nodes...))
}

// Pause sends SIGSTOP to nodes.
func (c *Cluster) Pause(nodes ...localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Pause(nodes...))
}

// Resume sends SIGCONT to nodes.
func (c *Cluster) Resume(nodes ...localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Resume(nodes...))
}

// Wipe kills nodes and deletes their data.
func (c *Cluster) Wipe(nodes ...localcluster.Node) {
	c.t.Helper()
	c.Kill(nodes...)
	for _, member := range nodes {
		require.NoError(c.t, os.RemoveAll(member.DataDirectory()))
	}
}

// WaitUntilReady returns when every manager serves requests and sees every depot online.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.WaitUntilReady(c.t.Context()))
}

// WaitUntil polls condition on the test's goroutine, and fails the test if it stays false for Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Since(start), Timeout, "timed out waiting until %s", description)
	}
}

// NewAddressAllocator returns a source of loopback addresses that no local cluster takes during the test.
func NewAddressAllocator(t testing.TB) func() string {
	ports := localcluster.NewPortAllocator(t.TempDir())
	return func() string {
		address, err := ports.AllocateAddress(netip.MustParseAddr("127.0.0.1"))
		require.NoError(t, err)
		return address
	}
}
