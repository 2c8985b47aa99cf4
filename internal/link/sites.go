package link

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// SortSlowestFirst orders sites that the flow has used by the rate that one more stream would get there.
func (f *Flow) SortSlowestFirst(sites []exnode.Site) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	getRate := func(site exnode.Site) float64 {
		return f.sites[site].getGoodput() / float64(f.sites[site].streamCount+1)
	}
	slices.SortFunc(sites, func(a, b exnode.Site) int { return cmp.Compare(getRate(a), getRate(b)) })
}

// DrawByGoodput returns one of depots, which must not be empty, with a probability in proportion to
// the goodput of its site. A site that has not been used counts as the fastest.
func (f *Flow) DrawByGoodput(depots []exnode.Depot) (drawn exnode.Depot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var totalWeight float64
	for _, depot := range depots {
		weight := 1 + f.all.getGoodput()
		if measured := f.sites[depot.Site]; measured != nil {
			weight = 1 + measured.getGoodput()
		}
		if totalWeight += weight; rand.Float64()*totalWeight <= weight {
			drawn = depot
		}
	}
	return drawn
}
