package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestFewUserTransfersDoNotShrinkTheWindowOfASiteOfManyDepots(t *testing.T) {
	const siteRate = 200e6
	for _, test := range []struct {
		depotCount, transferCount int
		isLimited                 bool
	}{{1, 0, false}, {1, 1, true}, {3, 1, true}, {25, 1, false}, {25, 6, false}, {25, 7, true}} {
		p := newPacer()
		link := p.getLink("a")
		link.onlineDepotCount = test.depotCount
		p.update(time.Now(), 0, map[exnode.Site]int{"a": test.transferCount}, nil)
		window := p.computeWindow(&meter{recentCost: siteRate}, initialWindowCost, "a", urgency{priority: plan.PriorityPolicy})
		require.Equal(t, test.isLimited, window < siteRate, "%+v", test)
	}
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
