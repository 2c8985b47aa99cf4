package reclaim

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const repairWindow = 4 * time.Hour

func TestPauseAfterFutilePurgesDelaysARepairForAPartOfTheRepairWindow(t *testing.T) {
	f := newListedFixture(t, 1, 8, 1)
	f.AddTrash("/removed", 1, 2)
	f.SaveFile("/file", 1, 2, 3)
	f.drainSite("site-03")
	f.SendHeartbeats()
	purger := f.newReclaimer()
	countItemsAfterPass := func(elapsed time.Duration) int {
		futileAt := time.Now().Add(-elapsed)
		purger.yields = map[exnode.Site]*purgeYield{"site-01": {futileCount: 10, futileAt: futileAt, retryAt: futileAt.Add(maxPurgeDelayFactor * repairWindow)}}
		return len(f.runPurger(purger))
	}

	require.Equal(t, 1, countItemsAfterPass(repairWindow))
	f.MarkReplicas("/file", 3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	require.Equal(t, 1, countItemsAfterPass(repairWindow/16))
	require.Zero(t, countItemsAfterPass(repairWindow/4))
}

// newPenalizedRepair returns a repair of /file from depot 3, and from depot 4 unless isLastReplica.
// Site 2 has room and a penalty, and site 1 is full of trash.
func newPenalizedRepair(t *testing.T, isLastReplica bool) (*fixture, *Reclaimer) {
	f := newListedFixture(t, 1, 8, 1, 1, 1)
	f.AddTrash("/removed", 1)
	if isLastReplica {
		f.SaveFile("/file", 1, 3, 5)
		f.SaveFile("/filler", 1, 4)
	} else {
		f.SaveFile("/file", 1, 3, 4, 5)
	}
	f.MarkReplicas("/file", 5, pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.SaveFile("/other", 1, 5)
	f.SendHeartbeats()
	f.penalizedSites = []exnode.Site{"site-02"}
	return f, f.newReclaimer()
}

func TestPenaltyOfTheSitesWithSpacePurgesNothingUntilTheRepairIsOverdue(t *testing.T) {
	for isLastReplica, timeout := range map[bool]time.Duration{false: repairWindow / 2, true: repairWindow / 8} {
		t.Run(fmt.Sprint("last replica ", isLastReplica), func(t *testing.T) {
			f, purger := newPenalizedRepair(t, isLastReplica)
			require.Len(t, f.runPurger(purger), 1)
			f.ageDamage(purger, timeout-10*time.Minute)
			require.Len(t, f.runPurger(purger), 1)

			f.ageDamage(purger, timeout)
			purger.PublishFindings(plan.ScopeUnsettled, &Findings{})
			require.Len(t, f.runPurger(purger), 1, "the period begins again after a scan without the damage")

			f.ageDamage(purger, timeout)
			f.penalizedSites = nil
			require.Len(t, f.runPurger(purger), 1, "the penalty has ended")

			f.penalizedSites = []exnode.Site{"site-02"}
			require.Empty(t, f.runPurger(purger))
		})
	}
}

func TestOverdueRepairPurgesNothingWhileItsSourcesAreTheLimit(t *testing.T) {
	f, purger := newPenalizedRepair(t, false)
	reportSpace := f.EditHeartbeat
	var uptime time.Duration
	var sentBytes int64
	f.EditHeartbeat = func(number catalog.DepotNumber, request *pb.HeartbeatRequest) {
		reportSpace(number, request)
		request.UptimeNanos, request.OutboundBytes = int64(uptime), sentBytes
	}
	sendAtRate := func(rate int64) {
		for range 20 {
			uptime, sentBytes = uptime+time.Second, sentBytes+rate
			f.SendHeartbeats()
		}
	}
	f.ageDamage(purger, repairWindow)

	sendAtRate(1e6)
	require.Len(t, f.runPurger(purger), 1)

	sendAtRate(1e5)
	require.Empty(t, f.runPurger(purger))
}

func TestCopiesInFlightPurgeNothing(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 5)
	f.AddTrash("/removed", 2, 3, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	reportSpace := f.EditHeartbeat
	f.EditHeartbeat = func(number catalog.DepotNumber, request *pb.HeartbeatRequest) {
		if reportSpace(number, request); number == 4 {
			request.UsedBytes, request.FreeBytes = request.GetUsedBytes()+2*audittest.ExtentLength, request.GetFreeBytes()-2*audittest.ExtentLength
		}
	}
	f.loseDepots(1)
	purger := f.newReclaimer()
	require.Len(t, f.runPurger(purger), 1)

	purger.config.SumRunningCopies = func() map[catalog.DepotNumber]int64 {
		return map[catalog.DepotNumber]int64{4: 2 * audittest.ExtentLength}
	}
	f.SetRepairWindow(time.Nanosecond)
	require.Len(t, f.runPurger(purger), 1, "also if the repair is overdue")
}

func TestTrashAtTheTargetOfAMoveIsPurged(t *testing.T) {
	f := newListedFixture(t, 1, 1, 1, 3, 3, 3)
	f.SaveFile("/old", 1, 1, 2, 3)
	f.SaveFile("/new", 1, 4, 5, 6)
	f.AddTrash("/older", 4, 5, 6)
	f.AddTrash("/newer", 4, 5, 6)
	f.loseDepots(6)

	require.Equal(t, []string{"/newer"}, f.purgeAndListTrash())
}

func TestPurgeForAPartOfARepairWaitsUntilThatIsOverdue(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 1)
	f.AddTrash("/removed", 2, 3, 4)
	f.SaveFile("/file", 2, 1, 2, 3)
	f.loseDepots(1)
	require.Len(t, f.purgeAndListTrash(), 1)

	f.SetRepairWindow(time.Nanosecond)
	require.Empty(t, f.purgeAndListTrash())
}

func TestRepairOfTheTrashPurgesNothing(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 1)
	f.AddTrash("/older", 1, 2, 3)
	f.AddTrash("/newer", 2, 3, 4)
	f.loseDepots(1)

	require.Len(t, f.purgeAndListTrash(), 2)
}

func TestPurgedTreeCountsAsFreeBeforeItsCollection(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 2)
	f.SaveFile("/tree/file", 1, 2, 3, 4)
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/tree"), Recursive: true}}})
	f.AddTrash("/newer", 2, 3, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.loseDepots(1)

	require.Equal(t, []string{"/newer"}, f.purgeAndListTrash())
	require.Equal(t, []string{"/newer"}, f.purgeAndListTrash(), "as after a change of leader")
}

func TestPurgeIsDroppedIfItsShortageHasEnded(t *testing.T) {
	f := newFixture(t, 3)
	f.AddTrash("/removed", 1, 2, 3)
	f.SaveFile("/file", 1, 1, 2, 3)
	items, _, err := catalog.Collect(f.Catalog.GetView().ScanTrashSpace(), -1)
	require.NoError(t, err)
	shortage, err := f.Catalog.GetView().DescribeShortage(audittest.ExtentLength)
	require.NoError(t, err)

	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/file"), Purge: true}}})

	require.Equal(t, connect.CodeAborted, connect.CodeOf(f.Catalog.PurgeTrashItems(t.Context(), []catalog.TrashID{items[0].ID}, shortage)))
	require.Len(t, f.ListTrash(), 1)
}
