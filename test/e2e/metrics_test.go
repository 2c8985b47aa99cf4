package e2e

import (
	"bufio"
	"maps"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var metricNamePattern = regexp.MustCompile(`depotfs_\w+`)

// scrapeMetrics returns a node's metrics, each summed over its labels.
func scrapeMetrics(t *testing.T, c *harness.Cluster, member localcluster.Node) map[string]float64 {
	connection, err := c.Connect(member.Site)
	require.NoError(t, err)
	defer connection.Close()
	httpClient := connection.Dialer.NewClient(member.Role)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Get("https://" + member.Address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)

	metrics := map[string]float64{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if series, text, _ := strings.Cut(lines.Text(), " "); metricNamePattern.MatchString(series) {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(t, err)
			metrics[metricNamePattern.FindString(series)] += value
		}
	}
	return metrics
}

func requireMetricsExported(t *testing.T, path string, metrics map[string]float64) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	names := metricNamePattern.FindAllString(string(text), -1)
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
			metrics = scrapeMetrics(t, c, manager)
			value, isExported := metrics[name]
			return isExported && value == expected
		})
		return metrics
	}
	metrics := waitForMetric("depotfs_cluster_under_replicated_extents", 0)
	require.Positive(t, metrics["depotfs_site_free_bytes"])
	requireMetricsExported(t, "../../packaging/alerts.yml", metrics)
	maps.Copy(metrics, scrapeMetrics(t, c, c.Depots()[0]))
	requireMetricsExported(t, "../../docs/monitoring.md", metrics)

	c.Kill(c.Depots()[0])
	require.EqualValues(t, len("supernova"), waitForMetric("depotfs_cluster_under_replicated_extents", 1)["depotfs_cluster_repair_backlog_bytes"])

	c.Kill(c.Nodes()[1:]...)
	waitForMetric("depotfs_raft_has_leader", 0)
	waitForMetric("depotfs_cluster_lost_extents", 1)
	waitForMetric("depotfs_site_free_bytes", 0)
}
