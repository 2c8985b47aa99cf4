package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
)

func TestPenaltyEndsOnlyWithADeliveredCopyOrWithTime(t *testing.T) {
	f := newFixture(t, 2)
	d, source, target, now := newDispatcher(f.reconciler), f.Depots[1].ID, f.Depots[2].Depot, time.Now()
	record := func(sourceErr, targetErr error, copiedCount int) {
		sourceErrs := map[exnode.DepotID]error{source: sourceErr}
		d.recordPenalties(target, copyOutcome{sourceErrs: sourceErrs, targetErr: targetErr, copied: make([]copyItem, copiedCount)}, false, now)
	}
	getSourcePenalty := func(now time.Time) time.Duration {
		penalties, _ := d.peers.listPenalties(now)
		return penalties[source]
	}
	record(nil, depotclient.ErrNoSpace, 0)
	require.Zero(t, getSourcePenalty(now), "a full target is not the source's fault")

	record(depotclient.ErrUnreachable, nil, 0)
	record(depotclient.ErrAbsent, nil, 0)
	require.Equal(t, penaltyDuration, getSourcePenalty(now))
	require.Equal(t, []exnode.Site{target.Site}, d.peers.listPenalizedSites(now), "either end may be cut off")
	require.Zero(t, getSourcePenalty(now.Add(penaltyDuration)))

	record(nil, nil, 1)
	require.Zero(t, getSourcePenalty(now))
	require.Empty(t, d.peers.listPenalizedSites(now))
}

func TestSilentSourceCostsOneRetryAndNoPenaltyOfTheTarget(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[2].Pause() // the directory still lists it as online
	d := newDispatcher(f.reconciler)

	for range 2 {
		f.runRoundToCompletion(d)
		require.Empty(t, d.peers.listPenalizedSites(time.Now()))
	}

	require.Equal(t, audittest.ExtentLength, f.readMetric("copied_bytes_total"))
}

func TestRepairWaitsForAFullLinkInsteadOfRetryingAnUnreachableTarget(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[4].Stop() // the directory still lists it as online
	d := newDispatcher(f.reconciler)
	_, releaseWindow := fillWindow(d, f.Depots[5].Depot)

	for range 3 {
		f.runRoundToCompletion(d)
		require.Equal(t, 4, f.readMetric("failed_copies_total"))
	}
	releaseWindow()

	f.runRoundsUntilRepaired(d)
	f.requireGoodCopies("/file", 3)
}

func TestUnreachableTargetGetsOneCopyAtATime(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[4].Stop() // the directory still lists it as online
	d := newDispatcher(f.reconciler)

	for _, expectedCount := range []int{4, 5, 6} {
		f.runRoundToCompletion(d)
		require.Equal(t, expectedCount, f.readMetric("failed_copies_total"))
	}
	f.Depots[4].Restart()

	f.runRoundsUntilRepaired(d)
}
