package measure

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/identity"
	"github.com/suvela/depotfs/internal/localcluster"
)

// SumManagerMetric adds up a Prometheus metric without labels over every manager of a cluster.
func SumManagerMetric(ctx context.Context, cluster *localcluster.Cluster, name string) (float64, error) {
	connection, err := cluster.Connect(cluster.Sites()[0])
	if err != nil {
		return 0, err
	}
	httpClient := connection.Dialer.NewClient(identity.RoleManager)
	defer httpClient.CloseIdleConnections()
	var sum float64
	for _, manager := range cluster.Managers() {
		value, err := readMetric(ctx, httpClient, manager.Address, name)
		if err != nil {
			return 0, err
		}
		sum += value
	}
	return sum, nil
}

func readMetric(ctx context.Context, httpClient *http.Client, address, name string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s (HTTP status %d)", address, name, response.StatusCode)
}
