package audit

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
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

// startSlowScheduler returns a scheduler whose read of each depot's first shard does not end.
func startSlowScheduler(f *catalogtest.Fixture) *scheduler {
	logger := slog.New(slog.DiscardHandler)
	config := Config{Catalog: f.Catalog, Resolver: &renewal.Resolver{Directory: directory.New(logger, &identity.Revocations{})}, Logger: logger}
	s := &scheduler{Auditor: New(config), workers: &sync.WaitGroup{}}
	for _, depot := range f.GetView().Depots().List() {
		s.getTasks(depot.Number).cycle.isRunning.Store(true)
	}
	return s
}

func TestNewLeaderKeepsTheBacklogOfASlowDisk(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running follower": false, "restarted follower": true} {
		t.Run(name, func(t *testing.T) {
			f := catalogtest.New(t)
			f.AddSites(3)
			settings := catalog.DefaultSettings
			settings.RepairWindow = 2 * time.Second
			f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Configure{Configure: settings.Encode()}})
			f.SaveFiles(t.Context(), f.MustOpenUpload(t.Context(), nil), catalogtest.NewFile("/file", 1000)) // enough for 8 shards
			f.AdvanceTime(10 * time.Second)
			leader, follower := startSlowScheduler(f), startSlowScheduler(f)
			runTick := func(s *scheduler, isLeader bool) uint64 {
				s.runTick(t.Context(), isLeader)
				s.workers.Wait()
				return s.getTasks(1).firstPeriod.Load()
			}
			revision := f.GetView().Revision()
			firstPeriod := runTick(leader, true)
			require.Equal(t, revision, f.GetView().Revision(), "an audit that is not behind stores nothing")

			for range 3 {
				runTick(follower, false)
				f.AdvanceTime(time.Second)
				require.Equal(t, firstPeriod, runTick(leader, true))
			}
			if isRestarted {
				follower = startSlowScheduler(f)
			}
			require.Equal(t, firstPeriod, runTick(follower, true))

			follower.getTasks(1).firstPeriod.Store(firstPeriod + 3) // it has caught up
			require.Equal(t, firstPeriod+3, runTick(follower, true))
			backlogs, err := f.GetView().GetAuditBacklogs()
			require.NoError(t, err)
			require.NotContains(t, backlogs, catalog.DepotNumber(1))
			require.Len(t, backlogs, 2)
		})
	}
}
