package reclaim

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

const (
	// A repair is overdue after this part of the repair window, and that of a last replica after plan.GraceDivisor.
	overdueDivisor = 2
	// A site has bandwidth to spare if one of its depots has sent at this multiple of the site's present rate.
	spareBandwidthFactor = 2
)

// overdueRepairs collects the repairs of live extents that have not happened in time, although a source was ready.
// A placement may exist for them, but it is no longer counted on: they need room without moves, at sites that take copies in time.
type overdueRepairs struct {
	snapshot                  *plan.Snapshot
	belowKAge, lastReplicaAge time.Duration // upper bounds for every extent
	unloadedSites             []exnode.Site
	hasOldDamage              bool // an extent has been below k for the part overdueDivisor of the repair window
	copies                    *Findings
}

func (r *Reclaimer) newOverdueRepairs(current *plan.Snapshot) *overdueRepairs {
	var depots []*plan.DepotSpace
	runningBytes := r.config.SumRunningCopies()
	for _, depot := range current.Space.ListDepots(exnode.SubtractSites(current.Space.Sites, slices.Concat(current.Space.PenalizedSites, current.OverloadedSites))) {
		credited := *depot // a running copy takes space, and its extent still asks for some
		credited.FreeBytes += min(depot.UnlistedBytes, runningBytes[depot.Number])
		depots = append(depots, &credited)
	}
	o := &overdueRepairs{snapshot: current, copies: NewFindings(current), unloadedSites: listSitesWithSpareBandwidth(current)}
	o.copies.Space = plan.NewSpaceMap(depots)
	if len(listAwaitedSpace(current)) == 0 {
		o.belowKAge, o.lastReplicaAge = r.getDamageAge(damageBelowK), r.getDamageAge(damageLastReplica)
	}
	return o
}

// listSitesWithSpareBandwidth returns the sites that are known to be able to send much faster than they do. An idle site is one.
func listSitesWithSpareBandwidth(current *plan.Snapshot) (sites []exnode.Site) {
	rates, peakRates := SiteBytes{}, SiteBytes{}
	for _, depot := range current.View.Depots().List() {
		if entry := current.Resolver.Directory.Get(depot.ID); entry.Online {
			rates[depot.Site] += max(entry.OutboundRate, entry.MeanOutboundRate)
			peakRates[depot.Site] = max(peakRates[depot.Site], entry.PeakOutboundRate)
		}
	}
	for site, rate := range rates {
		if spareBandwidthFactor*rate <= peakRates[site] {
			sites = append(sites, site)
		}
	}
	return sites
}

func (o *overdueRepairs) addExtent(extent *plan.Extent) {
	sites := o.snapshot.ListSites(extent.Extent, plan.ConditionUsable, plan.ConditionAwaited)
	copyCount := extent.File.Policy.MinReplicas - len(o.snapshot.ListSites(extent.Extent, plan.ConditionUsable, plan.ConditionAwaited, plan.ConditionDraining))
	if copyCount <= 0 || extent.IsRemoved {
		return
	}
	belowKAge, lastReplicaAge, hasReadySource := o.belowKAge, o.lastReplicaAge, false
	for _, replica := range extent.Resolved {
		if entry := o.snapshot.Resolver.Directory.Get(replica.Depot.ID); entry.IsOffline() {
			outageAge := entry.EarlierDowntime + time.Since(entry.OfflineSince)
			belowKAge, lastReplicaAge = min(belowKAge, outageAge), min(lastReplicaAge, outageAge)
		}
		hasReadySource = hasReadySource || replica.State == exnode.StateVerified && slices.Contains(o.unloadedSites, replica.Depot.Site)
	}
	window, targetSites := o.snapshot.View.Settings().RepairWindow, exnode.SubtractSites(o.copies.Space.Sites, sites)
	o.hasOldDamage = o.hasOldDamage || belowKAge > window/overdueDivisor && len(targetSites) > 0
	switch {
	case !hasReadySource:
	case belowKAge > window/overdueDivisor:
		o.copies.addCopies(copyCount, Shortage{Sites: targetSites, Length: extent.Length})
	case lastReplicaAge > window/plan.GraceDivisor && copyCount == extent.File.Policy.MinReplicas-1:
		o.copies.addCopies(1, Shortage{Sites: targetSites, Length: extent.Length})
	}
}

// listNeeds returns a need for each set of target sites that lacks space, beyond pending. The last is that
// of all of them together, because sets that overlap would otherwise each count the same freed bytes.
func (o *overdueRepairs) listNeeds(pending SiteBytes) (needs []spaceNeed) {
	o.copies.ComputeShortages()
	shortages := slices.DeleteFunc(o.copies.Shortages, func(next Shortage) bool { return next.MissingBytes == 0 })
	var allSites []exnode.Site
	var totalBytes int64
	missingBytes := map[string]int64{}
	for _, next := range shortages {
		missingBytes[plan.FormatSiteKey(next.Sites)] += next.MissingBytes
		allSites, totalBytes = append(allSites, next.Sites...), totalBytes+next.MissingBytes
	}
	for _, next := range shortages {
		needs = append(needs, newSiteNeed(next.Sites, missingBytes[plan.FormatSiteKey(next.Sites)], pending))
	}
	return append(needs, newSiteNeed(plan.ListDistinctSites(allSites), totalBytes, pending))
}
