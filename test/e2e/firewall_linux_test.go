package e2e

import (
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/tunneltest"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
	"github.com/suvela/depotfs/test/harness"
)

// The nodes of site-0N listen on 192.0.2.N. The compute node is in the network namespace "compute", at site-04, which has no manager.
const (
	computeSiteHost, proxyHost = "192.0.2.4", "192.0.2.9"
	computeNetworkScript       = `mount -t tmpfs tmpfs /run
		ip link set lo up
		ip address add 192.0.2.1/24 dev lo
		ip netns add compute
		ip link add uplink up type veth peer name eth0 netns compute
		ip address add 198.51.100.1/24 dev uplink
		ip -n compute link set lo up
		ip -n compute link set eth0 up
		ip -n compute address add 198.51.100.2/24 dev eth0
		ip -n compute route add default via 198.51.100.1`
)

func runNetworkScript(t *testing.T, script string) {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// setFirewall applies verdict to the compute node's packets, except those to allowedHost.
func setFirewall(t *testing.T, allowedHost, verdict string) {
	runNetworkScript(t, fmt.Sprintf(`nft 'flush ruleset; add table ip firewall; add chain ip firewall input { type filter hook input priority 0; };
		add rule ip firewall input iifname uplink ip daddr != %s %s'`, allowedHost, verdict))
}

// computeNode runs a user's commands behind the firewall.
type computeNode struct {
	t           *testing.T
	user        harness.User
	environment []string
}

func (n computeNode) newCommand(arguments ...string) *harness.Command {
	command := n.user.Command(arguments...)
	wrapped := exec.Command("ip", slices.Concat([]string{"netns", "exec", "compute"}, command.Args)...)
	command.Path, command.Args, command.Env = wrapped.Path, wrapped.Args, append(command.Env, n.environment...)
	return command
}

func logInOnComputeNode(t *testing.T, c *harness.Cluster, name string, environment ...string) computeNode {
	node := computeNode{t, harness.NewUser(t, filepath.Join(t.TempDir(), "config.json")), environment}
	token := c.ForTest(t).MustRun("user", "add", name, "--site", "site-04").Stdout
	node.newCommand("login", "--device", "node", strings.TrimSpace(token)).Run().RequireExitCode(0)
	return node
}

func (n computeNode) requirePutAndGet(remotePath string) {
	source, destination := filepath.Join(n.t.TempDir(), "source"), filepath.Join(n.t.TempDir(), "copy")
	content := harness.WriteRandomFile(n.t, source, 3<<20)
	n.newCommand("put", source, remotePath).Run().RequireExitCode(0)
	n.newCommand("get", remotePath, destination).Run().RequireExitCode(0)
	harness.RequireFileContent(n.t, destination, content)
}

// startProxy returns the address of a CONNECT proxy for "ana:p@ss", and the set of its destinations.
func startProxy(t *testing.T, forwarder *tunneltest.Forwarder) (address string, destinations *sync.Map) {
	listener, err := net.Listen("tcp", proxyHost+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	destinations = &sync.Map{}
	serveTunnel := func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Proxy-Authorization") != "Basic "+base64.StdEncoding.EncodeToString([]byte("ana:p@ss")) {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		target, err := net.Dial("tcp", request.RequestURI)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer target.Close()
		destinations.Store(request.RequestURI, true)
		caller, _, _ := http.NewResponseController(writer).Hijack()
		defer caller.Close()
		fmt.Fprint(caller, "HTTP/1.0 200 Connection established\r\n\r\n")
		forwarder.ForwardTunnel(caller, target)
	}
	go func() { _ = http.Serve(listener, http.HandlerFunc(serveTunnel)) }()
	return listener.Addr().String(), destinations
}

func TestHostBehindAFirewall(t *testing.T) {
	t.Parallel()
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	runNetworkScript(t, computeNetworkScript)
	var topology localcluster.Topology
	for index, depotCount := range []int{1, 1, 1, 2} {
		topology.Sites = append(topology.Sites, localcluster.Site{
			Name: exnode.Site(fmt.Sprint("site-0", index+1)), Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)}),
			Manager: index < 3, Depots: make([]localcluster.Depot, depotCount),
		})
	}
	c := harness.StartCluster(t, localcluster.Options{Topology: &topology})

	for _, verdict := range []string{"drop", "reject"} {
		t.Run("relays when the firewall's verdict is "+verdict, func(t *testing.T) {
			setFirewall(t, computeSiteHost, verdict)
			node := logInOnComputeNode(t, c, verdict)
			node.requirePutAndGet("/" + verdict + "/output")
			node.newCommand("login").Run().RequireExitCode(0)
			destination := t.TempDir()
			subscriber := node.newCommand("subscribe", "/"+verdict, destination).Start()
			harness.WaitUntil(t, "the output is delivered", func() bool {
				_, err := os.Stat(filepath.Join(destination, "output"))
				return err == nil
			})
			require.NoError(t, subscriber.Process.Kill())
			subscriber.Wait()

			c.ForTest(t).MustRun("user", "revoke", verdict, "--device", "node")
			harness.WaitUntil(t, "a relay refuses the device", func() bool {
				refusal := node.newCommand("ls", "/").Run().RequireExitCode(1)
				require.Contains(t, refusal.Stderr, "is revoked")
				return strings.Contains(refusal.Stderr, "relay")
			})
		})
	}

	t.Run("uses the proxy variables", func(t *testing.T) {
		setFirewall(t, proxyHost, "reject")
		proxy, destinations := startProxy(t, &tunneltest.Forwarder{})
		node := logInOnComputeNode(t, c, "proxied", "https_proxy=http://ana:p%40ss@"+proxy)
		node.requirePutAndGet("/proxied/lower-case")
		node.environment = []string{"HTTPS_PROXY=ana:p%40ss@" + proxy}
		node.requirePutAndGet("/proxied/upper-case")

		node.environment = []string{"HTTPS_PROXY=ana:incorrect@" + proxy}
		refusal := node.newCommand("ls", "/", "--timeout", "1s").Run()
		require.Contains(t, refusal.Stderr, "Proxy Authentication Required")
		require.NotContains(t, refusal.Stderr, "incorrect")

		// A host that needs no proxy works with one that refuses it, that is silent, or that NO_PROXY excludes.
		setFirewall(t, "192.0.2.0/28", "drop")
		destinations.Clear()
		for _, node.environment = range [][]string{{"HTTPS_PROXY=" + proxy}, {"HTTPS_PROXY=192.0.2.99:3128"}, {"HTTPS_PROXY=ana:p%40ss@" + proxy, "no_proxy=192.0.2.0/24"}} {
			node.newCommand("ls", "/").Run().RequireExitCode(0)
		}
		for destination := range destinations.Range {
			t.Errorf("the proxy connected to %s", destination)
		}
	})

	t.Run("replaces the stalled tunnels of a proxy within a short timeout", func(t *testing.T) {
		setFirewall(t, proxyHost, "reject")
		var forwarder tunneltest.Forwarder
		proxy, _ := startProxy(t, &forwarder)
		node := logInOnComputeNode(t, c, "stalled", "https_proxy=http://ana:p%40ss@"+proxy)
		source := t.TempDir()
		harness.WriteRandomFile(t, source+"/first", 1)
		harness.WriteRandomFile(t, source+"/second", 6<<20)
		put := node.newCommand("put", source, "/stalled", "--timeout", "15s", "--bwlimit", "2MB", "--extent-size", "1MiB").Start()
		harness.WaitUntil(t, "the put is under way", func() bool { return c.ForTest(t).Run("stat", "/stalled/first").ExitCode == 0 })
		forwarder.StallTunnels()
		put.Wait().RequireExitCode(0)
	})

	t.Run("renews a login that is a day old through a silent proxy", func(t *testing.T) {
		setFirewall(t, computeSiteHost, "drop")
		node := logInOnComputeNode(t, c, "renewed")
		credentialsPath := strings.TrimSuffix(node.user.ConfigPath, ".json") + ".pem"
		credentials := readFixtureFile(t, "", credentialsPath)
		require.NoError(t, os.Chtimes(node.user.ConfigPath, time.Time{}, time.Now().AddDate(0, 0, -2)))
		node.environment = []string{"HTTPS_PROXY=192.0.2.99:3128"}
		node.newCommand("ls", "/").Run().RequireExitCode(0)
		require.NotEqual(t, credentials, readFixtureFile(t, "", credentialsPath))
	})

	t.Run("connects to a host name whose first address drops packets", func(t *testing.T) {
		setFirewall(t, "192.0.2.0/28", "drop")
		node, hostsPath := logInOnComputeNode(t, c, "named"), t.TempDir()+"/hosts"
		config, err := client.LoadConfig(node.user.ConfigPath)
		require.NoError(t, err)
		host, port, err := net.SplitHostPort(c.Managers()[0].Address)
		require.NoError(t, err)
		config.Managers, config.AutoUpdate = []client.Manager{{Address: "manager.test:" + port, Site: "site-04"}}, false
		require.NoError(t, config.Save(node.user.ConfigPath))
		require.NoError(t, os.Remove(strings.TrimSuffix(config.CredentialsFile, ".pem")+".relays"))
		// Each of these would have its share of the timeout of a dial, but at least 2 s.
		var hosts string
		for number := 100; number < 108; number++ {
			hosts += fmt.Sprintf("192.0.2.%d manager.test\n", number)
		}
		require.NoError(t, os.WriteFile(hostsPath, []byte(hosts+host+" manager.test\n"), 0o644))
		runNetworkScript(t, "mount --bind "+hostsPath+" /etc/hosts")
		defer runNetworkScript(t, "umount /etc/hosts")
		node.newCommand("ls", "/").Run().RequireExitCode(0)
	})

	t.Run("learns the relays that its site has added", func(t *testing.T) {
		setFirewall(t, computeSiteHost, "drop")
		node, relays := logInOnComputeNode(t, c, "learner"), c.NodesAt("site-04")
		stem := strings.TrimSuffix(node.user.ConfigPath, ".json")
		require.NoError(t, relaylist.List{"site-04": {relays[0].Address}}.Save(stem+".pem"))
		subscriber := node.newCommand("subscribe", "/learner", t.TempDir()).Start()
		harness.WaitUntil(t, "the list has the other depot", func() bool {
			return strings.Contains(string(readFixtureFile(t, "", stem+".relays")), relays[1].Address)
		})
		killCommand(t, subscriber)
		c.Kill(relays[0])
		node.newCommand("ls", "/").Run().RequireExitCode(0)
		c.Start(relays[0])
		c.WaitUntilReady()
	})

	t.Run("replaces a failed relay", func(t *testing.T) {
		setFirewall(t, computeSiteHost, "drop")
		node, relays := logInOnComputeNode(t, c, "failover"), c.NodesAt("site-04")
		c.Pause(relays[0])
		node.newCommand("ls", "/").Run().RequireExitCode(0)
		c.Resume(relays[0])
		c.Kill(relays[1])
		node.requirePutAndGet("/failover/output")
	})
}
