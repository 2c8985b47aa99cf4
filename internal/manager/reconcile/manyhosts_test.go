//go:build !race

// These simulations move hundreds of megabytes, which takes the race detector a minute for each.

package reconcile

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

var drawnExtentCount = flag.Int("drawn-extents", 256, "extents of 1 MiB that a drawn pool loses")

const drawnSiteCount, drawnExtentLength = 6, 1 << 20

type drawnSite struct {
	depots             []*shapedDepot
	linkRate, diskRate float64 // diskRate is the sum over depots
}

// drawnPool has sites of 4 to 12 hosts. Their links differ tenfold, their disks twofold, and either may be a site's limit.
type drawnPool struct {
	sites []drawnSite
	lost  *shapedDepot
	// bytesBySources is keyed by the bit set of the sites that hold an extent.
	bytesBySources map[uint]float64
}

// drawPool saves a run whose consecutive extents share depots, and then limits the links and disks.
func (c *shapedCluster) drawPool(seed uint64) *drawnPool {
	random := rand.New(rand.NewPCG(seed, *targetSeed))
	pool := &drawnPool{lost: c.addDepots("lost", 1, 0)[0], bytesBySources: map[uint]float64{}}
	for index := range drawnSiteCount {
		depots := c.addDepots(exnode.Site(fmt.Sprint("site-", index)), 4+random.IntN(9), 0)
		pool.sites = append(pool.sites, drawnSite{depots: depots, linkRate: []float64{4e5, 2e6, 2e6, 4e6}[random.IntN(4)]})
	}
	var sources []*shapedDepot
	var sourceSet uint
	c.saveExtents(*drawnExtentCount, drawnExtentLength, pool.lost, func(index int) []*shapedDepot {
		if index%4 == 0 {
			sources, sourceSet = nil, 0
		}
		for len(sources) < 2 { // faster sites got more of the run
			if next := random.IntN(drawnSiteCount); sourceSet&(1<<next) == 0 && 4e6*random.Float64() < pool.sites[next].linkRate {
				depots := pool.sites[next].depots
				sources, sourceSet = append(sources, depots[random.IntN(len(depots))]), sourceSet|1<<next
			}
		}
		pool.bytesBySources[sourceSet] += drawnExtentLength
		return sources
	})
	for index, site := range pool.sites {
		c.getSite(site.depots[0].Site).Inbound.SetRate(site.linkRate)
		c.getSite(site.depots[0].Site).Outbound.SetRate(site.linkRate)
		for _, next := range site.depots {
			diskRate := 6e5 * (1 + random.Float64())
			next.host.Disk.SetRate(diskRate)
			pool.sites[index].diskRate += diskRate
		}
	}
	return pool
}

// computeLeastSeconds returns the bound of the maximum flow. It tries each cut: a set of sending sites and one of receiving sites.
func (p *drawnPool) computeLeastSeconds() (seconds float64) {
	for senders := range uint(1 << drawnSiteCount) {
		for receivers := range uint(1 << drawnSiteCount) {
			byteCount, rate := 0.0, 1.0
			for sourceSet, setBytes := range p.bytesBySources {
				if sourceSet|senders == senders {
					byteCount += setBytes
				}
				if sourceSet|receivers == 1<<drawnSiteCount-1 {
					byteCount += setBytes
				}
			}
			for index, site := range p.sites {
				rate += min(site.diskRate, site.linkRate*float64(senders>>index&1+receivers>>index&1))
			}
			seconds = max(seconds, byteCount/rate)
		}
	}
	return seconds
}

// repairDrawnPool returns the rate from the first received block on, as a part of the bound.
func (c *shapedCluster) repairDrawnPool(pool *drawnPool) float64 {
	var startedAt time.Time
	savedBytes := sumReceivedBytes(c.depots)
	c.repairLoss(pool.lost, func() {
		if sumReceivedBytes(c.depots) == savedBytes {
			startedAt = time.Now()
		}
	})
	share := pool.computeLeastSeconds() / time.Since(startedAt).Seconds()
	receivedShare := float64(sumReceivedBytes(c.depots)-savedBytes) / float64(*drawnExtentCount*drawnExtentLength)
	c.t.Logf("%.0f%% of the bound of %.0f s, with %.2f times the bytes", 100*share, pool.computeLeastSeconds(), receivedShare)
	return share
}

// The start and the tail take a fifth to a half of runs as short as these, and vary. -drawn-extents makes them longer.
func TestRepairFillsTheLinksAndDisksOfSitesOfManyHosts(t *testing.T) {
	runShapedCluster(t, 10*time.Minute, func(c *shapedCluster) {
		require.Greater(t, c.repairDrawnPool(c.drawPool(1)), 0.6)
	})
}

func TestSiteAndDepotsThatAreMostlyPausedDoNotSetThePaceOfRepair(t *testing.T) {
	const period, runningShare = 20 * time.Second, 0.1
	runShapedCluster(t, 10*time.Minute, func(c *shapedCluster) {
		pool := c.drawPool(3)
		paused := slices.Clone(pool.sites[0].depots)
		pool.sites[0].linkRate *= runningShare
		for _, site := range pool.sites[1:3] {
			added := c.addDepots(site.depots[0].Site, 1, 0)[0]
			added.host.Disk.SetRate(1e6)
			paused = append(paused, added)
		}
		c.workers.Go(func() {
			for wait.Sleep(c.ctx, period) == nil {
				for _, next := range paused {
					next.host.Disk.Pause(scaleDuration(period, 1-runningShare))
				}
			}
		})

		require.Greater(t, c.repairDrawnPool(pool), 0.4)
	})
}

func TestSiteAndDepotsAtAFiftiethOfTheirRateDoNotSetThePaceOfRepair(t *testing.T) {
	runShapedCluster(t, 10*time.Minute, func(c *shapedCluster) {
		pool := c.drawPool(2)
		slow := &pool.sites[0]
		slow.linkRate /= 50
		c.getSite(slow.depots[0].Site).Inbound.SetRate(slow.linkRate)
		c.getSite(slow.depots[0].Site).Outbound.SetRate(slow.linkRate)
		for _, added := range c.addDepots(pool.sites[1].depots[0].Site, 2, 0) {
			added.host.Disk.SetRate(2e4)
		}

		require.Greater(t, c.repairDrawnPool(pool), 0.5)
	})
}
