package reclaim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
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
