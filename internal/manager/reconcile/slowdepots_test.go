//go:build !race

// These simulations move hundreds of megabytes, which takes the race detector a minute for each.

package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestTwoSlowDepotsLeaveTheSiteWindowToAThird(t *testing.T) {
	runShapedCluster(t, time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(8, 16<<20)
		c.addDepots("target", 2, 4e5)
		c.addDepots("target", 1, 6e6)

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
	})
}

func TestRepairFindsTheFastHostsAmongManySlowOnes(t *testing.T) {
	runShapedCluster(t, 2*time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(24, 4<<20)
		c.getSite("target").Inbound.SetRate(10e6)
		for index, target := range c.addDepots("target", 16, 0) {
			target.host.Inbound.SetRate([]float64{3e6, 5e4, 5e4, 2e5}[index%4])
		}

		require.Less(t, c.repairLoss(lost, nil), c.repairWindow)
	})
}

func TestRepairUsesManyHostsThatAreEachSlow(t *testing.T) {
	runShapedCluster(t, 2*time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(10, 12<<20)
		for _, target := range c.addDepots("target", 15, 0) {
			target.host.Inbound.SetRate(3e5) // one extent in W/3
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
				c.getSite("target").Inbound.SetRate(2e6)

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
		c.getSite("source-1").Outbound.SetRate(3e5)
		c.getSite("source-2").Outbound.SetRate(3e5)
		var targets []*shapedDepot
		for index := range 12 {
			targets = append(targets, c.addDepots(exnode.Site(fmt.Sprint("target-", index)), 1, 0)...)
		}

		c.repairLoss(lost, nil)

		require.Less(t, float64(sumReceivedBytes(targets)), 1.3*extentCount*extentLength)
	})
}
