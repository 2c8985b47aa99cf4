package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestAbsentChunkOfAnUnfinishedZarrStoreIsAnError(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	marked, partial := newBucketClient(t, cluster.StartGateway(), "runs"), newBucketClient(t, cluster.StartGateway("--partial"), "runs")
	harness.WriteRandomFile(t, source+"/rho/zarr.json", 1)
	cluster.Run("put", "--partial", source, "/runs/a").RequireExitCode(0)
	marked.send("GET", "a/rho/c/0/1", "").requireError(409, "UnfinishedTree")
	require.Equal(t, 409, marked.send("HEAD", "a/rho/c/0/1", "").status)
	require.Equal(t, 409, marked.send("HEAD", "a/%21UNFINISHED/zarr.json", "").status)
	marked.send("GET", "a/rho/.zattrs", "").requireError(404, "NoSuchKey")
	marked.send("PUT", "a/analysis/zarr.json", "{}").requireSuccess()
	marked.send("GET", "a/analysis/c/0", "").requireError(404, "NoSuchKey")
	partial.send("GET", "a/rho/c/0/1", "").requireError(404, "NoSuchKey")
	cluster.Run("put", source, "/runs/a").RequireExitCode(0)
	marked.send("GET", "a/rho/c/0/1", "").requireError(404, "NoSuchKey")

	// A finished store below a running watch may be sparse.
	finishWatch := cluster.StartWatch(source, "/runs/b", "/runs/b/rho")
	marked.send("GET", "b/rho/c/0/1", "").requireError(404, "NoSuchKey")
	finishWatch()
}
