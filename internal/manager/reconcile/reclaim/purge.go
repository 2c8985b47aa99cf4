package reclaim

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// SiteBytes is an amount of depot space at each site.
type SiteBytes = map[exnode.Site]int64

// purgeEffect is the sum over a set of trash items.
type purgeEffect struct {
	// freed would become free. wasted would be given up too, but on depots that gain no free space from it.
	freed, wasted SiteBytes
	demand        placementDemand // empty unless there is a placement need
}

// spaceNeed is a reason to purge trash. It returns the bytes that would still be missing after a purge.
type spaceNeed func(selected *purgeEffect) int64

// searchPauseFactor is the pause after a scan, or a search of the whole trash, as a multiple of its duration.
const searchPauseFactor = 4

// purgerState is what one purge of the trash leaves to the next.
type purgerState struct {
	purges                   releaseLedger
	stalls                   uploadStalls
	yields                   map[exnode.Site]*purgeYield
	nextSearchAt, nextScanAt time.Time
}

// purgeTrash carries out [Reclaimer.decidePurge].
func (r *Reclaimer) purgeTrash(ctx context.Context, current *plan.Snapshot) error {
	hasTrash, err := current.View.HasTrash()
	err = cmp.Or(err, r.purges.advanceReleases(current, current.Space.ReadAt))
	delayedSites := r.assessPurges(current)
	// Just after a start, the free space of a depot that has neither sent a heartbeat nor timed out counts as zero.
	if err != nil || !hasTrash || current.Resolver.CheckDirectoryKnown(current.View) != nil || time.Now().Before(r.nextSearchAt) {
		return err
	}
	items, missingBytes, err := r.decidePurge(ctx, current, delayedSites)
	if err != nil || len(items) == 0 {
		return err
	}
	var ids []catalog.TrashID
	var contents []exnode.ContentID
	bytesByDepot := map[catalog.DepotNumber]int64{}
	for _, item := range items {
		ids, contents = append(ids, item.ID), append(contents, item.Contents...)
		addBytes(bytesByDepot, item.BytesByDepot)
	}
	shortage, err := current.View.DescribeShortage(missingBytes)
	if err != nil {
		return err
	}
	if err := r.config.Catalog.PurgeTrashItems(ctx, ids, shortage); connect.CodeOf(err) == connect.CodeAborted {
		return nil // the next pass decides again
	} else if err != nil {
		return err
	}
	r.config.Logger.Info("purged trash to make room", "items", len(ids), "first_path", items[0].Path, "missing_bytes", missingBytes)
	r.purges.addReleases(bytesByDepot, contents)
	r.followPurge(current, bytesByDepot)
	return nil
}

// decidePurge returns the items to purge, and the largest shortage that they relieve. It is the only source of a purge for space.
// The scanners' findings only say when to look: the needs of repairs and drains come from a scan of current.
func (r *Reclaimer) decidePurge(ctx context.Context, current *plan.Snapshot, delayedSites []exnode.Site,
) (_ []catalog.TrashSpace, missingBytes int64, err error) {
	offlineDepots := slices.DeleteFunc(slices.Clone(current.View.Depots().List()), func(depot catalog.Depot) bool {
		return current.Resolver.Directory.Get(depot.ID).Online
	})
	var model *placementModel
	var needs []spaceNeed
	if startedAt := time.Now(); r.mayLackSpace(current) && !startedAt.Before(r.nextScanAt) {
		overdue := r.newOverdueRepairs(current)
		if model, err = r.readPlacementModel(ctx, current, overdue.addExtent); err != nil {
			return nil, 0, err
		}
		if needs = model.listNeeds(overdue.hasOldDamage); len(needs) == 0 {
			model = nil // the other needs do not depend on the extents of an item
		}
		needs = append(needs, overdue.listNeeds(r.sumPendingBytes(current.Space))...)
		r.nextScanAt = time.Now().Add(searchPauseFactor * time.Since(startedAt))
	}
	startedAt := time.Now()
	items, missingBytes, isExhausted, err := selectTrash(current.View, append(needs, r.listUploadNeeds(current)...),
		func(item catalog.TrashSpace) (*purgeEffect, error) {
			return measureItem(current, model, item, delayedSites)
		})
	if isExhausted {
		r.nextSearchAt = time.Now().Add(searchPauseFactor * time.Since(startedAt))
	}
	if slices.ContainsFunc(offlineDepots, func(depot catalog.Depot) bool { return current.Resolver.Directory.Get(depot.ID).Online }) {
		return nil, 0, err // its return may have ended the shortage
	}
	return items, missingBytes, err
}

// mayLackSpace reports whether a repair, a drain or a depot above its capacity may need a purge.
func (r *Reclaimer) mayLackSpace(current *plan.Snapshot) bool {
	for index := range r.findings {
		if last := r.findings[index].Load(); isRepairShort(last.Shortages) || last.isDrainBlockedByTrash {
			return true
		}
	}
	return slices.ContainsFunc(current.Space.ListDepots(current.Space.Sites), func(depot *plan.DepotSpace) bool { return depot.FreeBytes < 0 })
}

func (r *Reclaimer) sumPendingBytes(space *plan.SpaceMap) SiteBytes {
	pending := SiteBytes{}
	for depot, byteCount := range r.purges.sumPendingBytes(space) {
		pending[depot.Site] += byteCount
	}
	return pending
}

// selectTrash returns, for each need in turn, the oldest items that lessen it. isExhausted means that it has read the whole trash.
func selectTrash(view *catalog.View, needs []spaceNeed, measure func(catalog.TrashSpace) (*purgeEffect, error),
) (selected []catalog.TrashSpace, largestMissingBytes int64, isExhausted bool, _ error) {
	readNext, stop := iter.Pull2(view.ScanTrashSpace())
	defer stop()
	var items []catalog.TrashSpace
	var effects []*purgeEffect // nil for a selected item
	total := newPurgeEffect()
	for _, countMissing := range needs {
		missingBytes := countMissing(total)
		for index := 0; missingBytes > 0; index++ {
			if index == len(items) {
				item, err, found := readNext()
				if isExhausted = !found; isExhausted {
					break
				}
				effect, measureErr := measure(item)
				if err = cmp.Or(err, measureErr); err != nil {
					return nil, 0, false, err
				}
				items, effects = append(items, item), append(effects, effect)
			}
			if effects[index] == nil {
				continue
			}
			next := total.add(effects[index])
			if nextMissingBytes := countMissing(next); nextMissingBytes < missingBytes {
				selected, largestMissingBytes = append(selected, items[index]), max(largestMissingBytes, missingBytes)
				missingBytes, total, effects[index] = nextMissingBytes, next, nil
			}
		}
	}
	return selected, largestMissingBytes, isExhausted, nil
}

func newPurgeEffect() *purgeEffect {
	return &purgeEffect{freed: SiteBytes{}, wasted: SiteBytes{}, demand: newPlacementDemand()}
}

// add returns the sum, and changes neither.
func (e *purgeEffect) add(other *purgeEffect) *purgeEffect {
	return &purgeEffect{
		freed: addBytes(maps.Clone(e.freed), other.freed), wasted: addBytes(maps.Clone(e.wasted), other.wasted), demand: e.demand.add(other.demand),
	}
}

// addBytes adds other to total, and returns that.
func addBytes[K comparable](total, other map[K]int64) map[K]int64 {
	for key, byteCount := range other {
		total[key] += byteCount
	}
	return total
}

// measureItem counts as wasted the space on depots that take no replicas, on those whose deficit
// the whole trash would not cover, and at delayedSites. model may be nil.
func measureItem(current *plan.Snapshot, model *placementModel, item catalog.TrashSpace, delayedSites []exnode.Site) (*purgeEffect, error) {
	effect := newPurgeEffect()
	for number, byteCount := range item.BytesByDepot {
		depot, _ := current.View.Depots().Get(number)
		trashBytes := min(current.View.CountTrashBytes(), current.View.GetDepotUsage(number).Bytes)
		isUseful := current.Resolver.Directory.Get(depot.ID).DeficitBytes < trashBytes && !slices.Contains(delayedSites, depot.Site)
		if isUseful && current.Resolver.AddsSpace(current.View, depot) {
			effect.freed[depot.Site] += byteCount
		} else if current.Conditions[number] == plan.ConditionUsable {
			effect.wasted[depot.Site] += byteCount
		}
	}
	return effect, model.addItem(&effect.demand, item)
}

// newSiteNeed returns the need for missingBytes at any of sites, toward which pending counts.
func newSiteNeed(sites []exnode.Site, missingBytes int64, pending SiteBytes) spaceNeed {
	return func(selected *purgeEffect) int64 {
		remainingBytes := missingBytes
		for _, site := range sites {
			remainingBytes -= pending[site] + selected.freed[site]
		}
		return max(0, remainingBytes)
	}
}
