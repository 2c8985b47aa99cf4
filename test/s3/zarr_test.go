package s3

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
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

// s3fs raises an OSError for every error status, which zarr 2 takes for an absent chunk.
func TestFailedReadOfAChunkClosesTheConnectionOfS3FS(t *testing.T) {
	t.Parallel()
	const userAgent = "aiobotocore/2.25.0 md/Botocore#1.40.49"
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	c := newBucketClient(t, cluster.StartGateway("--timeout", "5s"), "runs")
	for _, name := range []string{"rho/.zarray", "rho/0.0", "v3/zarr.json", "c/.zarray"} {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	cluster.MustRun("put", "--partial", source, "/runs/a")
	requireNoResponse := func(method, key string) {
		received, err := c.http.Do(c.newSignedRequest(method, key, "", "User-Agent", userAgent))
		if err == nil {
			require.NoError(t, received.Body.Close())
		}
		require.ErrorIs(t, err, io.EOF, key)
	}
	requireNoResponse("HEAD", "a/rho/0.1")
	requireNoResponse("GET", "a/rho/0/1")
	c.mustSend("GET", "a/rho/0.0", "", "User-Agent", userAgent)
	c.send("GET", "a/1", "", "User-Agent", userAgent).requireError(404, "NoSuchKey")
	c.send("GET", "a/v3/c/0/1", "", "User-Agent", userAgent).requireError(409, "UnfinishedTree")
	c.send("GET", "a/rho/0.1", "").requireError(409, "UnfinishedTree")
	requireNoResponse("GET", "a/c/0/1")
	c.send("GET", "a/rho/.zattrs", "", "User-Agent", userAgent).requireError(404, "NoSuchKey")
	c.send("GET", escapeKey("a/!UNFINISHED/.zarray"), "", "User-Agent", userAgent).requireError(409, "UnfinishedTree")
	cluster.MustRun("chmod", "-R", "a+rX", "/runs/a")
	cluster.MustRun("chmod", "go=", "/runs/a/rho/0.0", "/runs/a/v3/zarr.json")
	ownerClient := c
	c = newBucketClient(t, cluster.LogInNewUser("omar").StartGateway(), "runs")
	requireNoResponse("GET", "a/rho/0.0")
	c.send("GET", "a/v3/zarr.json", "", "User-Agent", userAgent).requireError(403, "AccessDenied")
	c.sendRequest(c.newRequest("GET", "a/rho/0.0", "", "User-Agent", userAgent)).requireError(403, "AccessDenied") // unsigned
	c = ownerClient
	cluster.Kill(cluster.SelectNodes(func(localcluster.Node) bool { return true })...)
	for _, key := range []string{"a/rho/0.0", "a/rho/.zattrs", "a/c/0/0"} {
		requireNoResponse("GET", key)
	}
}

// s3fs repeats a request for about 40 s if its connection is closed.
func TestRefusalClosesTheConnectionOfS3FSOnlyForAChunkOfAnAccessibleArray(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	for _, name := range []string{"private/.zarray", "private/0", "7", "0/.zarray", "0/.zattrs", "0/1/2", "group/.zmetadata", "group/sub/private/0.1"} {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	cluster.MustRun("put", source, "/runs/a")
	cluster.MustRun("chmod", "-R", "a+rX", "/runs/a")
	cluster.MustRun("chmod", "go=", "/runs/a/private", "/runs/a/7", "/runs/a/0/1", "/runs/a/0/.zattrs", "/runs/a/group/sub/private")
	c := newBucketClient(t, cluster.LogInNewUser("omar").StartGateway(), "runs")
	getStatus := func(method, key string) int {
		received, err := c.http.Do(c.newSignedRequest(method, key, "", "User-Agent", "aiobotocore/2.25.0"))
		if err != nil {
			require.ErrorIs(t, err, io.EOF, key)
			return 0
		}
		require.NoError(t, received.Body.Close())
		return received.StatusCode
	}
	for _, method := range []string{"HEAD", "GET"} {
		for _, key := range []string{"a/private/.zarray", "a/private/.zgroup", "a/private/0", "a/7"} {
			require.Equal(t, 403, getStatus(method, key), key)
		}
		require.Zero(t, getStatus(method, "a/0/1/2"))
		require.Zero(t, getStatus(method, "a/group/sub/private/0.1"), "consolidated metadata describes the private array")
		require.Equal(t, 403, getStatus(method, "a/group/sub/private/.zarray"))
	}
	knownbug.ExpectFailure(t, getStatus("GET", "a/0/.zattrs") == 0, "zarr 2 takes a private .zattrs for empty attributes")
}

// zarr 2 reads the metadata of an array once, and takes the status 403 for an absent chunk.
func TestRefusalClosesTheConnectionOfS3FSForAChunkOfAnOpenArray(t *testing.T) {
	t.Parallel()
	const userAgent = "aiobotocore/2.25.0"
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	harness.WriteRandomFile(t, source+"/.zarray", 1)
	harness.WriteRandomFile(t, source+"/0", 1)
	cluster.MustRun("put", source, "/runs/rho")
	cluster.MustRun("chmod", "-R", "a+rX", "/runs/rho")
	c := newBucketClient(t, cluster.LogInNewUser("omar").StartGateway(), "runs")
	c.mustSend("GET", "rho/.zarray", "", "User-Agent", userAgent)
	cluster.MustRun("chmod", "go=", "/runs/rho")
	received, err := c.http.Do(c.newSignedRequest("HEAD", "rho/0", "", "User-Agent", userAgent))
	if err == nil {
		require.NoError(t, received.Body.Close())
		require.Equal(t, 403, received.StatusCode)
	}
	knownbug.ExpectFailure(t, errors.Is(err, io.EOF), "an open array of zarr 2 reads fill values once its metadata is private")
}
