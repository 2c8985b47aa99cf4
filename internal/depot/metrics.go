package depot

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	receivedBytes      prometheus.Counter
	readBytes          prometheus.Counter
	refreshedLeases    prometheus.Counter
	corruptAllocations prometheus.Counter
}

func (s *Server) registerMetrics() {
	const prefix = "depotfs_depot_"
	factory := promauto.With(s.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGauge := func(name, help string, getValue func(Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue(s.GetStatus())) })
	}
	addCounter := func(name, help string, getValue func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	s.metrics = metrics{
		receivedBytes:      newCounter("received_bytes_total", "Bytes received for stores and fills."),
		readBytes:          newCounter("read_bytes_total", "Bytes read for loads, copies and verification."),
		refreshedLeases:    newCounter("refreshed_leases_total", "Leases refreshed."),
		corruptAllocations: newCounter("corrupt_allocations_total", "Verifications and copies that found a local allocation corrupt."),
	}
	addGauge("capacity_bytes", "Configured capacity.", func(status Status) int64 { return status.CapacityBytes })
	addGauge("used_bytes", "Capacity in use.", func(status Status) int64 { return status.UsedBytes })
	addGauge("free_bytes", "Space available to new allocations.", func(status Status) int64 { return status.FreeBytes })
	addGauge("allocations", "Allocations held.", func(status Status) int64 { return status.AllocationCount })
	addGauge("damaged_allocations", "Allocations recently found missing, truncated, corrupt or unreadable.", func(status Status) int64 { return status.Damage.Count })
	addGauge("active_transfers", "Recent peak number of concurrent user transfers.", func(status Status) int64 { return int64(status.ActiveTransfers) })
	addGauge("cache_bytes", "Size of the site cache, which counts as free space.", func(status Status) int64 { return status.Cache.SizeBytes })
	addGauge("disk_backlog_bytes", "Bytes that wait for the disk.", func(Status) int64 { return s.diskQueue.GetLoad().BacklogBytes })
	addGauge("disk_bytes_per_second", "Recent rate of the disk while it was busy.", func(Status) int64 {
		return int64(s.diskQueue.GetLoad().BytesPerSecond)
	})
	addCounter("cache_hit_bytes_total", "Bytes served from the site cache, or from a fetch for another reader.", func() int64 { return s.cache.GetStatus().HitBytes })
	addCounter("cache_miss_bytes_total", "Bytes that the site cache fetched for a reader.", func() int64 { return s.cache.GetStatus().MissBytes })
	addCounter("expired_allocations_total", "Allocations whose lease ended.", func() int64 { return s.store.GetUsage().ExpiredCount })
}
