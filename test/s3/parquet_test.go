package s3

import (
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// dask lists a directory, and reads the keys that have a Parquet suffix.
func TestReadOfAnUnfinishedParquetDirectoryFails(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	bucket := newBucketClient(t, cluster.StartGateway(), "runs")
	for table, names := range map[string][]string{
		"flat": {"part.0.parquet"}, "mixed": {"a.csv", "a.parquet"},
		"partitioned": {"year=1/part.0.parquet"}, "annotated": {"year.txt", "year=1/part.0.parquet"},
		"nested/": {"2020/01/a.csv", "2020/01/a.parquet"},
	} {
		source := t.TempDir()
		for _, name := range names {
			harness.WriteRandomFile(t, source+"/"+name, 1)
		}
		cluster.MustRun("put", "--partial", source, path.Join("/runs", table))
		for _, pageSize := range []string{"1", "1000"} {
			keys := bucket.listAllPages(url.Values{"prefix": {table}, "max-keys": {pageSize}})
			require.True(t, slices.IsSorted(keys), keys)
			keys = slices.DeleteFunc(keys, func(key string) bool { return path.Ext(key) != ".parquet" })
			require.Len(t, keys, 2)
			require.NotContains(t, keys[0], "=", "a pattern for finished outputs, such as year=1*, must not match the marker")
			bucket.send("GET", escapeKey(keys[0]), "").requireError(409, "UnfinishedTree")
			bucket.mustSend("GET", escapeKey(keys[1]), "")
		}
		cluster.MustRun("put", source, path.Join("/runs", table))
		require.Len(t, bucket.listAllPages(url.Values{"prefix": {table}}), len(names))
	}
}

func TestListingOfAParquetDatasetMarksItsUnfinishedSubdirectory(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	bucket := newBucketClient(t, cluster.StartGateway(), "runs")
	harness.WriteRandomFile(t, source+"/01/a.parquet", 1)
	cluster.MustRun("put", source, "/runs/table/2020")
	cluster.MustRun("put", "--partial", source, "/runs/table/2021")
	expected := []string{"table/2020/01/a.parquet", "table/2021/!UNFINISHED", "table/2021/!UNFINISHED.parquet", "table/2021/01/a.parquet"}
	for _, prefix := range []string{"", "table", "table/"} {
		for _, pageSize := range []string{"1", "2", "1000"} {
			require.Equal(t, expected, bucket.listAllPages(url.Values{"prefix": {prefix}, "max-keys": {pageSize}}))
		}
	}
	bucket.send("GET", escapeKey(expected[2]), "").requireError(409, "UnfinishedTree")
	bucket.requireKeys("prefix=table/&marker=table/2020a/", expected[1:]...) // an absent directory
	cluster.MustRun("put", source, "/runs/table/2021")
	bucket.requireKeys("prefix=table/", expected[0], expected[3])
}

func TestListingOfAParquetDatasetMarksAnUnfinishedSubdirectoryWithoutFiles(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	bucket := newBucketClient(t, cluster.StartGateway(), "runs")
	harness.WriteRandomFile(t, source+"/a.parquet", 1)
	cluster.MustRun("put", source, "/runs/table/2020")
	cluster.MustRun("put", "--partial", t.TempDir(), "/runs/table/2021")
	keys := bucket.listAllPages(url.Values{"prefix": {"table/"}})
	require.Contains(t, keys, "table/2021/!UNFINISHED")
	hasMarker := slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, "!UNFINISHED.parquet") })
	knownbug.ExpectFailure(t, hasMarker, "dask skips an unfinished subdirectory that has no saved Parquet file")
}
