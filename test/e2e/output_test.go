package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestListingOutputAndMoveDestinations(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	harness.WriteRandomFile(t, filepath.Join(source, "plots", "one"), 100)
	harness.WriteRandomFile(t, filepath.Join(source, "a\nb"), 0)
	require.NoError(t, os.Symlink("plots/one", filepath.Join(source, "link")))
	cluster.MustRun("put", source, "/run", "--extent-size", "64")

	require.Equal(t, "run/\n", cluster.MustRun("ls").Stdout)
	require.Equal(t, "a\\nb\nlink\nplots/\nplots/one\n", cluster.MustRun("ls", "-r", "/run/").Stdout)
	require.Regexp(t, `(?m)^l\S+ .* link -> plots/one$`, cluster.MustRun("ls", "-l", "/run").Stdout)
	require.EqualValues(t, 100, harness.DecodeLastLine[map[string]any](cluster.MustRun("du", "--json"))["bytes"])
	require.Len(t, harness.DecodeLines[map[string]any](cluster.MustRun("stat", "-r", "--json", "/run")), 4)
	require.Equal(t, "directory", harness.DecodeLastLine[map[string]any](cluster.MustRun("stat", "--json", "/run"))["type"])

	file := harness.DecodeLastLine[map[string]any](cluster.MustRun("stat", "--json", "/run/plots/one"))
	require.Subset(t, file, map[string]any{"path": "/run/plots/one", "type": "file", "size": 100.0, "min_replicas": 3.0})
	require.Positive(t, file["version"])
	require.Len(t, file["extents"], 2)
	extent := file["extents"].([]any)[1].(map[string]any)
	require.Subset(t, extent, map[string]any{"offset": 64.0, "length": 36.0})
	require.Len(t, extent["replicas"], 3)
	for _, field := range []string{"depot", "allocation", "site", "address", "state", "lease_remaining_seconds"} {
		require.NotEmpty(t, extent["replicas"].([]any)[0].(map[string]any)[field], field)
	}

	cluster.MustRun("mv", "/run/link", "/run/plots")
	cluster.MustRun("mv", "/run/plots", "/archive/")
	cluster.MustRun("mv", "/archive/plots/one", "/archive/two")
	require.Equal(t, "plots/\nplots/link\ntwo\n", cluster.MustRun("ls", "-r", "/archive").Stdout)

	cluster.Run("rm", "/archive").RequireExitCode(1)
	cluster.MustRun("rm", "-r", "/archive")
	for _, command := range []string{"ls", "du", "stat", "rm"} {
		cluster.Run(command, "/archive").RequireExitCode(3)
		cluster.Run(command, "relative").RequireExitCode(2)
	}
	cluster.Run("mv", "/archive", "/run").RequireExitCode(3)
}
