package s3

import (
	"net/url"
	"path"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestUnfinishedDirectoriesHaveAMarker(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	marked, partial := newBucketClient(t, cluster.StartGateway(), "runs"), newBucketClient(t, cluster.StartGateway("--partial"), "runs")
	harness.WriteRandomFile(t, source+"/data", 1)
	// A name with a leading space sorts between a directory and its marker.
	saved := []string{"a/", "a/ early/ first", "a/ early/data", "a/ early/z", "a/data", "b"}
	marked.mustSend("PUT", "", "")
	finishOuter := cluster.StartWatch(source, "/runs/a", "/runs/a/data")
	finishInner := cluster.StartWatch(source, "/runs/a/ early", "/runs/a/ early/data")
	for _, key := range []string{"a/", "a/ early/ first", "a/ early/z", "b"} {
		marked.mustSend("PUT", escapeKey(key), "")
	}

	keys := slices.Sorted(slices.Values(append(saved, "a/!UNFINISHED", "a/ early/!UNFINISHED")))
	for _, prefix := range []string{"", "a", "a/", "a/ early/", "a/!", "a/d"} {
		for _, delimiter := range []string{"", "/", "U"} {
			for _, pageSize := range []int{1, 2, 1000} {
				query := url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {strconv.Itoa(pageSize)}}
				require.Equal(t, listExpectedKeys(keys, prefix, delimiter, ""), marked.listAllPages(query), query)
			}
		}
	}
	require.Equal(t, saved, partial.listAllPages(url.Values{}))
	marked.mustSend("GET", "a/data", "")
	marked.mustSend("HEAD", "a/%21UNFINISHED", "")
	marked.send("GET", "a/%21UNFINISHED", "").requireError(409, "UnfinishedTree")
	marked.send("PUT", "copy", "", "X-Amz-Copy-Source", "/runs/a/%21UNFINISHED").requireError(409, "UnfinishedTree")
	partial.send("GET", "a/%21UNFINISHED", "").requireError(404, "NoSuchKey")

	marked.mustSend("PUT", "a/%21UNFINISHED", "a stored object must not replace the marker")
	require.Equal(t, keys, marked.listAllPages(url.Values{}))
	marked.send("GET", "a/%21UNFINISHED", "").requireError(409, "UnfinishedTree")
	marked.mustSend("DELETE", "a/%21UNFINISHED", "")

	finishInner()
	finishOuter()
	require.Equal(t, saved, marked.listAllPages(url.Values{}))
	marked.send("GET", "a/%21UNFINISHED", "").requireError(404, "NoSuchKey")
}

func testPagedListingShowsUploadThatBeginsDuringIt(t *testing.T, f fixture) {
	c, source := f.plain, t.TempDir()
	harness.WriteRandomFile(t, source+"/c", 1)
	for _, test := range []struct {
		run, firstKey, version, delimiter string
		expected                          []string
	}{
		{"v2/", "a", "2", "", []string{"v2/a!UNFINISHED", "v2/b", "v2/c"}},
		{"v1/", "a/a", "", "", []string{"v1/a0!UNFINISHED", "v1/b", "v1/c"}},
		{"flat/", "a/a", "", "/", []string{"flat/a0!UNFINISHED", "flat/b", "flat/c"}},
	} {
		c.mustSend("PUT", test.run+test.firstKey, "")
		c.mustSend("PUT", test.run+"b", "")
		query := url.Values{"prefix": {test.run}, "delimiter": {test.delimiter}, "max-keys": {"1"}}
		if test.version == "" {
			query.Set("marker", unescapeKey(t, c.listPage(query.Encode()).NextMarker))
		} else {
			query.Set("list-type", test.version)
			query.Set("continuation-token", c.listPage(query.Encode()).NextContinuationToken)
		}
		f.cli.MustRun("put", "--partial", source, path.Join("/", c.bucket, test.run))
		require.Equal(t, test.expected, c.listAllPages(query))
		c.send("GET", escapeKey(test.expected[0]), "").requireError(409, "UnfinishedTree")
	}
}

func testPagedListingContinuesAtAnotherGateway(t *testing.T, f fixture) {
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/d", 1)
	for _, key := range []string{"run/a", "run/b", "run/c"} {
		f.plain.mustSend("PUT", key, "")
	}
	query := url.Values{"list-type": {"2"}, "max-keys": {"1"}}
	query.Set("continuation-token", f.plain.listPage(query.Encode()).NextContinuationToken)
	query.Set("continuation-token", f.secure.listPage(query.Encode()).NextContinuationToken)
	f.cli.MustRun("put", "--partial", source, "/"+f.plain.bucket+"/run")
	for _, query := range []url.Values{
		query, {"marker": {"run/b"}, "max-keys": {"1"}}, {"list-type": {"2"}, "start-after": {"run/b"}, "max-keys": {"1"}},
	} {
		require.Equal(t, []string{"run/b!UNFINISHED", "run/c", "run/d"}, f.plain.listAllPages(query), query)
	}
}
