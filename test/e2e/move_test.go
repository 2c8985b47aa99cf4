package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestListingReportsAMoveBetweenItsPages(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	admin, err := cluster.Cluster.NewClient(cluster.Sites()[0])
	require.NoError(t, err)
	defer admin.Close()
	for _, directory := range []string{"/run/b", "/run/c/d", "/other/e"} {
		_, err := admin.MakeDirectory(t.Context(), directory, nil)
		require.NoError(t, err)
	}
	listDuringMove := func(source, destination string) (lastErr error) {
		for entry, err := range admin.List(t.Context(), "/run", client.ListOptions{Recursive: true, PageSize: 1, FailOnMove: true}) {
			if lastErr = err; entry.Path == "/run/b" {
				cluster.MustRun("mv", source, destination)
			}
		}
		return lastErr
	}

	require.ErrorIs(t, listDuringMove("/run/c/d", "/run/a"), client.ErrConflict)
	require.NoError(t, listDuringMove("/other/e", "/other/f"), "neither an earlier move nor one in another tree is a conflict")
}
