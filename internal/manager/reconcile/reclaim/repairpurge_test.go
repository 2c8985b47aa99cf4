package reclaim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestPauseAfterFutilePurgesDelaysARepairForAPartOfTheRepairWindow(t *testing.T) {
	const window = 4 * time.Hour
	f := newFixture(t, 1)
	f.SetRepairWindow(window)
	f.AddTrash("/removed", 1)
	purger := f.newReclaimer()
	countItemsAfterPass := func(elapsed time.Duration, isBelowK bool) int {
		futileAt := time.Now().Add(-elapsed)
		purger.nextSearchAt = time.Time{}
		purger.yields = map[exnode.Site]*purgeYield{"site-01": {futileCount: 10, futileAt: futileAt, retryAt: futileAt.Add(maxPurgeDelayFactor * window)}}
		result := f.newFindings(Shortage{Sites: []exnode.Site{"site-01"}, IsEssential: true, MissingBytes: 1})
		result.hasSavedExtentBelowK = isBelowK
		return len(f.runPurger(purger, result))
	}

	require.Equal(t, 1, countItemsAfterPass(window, false))
	require.Equal(t, 1, countItemsAfterPass(window/16, true))
	require.Zero(t, countItemsAfterPass(window/4, true))
}

func TestPenaltyOfTheSitesWithSpacePurgesNothingUntilItHasLasted(t *testing.T) {
	const window = 4 * time.Hour
	f := newFixture(t, 2)
	f.SetRepairWindow(window)
	f.AddTrash("/removed", 1)
	scanWithPenalty := func(lastingSites ...exnode.Site) *Findings {
		current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
		defer current.Close()
		current.Space.PenalizedSites, current.Space.Depots["site-01"][0].FreeBytes = []exnode.Site{"site-02"}, 0
		current.UnansweredSites = current.Space.PenalizedSites
		findings := NewFindings(current)
		extent := &plan.Extent{}
		extent.Length, extent.File.Policy.MinReplicas = 1, 3
		findings.AddExtent(extent, plan.Work{IsEssential: true, TargetSites: []exnode.Site{"site-01", "site-02"}, LastingSites: lastingSites})
		findings.ComputeShortages()
		return findings
	}
	purger, findings := f.newReclaimer(), scanWithPenalty("site-03", "site-04")

	require.Len(t, f.runPurger(purger, findings), 1)
	purger.penalizedSince = time.Now().Add(-window / 16)
	f.runPurger(purger, f.newFindings())
	require.Len(t, f.runPurger(purger, findings), 1, "the period begins again after a pass without the shortage")
	purger.penalizedSince = time.Now().Add(-window / 16)
	require.Empty(t, f.runPurger(purger, findings))

	f.AddTrash("/later", 1)
	require.Empty(t, f.runPurger(f.newReclaimer(), scanWithPenalty("site-03")), "an extent on its last replica does not wait")
}
