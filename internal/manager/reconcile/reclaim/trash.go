package reclaim

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// SiteBytes is an amount of depot space at each site.
type SiteBytes = map[exnode.Site]int64

// spaceNeed is a reason to purge trash. It returns the bytes that would still be missing if freed were free too.
type spaceNeed func(freed SiteBytes) int64

// searchPauseFactor is the pause after a search of the whole trash, as a multiple of its duration.
const searchPauseFactor = 4

// purgerState is what one purge of the trash leaves to the next.
type purgerState struct {
	purges                          releaseLedger
	stalls                          uploadStalls
	yields                          map[exnode.Site]*purgeYield
	nextSearchAt, nextDrainSearchAt time.Time
	// penalizedSince is the start of the period in which every pass has found a shortage with hasPenalizedSpace, or zero.
	penalizedSince time.Time
}

// purgeForSpace purges the oldest items that have replicas where the open uploads and the essential copies of results lack space,
// beyond the earlier purges. A copy above k waits instead, or one user's pins would take the trash of all others.
func (r *Reclaimer) purgeForSpace(ctx context.Context, current *plan.Snapshot, results []*Findings) error {
	oldestReadAt := current.Space.ReadAt
	for _, result := range results {
		if result.Space.ReadAt.Before(oldestReadAt) {
			oldestReadAt = result.Space.ReadAt
		}
	}
	hasTrash, err := current.View.HasTrash()
	err = cmp.Or(err, r.purges.advanceReleases(current, oldestReadAt))
	delayedSites, startedAt := r.assessPurges(current, results), time.Now()
	awaitsPenalizedSites := r.updatePenalizedPeriod(results) < current.View.Settings().RepairWindow/purgeDelayDivisor
	// Just after a start, the free space of a depot that has neither sent a heartbeat nor timed out counts as zero.
	if err != nil || !hasTrash || current.Resolver.CheckDirectoryKnown(current.View) != nil || startedAt.Before(r.nextSearchAt) {
		return err
	}
	var needs []spaceNeed
	for _, result := range results {
		if result.hasSavedExtentBelowK || !slices.ContainsFunc(append(listAwaitedSpace(current), result.awaitedSpace...), isRestarting) {
			shortages := slices.DeleteFunc(slices.Clone(result.Shortages), func(next Shortage) bool { return next.hasPenalizedSpace && awaitsPenalizedSites })
			needs = append(needs, listCopyNeeds(shortages, r.sumPendingBytes(result.Space))...)
		}
	}
	uploadNeeds := r.listUploadNeeds(current)
	items, isExhausted, err := selectTrash(current, append(needs, uploadNeeds...), delayedSites)
	if isExhausted {
		r.nextSearchAt = time.Now().Add(searchPauseFactor * time.Since(startedAt))
	}
	if err != nil {
		return err
	}
	return r.purgeItems(ctx, current, items)
}

// updatePenalizedPeriod returns for how long a repair has lacked space although a site with a penalty has some.
// A penalty often ends within seconds, as after a change of leader, but a purge cannot be undone.
func (r *Reclaimer) updatePenalizedPeriod(results []*Findings) time.Duration {
	isPenalized := slices.ContainsFunc(results, func(result *Findings) bool {
		return slices.ContainsFunc(result.Shortages, func(next Shortage) bool { return next.hasPenalizedSpace && next.isUnmetRepair() })
	})
	if !isPenalized {
		r.penalizedSince = time.Time{}
		return 0
	}
	r.penalizedSince = cmp.Or(r.penalizedSince, time.Now())
	return time.Since(r.penalizedSince)
}

func (r *Reclaimer) sumPendingBytes(space *plan.SpaceMap) SiteBytes {
	pending := SiteBytes{}
	for depot, byteCount := range r.purges.sumPendingBytes(space) {
		pending[depot.Site] += byteCount
	}
	return pending
}

func (r *Reclaimer) purgeItems(ctx context.Context, current *plan.Snapshot, items []catalog.TrashSpace) error {
	if len(items) == 0 {
		return nil
	}
	var ids []catalog.TrashID
	var contents []exnode.ContentID
	bytesByDepot := map[catalog.DepotNumber]int64{}
	for _, item := range items {
		ids, contents = append(ids, item.ID), append(contents, item.Contents...)
		for depot, byteCount := range item.BytesByDepot {
			bytesByDepot[depot] += byteCount
		}
	}
	if err := r.config.Catalog.PurgeTrashItems(ctx, ids); err != nil {
		return err
	}
	r.config.Logger.Info("purged trash to make room", "items", len(ids))
	r.purges.addReleases(bytesByDepot, contents)
	r.followPurge(current, bytesByDepot)
	return nil
}

// selectTrash returns, for each need in turn, the oldest items that lessen it. isExhausted means that it has read the whole trash.
func selectTrash(current *plan.Snapshot, needs []spaceNeed, delayedSites []exnode.Site,
) (selected []catalog.TrashSpace, isExhausted bool, _ error) {
	readNext, stop := iter.Pull2(current.View.ScanTrashSpace())
	defer stop()
	var items []catalog.TrashSpace // that were read; a selected one has no BytesByDepot, so no later need counts it again
	freed := SiteBytes{}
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
			next := addFreedBytes(current, freed, items[index], delayedSites)
			if nextMissingBytes := countMissing(next); nextMissingBytes < missingBytes {
				selected = append(selected, items[index])
				missingBytes, freed, items[index].BytesByDepot = nextMissingBytes, next, nil
			}
		}
	}
	return selected, isExhausted, nil
}

// addFreedBytes returns a copy of freed with the space of item. It leaves out the depots whose deficit the whole trash would not cover,
// and those at delayedSites.
func addFreedBytes(current *plan.Snapshot, freed SiteBytes, item catalog.TrashSpace, delayedSites []exnode.Site) SiteBytes {
	freed = maps.Clone(freed)
	for number, byteCount := range item.BytesByDepot {
		depot, _ := current.View.Depots().Get(number)
		trashBytes := min(current.View.CountTrashBytes(), current.View.GetDepotUsage(number).Bytes)
		if current.Resolver.Directory.Get(depot.ID).DeficitBytes < trashBytes && !slices.Contains(delayedSites, depot.Site) {
			freed[depot.Site] += byteCount
		}
	}
	return freed
}

// newSiteNeed returns the need for missingBytes at any of sites, toward which pending counts.
func newSiteNeed(sites []exnode.Site, missingBytes int64, pending SiteBytes) spaceNeed {
	return func(freed SiteBytes) int64 {
		remainingBytes := missingBytes
		for _, site := range sites {
			remainingBytes -= pending[site] + freed[site]
		}
		return max(0, remainingBytes)
	}
}

// listCopyNeeds returns a need for each set of sites in the essential shortages. The last is that of
// all of them together, because sets that overlap would otherwise each count the same freed bytes.
func listCopyNeeds(shortages []Shortage, pending SiteBytes) (needs []spaceNeed) {
	shortages = slices.DeleteFunc(slices.Clone(shortages), func(next Shortage) bool { return !next.isUnmetRepair() })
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
