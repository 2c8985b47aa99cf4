package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// waitWithHeartbeats plays the collector and the depots' heartbeats until condition holds.
func (f *fixture) waitWithHeartbeats(description string, condition func() bool) {
	f.t.Helper()
	f.WaitUntil(description, func() bool {
		for number, depot := range f.Depots {
			if f.Resolver.Directory.Get(depot.ID).Online {
				f.DeliverFrees(number)
				f.SendHeartbeat(number)
			}
		}
		return condition()
	})
}

// reclaimSpace runs one pass of the reclaimer of d, and queues the work of its displacements.
func (f *fixture) reclaimSpace(d *dispatcher) {
	d.events = make(chan func(), 1)
	require.NoError(f.t, d.reclaimer.RunPass(f.t.Context()))
	if len(d.events) > 0 {
		(<-d.events)()
	}
	d.events = make(chan func())
}

// reclaimForRepair is reclaimSpace after a scan that has found repairs of extentCount extents, which can go only to sites.
func (f *fixture) reclaimForRepair(d *dispatcher, extentCount int, sites ...exnode.Site) {
	byteCount := int64(extentCount) * audittest.ExtentLength
	missing := reclaim.Shortage{Sites: sites, IsEssential: true, Length: audittest.ExtentLength, ByteCount: byteCount, MissingBytes: byteCount}
	space := plan.ReadSpace(f.Catalog.GetView(), f.Resolver)
	d.reclaimer.PublishFindings(plan.ScopeAffected, &reclaim.Findings{Space: space, HasEssentialWork: true, Shortages: []reclaim.Shortage{missing}})
	f.reclaimSpace(d)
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
	f.FillDepot(2, 0)
	f.FillDepot(3, 0)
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
	result, err := d.queueWork(t.Context(), plan.ScopeUnsettled, func(tasks []task, _ int64, _ bool) { require.Empty(t, tasks) })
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
	f.FillDepot(4, 2*audittest.ExtentLength)
	f.SendHeartbeat(4)
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)

	result, err := d.queueWork(t.Context(), plan.ScopeAffected, func([]task, int64, bool) {})
	require.NoError(t, err)
	require.EqualValues(t, 4*audittest.ExtentLength, result.findings.Shortages[0].MissingBytes, "the shortage is known before the space is used up")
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

func TestEvictionsPrecedeMovesAndExceedTheNeed(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/movable", 8, 1)
	f.SaveFile("/file", 8, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	d := newDispatcher(f.reconciler)
	f.runRoundsUntilReplicaCount(d, 2)
	f.FillDepot(1, 0)
	f.SendHeartbeat(1)

	f.reclaimForRepair(d, 4, "site-01")

	require.Equal(t, 5, f.readMetric("displaced_replicas_total"))
	current := f.planRound(d)
	require.Empty(t, current.copies)
	require.Len(t, current.removals[0].items, 5)
}

func TestShortageThatEndsWithTheReturnOfASiteCausesNoMove(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/movable", 4, 2, 3, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.FillDepot(4, 0)
	f.SendHeartbeat(4)
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)
	result, err := d.queueWork(t.Context(), plan.ScopeAffected, func([]task, int64, bool) {})
	require.NoError(t, err)
	require.NotEmpty(t, result.findings.Shortages)
	d.publishResult(plan.ScopeAffected, result)
	f.Depots[1].Restart()
	f.SendHeartbeat(1)

	f.reclaimSpace(d)

	require.Zero(t, f.readMetric("displaced_replicas_total"))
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

func TestReplicasAreEvictedAtOnceForWhatAPurgeDoesNotCover(t *testing.T) {
	for damagedCount := 1; damagedCount <= 2; damagedCount++ {
		t.Run(fmt.Sprint(damagedCount), func(t *testing.T) {
			f := newFixture(t, 3)
			f.ReportListedSpace([]int64{2, 8, 0})
			f.SaveFile("/file", 1, 1)
			f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
			d := newDispatcher(f.reconciler)
			f.runRoundsUntilReplicaCount(d, 2)
			f.AddTrash("/removed", 1, 2)
			f.SaveFile("/damaged", damagedCount, 2, 3)
			f.StopDepot(3)
			f.SendHeartbeats()

			f.planRound(d)
			f.reclaimSpace(d)

			require.Empty(t, f.ListTrash(), "the trash gives way first")
			require.Equal(t, damagedCount-1, f.readMetric("displaced_replicas_total"))
			require.Equal(t, []exnode.Site{"site-01"}, d.reclaimer.GetReservedSites())
		})
	}
}

func TestPinToAFullSitePurgesNoTrash(t *testing.T) {
	f := newSizedFixture(t, 2, 2*audittest.ExtentLength)
	f.AddTrash("/first", 1, 2)
	f.SaveFile("/file", 1, 1)
	f.FillDepot(2, 0)
	f.SendHeartbeat(1)
	f.SendHeartbeat(2)
	f.changePolicy("/file", &pb.PolicyChange{Sites: []string{"site-02"}})
	d := newDispatcher(f.reconciler)
	result, err := d.queueWork(t.Context(), plan.ScopeUnsettled, func([]task, int64, bool) {})
	require.NoError(t, err)
	require.Positive(t, result.findings.Shortages[0].MissingBytes)
	d.publishResult(plan.ScopeUnsettled, result)

	for range 3 {
		f.reclaimSpace(d)
	}

	require.Equal(t, []string{"/first"}, f.ListTrash())
}

// ageDamage makes the reclaimer of d take the present damage as age old. It must precede the first scan of d.
func (f *fixture) ageDamage(d *dispatcher, age time.Duration) {
	current := d.newSnapshot(f.Catalog.GetView())
	defer current.Close()
	current.Space.ReadAt = time.Now().Add(-age)
	for scanned := range plan.ScopeCount {
		findings := reclaim.NewFindings(current)
		require.NoError(f.t, current.VisitExtents(scanned, func(extent *plan.Extent) error {
			findings.AddExtent(extent, current.Space.DecideWork(extent))
			return nil
		}))
		d.reclaimer.PublishFindings(scanned, findings)
	}
}
