package manager

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/version"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// describeHealth needs neither a quorum nor a working disk.
func (m *manager) describeHealth() *pb.ManagerHealth {
	usage, renewal := m.disk.GetUsage(), m.renewer.Summarize()
	health := &pb.ManagerHealth{
		Version:           version.Get(),
		WallTimeUnixNanos: clock.Wall().UnixNano(),
		DescriptorLimit:   uint64(platform.GetDescriptorLimit()),
		StorageFault:      m.describeFault(),
		DiskFreeBytes:     usage.FreeBytes,
		DiskSizeBytes:     usage.SizeBytes,
		DiskReserveBytes:  usage.GetReserve(),
		LeasedDepotCount:  int64(renewal.LeasedDepotCount),
		RenewedDepotCount: int64(renewal.RenewedDepotCount),
	}
	health.IsDigestUnconfirmed = m.store.CheckDigestConfirmed() != nil
	health.ActivationWait, health.IsCatalogUnusable = m.describeActivationWait(), m.checkCatalogUsable() != nil
	if renewal.RenewedDepotCount > 0 {
		health.MinLeaseRemainingNanos = new(int64(renewal.MinLeaseRemaining))
	}
	health.OutboundBlockedSites, health.InboundBlockedSites = m.watcher.ListBlockedSites()
	return health
}

func (m *manager) registerHealthMetrics() {
	addIndicator := func(name, help string, labels prometheus.Labels, isTrue func() bool) {
		options := prometheus.GaugeOpts{Name: "depotfs_manager_" + name, Help: help, ConstLabels: labels}
		promauto.With(m.registry).NewGaugeFunc(options, func() float64 { return map[bool]float64{true: 1}[isTrue()] })
	}
	addIndicator("info", "Always 1.", prometheus.Labels{"version": version.Get()}, func() bool { return true })
	addIndicator("storage_fault", "1 while this manager only renews leases, because its data directory is unwritable, unreadable, stalled or damaged.", nil,
		func() bool { return m.describeFault() != "" })
	addIndicator("refusing_growth", "1 while changes that enlarge the catalog are refused for lack of disk space.", nil,
		func() bool { return m.node.CheckDiskSpace() != nil })
	addIndicator("blocked", "1 while a site's running depots and this manager cannot connect in both directions.", nil, func() bool {
		outbound, inbound := m.watcher.ListBlockedSites()
		return len(outbound)+len(inbound) > 0
	})
}
