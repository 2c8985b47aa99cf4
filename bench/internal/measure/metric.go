package measure

import (
	"context"
	"fmt"

	"github.com/suvela/depotfs/internal/node/localcluster"
)

// SumManagerMetric adds up a depotfs metric over every manager of a cluster.
func SumManagerMetric(ctx context.Context, cluster *localcluster.Cluster, name string) (float64, error) {
	var sum float64
	for _, manager := range cluster.Managers() {
		metrics, err := cluster.ScrapeMetrics(ctx, manager)
		if err != nil {
			return 0, err
		}
		value, found := metrics[name]
		if !found {
			return 0, fmt.Errorf("%s has no metric %s", manager.Name, name)
		}
		sum += value
	}
	return sum, nil
}
