package renewal

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sweepDuration prometheus.Histogram
	failedSweeps  prometheus.Counter
	renewedLeases prometheus.Counter
}

func newMetrics(config Config) *metrics {
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "depotfs_renewal_lease_margin_ratio",
		Help: "Least lease left on any online depot, as a fraction of its maximum lease. Normally above 0.6.",
	}, func() float64 { return computeLeaseMargin(config) })
	return &metrics{
		sweepDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "depotfs_renewal_sweep_duration_seconds", Help: "Duration of this manager's completed sweeps.",
		}),
		failedSweeps: factory.NewCounter(prometheus.CounterOpts{
			Name: "depotfs_renewal_failed_sweeps_total", Help: "Sweeps by this manager that did not complete.",
		}),
		renewedLeases: factory.NewCounter(prometheus.CounterOpts{
			Name: "depotfs_renewal_renewed_leases_total", Help: "Leases that this manager's sweeps extended.",
		}),
	}
}

func computeLeaseMargin(config Config) float64 {
	view := config.Catalog.OpenLocalView()
	defer view.Close()
	margin := 1.0
	for _, depot := range view.Depots().List() {
		if remaining, known := getLeaseRemaining(config.Resolver.Leases, view, depot); known && config.Resolver.Directory.Get(depot.ID).Online {
			margin = min(margin, remaining.Seconds()/depot.MaxLease.Seconds())
		}
	}
	return margin
}
