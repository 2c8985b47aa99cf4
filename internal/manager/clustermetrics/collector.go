// Package clustermetrics exports one manager's view of the whole cluster to Prometheus.
package clustermetrics

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// statusTimeout limits how long a scrape waits for a new status. Counting the
// damage after a site failure can outlast a scrape timeout, which would hide
// every metric when it is needed most; the scrape gets the previous status instead.
const statusTimeout = 2 * time.Second

var (
	underReplicatedExtents = newDescription("cluster_under_replicated_extents", "Extents with verified replicas at fewer than k sites, lost ones included.")
	lostExtents            = newDescription("cluster_lost_extents", "Extents with no verified replica on a reachable depot.")
	repairBacklogBytes     = newDescription("cluster_repair_backlog_bytes", "Bytes to copy until every readable extent is at k.")
	lapsedLeases           = newDescription("cluster_lapsed_leases_total", "Replicas ever lost to an expired lease.")
	catalogHeld            = newDescription("cluster_catalog_held", "1 while a restored or recovered catalog frees no space.")
	roomShortage           = newDescription("cluster_repair_room_shortage", "1 while the stored data lacks the space for repair after a loss of sites, or outages have left only k sites.")
	uploadsRefused         = newDescription("cluster_uploads_refused", "1 while an upload of 1 GiB, or less in a small pool, would be refused for lack of depot space or sites.")
	admissibleBytes        = newDescription("cluster_admissible_bytes", "Size of the largest upload that would be admitted at the default k.")
	statusAge              = newDescription("cluster_status_age_seconds", "Age of the other depotfs_cluster metrics.")

	siteDepots         = newDescription("site_depots", "Depots that have joined and are not draining.", "site")
	siteOnlineDepots   = newDescription("site_online_depots", "Online depots that are not draining.", "site")
	siteUnusableDepots = newDescription("site_unusable_depots", "Running depots that are not draining and cannot take uploads.", "site")
	siteCapacityBytes  = newDescription("site_capacity_bytes", "Capacity of the usable depots that are not draining.", "site")
	siteFreeBytes      = newDescription("site_free_bytes", "Free space on the usable depots that are not draining.", "site")
)

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("depotfs_"+name, help, labels, nil)
}

// Config holds the sources of a Collector. Both functions must work without a quorum.
type Config struct {
	GetStatus  func(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error)
	ListDepots func() []*pb.DepotInfo
	Logger     *slog.Logger
}

// Collector is a [prometheus.Collector]. It does no work between scrapes.
type Collector struct {
	config Config
	// requests carries channels that Run closes once it has tried to update latest.
	requests chan chan struct{}
	latest   atomic.Pointer[timedStatus]
}

type timedStatus struct {
	*pb.GetStatusResponse
	countedAt time.Time // when the count of the damage began
}

// New returns a Collector, which needs [Collector.Run].
func New(config Config) *Collector {
	return &Collector{config: config, requests: make(chan chan struct{})}
}

// Run computes the status on behalf of scrapes, until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case done := <-c.requests:
			startedAt := time.Now()
			if status, err := c.config.GetStatus(ctx, &pb.GetStatusRequest{AllowStale: true}); err == nil {
				c.latest.Store(&timedStatus{status, startedAt.Add(-time.Duration(status.GetDamageAgeNanos()))})
			} else if ctx.Err() == nil {
				c.config.Logger.Warn("cluster metrics update failed", "error", err)
			}
			close(done)
		}
	}
}

// Describe sends nothing, which registers the collector as unchecked.
func (*Collector) Describe(chan<- *prometheus.Desc) {}

// Collect omits the status metrics until a status is known, because zeros would mean a healthy cluster.
func (c *Collector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value int64, labelValues ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labelValues...)
	}
	sites := sumBySite(c.config.ListDepots())
	for site, totals := range sites {
		sendGauge(siteDepots, totals.depotCount, site)
		sendGauge(siteOnlineDepots, totals.onlineCount, site)
		sendGauge(siteUnusableDepots, totals.unusableCount, site)
		sendGauge(siteCapacityBytes, totals.capacityBytes, site)
		sendGauge(siteFreeBytes, totals.freeBytes, site)
	}
	c.waitForUpdate()
	if status := c.latest.Load(); status != nil {
		sendGauge(underReplicatedExtents, status.GetUnderReplicatedExtents())
		sendGauge(lostExtents, status.GetLostExtents())
		sendGauge(repairBacklogBytes, status.GetRepairBacklogBytes())
		indicator := map[bool]int64{true: 1}
		sendGauge(catalogHeld, indicator[status.GetHeld()])
		sendGauge(roomShortage, indicator[status.GetRepair().GetRoomShortage() != "" || hasLostSpareSites(status.GetStatusResponse, sites)])
		sendGauge(admissibleBytes, status.GetRepair().GetAdmissibleBytes())
		sendGauge(uploadsRefused, indicator[status.GetRepair().GetUploadRefusal() != ""])
		metrics <- prometheus.MustNewConstMetric(lapsedLeases, prometheus.CounterValue, float64(status.GetLapsedLeases()))
		metrics <- prometheus.MustNewConstMetric(statusAge, prometheus.GaugeValue, time.Since(status.countedAt).Seconds())
	}
}

func (c *Collector) waitForUpdate() {
	done, timeout := make(chan struct{}), time.After(statusTimeout)
	select {
	case c.requests <- done:
	case <-timeout:
		return
	}
	select {
	case <-done:
	case <-timeout:
	}
}

// hasLostSpareSites reports whether outages have left at most k of more than k sites. Admission then
// requires no room for repair, as in a cluster of k sites, but no further loss could be repaired.
func hasLostSpareSites(status *pb.GetStatusResponse, sites map[string]siteTotals) bool {
	usableCount, replicaCount := 0, int(status.GetSettings().GetDefaultReplicas())
	for _, totals := range sites {
		if totals.capacityBytes > 0 {
			usableCount++
		}
	}
	return status.GetFiles() > 0 && usableCount <= replicaCount && replicaCount < len(sites)
}

type siteTotals struct{ depotCount, onlineCount, capacityBytes, freeBytes, unusableCount int64 }

// sumBySite omits draining depots, so that a retired site raises no alert.
func sumBySite(depots []*pb.DepotInfo) map[string]siteTotals {
	sites := map[string]siteTotals{}
	for _, depot := range depots {
		if depot.GetDraining() {
			continue
		}
		totals := sites[depot.GetDepot().GetSite()]
		totals.depotCount++
		if depot.GetOnline() {
			totals.onlineCount++
		}
		if depot.GetProblem() != "" {
			totals.unusableCount++
		} else if depot.GetOnline() {
			totals.capacityBytes += depot.GetCapacityBytes()
			totals.freeBytes += depot.GetFreeBytes()
		}
		sites[depot.GetDepot().GetSite()] = totals
	}
	return sites
}
