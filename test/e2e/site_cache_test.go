package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// cacheCluster has a run at three sites, and readers at a fourth whose depot holds none of it.
type cacheCluster struct {
	*harness.Cluster
	t      *testing.T
	cache  localcluster.Node
	reader harness.User
	files  map[string][]byte
	size   float64
}

func startCacheCluster(t *testing.T, capacity int64) *cacheCluster {
	c := &cacheCluster{t: t, files: map[string][]byte{}}
	c.Cluster = harness.StartCluster(t, localcluster.Options{Capacity: capacity, MaxLease: time.Hour, RepairWindow: 1000 * time.Hour})
	c.cache = c.Depots()[3]
	c.reader = c.AdminAt(c.cache.Site)
	source := t.TempDir()
	for index, size := range []int{1, 1000, 65536, 65537, 300_000, 6 << 20} {
		name := fmt.Sprint("file-", index)
		c.files[name] = harness.WriteRandomFile(t, filepath.Join(source, name), size)
		c.size += float64(size)
	}
	c.Stop(c.cache)
	c.MustRun("put", source, "/run")
	c.restartCache()
	return c
}

func (c *cacheCluster) restartCache() {
	c.Start(c.cache)
	c.WaitUntilReady()
}

func (c *cacheCluster) requireGet() {
	c.t.Helper()
	destination := filepath.Join(c.t.TempDir(), "run")
	c.reader.MustRun("get", "/run", destination)
	for name, data := range c.files {
		harness.RequireFileContent(c.t, filepath.Join(destination, name), data)
	}
}

func (c *cacheCluster) getCacheMetric(name string) float64 {
	return c.ScrapeMetrics(c.cache)["depotfs_depot_"+name]
}

// fillCache may need more than one get, since a reader does not wait long for the list of caches.
func (c *cacheCluster) fillCache() {
	harness.WaitUntil(c.t, "the cache has the run", func() bool {
		c.requireGet()
		// The size alone would not show that the smallest files are there, since it includes hash lists.
		return min(c.getCacheMetric("cache_bytes"), c.getCacheMetric("cache_miss_bytes_total")) >= c.size
	})
}

func (c *cacheCluster) listCacheFilePaths() []string {
	paths, err := filepath.Glob(filepath.Join(c.cache.DataDirectory(), depot.CacheDirectoryName, "*"))
	require.NoError(c.t, err)
	return paths
}

func TestLaterReadersNeedNoOtherSite(t *testing.T) {
	t.Parallel()
	c := startCacheCluster(t, 64<<20)
	c.fillCache()
	require.Zero(t, c.getCacheMetric("used_bytes"))
	require.EqualValues(t, 64<<20, c.getCacheMetric("free_bytes"))

	c.Kill(c.Depots()[:3]...)
	c.requireGet()
	file, err := c.NewClient(c.cache.Site).Open(t.Context(), "/run/file-5")
	require.NoError(t, err)
	defer file.Close()
	actual, err := io.ReadAll(io.NewSectionReader(file, 1_000_000, 500_000))
	require.NoError(t, err)
	require.True(t, bytes.Equal(c.files["file-5"][1_000_000:1_500_000], actual))
	require.NotZero(t, c.reader.Run("verify", "/run").ExitCode, "a cache is no replica")

	type cacheListing struct {
		Address   string
		Bytes     float64 `json:"cache_bytes"`
		HitBytes  float64 `json:"cache_hit_bytes"`
		MissBytes float64 `json:"cache_miss_bytes"`
	}
	harness.WaitUntil(t, "depots shows the cache", func() bool {
		listed := harness.DecodeLines[cacheListing](c.MustRun("depots", "--json"))[3]
		return listed.Address == c.cache.Address && min(listed.Bytes, listed.HitBytes, listed.MissBytes) >= c.size
	})
	require.Contains(t, c.MustRun("depots").Stdout, "% hits")
}

func TestCacheIsASourceForAnotherSite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 5, MaxLease: time.Hour, RepairWindow: 1000 * time.Hour})
	holders, caches, source := cluster.Depots()[:3], cluster.Depots()[3:], filepath.Join(t.TempDir(), "file")
	data := harness.WriteRandomFile(t, source, 64<<20)
	cluster.Stop(caches...)
	cluster.MustRun("put", source, "/file")
	cluster.Start(caches...)
	cluster.WaitUntilReady()
	sumReadBytes := func() (byteCount float64) {
		for _, holder := range holders {
			byteCount += cluster.ScrapeMetrics(holder)["depotfs_depot_read_bytes_total"]
		}
		return byteCount
	}
	putBytes := sumReadBytes() // the holders have pulled their replicas from each other
	for _, cache := range caches {
		destination := filepath.Join(t.TempDir(), "file")
		cluster.AdminAt(cache.Site).MustRun("get", "/file", destination)
		harness.RequireFileContent(t, destination, data)
	}
	t.Logf("replicas served %.0f bytes for the put, and %.0f in all", putBytes, sumReadBytes())
	require.Less(t, sumReadBytes()-putBytes, float64(2*len(data)))
}

func TestFailedCacheFailsNoRead(t *testing.T) {
	t.Parallel()
	c := startCacheCluster(t, 64<<20)
	c.fillCache()
	for _, path := range c.listCacheFilePaths() {
		require.NoError(t, os.WriteFile(path, make([]byte, 8<<20), 0o600))
	}
	c.requireGet()

	c.Pause(c.cache)
	c.requireGet()
	c.Resume(c.cache)
	c.fillCache()

	c.Kill(c.cache)
	c.requireGet()
	c.restartCache()
	harness.WaitUntil(t, "the restarted depot has deleted its cache", func() bool { return len(c.listCacheFilePaths()) == 0 })
	c.fillCache()

	c.MustRun("verify", "/run")
	for _, member := range c.Depots() {
		require.Zero(t, c.ScrapeMetrics(member)["depotfs_depot_damaged_allocations"])
	}
}

func TestCacheGivesItsSpaceToReplicas(t *testing.T) {
	t.Parallel()
	const capacity = 14 << 20
	c := startCacheCluster(t, capacity)
	c.fillCache()
	c.Kill(c.Depots()[0])
	source := filepath.Join(t.TempDir(), "more")
	harness.WriteRandomFile(t, source, 6<<20)
	c.MustRun("put", source, "/more")
	harness.WaitUntil(t, "the cache has shrunk to half of the free space", func() bool {
		usedBytes := c.getCacheMetric("used_bytes")
		return usedBytes >= 6<<20 && c.getCacheMetric("cache_bytes") <= (capacity-usedBytes)/2
	})
	c.requireGet()
}

func TestDepotWithARateLimitIsNotUsedAsACache(t *testing.T) {
	t.Parallel()
	c := startCacheCluster(t, 64<<20)
	c.Stop(c.cache)
	c.Command("depot", "run", "--dir", string(c.cache.Directory), "--stop-on-eof", "--bwlimit", "1MB").WithStdin(bytes.NewReader(nil)).Run().RequireExitCode(0)
	c.restartCache()
	c.requireGet()
	require.Zero(t, c.getCacheMetric("cache_miss_bytes_total"))
}
