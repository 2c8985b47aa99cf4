package reclaim

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// Another program on a depot's disk may take all the space that a purge frees. The need then
// remains, and would purge the whole trash. Only a purge shows whether that program has stopped,
// so the purges for such a site are repeated after a delay that doubles.
const (
	// A purge is futile if its site has lost this share of the freed bytes when its depots report them.
	futileShare = 0.75
	// toleratedFutilePurges in a row cause no delay, because stores and compaction also move the figures.
	toleratedFutilePurges = 1
	// The first delay is this part of the repair window, and the longest is this multiple of it.
	purgeDelayDivisor, maxPurgeDelayFactor = 16, 16
	// While a live extent is below k, the delay is at most this part of the repair window.
	repairPurgeDelayDivisor = 8
)

// purgeYield follows the purges at one site, one at a time.
type purgeYield struct {
	purgedAt      time.Time // zero if no purge is being followed
	releasedBytes int64
	usableBytes   int64 // at purgedAt
	futileCount   int
	futileAt      time.Time // when the last futile purge was judged
	retryAt       time.Time
}

// sumUsableBytes returns the space that allocations can have at site. Neither a store nor a free changes it.
func sumUsableBytes(current *plan.Snapshot, site exnode.Site) (byteCount int64) {
	for _, depot := range current.View.Depots().List() {
		if depot.Site == site {
			entry := current.Resolver.Directory.Get(depot.ID)
			byteCount += entry.UsedBytes + entry.FreeBytes - entry.DeficitBytes + entry.ReclaimableBytes
		}
	}
	return byteCount
}

func getDepotSite(current *plan.Snapshot, number catalog.DepotNumber) exnode.Site {
	depot, _ := current.View.Depots().Get(number)
	return depot.Site
}

// followPurge is called after the releases of bytesByDepot were added.
func (r *Reclaimer) followPurge(current *plan.Snapshot, bytesByDepot map[catalog.DepotNumber]int64) {
	released := SiteBytes{}
	for number, byteCount := range bytesByDepot {
		released[getDepotSite(current, number)] += byteCount
	}
	for site, byteCount := range released {
		yield := cmp.Or(r.yields[site], &purgeYield{})
		if r.yields[site] = yield; yield.purgedAt.IsZero() {
			yield.purgedAt, yield.releasedBytes, yield.usableBytes = time.Now(), byteCount, sumUsableBytes(current, site)
		}
	}
}

// assessPurges judges the purges whose space has been reported, and returns the sites for which nothing may be purged now.
func (r *Reclaimer) assessPurges(current *plan.Snapshot) (delayedSites []exnode.Site) {
	window := current.View.Settings().RepairWindow
	for site, yield := range r.yields {
		isPending := func(next release) bool {
			return !next.addedAt.After(yield.purgedAt) && getDepotSite(current, next.depot) == site
		}
		if !yield.purgedAt.IsZero() && !slices.ContainsFunc(r.purges, isPending) {
			if lostBytes := yield.usableBytes - sumUsableBytes(current, site); float64(lostBytes) < futileShare*float64(yield.releasedBytes) {
				delete(r.yields, site)
				continue
			}
			if yield.futileCount++; yield.futileCount > toleratedFutilePurges && time.Now().After(yield.retryAt) {
				delay := wait.ComputeBackoff(window/purgeDelayDivisor, yield.futileCount-toleratedFutilePurges-1, maxPurgeDelayFactor*window)
				yield.retryAt = time.Now().Add(delay)
				r.config.Logger.Warn("another program takes the disk space that purges free; keeping the trash", "site", site, "delay", delay)
			}
			yield.purgedAt, yield.futileAt = time.Time{}, time.Now()
		}
		isRepairDue := time.Since(yield.futileAt) >= window/repairPurgeDelayDivisor && r.getDamageAge(damageBelowK) > 0
		if time.Now().Before(yield.retryAt) && (!isRepairDue || !yield.purgedAt.IsZero()) {
			delayedSites = append(delayedSites, site)
		}
	}
	return delayedSites
}
