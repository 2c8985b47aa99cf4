package s3

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// dask lists a directory, and reads the keys that have a Parquet suffix.
func TestReadOfAnUnfinishedParquetDirectoryFails(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	bucket := newBucketClient(t, cluster.StartGateway(), "runs")
	harness.WriteRandomFile(t, source+"/part.0.parquet", 1)
	cluster.MustRun("put", "--partial", source, "/runs/table")
	listing := bucket.send("GET", "?list-type=2&prefix=table/", "").requireSuccess()
	matches := regexp.MustCompile(`<Key>([^<]*\.parquet)</Key>`).FindAllStringSubmatch(listing.body, -1)
	require.NotEmpty(t, matches)
	hasFailed := slices.ContainsFunc(matches, func(match []string) bool { return bucket.send("GET", match[1], "").status != 200 })
	knownbug.ExpectFailure(t, hasFailed, "dask reads a part of an unfinished Parquet directory through the gateway")
}
