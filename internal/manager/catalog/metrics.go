package catalog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type storeMetrics struct {
	applyDuration prometheus.Histogram
	readCount     prometheus.Counter
}

func newStoreMetrics(store *Store) *storeMetrics {
	factory := promauto.With(store.config.Registerer)
	registerGauge := func(name, help string, read func(*View) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			view := store.OpenView()
			defer view.Close()
			return float64(read(view))
		})
	}
	registerGauge("depotfs_catalog_files", "Saved regular files.", func(view *View) int64 { return view.Counts.Files })
	registerGauge("depotfs_catalog_file_bytes", "Size of the saved files, before replication.", func(view *View) int64 { return view.Counts.Bytes })
	registerGauge("depotfs_catalog_allocations", "Listed replicas.", func(view *View) int64 { return view.Counts.Allocations })
	return &storeMetrics{applyDuration: factory.NewHistogram(prometheus.HistogramOpts{
		Name: "depotfs_catalog_apply_duration_seconds",
		Help: "Time to apply one batch of log entries.",
	}), readCount: factory.NewCounter(prometheus.CounterOpts{
		Name: "depotfs_catalog_reads_total",
		Help: "Linearizable reads that this manager started.",
	})}
}
