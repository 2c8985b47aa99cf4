// Command copysets simulates free placement, as package placement does it, and
// placement limited to a few combinations of sites. For each it prints the chance
// that three sites failing together lose data, and how many sites share a repair.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	siteCount        = 39 // divisible by k
	extentCount      = 3_000_000
	combinationCount = siteCount * (siteCount - 1) * (siteCount - 2) / 6

	// Repair time is for this loss, if each source site can spare this much of its link.
	lostBytes            = 50e12
	sourceBytesPerSecond = 2e9 / 8
)

// combination is the sorted site indexes of one extent.
type combination [3]int

func main() {
	random := rand.New(rand.NewPCG(1, 2))
	fmt.Println("placement       combinations  chance of loss  extents lost then  source sites  hours to repair")
	printRisk("free", newFreeChooser(random))
	for _, count := range []int{1, 4, 16, 64} {
		printRisk(fmt.Sprintf("%d per site", count), newLimitedChooser(random, count))
	}
}

func newFreeChooser(random *rand.Rand) func() combination {
	candidates := make([]placement.Candidate, siteCount)
	for index := range candidates {
		depot := exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site(fmt.Sprint(index))}
		candidates[index] = placement.Candidate{Depot: depot, Number: uint32(index), CapacityBytes: 1, FreeBytes: 1}
	}
	pool := placement.NewPool(candidates, random)
	return func() combination {
		chosen, _ := pool.Choose(placement.Request{Count: 3, WriterSite: candidates[random.IntN(siteCount)].Site}) // no space is charged
		return combination{int(chosen[0].Number), int(chosen[1].Number), int(chosen[2].Number)}
	}
}

// newLimitedChooser cuts each of permutationCount random orders of the sites into groups of three.
func newLimitedChooser(random *rand.Rand, permutationCount int) func() combination {
	var allowed []combination
	for range permutationCount {
		for sites := range slices.Chunk(random.Perm(siteCount), 3) {
			allowed = append(allowed, combination(sites))
		}
	}
	return func() combination { return allowed[random.IntN(len(allowed))] }
}

func printRisk(name string, choose func() combination) {
	used, partnersOfFirstSite := map[combination]bool{}, map[int]bool{}
	for range extentCount {
		sites := choose()
		slices.Sort(sites[:])
		used[sites] = true
		if sites[0] == 0 {
			partnersOfFirstSite[sites[1]], partnersOfFirstSite[sites[2]] = true, true
		}
	}
	fmt.Printf("%-15s %12d %14.2f%% %18d %13d %16.1f\n", name, len(used), 100*float64(len(used))/combinationCount,
		extentCount/len(used), len(partnersOfFirstSite), lostBytes/sourceBytesPerSecond/float64(len(partnersOfFirstSite))/3600)
}
