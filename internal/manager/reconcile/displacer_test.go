package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// waitWithHeartbeats plays the collector and the depots' heartbeats until condition holds.
func (f *fixture) waitWithHeartbeats(description string, condition func() bool) {
	f.t.Helper()
	f.WaitUntil(description, func() bool {
		for number, depot := range f.Depots {
			if f.Resolver.Directory.Get(depot.ID).Online {
				f.deliverFreesTo(number)
				f.SendHeartbeat(number)
			}
		}
		return condition()
	})
}

func (f *fixture) waitUntilRepaired() {
	f.t.Helper()
	f.waitWithHeartbeats("every extent is at k", func() bool { return f.surveyDamage().UnderReplicatedExtents == 0 })
}

func TestReplicasAboveKGiveWayToRepair(t *testing.T) {
	f := newSizedFixture(t, 5, 4*audittest.ExtentLength)
	f.SaveFile("/damaged", 2, 1, 2, 3)
	f.SaveFile("/surplus", 2, 3, 4, 5)
	f.SaveFile("/filler", 2, 4, 5)
	f.startReconciler()
	f.changePolicy("/surplus", &pb.PolicyChange{Replicas: 4, Sites: []string{"site-02", "site-04", "site-05"}})
	f.waitForReplicas("/surplus", 4)

	f.StopDepot(1)

	f.waitUntilRepaired()
	f.requireGoodCopies("/damaged", 3)
	f.requireGoodCopies("/surplus", 3)
}

func TestReplicasMoveToMakeRoom(t *testing.T) {
	f := newSizedFixture(t, 4, 3*audittest.ExtentLength)
	// Only site 4 has space, and /damaged can go only to site 2. From there, only /second can move to site 4, despite its pin.
	f.SaveFile("/damaged", 1, 1, 3, 4)
	f.SaveFile("/first", 1, 2, 4)
	f.SaveFile("/second", 1, 2, 3)
	f.fillDepot(2, 0)
	f.fillDepot(3, 0)
	f.changePolicy("/second", &pb.PolicyChange{Sites: []string{"site-02"}})
	f.StopDepot(1)

	f.startReconciler()

	f.waitUntilRepaired()
	for path, siteCount := range map[string]int{"/damaged": 3, "/first": 2, "/second": 2} {
		f.requireGoodCopies(path, siteCount)
	}
}

func TestWorkForASiteThatIsDownIsNotQueued(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Sites: []string{"site-04"}})
	f.StopDepot(4)
	d := newDispatcher(f.reconciler)
	result, err := d.queueWork(t.Context(), unsettledScanner, func(tasks []task, _ int64, _ bool) { require.Empty(t, tasks) })
	require.NoError(t, err)
	require.False(t, result.foundWork)
	f.Catalog.AdvanceTime(time.Second)
	haveDepotsChanged, haveExtentsChanged := d.compareWithScan(result)
	require.False(t, haveDepotsChanged || haveExtentsChanged)

	f.Depots[4].Restart()
	f.SendHeartbeat(4)

	haveDepotsChanged, _ = d.compareWithScan(result)
	require.True(t, haveDepotsChanged)
}

func TestDrainEndsDespiteExclusionsAndSurplus(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/excluded", 2, 1, 2, 3)
	f.SaveFile("/everywhere", 2, 1, 2, 3)
	f.startReconciler()
	f.changePolicy("/excluded", &pb.PolicyChange{Trim: true, Sites: []string{"site-04"}})
	f.changePolicy("/everywhere", &pb.PolicyChange{Replicas: 4})
	f.waitForReplicas("/everywhere", 4)

	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-01"}, Draining: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})

	f.waitForReplicas("/excluded", 3, 1)
	f.waitForReplicas("/everywhere", 3, 1)
}

func TestFreeSpaceIsNotGivenAwayTwiceBetweenHeartbeats(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 6, 1, 2, 3)
	f.fillDepot(4, 2*audittest.ExtentLength)
	f.SendHeartbeat(4)
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)

	result, err := d.queueWork(t.Context(), affectedScanner, func([]task, int64, bool) {})
	require.NoError(t, err)
	require.EqualValues(t, 4*audittest.ExtentLength, result.shortages[0].missingBytes, "the shortage is known before the space is used up")
	for range 3 {
		f.runRoundToCompletion(d)
	}

	require.Equal(t, 2*audittest.ExtentLength, f.readMetric("copied_bytes_total"))
	require.Zero(t, f.readMetric("failed_copies_total"))
}

func TestCorruptReplicasGiveWayToTheirReplacements(t *testing.T) {
	f := newSizedFixture(t, 3, 4*audittest.ExtentLength)
	f.SaveFile("/file", 4, 1, 2, 3)
	extents := f.ListExtents("/file")
	for _, extent := range extents {
		f.Depots[1].Corrupt(extent.Replicas[0].Key.ReadKey())
	}
	f.Auditor.VerifyExtents(t.Context(), f.Catalog.GetView().Depots(), extents)
	require.EqualValues(t, 4, f.surveyDamage().UnderReplicatedExtents)

	f.startReconciler()

	f.waitUntilRepaired()
	f.requireGoodCopies("/file", 3)
}

func TestRepairDoesNotCountOnTheSpaceOfAnOptionalMove(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	move := displacement{depot: 1, target: 4, targetSite: "site-04", siteCount: 3, length: audittest.ExtentLength}
	for isRepairShort, expectedBytes := range map[bool]int64{false: audittest.ExtentLength, true: 0} {
		runner := &displacer{dispatcher: newDispatcher(f.reconciler)}
		current := runner.newSnapshot(f.Catalog.GetView())
		extent, err := current.readExtent(f.ListExtents("/file")[0].ExtentID)
		require.NoError(t, err)
		runner.entries = map[catalog.ExtentID][]runningDisplacement{
			extent.ExtentID: {{displacement: move, policyVersion: extent.content.PolicyVersion, expiresAt: time.Now().Add(time.Hour)}},
		}
		_, err = runner.updateEntries(current, isRepairShort)
		current.Close()
		require.NoError(t, err)
		require.Equal(t, expectedBytes, current.space.depots["site-01"][0].vacatedBytes)
	}
}

func TestReportedSpaceOfAFinishedDisplacementCountsOnce(t *testing.T) {
	f := newFixture(t, 1)
	release := f.fillDepot(1, 0)
	runner := &displacer{dispatcher: newDispatcher(f.reconciler)}
	runner.finished.addReleases(map[catalog.DepotNumber]int64{1: audittest.ExtentLength}, nil)
	getVacatedBytes := func() int64 {
		f.SendHeartbeat(1)
		current := runner.newSnapshot(f.Catalog.GetView())
		defer current.Close()
		_, err := runner.updateEntries(current, true)
		require.NoError(t, err)
		return current.space.depots["site-01"][0].vacatedBytes
	}

	require.EqualValues(t, audittest.ExtentLength, getVacatedBytes())
	release()
	require.Zero(t, getVacatedBytes())
}

func TestEvictionsPrecedeMovesAndExceedTheNeed(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/movable", 8, 1)
	f.SaveFile("/file", 8, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	d := newDispatcher(f.reconciler)
	f.runRoundsUntilReplicaCount(d, 2)
	f.fillDepot(1, 0)
	f.SendHeartbeat(1)
	space := readSpace(f.Catalog.GetView(), f.Resolver)
	d.shortages.publishResult(affectedScanner, scanResult{space: space, hasEssentialWork: true, shortages: []shortage{{
		sites: []exnode.Site{"site-01"}, isEssential: true, length: audittest.ExtentLength,
		byteCount: 4 * audittest.ExtentLength, missingBytes: 4 * audittest.ExtentLength,
	}}})
	d.events = make(chan func(), 1)
	runner := &displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}

	require.NoError(t, runner.runPass(t.Context()))

	require.Len(t, runner.entries, 5)
	for _, displacements := range runner.entries {
		require.Empty(t, displacements[0].targetSite)
	}
}

func TestShortageThatEndsWithTheReturnOfASiteCausesNoMove(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/movable", 4, 2, 3, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.fillDepot(4, 0)
	f.SendHeartbeat(4)
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)
	result, err := d.queueWork(t.Context(), affectedScanner, func([]task, int64, bool) {})
	require.NoError(t, err)
	require.NotEmpty(t, result.shortages)
	d.shortages.publishResult(affectedScanner, result)
	f.Depots[1].Restart()
	f.SendHeartbeat(1)
	d.events = make(chan func(), 1)
	runner := &displacer{dispatcher: d, purger: trashPurger{Reconciler: f.reconciler}}

	require.NoError(t, runner.runPass(t.Context()))

	require.Empty(t, runner.entries)
}

func TestSilentSiteIsNeitherSourceNorTarget(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 32, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[2].Stop()
	f.Depots[4].Stop()
	f.silentSites = []exnode.Site{"site-02", "site-04"}

	f.runRoundsUntilRepaired(newDispatcher(f.reconciler))

	require.Zero(t, f.readMetric("failed_copies_total"))
}
