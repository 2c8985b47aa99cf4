package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// ScrapeMetrics returns a node's depotfs metrics, each summed over its labels.
func (c *Cluster) ScrapeMetrics(ctx context.Context, member Node) (map[string]float64, error) {
	status, body, err := c.requestPath(ctx, member, "/metrics")
	if err != nil {
		return nil, err
	}
	if status != http.StatusOK {
		return nil, fmt.Errorf("metrics of %s: HTTP status %d", member.Name, status)
	}

	metrics := map[string]float64{}
	for line := range strings.SplitSeq(string(body), "\n") {
		series, text, _ := strings.Cut(line, " ")
		if name, _, _ := strings.Cut(series, "{"); strings.HasPrefix(name, "depotfs_") {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, fmt.Errorf("metric %s of %s: %w", series, member.Name, err)
			}
			metrics[name] += value
		}
	}
	return metrics, nil
}
