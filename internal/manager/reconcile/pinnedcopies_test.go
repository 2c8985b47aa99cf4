package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestCopiesAboveKGetAShareOfASiteWhoseUsersSlowThem(t *testing.T) {
	for _, test := range []struct {
		depotCount, transferCount, expectedCount int
		copyRate                                 float64
	}{{25, 0, 1, 1e6}, {25, 4, 1, 1e6}, {25, 5, 2, 1e6}, {25, 100, 7, 1e6}, {3, 100, 1, 1e6}, {25, 100, minBatchCount, 0}} {
		p := newPacer()
		p.update(time.Now(), 0, map[exnode.Site]int{"a": test.transferCount}, nil)
		inbound := &p.getLink("a").inbound
		inbound.recentCost, p.getLink("a").depotCount = test.copyRate, test.depotCount
		for p.hasSiteRoom("a", openingShare, urgency{priority: plan.PriorityPolicy}) {
			(&copyBatch{charges: map[*meter]float64{}}).chargeMeter(inbound, exnode.MaxExtentSize)
		}
		require.Equal(t, test.expectedCount, inbound.receivingCount, "%+v", test)
	}
}

func TestUsersDoNotShrinkTheWindowOfCopiesThatStayFast(t *testing.T) {
	const siteRate = 200e6
	p := newPacer()
	p.update(time.Now(), 0, map[exnode.Site]int{"a": 8}, nil)
	p.getLink("a").inbound = meter{recentCost: siteRate, limitingCost: siteRate, receivingCount: 3}
	require.True(t, p.hasSiteRoom("a", openingShare, urgency{priority: plan.PriorityPolicy}))
}

func TestRuleCausesNoUnpinnedCopyWhileAPinnedSiteWaits(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 1, 1, 2)
	d := newDispatcher(f.reconciler)
	fillWindow(d, f.Depots[3].Depot)
	sites := f.planRound(d).onlineSites
	current := newRound(d, d.newSnapshot(f.Catalog.GetView()), nil)
	defer current.snapshot.Close()
	current.onlineSites = sites
	stored := f.ListExtents("/file")[0]
	extent, err := current.snapshot.ReadExtent(catalog.ExtentID{Content: stored.Content})
	require.NoError(t, err)
	pins := []exnode.Site{f.Depots[2].Site, f.Depots[3].Site}
	extent.File.Policy = exnode.Policy{MinReplicas: 2, TargetReplicas: 4, PinnedSites: pins, RuleSites: pins, RuleReplicas: 2}
	current.addCopies(extent, plan.DecideWork(extent), false)
	require.Empty(t, current.copies)

	extent.File.Policy.RuleReplicas = 1 // a user has asked for the other
	current.addCopies(extent, plan.DecideWork(extent), false)
	require.Len(t, current.copies, 1)
}
