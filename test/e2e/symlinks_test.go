package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestSymlinksInArgumentsAreResolved(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	content := harness.WriteRandomFile(t, source+"/outputs/2/f", 100)
	harness.WriteRandomFile(t, source+"/outputs/2/g", 1)
	for name, target := range map[string]string{"latest": "outputs/2", "chain": "/run/latest/../2/f", "loop": "loop", "dangling": "absent"} {
		require.NoError(t, os.Symlink(target, source+"/"+name))
	}
	cluster.MustRun("put", source, "/run")

	for _, arguments := range [][]string{{"/run/latest/"}, {"/run/latest"}, {"/run/latest", "--follow"}, {"/run/latest/f"}} {
		output := t.TempDir()
		cluster.MustRun(append(append([]string{"get"}, arguments...), output)...)
		harness.RequireFileContent(t, output+"/f", content)
	}
	output := t.TempDir()
	cluster.MustRun("get", "/run/latest", output+"/")
	harness.RequireFileContent(t, output+"/latest/f", content)
	cluster.Run("get", "/run/dangling", output+"/latest/f").RequireExitCode(3)
	harness.RequireFileContent(t, output+"/latest/f", content)
	cluster.MustRun("get", "/run", output, "--include", "dangling")
	target, err := os.Readlink(output + "/dangling")
	require.NoError(t, err)
	require.Equal(t, "absent", target)

	cluster.MustRun("rm", "/run/latest/g")
	require.Contains(t, cluster.MustRun("trash", "ls", "/run/latest/").Stdout, "/run/outputs/2/g")
	cluster.MustRun("trash", "restore", "/run/latest/g")
	requireRemoteContent(t, cluster.User, "/run/latest/f", content)
	requireRemoteContent(t, cluster.User, "/run/chain", content)
	require.Contains(t, cluster.Run("cat", "/run/loop").RequireExitCode(1).Stderr, "too many levels")
	cluster.Run("cat", "/run/dangling").RequireExitCode(3)
	require.Equal(t, "f\ng\n", cluster.MustRun("ls", "/run/latest").Stdout)
	require.Contains(t, cluster.MustRun("ls", "-l", "/run/latest").Stdout, "-> outputs/2")
	require.Contains(t, cluster.MustRun("stat", "/run/latest/f").Stdout, "100 bytes")
	require.EqualValues(t, 101, harness.DecodeLastLine[client.Usage](cluster.MustRun("du", "/run/latest/", "--json")).Bytes)

	require.Equal(t, "2/\n", cluster.MustRun("ls", "/run/latest/..").Stdout)
	require.Equal(t, cluster.MustRun("du", "/run/outputs").Stdout, cluster.MustRun("du", "/run/latest/..").Stdout)
	requireRemoteContent(t, cluster.User, "/run/latest/../2/f", content)
	cluster.MustRun("put", source+"/outputs/2/f", "/run/latest/../sibling")
	requireRemoteContent(t, cluster.User, "/run/outputs/sibling", content)
	cluster.MustRun("put", "-", "/run/latest/stream")
	cluster.MustRun("rm", "/run/outputs/2/stream")
	require.Contains(t, cluster.MustRun("ls", "-lh", "/run/latest/").Stdout, "100 B")

	cluster.MustRun("mv", "/run/latest/f", "/run/latest/moved")
	cluster.MustRun("rm", "/run/latest/g")
	cluster.MustRun("rm", "-r", "/run/latest/")
	require.Equal(t, "moved\n", cluster.MustRun("ls", "/run/outputs/2").Stdout, "rm removes a symlink, and never its target")
}
