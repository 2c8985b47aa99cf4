package reconcile

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
)

const (
	// A link's rate counts once it has had a queue for this part of the repair window, and at least averagingTime.
	measurementDivisor = 16
	// A link may take this part of the repair window to receive the remaining repairs.
	budgetDivisor = 2
)

// linkSample is what a site has received since its queue was last empty.
type linkSample struct {
	cost     int64
	duration time.Duration
}

// linkBudget keeps one scan from counting on free space that repairs cannot reach in time. Without
// it, one empty depot behind a slow link would keep the trash at all other sites.
type linkBudget struct {
	remainingBytes reclaim.SiteBytes // of the measured sites
	// overloadedSites cannot receive in time the repairs that could go there.
	overloadedSites []exnode.Site
}

func newLinkBudget(samples map[exnode.Site]linkSample, repairWindow time.Duration) *linkBudget {
	budget := &linkBudget{remainingBytes: reclaim.SiteBytes{}}
	for site, sample := range samples {
		if sample.duration >= max(averagingTime, repairWindow/measurementDivisor) {
			budget.remainingBytes[site] = int64(float64(sample.cost) / sample.duration.Seconds() * repairWindow.Seconds() / budgetDivisor)
		}
	}
	return budget
}

// selectSites charges a repair of length bytes to one of targetSites, and returns those at which space is of use to it.
func (b *linkBudget) selectSites(space *plan.SpaceMap, targetSites []exnode.Site, length int64) []exnode.Site {
	var measured []exnode.Site
	for _, site := range targetSites {
		if _, isMeasured := b.remainingBytes[site]; isMeasured {
			measured = append(measured, site)
		}
	}
	if len(measured) == 0 {
		return targetSites
	}
	best := slices.MaxFunc(measured, func(first, second exnode.Site) int {
		return cmp.Compare(b.remainingBytes[first], b.remainingBytes[second])
	})
	if cost := getCopyCost(length); b.remainingBytes[best] >= cost {
		b.remainingBytes[best] -= cost
		return targetSites
	}
	b.overloadedSites = plan.ListDistinctSites(b.overloadedSites, measured)
	if others := exnode.SubtractSites(targetSites, slices.Concat(measured, space.PenalizedSites)); len(others) > 0 {
		return others
	}
	return targetSites
}
