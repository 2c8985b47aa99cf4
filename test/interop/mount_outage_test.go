//go:build interop

package interop

import (
	"bytes"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// zarr 2 reads a chunk as its fill value unless stat finds a regular file.
func TestMountWaitsOutAnOutageUnlessItIsSoft(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/rho/0", 1)
	expected := harness.WriteRandomFile(t, source+"/large", 2<<20)
	cluster.MustRun("put", source, "/run")
	hard := startMount(t, cluster.User, "--timeout", timeout.String())
	soft := startMount(t, cluster.User, "--timeout", timeout.String(), "--soft")
	file, err := os.Open(hard.directory + "/large")
	require.NoError(t, err)
	directory, err := os.Open(hard.directory + "/rho")
	require.NoError(t, err)
	nodes := cluster.SelectNodes(func(localcluster.Node) bool { return true })
	cluster.Kill(nodes...)
	harness.WaitUntil(t, "the soft mount fails, and so every lease has ended", func() bool {
		_, err = os.Stat(soft.directory + "/rho/0")
		return err != nil
	})
	require.ErrorIs(t, err, syscall.EIO)

	var callers sync.WaitGroup
	callers.Go(func() { assert.FileExists(t, hard.directory+"/rho/0") })
	callers.Go(func() {
		names, err := directory.Readdirnames(0)
		assert.NoError(t, err)
		assert.Equal(t, []string{"0"}, names)
	})
	callers.Go(func() {
		content, err := io.ReadAll(io.NewSectionReader(file, 0, int64(len(expected))))
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(expected, content))
	})
	time.Sleep(timeout + timeout/2)
	cluster.Start(nodes...)
	callers.Wait()
	require.NoError(t, file.Close())
	require.NoError(t, directory.Close())
	require.Contains(t, hard.stop(), "still trying")
	soft.stop()
}

func TestReplacedOpenFileSurvivesTheMoveOfItsReplicas(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Replicas: 1}), t.TempDir()
	expected := harness.WriteRandomFile(t, source+"/large", 2<<20)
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
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content))
	require.NoError(t, file.Close())
	mount.stop()
}
