package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
)

func TestBacklogIsChargedToTheSitesThatCarryIt(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.FillDepot(5, 0)
	f.SendHeartbeat(5)
	f.StopDepot(1)

	backlog := f.planRound(newDispatcher(f.reconciler)).pacer.backlog

	require.Equal(t, reclaim.SiteBytes{"site-02": 2 * audittest.ExtentLength, "site-03": 2 * audittest.ExtentLength}, backlog.outbound)
	require.Equal(t, reclaim.SiteBytes{"site-04": 4 * audittest.ExtentLength}, backlog.inbound)
}

func TestBusySiteIsPacedByItsOwnBacklog(t *testing.T) {
	const backlogBytes = 1e9
	p, now := newPacer(), time.Now()
	p.update(now, backlogBytes, map[exnode.Site]int{"source": 1, "target": 1, "idle-1": 0, "idle-2": 0}, nil)
	p.backlog = siteBacklog{inbound: reclaim.SiteBytes{"target": backlogBytes}, outbound: reclaim.SiteBytes{"source": backlogBytes}}

	work := urgency{priority: 2, deadline: now.Add(100 * time.Second)}
	p.chargeRates([]exnode.Replica{{Depot: exnode.Depot{Site: "source"}}}, "target", 1<<20, work)

	require.InDelta(t, backlogBytes/100, float64(p.getLink("source").outboundBucket.Limit()), 1)
	require.InDelta(t, backlogBytes/100, float64(p.getLink("target").inboundBucket.Limit()), 1)
}

func TestCopiesWaitWhileTooManyAwaitTheirCommit(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)
	unlisted, release := fillWindow(d, f.Depots[4].Depot)
	release()
	unlisted.items = make([]copyItem, maxUnlistedCopies)
	unlisted.isConfirmed.Store(true)
	require.Empty(t, f.planRound(d).copies)

	d.batches = nil

	require.Len(t, f.planRound(d).copies, 1)
}

func TestLostReplicaIsDelistedOnlyOnceRepairsHaveEnded(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)
	f.runRoundToCompletion(d)
	d.backlogBytes.Store(1)
	d.repairedAt.Store(time.Now().Add(time.Hour).UnixNano())
	require.Empty(t, f.planRound(d).removals)

	d.backlogBytes.Store(0)

	require.Len(t, f.planRound(d).removals, 1)
}

func TestSurveyCountsAnExtentOnSeveralLostDepotsOnceAndKeepsTheWorstFiles(t *testing.T) {
	f := newFixture(t, 3)
	for index := range 9 {
		f.SaveFile(fmt.Sprint("/", index), 1+index, catalog.DepotNumber(1+index%2), 3)
	}
	f.SaveFile("/both", 20, 1, 2, 3)
	f.StopDepot(1)
	f.StopDepot(2)

	survey, err := plan.SurveyDamage(t.Context(), f.Catalog.GetView(), f.Resolver, plan.SurveyLimits{MaxExtents: 65, MaxFiles: 2})

	require.NoError(t, err)
	require.False(t, survey.IsPartial)
	require.Equal(t, []int64{65, 10}, []int64{survey.UnderReplicatedExtents, survey.FileCount})
	require.Len(t, survey.Ranking, 2)
	require.Equal(t, []int64{20, 9}, []int64{survey.Ranking[0].UnderReplicatedExtents, survey.Ranking[1].UnderReplicatedExtents})
}
