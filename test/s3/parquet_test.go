package s3

import (
	"net/url"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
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
