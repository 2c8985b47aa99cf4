package clustermetrics

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const damageAge = 7 * time.Second

// startCollector returns a function that scrapes a collector whose nth status has n lost extents.
func startCollector(t *testing.T, statusDuration time.Duration) (scrapeGauges func() map[string]float64) {
	var callCount int64
	return startCollectorWithConfig(t, Config{
		GetStatus: func(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
			select {
			case <-time.After(statusDuration):
			case <-ctx.Done():
			}
			callCount++
			return &pb.GetStatusResponse{LostExtents: callCount, DamageAgeNanos: int64(damageAge)}, ctx.Err()
		},
		ListDepots: func() []*pb.DepotInfo { return nil },
		Logger:     slog.New(slog.DiscardHandler),
	})
}

func startCollectorWithConfig(t *testing.T, config Config) (scrapeGauges func() map[string]float64) {
	collector := New(config)
	go collector.Run(t.Context())
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	return func() map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		gauges := map[string]float64{}
		for _, family := range families {
			gauges[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
		return gauges
	}
}

func TestEachScrapeGetsANewStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scrapeGauges := startCollector(t, statusTimeout/2)
		require.EqualValues(t, 1, scrapeGauges()["depotfs_cluster_lost_extents"])
		require.EqualValues(t, 2, scrapeGauges()["depotfs_cluster_lost_extents"])
	})
}

func TestSlowStatusDoesNotBlockAScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scrapeGauges, startedAt := startCollector(t, time.Minute), time.Now()
		require.Empty(t, scrapeGauges())
		require.Empty(t, scrapeGauges())
		require.Equal(t, 2*statusTimeout, time.Since(startedAt))

		time.Sleep(time.Minute)
		gauges := scrapeGauges()
		require.EqualValues(t, 1, gauges["depotfs_cluster_lost_extents"])
		require.Equal(t, (time.Since(startedAt) + damageAge).Seconds(), gauges["depotfs_cluster_status_age_seconds"])
	})
}

func TestSiteTotalsOmitUnusableSpace(t *testing.T) {
	newDepot := func(site string, online, draining bool) *pb.DepotInfo {
		return &pb.DepotInfo{Depot: &pb.Depot{Site: site}, Online: online, Draining: draining, CapacityBytes: 100, FreeBytes: 40}
	}
	totals := sumBySite([]*pb.DepotInfo{
		newDepot("mixed", true, false), newDepot("mixed", false, false), newDepot("mixed", true, true),
		{Depot: &pb.Depot{Site: "mixed"}, Online: true, Problem: "its maximum lease is short", CapacityBytes: 100, FreeBytes: 40},
		newDepot("offline", false, false), newDepot("retired", false, true),
	})
	require.Equal(t, map[string]siteTotals{"mixed": {3, 2, 100, 40, 1}, "offline": {depotCount: 1}}, totals)
}

func TestRoomShortageIncludesTheOutageOfEverySpareSite(t *testing.T) {
	for _, test := range []struct{ siteCount, onlineCount, fileCount, expected int64 }{
		{6, 4, 1, 0}, {6, 3, 1, 1}, {4, 3, 1, 1}, {3, 3, 1, 0}, {6, 3, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var depots []*pb.DepotInfo
			for index := range test.siteCount {
				depots = append(depots, &pb.DepotInfo{Depot: &pb.Depot{Site: fmt.Sprint(index)}, Online: index < test.onlineCount, CapacityBytes: 100})
			}
			scrapeGauges := startCollectorWithConfig(t, Config{
				GetStatus: func(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
					return &pb.GetStatusResponse{Settings: &pb.Settings{DefaultReplicas: 3}, Files: test.fileCount}, nil
				},
				ListDepots: func() []*pb.DepotInfo { return depots },
			})
			require.EqualValues(t, test.expected, scrapeGauges()["depotfs_cluster_repair_room_shortage"], "%+v", test)
		})
	}
}
