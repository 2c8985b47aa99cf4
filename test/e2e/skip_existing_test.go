package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestSkipExistingReadsNoReplicaAndSaysSo(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()
	content := harness.WriteRandomFile(t, source+"/earlier", 1<<20)
	require.NotContains(t, cluster.MustRun("put", source, "/run", "--skip-existing").Stdout, "not checked")

	// Only a read finds this damage.
	cluster.Pause(cluster.Depots()...)
	for _, path := range listAllocationFiles(t, cluster) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
		require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	}
	cluster.Resume(cluster.Depots()...)
	harness.WriteRandomFile(t, source+"/later", 10)
	summary := cluster.MustRun("put", source, "/run", "--skip-existing").Stdout
	require.Regexp(t, `Saved 2 files .* \d+ B transferred.*; 1 file skipped and not checked\n$`, summary)

	changed := []byte("0123456789")
	require.NoError(t, os.WriteFile(source+"/later", changed, 0o644))
	require.Contains(t, cluster.MustRun("put", source, "/run", "--skip-existing", "--json").Stdout, `"unchecked_files":1`)
	requireRemoteContent(t, cluster.User, "/run/later", changed)

	for _, flag := range []string{"--checksum", "--remove-source"} {
		cluster.Run("put", source, "/run", "--skip-existing", flag).RequireExitCode(2)
	}
	require.NotContains(t, cluster.MustRun("put", source, "/run").Stdout, "not checked")
	requireRemoteContent(t, cluster.User, "/run/earlier", content)
}
