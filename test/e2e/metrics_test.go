package e2e

import (
	"maps"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func requireMetricsExported(t *testing.T, path string, metrics map[string]float64) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	names := regexp.MustCompile(`depotfs_\w+`).FindAllString(string(text), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, metrics, name, "named in %s", path)
	}
}

func TestManagersExportTheMetricsOfTheAlertRules(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Minute})
	c.Command("put", "-", "/file").WithStdin(strings.NewReader("supernova")).Run().RequireExitCode(0)
	manager := c.Managers()[0]
	waitForMetric := func(name string, expected float64) (metrics map[string]float64) {
		harness.WaitUntil(t, name+" has the expected value", func() bool {
			metrics = c.ScrapeMetrics(manager)
			value, isExported := metrics[name]
			return isExported && value == expected
		})
		return metrics
	}
	metrics := waitForMetric("depotfs_cluster_under_replicated_extents", 0)
	require.Positive(t, metrics["depotfs_site_free_bytes"])
	requireMetricsExported(t, "../../packaging/alerts.yml", metrics)
	maps.Copy(metrics, c.ScrapeMetrics(c.Depots()[0]))
	requireMetricsExported(t, "../../docs/monitoring.md", metrics)

	c.Kill(c.Depots()[0])
	require.EqualValues(t, len("supernova"), waitForMetric("depotfs_cluster_under_replicated_extents", 1)["depotfs_cluster_repair_backlog_bytes"])

	c.Kill(c.Nodes()[1:]...)
	waitForMetric("depotfs_raft_has_leader", 0)
	waitForMetric("depotfs_cluster_lost_extents", 1)
	waitForMetric("depotfs_site_free_bytes", 0)
}
