package reconcile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/testutil/simnet"
)

func TestTwoSlowDepotsLeaveTheSiteWindowToAThird(t *testing.T) {
	runShapedCluster(t, time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(8, 16<<20)
		c.addDepots("target", 2, 4e5)
		c.addDepots("target", 1, 6e6)

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
	})
}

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

func TestRepairFindsTheFastHostsAmongManySlowOnes(t *testing.T) {
	runShapedCluster(t, 2*time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(24, 4<<20)
		c.getSite("target").Inbound = simnet.NewLink(10e6)
		for index, target := range c.addDepots("target", 16, 0) {
			target.host.Inbound = simnet.NewLink([]float64{3e6, 5e4, 5e4, 2e5}[index%4])
		}

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
	})
}

func TestRepairUsesManyHostsThatAreEachSlow(t *testing.T) {
	runShapedCluster(t, 2*time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(10, 12<<20)
		for _, target := range c.addDepots("target", 15, 0) {
			target.host.Inbound = simnet.NewLink(3e5) // one extent in W/3
		}

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
	})
}

func TestManyDepotsBehindOneLinkGetEachExtentOnce(t *testing.T) {
	const byteCount = 92 << 20 // the link needs 56 s of W
	for _, extentLength := range []int64{1 << 20, byteCount / 8} {
		t.Run(fmt.Sprint(extentLength), func(t *testing.T) {
			runShapedCluster(t, time.Minute, func(c *shapedCluster) {
				lost, targets := c.saveAtThreeSites(int(byteCount/extentLength), extentLength), c.addDepots("target", 20, 0)
				c.getSite("target").Inbound = simnet.NewLink(2e6)

				require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
				require.EqualValues(t, byteCount, sumReceivedBytes(targets))
			})
		})
	}
}

func TestRepairAtASlowSiteIsRepeatedAtAnother(t *testing.T) {
	runShapedCluster(t, time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(2, 16<<20)
		for index := range 3 {
			c.addDepots(exnode.Site(fmt.Sprint("slow-", index)), 1, 1e5)
		}
		c.addDepots("fast", 1, 0)

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
	})
}

func TestHedgesAddLittleLoadToSourcesThatAreTooSlow(t *testing.T) {
	const extentCount, extentLength = 12, 4 << 20
	runShapedCluster(t, time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(extentCount, extentLength)
		c.getSite("source-1").Outbound, c.getSite("source-2").Outbound = simnet.NewLink(3e5), simnet.NewLink(3e5)
		var targets []*shapedDepot
		for index := range 12 {
			targets = append(targets, c.addDepots(exnode.Site(fmt.Sprint("target-", index)), 1, 0)...)
		}

		c.repairLoss(lost, nil)

		require.Less(t, float64(sumReceivedBytes(targets)), 1.3*extentCount*extentLength)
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
