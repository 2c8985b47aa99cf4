package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRemovedSourceIsNotLostWhenAnotherClientSendsItsBytesAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 2, Managers: 2, Replicas: 1})
	run, reader := newWatchedRun(t, cluster.User, "/run"), cluster.NewClient(cluster.Sites()[0])
	watch := run.startWatch("--output", "rename:plt*", "--remove-source", "--keep-last", "0")
	run.writeFile("plt1.temp/Header", "header")
	run.renameEntry("plt1.temp", "plt1")
	run.waitUntilRemoved("plt1")
	first, err := reader.Stat(t.Context(), "/run/plt1/Header")
	require.NoError(t, err)

	other := run.withNewScratch()
	other.writeFile("Header", "header")
	cluster.MustRun("put", other.source+"/Header", "/run/plt1/Header", "--replicas", "2")
	second, err := reader.Stat(t.Context(), "/run/plt1/Header")
	require.NoError(t, err)
	require.NotEqual(t, first.Content, second.Content)
	require.Equal(t, "/run/plt1", second.OutputPath)
	run.endWatch(watch)
}
