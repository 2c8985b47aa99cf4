package e2e

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

type clusterStatus struct {
	ClientConfigs map[string]string `json:"client_configs"`
	Nodes         []struct {
		Name, Role, Site, Address string
		PID                       int
		Running                   bool
		DataDirectory             string `json:"data_dir"`
	}
}

// newClusterDirectory returns a directory whose cluster, if one is created, is killed when the test ends.
func newClusterDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "depotfs", "cluster")
	t.Cleanup(func() {
		if cluster, err := localcluster.Open(localcluster.Options{Directory: directory}); err == nil {
			require.NoError(t, cluster.Kill(cluster.Nodes()...))
		}
	})
	return directory
}

func runClusterCommand(user harness.User, directory string, arguments ...string) clusterStatus {
	return harness.DecodeLastLine[clusterStatus](user.MustRun(append([]string{"cluster", "--json", "--dir", directory}, arguments...)...))
}

func TestClusterLifecycle(t *testing.T) {
	t.Parallel()
	user, directory := harness.NewUser(t, ""), newClusterDirectory(t)
	user.Run("cluster", "status", "--dir", directory).RequireExitCode(3)
	created := runClusterCommand(user, directory, "up", "--sites", "3", "--depots-per-site", "1")
	require.Len(t, created.Nodes, 6)
	require.Equal(t, created, runClusterCommand(user, directory, "up"), "a second up must leave running nodes alone")
	user.ConfigPath = created.ClientConfigs["site-02"]
	user.Command("put", "-", "/file").WithStdin(strings.NewReader("content")).Run().RequireExitCode(0)

	manager, depot := created.Nodes[0], created.Nodes[3]
	require.Equal(t, []string{"depot-001", "depot", "site-01"}, []string{depot.Name, depot.Role, depot.Site})
	require.NoError(t, syscall.Kill(depot.PID, syscall.SIGKILL))
	restarted := runClusterCommand(user, directory, "start", depot.Name).Nodes[3]
	require.True(t, restarted.Running)
	require.NotEqual(t, depot.PID, restarted.PID)
	user.Run("cluster", "start", "--dir", directory, "depot-999").RequireExitCode(3)

	require.NoError(t, syscall.Kill(manager.PID, syscall.SIGSTOP))
	for _, node := range runClusterCommand(user, directory, "down").Nodes {
		require.False(t, node.Running, node.Name)
	}
	user.Run("ls", "--timeout", "200ms").RequireExitCode(7)

	require.NoError(t, os.RemoveAll(manager.DataDirectory))
	require.NoError(t, os.RemoveAll(depot.DataDirectory))
	runClusterCommand(user, directory, "up")
	require.Equal(t, "content", user.MustRun("cat", "/file").Stdout)

	user.MustRun("node", "revoke", depot.Name)
	runClusterCommand(user, directory, "down")
	runClusterCommand(user, directory, "up")
}

func TestDefaultClusterNeedsNoConfiguration(t *testing.T) {
	t.Parallel()
	user, directory := harness.NewUser(t, ""), newClusterDirectory(t)
	runWithDataHome := func(arguments ...string) harness.Result {
		command := user.Command(arguments...)
		command.Env = append(command.Env, "XDG_DATA_HOME="+filepath.Dir(filepath.Dir(directory)))
		return command.Run()
	}
	require.Contains(t, runWithDataHome("ls").RequireExitCode(1).Stderr, "cluster up")
	require.Contains(t, runWithDataHome("cluster", "up", "--sites", "1").RequireExitCode(0).Stderr, "uploads will be refused")
	runWithDataHome("ls").RequireExitCode(0)
}

func TestTopologyAddresses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8 to the loopback interface")
	}
	t.Parallel()
	user, directory, topology := harness.NewUser(t, ""), newClusterDirectory(t), filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topology, []byte(`{"sites": [
		{"name": "north", "address": "127.0.1.1", "depots": [{"capacity": "500MB", "max_lease": "30m"}]},
		{"name": "south", "address": "127.0.2.1", "manager": true}]}`), 0o600))
	status := runClusterCommand(user, directory, "up", "--topology", topology, "--replicas", "1")
	manager, depot := status.Nodes[0], status.Nodes[1]
	require.Contains(t, manager.Address, "127.0.2.1:")
	require.Contains(t, depot.Address, "127.0.1.1:")
	user.MustRun("--config", status.ClientConfigs["south"], "put", topology, "/file")

	runClusterCommand(user, directory, "down")
	harness.WaitUntil(t, "the test holds the depot's port", func() bool {
		listener, err := net.Listen("tcp", depot.Address)
		if err == nil {
			t.Cleanup(func() { listener.Close() })
		}
		return err == nil
	})
	require.Contains(t, user.Run("cluster", "start", "--dir", directory, depot.Name).RequireExitCode(1).Stderr, "address already in use")
}

func TestUpRepeatsFailedCreation(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Directory: t.TempDir(), Sites: 1, Replicas: 1, Binary: "false"}
	_, err := localcluster.Up(t.Context(), options)
	require.ErrorContains(t, err, "the process exited")
	options.Binary = ""
	harness.StartCluster(t, options).MustRun("ls")
}

func TestDemoSucceedsAndRemovesItsFiles(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	command := harness.NewUser(t, "").Command("demo")
	command.Env = append(command.Env, "TMPDIR="+temporaryDirectory)
	require.Contains(t, command.Run().RequireExitCode(0).Stdout, "are identical")
	remains, err := filepath.Glob(filepath.Join(temporaryDirectory, "depotfs-demo-*"))
	require.NoError(t, err)
	require.Empty(t, remains)
}
