package audit

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestFollowerKeepsTheShardsOfADepotOutage(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	depots := directory.New(logger, &identity.Revocations{})
	auditor := New(Config{Resolver: &renewal.Resolver{Directory: depots}, Logger: logger})
	depot := catalog.Depot{Number: 1, Depot: exnode.Depot{ID: exnode.NewDepotID()}}
	depots.ReportUnreachable(depot.ID)

	for _, periodNumber := range []uint64{10, 11, 12} {
		auditor.scheduleDepot(t.Context(), &sync.WaitGroup{}, depot, cycle{periodNumber: periodNumber, shardCount: 8}, false, false)
	}

	require.EqualValues(t, 10, auditor.getTasks(depot.Number).firstPeriod.Load())
}

func TestFollowerKeepsTheShardsOfAnOutageWhileTheLeaderMayBeReadingThem(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	resolver := &renewal.Resolver{Directory: directory.New(logger, &identity.Revocations{})}
	auditor := New(Config{Resolver: resolver, Logger: logger})
	depot := catalog.Depot{Number: 1, Depot: exnode.Depot{ID: exnode.NewDepotID()}}
	getFirstPeriodAt := func(periodNumber uint64) int {
		auditor.scheduleDepot(t.Context(), &sync.WaitGroup{}, depot, cycle{periodNumber: periodNumber, shardCount: 8}, false, false)
		return int(auditor.getTasks(depot.Number).firstPeriod.Load())
	}
	resolver.Directory.ReportUnreachable(depot.ID)
	getFirstPeriodAt(10)
	getFirstPeriodAt(14)

	resolver.Directory = directory.New(logger, &identity.Revocations{}) // the depot is no longer offline

	require.Equal(t, 10, getFirstPeriodAt(14))
	require.Equal(t, 13, getFirstPeriodAt(16))
	require.Equal(t, 22, getFirstPeriodAt(22))
	require.Equal(t, 1000, getFirstPeriodAt(1000), "the repair window has shrunk")
	require.Equal(t, 5, getFirstPeriodAt(5), "the repair window has grown")
}

func TestNewLeaderKeepsTheBacklogOfASlowDisk(t *testing.T) {
	for name, followerPeriods := range map[string][]uint64{"running follower": {10, 11, 12}, "restarted follower": {12}} {
		t.Run(name, func(t *testing.T) {
			logger := slog.New(slog.DiscardHandler)
			config := Config{Resolver: &renewal.Resolver{Directory: directory.New(logger, &identity.Revocations{})}, Logger: logger}
			leader, follower := New(config), New(config)
			depot := catalog.Depot{Number: 1, Depot: exnode.Depot{ID: exnode.NewDepotID()}}
			leader.getTasks(depot.Number).cycle.isRunning.Store(true) // the read of the first shard does not end

			for _, periodNumber := range []uint64{10, 11, 12} {
				leader.scheduleDepot(t.Context(), &sync.WaitGroup{}, depot, cycle{periodNumber: periodNumber, shardCount: 8}, true, true)
			}
			for _, periodNumber := range followerPeriods {
				follower.scheduleDepot(t.Context(), &sync.WaitGroup{}, depot, cycle{periodNumber: periodNumber, shardCount: 8}, false, false)
			}

			require.EqualValues(t, 10, leader.getTasks(depot.Number).firstPeriod.Load())
			knownbug.ExpectFailure(t, follower.getTasks(depot.Number).firstPeriod.Load() <= 10, "a new leader skips the audit shards that a slow disk has delayed")
		})
	}
}
