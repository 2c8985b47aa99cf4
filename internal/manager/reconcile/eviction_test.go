package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// newEvictionFixture has one extent with k = 2 on five full depots.
func newEvictionFixture(t *testing.T) (*fixture, *dispatcher) {
	f := newSizedFixture(t, 5, audittest.ExtentLength)
	f.SaveFile("/file", 1, 1, 2)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 5})
	d := newDispatcher(f.reconciler)
	f.runRoundsUntilReplicaCount(d, 5)
	for number := range f.Depots {
		f.SendHeartbeat(number)
	}
	return f, d
}

// evictForRepair runs one pass of the reclaimer for a repair that needs an extent's space at each of sites,
// and one round of the dispatcher. It returns the depots that then have /file.
func (f *fixture) evictForRepair(d *dispatcher, sites ...exnode.Site) (depots []catalog.DepotNumber) {
	f.reclaimForRepair(d, len(sites), sites...)
	require.Positive(f.t, d.queue.countTasks())
	f.runRoundToCompletion(d)
	for _, replica := range f.ListExtents("/file")[0].Replicas {
		depots = append(depots, replica.Depot)
	}
	return depots
}

func TestOnePassEvictsAnExtentFromManySitesButNotBelowK(t *testing.T) {
	f, d := newEvictionFixture(t)
	require.ElementsMatch(t, []catalog.DepotNumber{4, 5}, f.evictForRepair(d, "site-01", "site-02", "site-03", "site-04"))
	f.requireGoodCopies("/file", 2)
}

func TestEvictionKeepsKReplicasBesidesThoseAtASilentSite(t *testing.T) {
	f, d := newEvictionFixture(t)
	f.Depots[1].Stop()
	f.silentSites = []exnode.Site{"site-01"}
	require.ElementsMatch(t, []catalog.DepotNumber{1, 4, 5}, f.evictForRepair(d, "site-02", "site-03", "site-04"))
	f.requireGoodCopies("/file", 2)
}

func TestEvictionWaitsIfAReplicaThatWouldStayIsCorrupt(t *testing.T) {
	f, d := newEvictionFixture(t)
	extent := f.ListExtents("/file")[0]
	f.Depots[1].Corrupt(extent.Replicas[0].Key.ReadKey())
	require.Len(t, f.evictForRepair(d, "site-03", "site-04", "site-05"), 5)
}

func TestCopyToASilentSiteDoesNotDelayOneToASiteThatGainsRoom(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 1, 1, 2, 3)
	release := f.FillDepot(5, 0)
	f.SendHeartbeat(5)
	f.StopDepot(1)
	f.silentSites = []exnode.Site{"site-04"}
	d := newDispatcher(f.reconciler)
	// No batch is started, so each stays in flight.
	planTargets := func() (sites []exnode.Site) {
		_, err := d.queueWork(t.Context(), plan.ScopeAffected, func(tasks []task, _ int64, _ bool) { d.queue.addTasks(tasks) })
		require.NoError(t, err)
		for _, batch := range d.planRound(f.Catalog.GetView()).copies {
			sites = append(sites, batch.target.Site)
		}
		return sites
	}
	require.Equal(t, []exnode.Site{"site-04"}, planTargets())
	require.Empty(t, planTargets())

	release()
	f.SendHeartbeat(5)

	require.Equal(t, []exnode.Site{"site-05"}, planTargets())
	require.Empty(t, planTargets())
}
