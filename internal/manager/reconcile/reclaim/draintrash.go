package reclaim

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// A drain is admitted without regard to the trash. A removed file whose k exceeds the number of sites that remain, or that
// has a lost extent, can never give up its replica on a draining depot. It is purged, as it would be for lack of space.

func blocksDrain(extent *plan.Extent, undrainedSiteCount int) bool {
	isLost := !slices.ContainsFunc(extent.Replicas, func(replica catalog.Replica) bool { return replica.State == exnode.StateVerified })
	return (isLost || extent.File.Policy.MinReplicas > undrainedSiteCount) && extent.FindDrainingReplica() >= 0
}

// purgeForDrain purges the items that block a drain, unless a saved file blocks one too, since a purge would then not end it.
// It repeats the check of the last scan, which a restore from the trash may have outdated.
func (r *Reclaimer) purgeForDrain(ctx context.Context, current *plan.Snapshot) error {
	last, startedAt := r.findings[plan.ScopeAffected].Load(), time.Now()
	if !last.isDrainBlockedByTrash || last.isDrainBlockedBySavedFile || startedAt.Before(r.nextDrainSearchAt) {
		return nil
	}
	defer func() { r.nextDrainSearchAt = time.Now().Add(searchPauseFactor * time.Since(startedAt)) }()
	isBlocker, hasSavedBlocker := map[exnode.ContentID]bool{}, false
	undrainedSiteCount := len(current.View.Depots().CountUndrainedBySite())
	err := current.VisitExtents(plan.ScopeAffected, func(extent *plan.Extent) error {
		if blocksDrain(extent, undrainedSiteCount) {
			isBlocker[extent.Content], hasSavedBlocker = true, hasSavedBlocker || !extent.IsRemoved
		}
		return nil
	})
	if err != nil || hasSavedBlocker {
		return err
	}
	var items []catalog.TrashSpace
	for item, err := range current.View.ScanTrashSpace() {
		if err != nil {
			return err
		} else if slices.ContainsFunc(item.Contents, func(id exnode.ContentID) bool { return isBlocker[id] }) {
			r.config.Logger.Warn("purging a removed item that cannot move off a draining depot", "path", item.Path)
			items = append(items, item)
		}
	}
	return r.purgeItems(ctx, current, items)
}
