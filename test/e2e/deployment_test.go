package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/harness"
)

// startDaemon runs a node in the background until the returned function is called or the test ends.
func startDaemon(t *testing.T, host harness.User, arguments ...string) (stop func()) {
	command := host.Command(arguments...).Start()
	t.Cleanup(func() {
		if command.ProcessState == nil {
			t.Logf("depotfs %s %s: %.2000s", arguments[0], arguments[1], command.Wait().Stderr)
		}
	})
	return func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		command.Wait().RequireExitCode(0)
	}
}

func logInNewUser(t *testing.T, admin harness.User, name string, flags ...string) harness.User {
	return admin.ForTest(t).LogInNewUser(name, flags...)
}

func loadAuthority(t *testing.T, cluster *harness.Cluster) *identity.Authority {
	encoded, err := os.ReadFile(filepath.Join(string(cluster.Managers()[0].Directory), "authority.pem"))
	require.NoError(t, err)
	authority, err := identity.ParseAuthority(encoded)
	require.NoError(t, err)
	return authority
}

func waitForOnlineDepots(t *testing.T, admin harness.User, expected int) {
	harness.WaitUntil(t, fmt.Sprintf("%d depots are online", expected), func() bool {
		return harness.DecodeLastLine[map[string]any](admin.Run("status", "--json"))["online_depots"] == float64(expected)
	})
}

// TestDeploymentGuide follows docs/deployment.md, with one home directory for each host.
func TestDeploymentGuide(t *testing.T) {
	t.Parallel()
	allocateAddress := harness.NewAddressAllocator(t)
	admin, secondHost := harness.NewUser(t, ""), harness.NewUser(t, "")
	created := admin.MustRun("init", "--json", "--site", "site-01", "--name", "first", "--address", allocateAddress(), "--replicas", "2")
	admin.Run("init", "--site", "site-01", "--address", allocateAddress()).RequireExitCode(1)
	startDaemon(t, admin, "manager", "run")
	createToken := func(role, site string) string {
		return admin.MustRun("token", "create", "--role", role, "--site", site).Stdout
	}
	startDaemon(t, secondHost, "manager", "run", "--token", createToken("manager", "site-02"), "--address", allocateAddress())
	require.Contains(t, admin.Run("manager", "run").RequireExitCode(1).Stderr, "already running")
	harness.WaitUntil(t, "the admin's configuration lists both managers", func() bool {
		admin.MustRun("ls")
		config, err := client.LoadConfig(harness.DecodeLastLine[map[string]string](created)["client_config"])
		require.NoError(t, err)
		return len(config.Managers) == 2
	})

	depotToken := createToken("depot", "site-02")
	require.Contains(t, secondHost.Run("login", depotToken).RequireExitCode(1).Stderr, "the token is for role depot")
	secondHost.Run("depot", "run", "--token", depotToken).RequireExitCode(2)
	stopDepot := startDaemon(t, secondHost, "depot", "run", "--token", depotToken, "--address", allocateAddress(), "--capacity", "1GB")
	startDaemon(t, admin, "depot", "run", "--token", createToken("depot", "site-01"), "--name", "scratch", "--address", allocateAddress(), "--capacity", "1GB")
	waitForOnlineDepots(t, admin, 2)

	researcher := logInNewUser(t, admin, "mira")
	researcher.Command("put", "-", "/runs/1").WithStdin(strings.NewReader("content")).Run().RequireExitCode(0)

	stopDepot()
	waitForOnlineDepots(t, admin, 1)
	startDaemon(t, secondHost, "depot", "run")
	waitForOnlineDepots(t, admin, 2)
	admin.MustRun("node", "revoke", "scratch")
	waitForOnlineDepots(t, admin, 1)
	require.Contains(t, admin.Run("node", "revoke", "first").RequireExitCode(1).Stderr, "manager remove")
	require.Len(t, harness.DecodeLines[map[string]any](admin.MustRun("node", "list", "--json")), 4)

	researcher.MustRun("login")
	require.Equal(t, "content", researcher.MustRun("cat", "/runs/1").Stdout)
}

func TestOwnershipQuotaAndRevocation(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "data")
	content := harness.WriteRandomFile(t, source, 600)
	mira, omar := logInNewUser(t, cluster.User, "mira"), logInNewUser(t, cluster.User, "omar")
	mira.MustRun("put", source, "/mira/data")

	requireRemoteContent(t, omar, "/mira/data", content)
	omar.MustRun("augment", "/mira/data", "--replicas", "4")
	omar.MustRun("trim", "/mira/data")
	for _, arguments := range [][]string{
		{"put", "-", "/mira/data"}, {"mv", "/mira/data", "/omar"}, {"rm", "/mira/data"}, {"rm", "-r", "/mira"},
		{"user", "add", "guest", "--site", "site-01"}, {"user", "revoke", "mira"}, {"user", "quota", "omar", "unlimited"},
	} {
		omar.Run(arguments...).RequireExitCode(1)
	}
	requireRemoteContent(t, mira, "/mira/data", content)

	cluster.MustRun("user", "quota", "mira", "1000")
	require.Contains(t, mira.Run("put", source, "/mira/second", "--timeout", "5s").RequireExitCode(4).Stderr, "quota exceeded")
	mira.Run("stat", "/mira/second").RequireExitCode(3)
	users := harness.DecodeLines[map[string]any](cluster.MustRun("user", "list", "--json"))
	delete(users[1], "week_read_bytes") // reads are added in batches
	require.Equal(t, map[string]any{
		"name": "mira", "role": "user", "site": "site-01", "state": "active", "used_bytes": 600.0, "quota_bytes": 1000.0, "week_saved_bytes": 600.0,
	}, users[1])
	mira.MustRun("rm", "/mira/data")
	mira.MustRun("put", source, "/mira/second")

	cluster.Run("user", "revoke", "nobody").RequireExitCode(3)
	cluster.MustRun("user", "revoke", "mira")
	harness.WaitUntil(t, "the revoked user is refused", func() bool { return strings.Contains(mira.Run("ls").Stderr, "revoked") })
	mira.Run("login").RequireExitCode(1)
	requireRemoteContent(t, omar, "/mira/second", content)
	logInNewUser(t, cluster.User, "deputy", "--admin").MustRun("rm", "-r", "/mira")
}

func TestNodesRenewTheirCertificates(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Replicas: 1})
	admin, err := cluster.Connect("site-01")
	require.NoError(t, err)
	for _, node := range cluster.Nodes() {
		self := identity.Identity{Role: node.Role, Name: node.Name, Site: node.Site}
		expiring, err := loadAuthority(t, cluster).IssueCredentials(self, nil, time.Hour)
		require.NoError(t, err)
		cluster.Stop(node)
		require.NoError(t, os.WriteFile(node.Directory.CredentialsPath(), expiring, 0o600))
		cluster.Start(node)

		harness.WaitUntil(t, node.Name+" serves with a renewed certificate", func() bool {
			httpClient := admin.Dialer.NewClient(node.Role)
			defer httpClient.CloseIdleConnections()
			response, err := httpClient.Get("https://" + node.Address + "/healthz")
			require.NoError(t, err)
			defer response.Body.Close()
			return time.Until(response.TLS.PeerCertificates[0].NotAfter) > time.Hour
		})
		stored, err := identity.LoadCredentials(node.Directory.CredentialsPath())
		require.NoError(t, err)
		require.Equal(t, self, stored.Identity)
		require.False(t, access.IsRenewalDue(stored))
	}
	cluster.WaitUntilReady()
}

func TestSubscriptionOutlivesAllOfItsFirstManagers(t *testing.T) {
	t.Parallel()
	cluster, allocateAddress := harness.StartCluster(t, localcluster.Options{Sites: 3, Managers: 3}), harness.NewAddressAllocator(t)
	admin, reader := logInNewUser(t, cluster.User, "deputy", "--admin"), logInNewUser(t, cluster.User, "mira")
	saveOutput := func(name string) {
		admin.Command("put", "-", "/run/"+name).WithStdin(strings.NewReader(name)).Run().RequireExitCode(0)
	}
	saveOutput("first")
	subscription := startSubscriber(t, reader, "/run")
	for _, retired := range cluster.Managers() {
		token := admin.MustRun("token", "create", "--role", "manager", "--site", "new-"+string(retired.Site)).Stdout
		address := allocateAddress()
		startDaemon(t, harness.NewUser(t, ""), "manager", "run", "--token", token, "--name", "new-"+retired.Name, "--address", address)
		harness.WaitUntil(t, "the new manager votes", func() bool {
			rows := harness.DecodeLines[managerRow](admin.Run("manager", "list", "--json"))
			return len(rows) == 4 && !slices.ContainsFunc(rows, func(row managerRow) bool { return row.State != "ready" || row.Role == "standby" })
		})
		admin.MustRun("manager", "remove", retired.Name)
		cluster.Kill(retired)
		saveOutput(retired.Name)
		waitForFile(t, subscription.localDirectory+"/"+retired.Name)
	}
	require.Equal(t, "first", reader.MustRun("cat", "/run/first").Stdout, "a new process must find the new managers")
}
