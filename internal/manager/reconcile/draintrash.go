package reconcile

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// A drain is admitted without regard to the trash. A removed file whose k exceeds the number of sites that
// remain, or that has a lost extent, can never give up its replica on a draining depot. It is purged, as it would be for lack of space.

// drainBlockers says which kinds of file have such a replica.
type drainBlockers struct{ hasTrash, hasSavedFile bool }

func (b *drainBlockers) addExtent(extent *extentState, undrainedSiteCount int) {
	isDraining := func(replica catalog.Replica) bool { return extent.conditions[replica.Depot] == conditionDraining }
	isLost := !slices.ContainsFunc(extent.Replicas, func(replica catalog.Replica) bool { return replica.State == exnode.StateVerified })
	if (isLost || extent.content.Policy.MinReplicas > undrainedSiteCount) && slices.ContainsFunc(extent.Replicas, isDraining) {
		b.hasTrash, b.hasSavedFile = b.hasTrash || extent.isRemoved, b.hasSavedFile || !extent.isRemoved
	}
}

// isDrainBlockedByTrash is false while a saved file blocks a drain too, since a purge would then not end it.
func (t *shortageTable) isDrainBlockedByTrash() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	blockers := t.results[affectedScanner].drainBlockers
	return blockers.hasTrash && !blockers.hasSavedFile
}

// purgeForDrain purges the items that block a drain according to current, if scans has found any.
func (p *trashPurger) purgeForDrain(ctx context.Context, current *snapshot, scans *shortageTable) error {
	startedAt := time.Now()
	if !scans.isDrainBlockedByTrash() || startedAt.Before(p.nextDrainSearchAt) {
		return nil
	}
	defer func() { p.nextDrainSearchAt = time.Now().Add(pauseFactor * time.Since(startedAt)) }()
	var items []catalog.TrashSpace
	for item, err := range current.view.ScanTrashSpace() {
		if err != nil {
			return err
		}
		if isBlocker, err := current.blocksDrain(item); err != nil {
			return err
		} else if isBlocker {
			items = append(items, item)
		}
	}
	if len(items) == 0 {
		return nil
	}
	if isBlocked, err := current.isDrainBlockedBySavedFile(); isBlocked || err != nil {
		return err
	}
	for _, item := range items {
		p.config.Logger.Warn("purging a removed item that cannot move off a draining depot", "path", item.Path)
	}
	return p.purgeItems(ctx, current, items)
}

// isDrainBlockedBySavedFile repeats the check of the scan, which a restore from the trash may have outdated.
func (s *snapshot) isDrainBlockedBySavedFile() (bool, error) {
	var blockers drainBlockers
	undrainedSiteCount := len(s.view.Depots().CountUndrainedBySite())
	err := s.scanAffected(func(extent *extentState) error {
		if planExtent(extent).isEssential {
			blockers.addExtent(extent, undrainedSiteCount)
		}
		return nil
	})
	return blockers.hasSavedFile, err
}

func (s *snapshot) blocksDrain(item catalog.TrashSpace) (bool, error) {
	undrainedSiteCount := len(s.view.Depots().CountUndrainedBySite())
	for _, id := range item.Contents {
		content, _, err := s.view.GetContent(id)
		if err != nil {
			return false, err
		}
		for extent, err := range s.view.ScanExtents(id, 0) {
			if err != nil {
				return false, err
			}
			var blockers drainBlockers
			if blockers.addExtent(&extentState{Extent: extent, content: content, isRemoved: true, conditions: s.conditions}, undrainedSiteCount); blockers.hasTrash {
				return true, nil
			}
		}
	}
	return false, nil
}
