package s3

import (
	"io"
	"io/fs"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
	"github.com/suvela/depotfs/test/killedput"
)

// requirePlaceholder checks that a key exists, and that its read fails in a way that no client takes for absence.
func (c bucketClient) requirePlaceholder(key string) {
	c.t.Helper()
	require.NotEqual(c.t, "0", c.mustSend("HEAD", escapeKey(key), "").header.Get("Content-Length"), key)
	require.True(c.t, c.send("GET", escapeKey(key), "").requireError(409, "UnfinishedTree").isBroken, key)
	c.send("PUT", "copy", "", "X-Amz-Copy-Source", c.bucket+"/"+escapeKey(key)).requireError(409, "UnfinishedTree")
}

// dask reads the listed keys that have a Parquet suffix, and zarr takes an absent chunk for its fill value.
func TestDeclaredNamesAreListedAndFailToOpen(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	marked, partial := newBucketClient(t, cluster.StartGateway(), "runs"), newBucketClient(t, cluster.StartGateway("--partial"), "runs")
	saved := []string{"rho/.zarray", "rho/0.0", "table/2020/01/a.parquet", "table/part.0.parquet"}
	declared := []string{
		"rho/0.1", "table/2021/01/a.parquet", "table/part.0.parquet", "table/year=1/part.0.parquet", "v3/c/0/1", "v3/zarr.json",
	}
	for _, name := range saved {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	cluster.MustRun("put", source, "/runs")
	killedput.Declare(t, cluster, source, "/runs", declared...)

	expected := slices.Concat(saved, declared)
	for _, directory := range []string{"", "rho/", "table/", "table/2021/", "table/2021/01/", "table/year=1/", "v3/", "v3/c/", "v3/c/0/"} {
		expected = append(expected, directory+"!UNFINISHED")
	}
	for _, pageSize := range []string{"1", "2", "1000"} {
		require.Equal(t, slices.Compact(slices.Sorted(slices.Values(expected))), marked.listAllPages(url.Values{"max-keys": {pageSize}}))
	}
	files := cluster.NewClient("site-01").FS(t.Context(), "/runs")
	for _, key := range declared {
		marked.requirePlaceholder(key)
		_, err := files.Open(key)
		require.ErrorAs(t, err, new(*client.UnfinishedError), key)
	}
	matches, err := fs.Glob(files, "table/*/*/*.parquet")
	require.NoError(t, err)
	require.Equal(t, []string{"table/2020/01/a.parquet", "table/2021/01/a.parquet"}, matches)
	for _, key := range saved[:3] {
		marked.mustSend("GET", key, "")
	}
	marked.send("GET", "rho/0.2", "").requireError(404, "NoSuchKey") // a sparse array
	require.Equal(t, saved, partial.listAllPages(url.Values{}))
	partial.mustSend("GET", "table/part.0.parquet", "")
	partial.send("GET", "rho/0.1", "").requireError(404, "NoSuchKey")

	marked.mustSend("PUT", "rho/0.1", "whole", "If-None-Match", "*")
	marked.requireContent("rho/0.1", "whole")
	_, target := marked.createUpload("v3/zarr.json", "X-Amz-Checksum-Algorithm", "CRC32")
	marked.mustSend("PUT", target+"&partNumber=1", "whole")
	marked.completeUpload(target, formatPart(1, "whole")).requireSuccess()
	marked.requireContent("v3/zarr.json", "whole")

	cluster.MustRun("put", source, "/runs")
	keys := marked.listAllPages(url.Values{})
	require.Equal(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved, declared)))), keys)
	for _, key := range keys {
		marked.mustSend("GET", escapeKey(key), "")
	}
}

// s3fs raises an OSError for every error status, which zarr 2 takes for an absent chunk.
func TestFailedReadIsABrokenTransferUnlessItIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	owner := newBucketClient(t, cluster.StartGateway("--timeout", "5s"), "runs")
	owner.mustSend("PUT", "", "")
	owner.mustSend("PUT", "rho/0", "chunk")
	cluster.MustRun("chmod", "go=", "/runs/rho/0")
	other := newBucketClient(t, cluster.LogInNewUser("omar").StartGateway(), "runs")
	require.False(t, other.send("GET", "rho/0", "").requireError(403, "AccessDenied").isBroken)
	require.Equal(t, 403, other.send("HEAD", "rho/0", "").status)
	require.False(t, owner.send("GET", "rho/1", "").requireError(404, "NoSuchKey").isBroken)

	cluster.Kill(cluster.SelectNodes(func(localcluster.Node) bool { return true })...)
	require.True(t, owner.send("GET", "rho/0", "").requireError(503, "ServiceUnavailable").isBroken)
	received, err := owner.http.Do(owner.newSignedRequest("HEAD", "rho/.zattrs", ""))
	if err == nil {
		require.NoError(t, received.Body.Close())
	}
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
