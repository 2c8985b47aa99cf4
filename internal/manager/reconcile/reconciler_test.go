package reconcile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRepairCopiesExactlyTheLostBytes(t *testing.T) {
	f := newFixture(t, 6)
	f.SaveFile("/file", 20, 1, 2, 3)
	f.StopDepot(1)
	f.StopDepot(2)
	damage := plan.Damage{UnderReplicatedExtents: 20, BacklogBytes: 40 * audittest.ExtentLength}
	ranking := []plan.DamagedContent{{Content: f.ListExtents("/file")[0].Content, Damage: damage}}
	require.Equal(t, plan.Survey{Damage: damage, FileCount: 1, MissingBytes: damage.BacklogBytes, Ranking: ranking}, f.surveyDamage())

	f.startReconciler()

	f.waitForReplicas("/file", 3, 1, 2)
	f.requireGoodCopies("/file", 3)
	require.EqualValues(t, damage.BacklogBytes, f.readMetric("copied_bytes_total"))
	require.Zero(t, f.surveyDamage().Damage)
}

func TestSurveyNamesTheWorstFiles(t *testing.T) {
	f := newFixture(t, 2)
	for index := range 60 {
		f.SaveFile(fmt.Sprintf("/%d", index), 1, 1, 2)
	}
	f.SaveFile("/large", 3, 1, 2)
	f.SaveFile("/lost", 1, 1)
	f.StopDepot(1)

	survey := f.surveyDamage()

	require.Len(t, survey.Ranking, 62)
	require.Equal(t, f.ListExtents("/lost")[0].Content, survey.Ranking[0].Content)
	require.Equal(t, f.ListExtents("/large")[0].Content, survey.Ranking[1].Content)
}

func TestLastReplicasGetTheScarceSpace(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/two-left", 4, 1, 3, 4)
	f.SaveFile("/one-left", 4, 1, 2, 3)
	f.FillDepot(4, 0)
	f.FillDepot(5, 4*audittest.ExtentLength)
	f.SendHeartbeat(4)
	f.SendHeartbeat(5)
	f.StopDepot(1)
	f.StopDepot(2)

	f.startReconciler()

	f.waitForReplicas("/one-left", 4)
	f.requireGoodCopies("/one-left", 2)
}

// SeaweedFS issue 2585 and Ozone pull request 1700: late deletes and a second leader erased every copy.
func TestRacingLeadersAndPolicyChangesKeepKCopies(t *testing.T) {
	f := newFixture(t, 6)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.startReconciler()
	f.startReconciler()
	for round := range 6 {
		site := string(f.Depots[catalog.DepotNumber(round+1)].Site)
		for _, change := range []*pb.PolicyChange{{Trim: true, Replicas: 3, Sites: []string{site}}, {Replicas: 6, Sites: []string{site}}} {
			before := f.ListExtents("/file")[0].Replicas
			f.changePolicy("/file", change)
			f.WaitUntil("the change has an effect", func() bool {
				f.deliverFrees()
				f.requireGoodCopies("/file", 3)
				replicas := f.ListExtents("/file")[0].Replicas
				return !slices.Equal(before, replicas) || len(replicas) == int(change.Replicas)
			})
		}
	}
	f.changePolicy("/file", &pb.PolicyChange{Trim: true})
	f.waitForReplicas("/file", 3)
	f.deliverFrees()
	f.requireGoodCopies("/file", 3)
}

// Gfarm issue 88: a late delete removed the new copy on the same node.
func TestDelayedFreeSparesANewCopyOnTheSameDepot(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.startReconciler()
	sites := []string{"site-04"} // otherwise the trim prefers a depot whose re-read has stalled
	for _, change := range []*pb.PolicyChange{{Replicas: 4}, {Trim: true, Replicas: 3, Sites: sites}, {Replicas: 4, Sites: sites}} {
		f.changePolicy("/file", change)
		f.waitForReplicas("/file", int(change.Replicas))
	}
	require.EqualValues(t, 8, f.Depots[4].GetStatus().AllocationCount)

	f.deliverFrees()

	require.EqualValues(t, 4, f.Depots[4].GetStatus().AllocationCount)
	f.requireGoodCopies("/file", 4)
}

// Rucio issue 4170: a destination's errors were charged to the sources.
func TestFailingTargetsCostNoSource(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	before := f.ListExtents("/file")
	f.StopDepot(1)
	releaseSpace := f.FillDepot(4, 0)
	f.Depots[5].Stop() // the directory still lists both targets as usable
	f.startReconciler()

	f.WaitUntil("each copy has failed several times", func() bool { return f.readMetric("failed_copies_total") >= 16 })
	require.Equal(t, before, f.ListExtents("/file"))

	releaseSpace()
	f.waitForReplicas("/file", 3, 1)
	f.requireGoodCopies("/file", 3)
}

// SeaweedFS issues 2416 and 6042: two copies at one site passed as healthy, and one was deleted before it was replaced.
func TestTwoReplicasAtOneSiteAreCopiedBeforeTheyAreTrimmed(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.SaveFile("/unaffected", 1, 2, 3, 4)
	f.Depots[2].Site = f.Depots[1].Site
	f.Catalog.RegisterDepots(f.Depots[2].Depot)
	require.EqualValues(t, 4, f.surveyDamage().UnderReplicatedExtents)
	before, releaseSpace := f.ListExtents("/file"), f.FillDepot(4, 0)
	f.startReconciler()
	f.WaitUntil("a copy has failed", func() bool { return f.readMetric("failed_copies_total") > 0 })
	require.Equal(t, before, f.ListExtents("/file"))

	releaseSpace()

	f.waitForReplicas("/file", 3, 2)
	f.deliverFrees()
	f.requireGoodCopies("/file", 3)
	f.WaitUntil("no extent is unsettled", func() bool {
		_, found, err := catalog.Collect(f.Catalog.GetView().ScanUnsettled(catalog.ExtentID{}), 0)
		return err == nil && !found
	})
}

// The 2011 EBS outage and HADOOP-641: repair exhausted a nearly full pool, and went on after the nodes returned.
func TestRepairInAFullPoolIsBoundedAndEndsWhenTheSiteReturns(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 20, 1, 2, 3)
	releaseSpace := f.FillDepot(4, 5*audittest.ExtentLength)
	f.SendHeartbeat(4)
	f.StopDepot(1)
	f.startReconciler()
	f.WaitUntil("the space is used", func() bool { return f.surveyDamage().UnderReplicatedExtents == 15 })
	f.SendHeartbeat(4)
	f.requireGoodCopies("/file", 2)

	f.Depots[1].Restart()
	f.SendHeartbeat(1)
	require.Zero(t, f.surveyDamage().Damage)
	f.waitForReplicas("/file", 3)
	releaseSpace()
	f.SendHeartbeat(4)

	// Repair outranks an augment, so any that was still queued would precede this one.
	f.SaveFile("/marker", 1, 1, 2, 3)
	f.changePolicy("/marker", &pb.PolicyChange{Replicas: 4})
	f.waitForReplicas("/marker", 4)
	require.Equal(t, 6*audittest.ExtentLength, f.readMetric("copied_bytes_total"))
}

func TestShortOutageCausesNoCopy(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(4 * time.Hour)
	f.SaveFile("/two-left", 4, 1, 3, 4)
	f.SaveFile("/one-left", 1, 1, 2)
	before := f.ListExtents("/two-left")
	f.StopDepot(1)

	f.startReconciler()

	f.waitForReplicas("/one-left", 2, 1)
	require.Equal(t, before, f.ListExtents("/two-left"))
}

// Longhorn issue 7425: a broken replica was kept as the source while good ones were discarded.
func TestCorruptReplicaIsNeverCopied(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 8, 1, 2, 3)
	for _, extent := range f.ListExtents("/file") {
		f.Depots[2].Corrupt(extent.Replicas[1].Key.ReadKey())
	}
	f.StopDepot(1)

	f.startReconciler()

	f.waitForReplicas("/file", 3, 1)
	f.requireGoodCopies("/file", 3)
}

func TestTrimRereadsTheSurvivors(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.startReconciler()
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 5})
	f.waitForReplicas("/file", 5)
	for _, extent := range f.ListExtents("/file") {
		f.Depots[1].Corrupt(extent.Replicas[0].Key.ReadKey())
		f.Depots[2].Corrupt(extent.Replicas[1].Key.ReadKey())
	}

	f.changePolicy("/file", &pb.PolicyChange{Trim: true})

	f.waitForReplicas("/file", 3, 1, 2)
	f.deliverFrees()
	f.requireGoodCopies("/file", 3)
}

func TestTrimKeepsAnotherReplicaThanOneWhoseRereadStalls(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.startReconciler()
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 4})
	f.waitForReplicas("/file", 4)
	f.Depots[1].Pause() // the directory still lists it as online

	f.changePolicy("/file", &pb.PolicyChange{Trim: true})

	f.waitForReplicas("/file", 3, 1)
	f.requireGoodCopies("/file", 3)
}

func TestTrimDoesNotWaitForARunningCopy(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	d := newDispatcher(f.reconciler)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 4})
	f.runRoundsUntilReplicaCount(d, 4)
	d.batchesByExtent[f.ListExtents("/file")[0].ExtentID] = []*copyBatch{{}}

	f.changePolicy("/file", &pb.PolicyChange{Trim: true})

	f.runRoundsUntilReplicaCount(d, 3)
}

func TestInterruptedCopyIsNotListed(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	before := f.ListExtents("/file")
	f.Depots[4].Pause()
	f.StopDepot(1)
	f.startReconciler()
	f.WaitUntil("the copy has stalled", func() bool { return f.readMetric("failed_copies_total") > 0 })
	require.Equal(t, before, f.ListExtents("/file"))

	f.Depots[4].Resume()

	f.waitForReplicas("/file", 3, 1)
	f.requireGoodCopies("/file", 3)
}
