package reconcile

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// siteBytes is an amount of depot space at each site.
type siteBytes = map[exnode.Site]int64

// spaceNeed is a reason to purge trash. It returns the bytes that would still be missing if freed were free too.
type spaceNeed func(freed siteBytes) int64

// trashPurger purges the oldest items of the trash that have replicas where uploads and essential copies lack space.
// A copy above k purges nothing: it waits, or one user's pins would take the trash of all others.
type trashPurger struct {
	*Reconciler
	releases          releaseLedger
	stalls            uploadStalls
	nextSearchAt      time.Time // after a search of the whole trash
	nextDrainSearchAt time.Time
	yields            map[exnode.Site]purgeYield
}

// purgeForSpace purges what the shortages of results and the open uploads need beyond the earlier purges.
func (p *trashPurger) purgeForSpace(ctx context.Context, current *snapshot, results []scanResult) error {
	oldestReadAt := current.space.readAt
	for _, result := range results {
		if result.space.readAt.Before(oldestReadAt) {
			oldestReadAt = result.space.readAt
		}
	}
	hasTrash, err := current.view.HasTrash()
	err = cmp.Or(err, p.releases.advanceReleases(current, oldestReadAt))
	current.unpurgeableSites = p.assessPurges(current, results)
	startedAt := time.Now()
	if err != nil || !hasTrash || current.hasUnreportedDepot() || startedAt.Before(p.nextSearchAt) {
		return err
	}
	var needs []spaceNeed
	for _, result := range results {
		if result.hasSavedExtentBelowK || !slices.ContainsFunc(append(current.listAwaitedSpace(), result.awaitedSpace...), isRestarting) {
			needs = append(needs, listCopyNeeds(result.shortages, p.sumPendingBytes(result.space))...)
		}
	}
	uploadNeeds, err := p.listUploadNeeds(current)
	if err != nil {
		return err
	}
	items, isExhausted, err := selectTrash(current, append(needs, uploadNeeds...))
	if isExhausted {
		p.nextSearchAt = time.Now().Add(pauseFactor * time.Since(startedAt))
	}
	if err != nil || len(items) == 0 {
		return err
	}
	return p.purgeItems(ctx, current, items)
}

func (p *trashPurger) sumPendingBytes(space *spaceMap) siteBytes {
	pending := siteBytes{}
	for depot, byteCount := range p.releases.sumPendingBytes(space) {
		pending[depot.site] += byteCount
	}
	return pending
}

func (p *trashPurger) purgeItems(ctx context.Context, current *snapshot, items []catalog.TrashSpace) error {
	var ids []catalog.TrashID
	var contents []exnode.ContentID
	bytesByDepot := map[catalog.DepotNumber]int64{}
	for _, item := range items {
		ids, contents = append(ids, item.ID), append(contents, item.Contents...)
		for depot, byteCount := range item.BytesByDepot {
			bytesByDepot[depot] += byteCount
		}
	}
	if err := p.config.Catalog.PurgeTrashItems(ctx, ids); err != nil {
		return err
	}
	p.config.Logger.Info("purged trash to make room", "items", len(ids))
	p.releases.addReleases(bytesByDepot, contents)
	p.followPurge(current, bytesByDepot)
	return nil
}

// selectTrash returns, for each need in turn, the oldest items that lessen it. isExhausted means that it has read the whole trash.
func selectTrash(current *snapshot, needs []spaceNeed) (selected []catalog.TrashSpace, isExhausted bool, _ error) {
	readNext, stop := iter.Pull2(current.view.ScanTrashSpace())
	defer stop()
	var items []catalog.TrashSpace // that were read; a selected one has no BytesByDepot, so no later need counts it again
	freed := siteBytes{}
	for _, countMissing := range needs {
		missingBytes := countMissing(freed)
		for index := 0; missingBytes > 0; index++ {
			if index == len(items) {
				item, err, found := readNext()
				if err != nil {
					return nil, false, err
				} else if isExhausted = !found; isExhausted {
					break
				}
				items = append(items, item)
			}
			next := current.addFreedBytes(freed, items[index])
			if nextMissingBytes := countMissing(next); nextMissingBytes < missingBytes {
				selected = append(selected, items[index])
				missingBytes, freed, items[index].BytesByDepot = nextMissingBytes, next, nil
			}
		}
	}
	return selected, isExhausted, nil
}

// addFreedBytes returns a copy of freed with the space of item. It leaves out the depots whose deficit the whole trash would not cover,
// and those whose space another program takes.
func (s *snapshot) addFreedBytes(freed siteBytes, item catalog.TrashSpace) siteBytes {
	freed = maps.Clone(freed)
	for number, byteCount := range item.BytesByDepot {
		depot, _ := s.view.Depots().Get(number)
		if s.resolver.Directory.Get(depot.ID).DeficitBytes < min(s.view.CountTrashBytes(), s.view.GetDepotUsage(number).Bytes) && !slices.Contains(s.unpurgeableSites, depot.Site) {
			freed[depot.Site] += byteCount
		}
	}
	return freed
}

// newSiteNeed returns the need for missingBytes at any of sites, toward which pending counts.
func newSiteNeed(sites []exnode.Site, missingBytes int64, pending siteBytes) spaceNeed {
	return func(freed siteBytes) int64 {
		remainingBytes := missingBytes
		for _, site := range sites {
			remainingBytes -= pending[site] + freed[site]
		}
		return max(0, remainingBytes)
	}
}

// listCopyNeeds returns a need for each set of sites in the essential shortages. The last is that of
// all of them together, because sets that overlap would otherwise each count the same freed bytes.
func listCopyNeeds(shortages []shortage, pending siteBytes) (needs []spaceNeed) {
	shortages = slices.DeleteFunc(slices.Clone(shortages), func(next shortage) bool { return !next.isEssential || next.missingBytes == 0 })
	var allSites []exnode.Site
	var totalBytes int64
	missingBytes := map[shortageKey]int64{}
	for _, next := range shortages {
		missingBytes[newShortageKey(next.sites, true, 0)] += next.missingBytes
		allSites, totalBytes = append(allSites, next.sites...), totalBytes+next.missingBytes
	}
	for _, next := range shortages {
		needs = append(needs, newSiteNeed(next.sites, missingBytes[newShortageKey(next.sites, true, 0)], pending))
	}
	return append(needs, newSiteNeed(listDistinctSites(allSites), totalBytes, pending))
}

// hasUnreportedDepot reports whether a depot has neither sent this manager a heartbeat nor timed out, as just
// after a start. Its free space then counts as zero, which is no reason to purge.
func (s *snapshot) hasUnreportedDepot() bool {
	return s.resolver.CheckDirectoryKnown(s.view) != nil
}
