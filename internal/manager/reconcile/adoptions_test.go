package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// holdFixture has a held catalog, and one extent at k = 3 whose last reachable replica is on depot 1. Depots 4 and 5 are empty.
type holdFixture struct {
	*fixture
	dispatcher *dispatcher
	adoptions  *AdoptionTable
	extentIDs  []catalog.ExtentID
}

func newHoldFixture(t *testing.T) *holdFixture {
	f := &holdFixture{fixture: newFixture(t, 5), adoptions: &AdoptionTable{}}
	f.SetRepairWindow(time.Hour)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.Catalog.StartEpoch()
	f.StopDepot(2)
	f.StopDepot(3)
	f.reconciler.config.Adoptions = f.adoptions
	f.dispatcher, f.extentIDs = newDispatcher(f.reconciler), []catalog.ExtentID{f.ListExtents("/file")[0].ExtentID}
	return f
}

// listRepairTargets runs several rounds, and returns the depots that have received a replica.
func (f *holdFixture) listRepairTargets() (depots []catalog.DepotNumber) {
	for range 3 {
		f.runRoundToCompletion(f.dispatcher)
	}
	for _, replica := range f.ListExtents("/file")[0].Replicas {
		if replica.Depot > 3 {
			depots = append(depots, replica.Depot)
		}
	}
	return depots
}

func (f *holdFixture) recordSurvey(extentsOnDepot4, extentsOnDepot5 []catalog.ExtentID) {
	f.adoptions.RecordSurvey(time.Now(), map[catalog.DepotNumber][]catalog.ExtentID{1: nil, 4: extentsOnDepot4, 5: extentsOnDepot5})
}

func TestRepairInTheHoldCopiesOnlyWhatNoDepotAdopts(t *testing.T) {
	f := newHoldFixture(t)
	require.Empty(t, f.listRepairTargets(), "no depot has been surveyed")
	require.True(t, f.adoptions.IsSurveyDue())

	f.recordSurvey(f.extentIDs, nil)
	require.False(t, f.adoptions.IsSurveyDue())
	require.Equal(t, []catalog.DepotNumber{5}, f.listRepairTargets())
}

func TestRepairReplacesAFailedAdoption(t *testing.T) {
	f := newHoldFixture(t)
	f.recordSurvey(f.extentIDs, f.extentIDs)
	f.adoptions.RecordBatch(5, f.extentIDs, f.Catalog.GetView().Revision()+1000, true)
	require.Empty(t, f.listRepairTargets(), "the view precedes the result of the batch")

	f.adoptions.RecordBatch(4, f.extentIDs, f.Catalog.GetView().Revision(), false)
	require.Equal(t, []catalog.DepotNumber{4}, f.listRepairTargets())
}

func TestRepairDoesNotWaitAfterAFailedSurvey(t *testing.T) {
	f := newHoldFixture(t)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.RecordSurvey(time.Now(), nil)
	require.False(t, f.adoptions.IsSurveyDue())
	require.NotEmpty(t, f.listRepairTargets())
}

func TestRepairWaitsForASurveyOnlyUntilItsTimeout(t *testing.T) {
	f := newHoldFixture(t)
	require.Empty(t, f.listRepairTargets())
	for depot, since := range f.adoptions.awaitedSince {
		f.adoptions.awaitedSince[depot] = since.Add(-time.Hour / surveyTimeoutDivisor)
	}
	require.NotEmpty(t, f.listRepairTargets())
}

func TestRepairWaitsForAStalledAdoptionOnlyUntilItsTimeout(t *testing.T) {
	f := newHoldFixture(t)
	f.recordSurvey(f.extentIDs, f.extentIDs)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.progressTimes[4] = time.Now().Add(-time.Hour / adoptionTimeoutDivisor)
	require.Equal(t, []catalog.DepotNumber{4}, f.listRepairTargets())
}

func TestRepairWaitsForAProgressingAdoptionOnlyHalfTheWindow(t *testing.T) {
	f := newHoldFixture(t)
	f.recordSurvey(f.extentIDs, f.extentIDs)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.firstAwaitedAt = time.Now().Add(-time.Hour / totalTimeoutDivisor)
	require.NotEmpty(t, f.listRepairTargets())
}

func TestWaitForAdoptionIncludesTheOutageBeforeALeadership(t *testing.T) {
	f := newHoldFixture(t)
	f.recordSurvey(f.extentIDs, f.extentIDs)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.firstAwaitedAt = time.Now().Add(time.Hour)
	extent := &plan.Extent{Resolved: []exnode.Replica{{Depot: f.Depots[1].Depot}, {Depot: f.Depots[3].Depot}, {Depot: f.Depots[2].Depot}}}

	require.Equal(t, f.Resolver.Directory.Get(f.Depots[2].ID).OfflineSince, f.adoptions.findWaitStart(extent, f.Resolver.Directory))
}

// sendEpochHeartbeat applies change to a heartbeat of a depot that has heard of the catalog's epoch.
func (f *holdFixture) sendEpochHeartbeat(number catalog.DepotNumber, change func(*pb.HeartbeatRequest)) {
	f.EditHeartbeat = func(_ catalog.DepotNumber, request *pb.HeartbeatRequest) {
		request.Epoch, request.UsedBytes = 1, 0
		change(request)
	}
	f.SendHeartbeat(number)
}

func (f *holdFixture) setSourceEpochAge(age time.Duration) {
	f.sendEpochHeartbeat(1, func(request *pb.HeartbeatRequest) { request.EpochAgeNanos = int64(age) })
}

func TestWaitForAdoptionOutlastsARestartOfTheLeader(t *testing.T) {
	f := newHoldFixture(t)
	f.recordSurvey(f.extentIDs, f.extentIDs)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.firstAwaitedAt = time.Now().Add(-time.Hour / totalTimeoutDivisor)
	f.setSourceEpochAge(time.Hour / totalTimeoutDivisor)

	f.adoptions.Reset()
	f.recordSurvey(f.extentIDs, f.extentIDs)

	require.NotEmpty(t, f.listRepairTargets())
}

func TestWaitForAdoptionStartsWhenALateSourceArrives(t *testing.T) {
	f := newHoldFixture(t)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.firstAwaitedAt = time.Now().Add(-time.Hour)
	f.setSourceEpochAge(time.Second)
	f.recordSurvey(f.extentIDs, f.extentIDs)

	require.Empty(t, f.listRepairTargets())
}

func TestWaitForAdoptionIgnoresTheAgeOfAnotherEpoch(t *testing.T) {
	f := newHoldFixture(t)
	f.Catalog.StartEpoch()
	f.setSourceEpochAge(time.Hour)
	f.recordSurvey(f.extentIDs, f.extentIDs)

	require.Empty(t, f.listRepairTargets())
}

// newOverdueFixture has waited for adoptions from depots 4 and 5 for the whole repair window.
func newOverdueFixture(t *testing.T, nearlyFullDepots ...catalog.DepotNumber) *holdFixture {
	f := newHoldFixture(t)
	f.recordSurvey(f.extentIDs, f.extentIDs)
	require.Empty(t, f.listRepairTargets())
	f.adoptions.firstAwaitedAt = time.Now().Add(-time.Hour)
	for _, number := range nearlyFullDepots {
		f.sendEpochHeartbeat(number, func(request *pb.HeartbeatRequest) {
			request.UsedBytes, request.FreeBytes = request.GetCapacityBytes()*9/10, request.GetCapacityBytes()/10
		})
	}
	return f
}

func TestOverdueRepairLeavesNearlyFullDepotsToAdoption(t *testing.T) {
	f := newOverdueFixture(t, 4, 5)
	require.Empty(t, f.listRepairTargets())

	f.adoptions.RecordBatch(4, f.extentIDs, f.Catalog.GetView().Revision(), false)
	require.Equal(t, []catalog.DepotNumber{4}, f.listRepairTargets(), "the adoption has failed")
}

func TestOverdueRepairBypassesTheAdoptionOfANearlyFullDepot(t *testing.T) {
	require.Equal(t, []catalog.DepotNumber{5}, newOverdueFixture(t, 4).listRepairTargets())
}

func TestRepairWaitsForANewSurveyOfARestartedDepot(t *testing.T) {
	f := newHoldFixture(t)
	require.Empty(t, f.listRepairTargets())
	f.recordSurvey(f.extentIDs, f.extentIDs)
	f.adoptions.RecordBatch(4, f.extentIDs, f.Catalog.GetView().Revision(), false)
	f.sendEpochHeartbeat(4, func(request *pb.HeartbeatRequest) { request.Incarnation = 2 })
	require.Empty(t, f.listRepairTargets())
	require.True(t, f.adoptions.IsSurveyDue())

	f.recordSurvey(nil, f.extentIDs)
	require.Equal(t, []catalog.DepotNumber{4}, f.listRepairTargets())
	require.False(t, f.adoptions.IsSurveyDue())
}
