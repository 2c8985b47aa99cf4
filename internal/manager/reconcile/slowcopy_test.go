package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestRepairAtASlowDepotIsRepeatedAtItsSite(t *testing.T) {
	runShapedCluster(t, time.Minute, func(c *shapedCluster) {
		lost, slow := c.saveAtThreeSites(1, 16<<20), c.addDepots("target", 1, 1e5)
		var fast []*shapedDepot

		duration := c.repairLoss(lost, func() {
			if fast == nil && sumReceivedBytes(slow) > 0 {
				fast = c.addDepots("target", 1, 0)
			}
		})

		require.Less(t, duration, c.repairWindow/2)
		time.Sleep(5 * time.Second)
		require.Zero(t, slow[0].server.GetStatus().UsedBytes, "the slow copy is cancelled")
	})
}

func TestCopyOutlastsASyncThatEndsWithinTheRepairWindow(t *testing.T) {
	runShapedCluster(t, 10*time.Minute, func(c *shapedCluster) {
		lost, targets := c.saveAtThreeSites(4, 1<<20), c.addDepots("target", 1, 0)
		c.slowDownSyncs(targets[0], 80*time.Second)

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
		require.EqualValues(t, 4<<20, sumReceivedBytes(targets))
	})
}

func TestRepairThatWaitsForAHungDiskIsRepeatedElsewhere(t *testing.T) {
	for _, site := range []exnode.Site{"target", "other"} {
		t.Run(string(site), func(t *testing.T) {
			runShapedCluster(t, time.Minute, func(c *shapedCluster) {
				lost, hung := c.saveAtThreeSites(4, 1<<20), c.addDepots("target", 1, 0)
				c.slowDownSyncs(hung[0], time.Hour)

				duration := c.repairLoss(lost, func() {
					if slices.Index(c.depots, hung[0]) == len(c.depots)-1 && sumReceivedBytes(hung) > 0 {
						c.addDepots(site, 1, 0)
					}
				})

				require.Less(t, duration, c.repairWindow/2)
			})
		})
	}
}
