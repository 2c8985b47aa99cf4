package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/version"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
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
	if err, isRefusal := errors.AsType[*connect.Error](m.quorum.Check(time.Now())); isRefusal {
		health.SilentDepots = err.Message()
	}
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

// projectionTimeout keeps status fast while the leader is unreachable.
const projectionTimeout = 2 * time.Second

// queryProjectedMiss asks the leader, which alone knows the rates of repair. It returns nil if no leader answers.
func (m *manager) queryProjectedMiss(ctx context.Context, client *http.Client) *pb.GetProjectedMissResponse {
	ctx, cancel := context.WithTimeout(ctx, projectionTimeout)
	defer cancel()
	var leader pbconnect.RepairServiceHandler = &m.lateRepair
	leaderName := m.node.Status().Leader
	for _, member := range m.node.Members() {
		if member.Name == leaderName && !m.catalog.IsLeader() {
			leader = pbconnect.NewRepairServiceClient(client, "https://"+member.Address, transport.WithoutCompression())
		}
	}
	missed, _ := leader.GetProjectedMiss(ctx, &pb.GetProjectedMissRequest{}) // the rest of the status is still of use
	return missed
}

// checkCatalogUsable returns an error while a request would wait for a time that grows with the catalog, or get a replaced one.
// It does no I/O.
func (m *manager) checkCatalogUsable() error {
	switch {
	case m.store.IsVerifying():
		return errors.New("this manager is verifying its copy of the catalog")
	case m.node.Status().IsCatchingUp:
		return errors.New("this manager is catching up with the others")
	default:
		return m.checkNotReplaced()
	}
}

// checkServable returns the reason why a user's request must go to another manager, if there is one.
func (m *manager) checkServable(request *http.Request) error {
	return cmp.Or(m.checkCatalogUsable(), m.referrer.CheckRequest(request))
}

// serveReadiness answers 200 if this manager can serve a linearizable read.
func (m *manager) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	err := m.checkServable(request)
	if err == nil {
		err = cmp.Or(m.node.ReadBarrier(request.Context()), m.checkCatalogUsable(), m.store.CheckDigestConfirmed())
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}
