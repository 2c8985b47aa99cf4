package placement

import (
	"slices"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// A site's link rate is a lower bound that rises with use, so it only makes a site less likely to be drawn (journal/many-sites.md).
const (
	// Sites with at least fastRateShare of the rate at referencePercentile are equally likely, as are those without a rate.
	referencePercentile = 75
	fastRateShare       = 1.0 / 3
	// minWeight keeps every site in use, so that a rate which is too low is corrected.
	minWeight = 0.01
)

// assignWeights gives a slow site the square of its share of a fast rate. A share in proportion
// would saturate it, because the rates of the fast sites are underestimated most.
func assignWeights(sites []*sitePool) {
	var rates []float64
	for _, site := range sites {
		site.weight = 1
		if site.linkRate > 0 {
			rates = append(rates, site.linkRate)
		}
	}
	if len(rates) == 0 {
		return
	}
	fastRate := fastRateShare * statistics.Percentile(rates, referencePercentile)
	for _, site := range sites {
		if share := site.linkRate / fastRate; share > 0 && share < 1 {
			site.weight = max(share*share, minWeight)
		}
	}
}

// drawSites returns about the share of sites that their weights give, and at least one. The highest weight counts as 1.
func (p *Pool) drawSites(sites []*sitePool) []*sitePool {
	var maxWeight float64
	for _, site := range sites {
		maxWeight = max(maxWeight, site.weight)
	}
	return slices.DeleteFunc(slices.Clone(sites), func(site *sitePool) bool {
		return site.weight < maxWeight && p.random.Float64()*maxWeight >= site.weight
	})
}
