// Package layout draws the cluster of a fault run from a seed, and computes how much data it can keep at k.
package layout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/units"
)

// The settings that every layout shares.
const (
	MinReplicas   = 3                // k
	MinLease      = 4 * time.Second  // T
	ShortestLease = 12 * time.Second // the least L of any depot
)

const (
	minSiteCount, maxSiteCount = 4, 40
	maxManyHostSiteCount       = 8
	minHostCount, maxHostCount = 6, 16
	hardDiskSyncTime           = 30 * time.Millisecond
	voterCount                 = 5
	maxStandbyCount            = 2
	maxCapacityRatio           = 10
	maxLeaseRatio              = 72

	// A depot holds dozens of extents, so that rounding to whole extents costs little.
	minDepotCapacity   = 8 << 20
	minAdmissibleBytes = 192 << 20
)

// Full is the FillRatio of a pool that is filled until it refuses uploads.
var Full = math.Inf(1)

// Layout is a cluster, and the data that it holds before the first fault.
type Layout struct {
	Sites []Site
	// ManagerCount managers run at the first sites, one at each.
	ManagerCount int
	RepairWindow time.Duration // W
	// FillRatio is the share of the admissible bytes that is saved.
	FillRatio float64
	// TreeFileCount is the number of small files in the archive.
	TreeFileCount int
	// HasSurplus means that other users keep adding replicas to the archive.
	HasSurplus bool
	// MaxSyncTime is the longest that a sync takes without a fault.
	MaxSyncTime time.Duration
}

// Site has DepotCount equal depots, on HostCount hosts.
type Site struct {
	DepotCount, HostCount int
	DepotCapacity         int64
	MaxLease              time.Duration // L
}

// NewUniform returns a pool of equal sites with ample space, five voters, two standbys and a site without a manager.
func NewUniform() Layout {
	site := Site{DepotCount: 2, HostCount: 1, DepotCapacity: 256 << 20, MaxLease: ShortestLease}
	return Layout{Sites: slices.Repeat([]Site{site}, 8), ManagerCount: voterCount + maxStandbyCount, RepairWindow: ShortestLease, TreeFileCount: 100}
}

// Draw returns a layout that depends only on random.
func Draw(random *rand.Rand) Layout {
	return drawSites(random, int(drawLogUniform(random, minSiteCount, maxSiteCount+1)))
}

// DrawManyHosts returns a few sites of many depots, each a host of its own with the syncs of a hard disk.
func DrawManyHosts(random *rand.Rand) Layout {
	l := drawSites(random, minSiteCount+random.IntN(maxManyHostSiteCount-minSiteCount+1))
	l.MaxSyncTime = hardDiskSyncTime
	for index, capacity := range l.ListCapacities() {
		site := &l.Sites[index]
		site.DepotCount = min(minHostCount+random.IntN(maxHostCount-minHostCount+1), int(capacity/minDepotCapacity))
		site.HostCount, site.DepotCapacity = site.DepotCount, capacity/int64(site.DepotCount)+1
	}
	return l
}

func drawSites(random *rand.Rand, siteCount int) Layout {
	l := Layout{
		ManagerCount: min(siteCount, voterCount+random.IntN(maxStandbyCount+1)),
		// A lost site can hold ten times the bytes and a hundred times the replicas of one in the uniform layout.
		RepairWindow:  20 * time.Second,
		FillRatio:     []float64{0.3, 0.6, 0.9, Full, Full}[random.IntN(5)],
		TreeFileCount: []int{100, 1000, 4000, 8000}[random.IntN(4)],
		HasSurplus:    random.IntN(3) == 0,
	}
	for _, weight := range drawCapacityWeights(random, siteCount) {
		depotCount := 1 + random.IntN(2)
		l.Sites = append(l.Sites, Site{
			DepotCount: depotCount, HostCount: 1, DepotCapacity: int64(weight*2*minDepotCapacity) / int64(depotCount),
			MaxLease: ShortestLease * []time.Duration{1, 1, 6, maxLeaseRatio}[random.IntN(4)],
		})
	}
	scale := max(1, minAdmissibleBytes/float64(ComputeAdmissibleBytes(l.ListCapacities())))
	for index := range l.Sites {
		l.Sites[index].DepotCapacity = int64(math.Ceil(scale * float64(l.Sites[index].DepotCapacity)))
	}
	return l
}

// drawCapacityWeights returns equal weights, weights of any size, or a few large ones among small ones.
func drawCapacityWeights(random *rand.Rand, siteCount int) []float64 {
	weights := slices.Repeat([]float64{1}, siteCount)
	switch random.IntN(4) {
	case 0:
	case 1:
		for index := range weights {
			weights[index] = drawLogUniform(random, 1, maxCapacityRatio)
		}
	default:
		for _, index := range random.Perm(siteCount)[:1+random.IntN(MinReplicas+1)] {
			weights[index] = maxCapacityRatio
		}
	}
	return weights
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

// ListCapacities returns the capacity of each site.
func (l Layout) ListCapacities() []int64 {
	capacities := make([]int64, len(l.Sites))
	for index, site := range l.Sites {
		capacities[index] = int64(site.DepotCount) * site.DepotCapacity
	}
	return capacities
}

// ComputeDataBytes returns how many bytes to save, before replication. For a full pool it is more than can fit.
func (l Layout) ComputeDataBytes() int64 {
	capacities := l.ListCapacities()
	return int64(min(l.FillRatio*float64(ComputeAdmissibleBytes(capacities)), 2*float64(ComputeStorableBytes(capacities))))
}

func (l Layout) String() string {
	var depots []string
	for _, site := range l.Sites {
		depots = append(depots, fmt.Sprintf("%dx%dMiB/%.0fs", site.DepotCount, site.DepotCapacity>>20, site.MaxLease.Seconds()))
	}
	return fmt.Sprintf("%d sites, %d managers, W %v, fill ratio %v of %v, %d small files, surplus replicas %t; depots: %v", len(l.Sites), l.ManagerCount,
		l.RepairWindow, l.FillRatio, units.Size(ComputeAdmissibleBytes(l.ListCapacities())), l.TreeFileCount, l.HasSurplus, depots)
}
