package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// ScrapeMetrics returns a node's depotfs metrics, each summed over its labels.
func (c *Cluster) ScrapeMetrics(ctx context.Context, member Node) (map[string]float64, error) {
	connection, err := c.Connect(member.Site)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+member.Address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := connection.Dialer.NewClient(member.Role).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("metrics of %s: HTTP status %d", member.Name, response.StatusCode)
	}

	metrics, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if name, _, _ := strings.Cut(series, "{"); strings.HasPrefix(name, "depotfs_") {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, fmt.Errorf("metric %s of %s: %w", series, member.Name, err)
			}
			metrics[name] += value
		}
	}
	return metrics, lines.Err()
}
