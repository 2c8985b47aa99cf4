package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

func TestQueuesOfASlowWriterDoNotFailAnotherUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(6, 1)
		for _, meter := range depots.meters { // the fills wait for their writer, and the links are idle
			meter.RecordFill(time.Now(), placement.Fill{Size: 1 << 30}, 1<<30, 0, 1)
		}
		require.Less(t, depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(1, 3<<20)), 10*time.Second)
	})
}

func TestExcludedSitesAreUsedOnlyToReachK(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(6, 1)
		scheduler := depots.startScheduler(t)
		scheduler.update(func() { scheduler.config.Policy.ExcludedSites = []exnode.Site{"site-0", "site-1", "site-2", "site-3"} })
		depots.mustRunJob(t, scheduler, newRandomJob(1, 1000))
		var usedDepots []exnode.DepotID
		depots.mutex.Lock()
		defer depots.mutex.Unlock()
		for _, allocation := range depots.allocations {
			usedDepots = append(usedDepots, allocation.depot)
		}
		require.Len(t, usedDepots, 3)
		require.Subset(t, usedDepots, []exnode.DepotID{depots.candidates[4].ID, depots.candidates[5].ID})
	})
}
