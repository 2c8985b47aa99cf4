package reconcile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// siteBytes is an amount of depot space at each site.
type siteBytes = map[exnode.Site]int64

// spaceNeed is a reason to purge trash.
type spaceNeed struct {
	// countMissing returns the bytes that would still be missing if freed were free too.
	countMissing func(freed siteBytes) int64
	// isDivisible means that meeting a part of the need is worth a purge.
	isDivisible bool
}

// trashPurger purges the oldest items of the trash that have replicas where uploads and copies lack space.
type trashPurger struct {
	*Reconciler
	// freed is the space of the last purges. Depots are expected to have reported it at
	// reportedAt, which moves while the collector works, until collectedAt.
	freed                   siteBytes
	reportedAt, collectedAt time.Time
	delistedRevision        catalog.Revision // by which the collector had delisted the last purge, or else 0
	nextSearchAt            time.Time        // after a search of the trash that left a need unmet
}

// purgeForSpace purges trash if space is short. It reports whether other ways to make room should wait for the result.
func (p *trashPurger) purgeForSpace(ctx context.Context, current *snapshot, shortages []shortage) (isPending bool, err error) {
	now := time.Now()
	if len(p.freed) > 0 && now.Before(p.collectedAt) {
		if isCollecting, err := p.isCollecting(current); err != nil {
			return false, err
		} else if isCollecting {
			p.reportedAt = now.Add(p.getFreeReportDelay())
		}
	}
	if now.After(p.reportedAt) {
		p.freed = siteBytes{}
	}
	hasTrash, err := current.view.HasTrash()
	if err != nil || !hasTrash && len(p.freed) == 0 || current.hasUnreportedDepot() {
		return false, err
	}
	needs, err := current.listSpaceNeeds(shortages)
	isUnmet := func(need spaceNeed) bool { return need.countMissing(p.freed) > 0 }
	if err == nil && slices.ContainsFunc(needs, isUnmet) && now.After(p.nextSearchAt) {
		if err = p.purgeItems(ctx, current.view, needs); slices.ContainsFunc(needs, isUnmet) {
			p.nextSearchAt = time.Now().Add(idleFactor * time.Since(now))
		}
	}
	return len(p.freed) > 0 && !slices.ContainsFunc(needs, isUnmet), err
}

func (p *trashPurger) purgeItems(ctx context.Context, view *catalog.View, needs []spaceNeed) error {
	ids, freed, err := selectTrash(view.ScanTrashSpace(), needs, p.freed)
	if err != nil || len(ids) == 0 {
		return err
	}
	if err := p.config.Catalog.PurgeTrashItems(ctx, ids); err != nil {
		return err
	}
	p.config.Logger.Info("purged trash to make room", "items", len(ids))
	p.freed, p.delistedRevision, p.reportedAt = freed, 0, time.Now().Add(p.getFreeReportDelay())
	p.collectedAt = time.Now().Add(view.Settings().RepairWindow / graceDivisor)
	return nil
}

// selectTrash returns, for each need in turn, the first items that lessen it, and their space added to freed.
func selectTrash(items catalog.Scan[catalog.TrashSpace], needs []spaceNeed, freed siteBytes) ([]catalog.TrashID, siteBytes, error) {
	isSelected := map[catalog.TrashID]bool{}
	for _, need := range needs {
		missingBytes, tentative, isTentative := need.countMissing(freed), freed, map[catalog.TrashID]bool{}
		if missingBytes == 0 {
			continue
		}
		for item, err := range items {
			if err != nil {
				return nil, nil, err
			}
			if next := addSiteBytes(tentative, item.BytesBySite); !isSelected[item.ID] && need.countMissing(next) < missingBytes {
				missingBytes, tentative, isTentative[item.ID] = need.countMissing(next), next, true
			}
			if missingBytes == 0 {
				break
			}
		}
		if missingBytes == 0 || need.isDivisible {
			freed = tentative
			maps.Copy(isSelected, isTentative)
		}
	}
	return slices.Sorted(maps.Keys(isSelected)), freed, nil
}

func addSiteBytes(a, b siteBytes) siteBytes {
	sum := siteBytes{}
	maps.Copy(sum, a)
	for site, byteCount := range b {
		sum[site] += byteCount
	}
	return sum
}

// newSiteNeed returns the need for missingBytes at any of sites.
func newSiteNeed(sites []exnode.Site, missingBytes int64, isDivisible bool) spaceNeed {
	return spaceNeed{isDivisible: isDivisible, countMissing: func(freed siteBytes) int64 {
		remainingBytes := missingBytes
		for _, site := range sites {
			remainingBytes -= freed[site]
		}
		return max(0, remainingBytes)
	}}
}

// listSpaceNeeds returns the needs of shortages and of the open uploads. Some may be met already.
func (s *snapshot) listSpaceNeeds(shortages []shortage) (needs []spaceNeed, _ error) {
	for _, next := range shortages {
		// The copies that can go only to these sites all compete for their space.
		var missingBytes int64
		for _, other := range shortages {
			if next.missingBytes > 0 && (other.isEssential || !next.isEssential) && len(exnode.SubtractSites(other.sites, next.sites)) == 0 {
				missingBytes += other.missingBytes
			}
		}
		needs = append(needs, newSiteNeed(next.sites, missingBytes, next.isEssential))
	}
	pool, err := s.view.ReadPoolWithTrash(s.resolver.EstimateSpace(s.view))
	s.creditBytesInFlight(pool)
	for _, site := range pool.Sites {
		if pinnedBytes := pool.Reserved.Pins[site.Site]; pinnedBytes > 0 {
			needs = append(needs, newSiteNeed([]exnode.Site{site.Site}, pinnedBytes-site.FreeBytes+site.SlackBytes, true))
		}
	}
	return append(needs, spaceNeed{isDivisible: true, countMissing: func(freed siteBytes) int64 {
		purged := admission.Pool{Sites: slices.Clone(pool.Sites), Reserved: admission.Demand{Classes: pool.Reserved.Classes}}
		for index, site := range pool.Sites {
			purged.Sites[index].FreeBytes = max(site.FreeBytes, site.SlackBytes) + freed[site.Site]
		}
		return purged.CountMissingUploadBytes()
	}}), err
}

// creditBytesInFlight counts as free what uploads have stored but not registered, since their reservations still
// include it. Unlisted bytes may also be orphans, so it credits nothing once too few sites can take an extent.
func (s *snapshot) creditBytesInFlight(pool admission.Pool) {
	isFull := func(site admission.SiteSpace) bool { return site.FreeBytes < site.SlackBytes || site.FreeBytes == 0 }
	openSiteCount := len(slices.DeleteFunc(slices.Clone(pool.Sites), isFull))
	for class := range pool.Reserved.Classes {
		if openSiteCount < class.MinReplicas {
			return
		}
	}
	for index, site := range pool.Sites {
		var unlistedBytes int64
		for _, depot := range s.space.depots[site.Site] {
			unlistedBytes += depot.unlistedBytes
		}
		pool.Sites[index].FreeBytes += min(unlistedBytes, pool.Reserved.CountBytes())
	}
}

// hasUnreportedDepot reports whether a depot has neither sent this manager a heartbeat nor timed out, as just
// after a start. Its free space then counts as zero, which is no reason to purge.
func (s *snapshot) hasUnreportedDepot() bool {
	return slices.ContainsFunc(s.view.Depots().List(), func(depot catalog.Depot) bool {
		entry := s.resolver.Directory.Get(depot.ID)
		return !entry.Online && !entry.IsOffline()
	})
}

// isCollecting reports whether the collector has files of the last purge to delist, or their allocations to free on a depot that
// is online. Later removals do not count: freed would outlast the upload that has used that space, and no purge would follow.
func (p *trashPurger) isCollecting(current *snapshot) (bool, error) {
	const maxFreeTime = 20 * time.Second // a depot may be online and still free nothing
	if p.delistedRevision == 0 {
		hasEntries, entriesErr := current.view.HasPurgedEntries()
		_, hasGarbage, garbageErr := catalog.Collect(current.view.ScanGarbage(), 0)
		if err := cmp.Or(entriesErr, garbageErr); hasEntries || hasGarbage || err != nil {
			return true, err
		}
		p.delistedRevision, p.collectedAt = current.view.Revision(), time.Now().Add(min(maxFreeTime, time.Until(p.collectedAt)))
	}
	depots, err := current.view.ListDepotsWithFrees()
	for _, number := range depots {
		depot, _ := current.view.Depots().Get(number)
		oldest, _, err := catalog.Collect(current.view.ScanFreeQueue(number), 1)
		if err != nil || oldest[0].Revision <= p.delistedRevision && current.resolver.Directory.Get(depot.ID).Online {
			return true, err
		}
	}
	return false, err
}
