//go:build interop

package interop

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// zarr 2 reads a chunk as its fill value unless stat finds a regular file.
func TestMountShowsASavedChunkToZarr2InAnOutage(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	for _, name := range []string{"rho/.zarray", "rho/0"} {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User, "--timeout", "2s")
	cluster.Kill(cluster.SelectNodes(func(localcluster.Node) bool { return true })...)
	harness.WaitUntil(t, "the mount's leases have ended", func() bool {
		_, err := os.Stat(mount.directory + "/absent")
		return !os.IsNotExist(err)
	})
	_, err := os.Stat(mount.directory + "/rho/0")
	mount.stop()
	knownbug.ExpectFailure(t, err == nil, "zarr 2 reads a saved chunk as its fill value while the cluster does not answer")
}

func TestReplacedOpenFileSurvivesTheMoveOfItsReplicas(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1}), t.TempDir()
	harness.WriteRandomFile(t, source+"/large", 2<<20)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User, "--timeout", "5s")
	file, err := os.Open(mount.directory + "/large")
	require.NoError(t, err)
	entry, err := cluster.NewClient("site-01").StatRange(t.Context(), "/run/large", 0, 0)
	require.NoError(t, err)
	cluster.MustRun("augment", "/run/large", "--replicas", "3")
	cluster.Command("put", "-", "/run/large").WithStdin(strings.NewReader("new")).Run().RequireExitCode(0)
	cluster.Kill(cluster.SelectNodes(func(node localcluster.Node) bool {
		return node.Address == entry.FirstExtents[0].Replicas[0].Depot.Address
	})...)
	_, err = file.Read(make([]byte, 1))
	require.NoError(t, file.Close())
	mount.stop()
	knownbug.ExpectFailure(t, err == nil, "a replaced open file gives EIO once the replicas that it knows are lost")
}
