package harness

import (
	"bufio"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/localcluster"
)

// MetricNamePattern matches the name of a depotfs metric.
var MetricNamePattern = regexp.MustCompile(`depotfs_\w+`)

// ScrapeMetrics returns a node's metrics, each summed over its labels.
func (c *Cluster) ScrapeMetrics(member localcluster.Node) map[string]float64 {
	connection, err := c.Connect(member.Site)
	require.NoError(c.t, err)
	defer connection.Close()
	httpClient := connection.Dialer.NewClient(member.Role)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Get("https://" + member.Address + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, http.StatusOK, response.StatusCode)

	metrics := map[string]float64{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if series, text, _ := strings.Cut(lines.Text(), " "); MetricNamePattern.MatchString(series) {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(c.t, err)
			metrics[MetricNamePattern.FindString(series)] += value
		}
	}
	return metrics
}
