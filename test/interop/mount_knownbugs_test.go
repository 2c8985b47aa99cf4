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
