package reclaim

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// A depot that returns with an earlier state of its disk holds allocations that were freed since.
// The catalog has no record of them, and they keep their space for up to L. While a repair is short of
// space, the leader frees every unlisted allocation whose tag proves that it cannot be listed later:
//
//   - An upload's allocation, if that upload's tag has ended. Only a command with that tag can list it.
//   - A copy whose lease is longer than the one that it was made with. A delisted key is never
//     listed again. A copy is extended just before it is listed, so the copies of running batches stay.
//
// Allocations without such a tag may belong to a direct user of the depot, and stay.

const (
	// The tag of a copy is copyTagBase plus its initial lease in seconds, rounded up. No upload's tag is that large.
	copyTagBase = math.MaxUint32 << 32
	// A depot is searched at most once in this part of the repair window, unless it restarts.
	searchIntervalDivisor = 4
	maxSearchJobs         = 8
	freeTimeout           = 15 * time.Second
)

// EncodeCopyTag returns the tag of a copy that is stored with initialLease.
func EncodeCopyTag(initialLease time.Duration) uint64 {
	return copyTagBase + uint64(math.Ceil(initialLease.Seconds()))
}

// IsCopyTag reports whether an allocation with this tag was stored by a reconciler.
func IsCopyTag(tag uint64) bool { return tag >= copyTagBase }

func isExtendedCopy(item depotclient.InventoryItem) bool {
	return IsCopyTag(item.Tag) && item.LeaseRemaining > time.Duration(item.Tag-copyTagBase)*time.Second
}

// runUnlistedSearch searches the depots at the sites that are short of space for a repair, until ctx ends.
func (r *Reclaimer) runUnlistedSearch(ctx context.Context) {
	var jobs errgroup.Group
	jobs.SetLimit(maxSearchJobs)
	defer func() { _ = jobs.Wait() }() // the jobs log their errors
	searchedAt := map[exnode.DepotID]time.Time{}
	for wait.Sleep(ctx, passInterval) == nil {
		for _, depot := range r.listDepotsToSearch(searchedAt) {
			searchedAt[depot.ID] = time.Now()
			jobs.Go(func() error {
				if err := r.FreeUnlisted(ctx, depot); err != nil && ctx.Err() == nil {
					r.config.Logger.Warn("cannot free unlisted allocations", "depot", depot.ID, "error", err)
				}
				return nil
			})
		}
	}
}

// listDepotsToSearch returns the depots at reserved sites that hold more bytes than the catalog lists, and are due for a search.
func (r *Reclaimer) listDepotsToSearch(searchedAt map[exnode.DepotID]time.Time) []catalog.Depot {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	sites, interval := r.GetReservedSites(), view.Settings().RepairWindow/searchIntervalDivisor
	return slices.DeleteFunc(slices.Clone(view.Depots().List()), func(depot catalog.Depot) bool {
		entry, last := r.config.Resolver.Directory.Get(depot.ID), searchedAt[depot.ID]
		isDue := time.Since(last) > interval || entry.StartedAt.After(last)
		return !isDue || !entry.Online || !slices.Contains(sites, depot.Site) || entry.CapacityBytes-entry.FreeBytes <= view.GetDepotUsage(depot.Number).Bytes
	})
}

// FreeUnlisted frees the allocations on depot that the catalog does not list, and never will.
func (r *Reclaimer) FreeUnlisted(ctx context.Context, depot catalog.Depot) error {
	before := r.config.Catalog.OpenLocalView()
	hasEnded := before.NewEndedGenerationTest()
	before.Close()
	untaggedLengths := map[exnode.AllocationID]int64{}
	ids, err := r.listAllocations(ctx, depot.Depot, func(item depotclient.InventoryItem) bool {
		if item.Tag == 0 {
			untaggedLengths[item.ID] = item.Length
		}
		return isExtendedCopy(item) || hasEnded(item.Tag)
	})
	if err == nil {
		err = r.recordDirectUsage(depot, untaggedLengths)
	}
	if err != nil {
		return err
	}
	isRunning := r.config.ListRunningCopies(depot.ID)
	ids = slices.DeleteFunc(ids, func(id exnode.AllocationID) bool { return isRunning[id] })
	freedCount, err := FreeIfUnlisted(ctx, r.config.Catalog, r.config.Depots, depot, ids)
	if freedCount > 0 {
		r.config.Logger.Info("freeing unlisted allocations to make room", "depot", depot.ID, "allocation_count", freedCount)
	}
	return err
}

// directUsage is the size of a depot's allocations that are neither listed nor tagged.
type directUsage struct {
	byteCount  int64
	measuredAt time.Time
}

func (r *Reclaimer) recordDirectUsage(depot catalog.Depot, untaggedLengths map[exnode.AllocationID]int64) error {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	ids, err := view.SubtractListed(depot.Number, slices.Collect(maps.Keys(untaggedLengths)))
	usage := directUsage{measuredAt: time.Now()}
	for _, id := range ids {
		usage.byteCount += untaggedLengths[id]
	}
	r.direct.Store(depot.ID, usage)
	return err
}

// getDirectBytes returns zero once the depot is due for another search.
func (r *Reclaimer) getDirectBytes(id exnode.DepotID, repairWindow time.Duration) int64 {
	value, _ := r.direct.Load(id)
	if usage, _ := value.(directUsage); time.Since(usage.measuredAt) <= repairWindow/searchIntervalDivisor {
		return usage.byteCount
	}
	return 0
}

// FreeIfUnlisted frees those of ids that source does not list on depot, unless it is held. No command may be able to list them later.
func FreeIfUnlisted(ctx context.Context, source *catalog.Catalog, client *depotclient.Client, depot catalog.Depot, ids []exnode.AllocationID,
) (unlistedCount int, _ error) {
	// The view is linearizable, so it has every command that has listed one.
	view, err := source.OpenView(ctx)
	if err != nil {
		return 0, err
	}
	isHeld, heldErr := view.IsHeld()
	ids, err = view.SubtractListed(depot.Number, ids)
	view.Close()
	if err = cmp.Or(heldErr, err); err != nil || isHeld || len(ids) == 0 {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, freeTimeout)
	defer cancel()
	return len(ids), client.FreeAllocations(ctx, depot.Depot, ids)
}

// listAllocations returns the IDs of the allocations on depot for which isSelected is true.
func (r *Reclaimer) listAllocations(ctx context.Context, depot exnode.Depot, isSelected func(depotclient.InventoryItem) bool) (ids []exnode.AllocationID, err error) {
	for cursor := uint32(0); ; {
		pageCtx, cancel := context.WithTimeout(ctx, depotclient.DefaultStallTimeout)
		items, nextCursor, err := r.config.Depots.ListAllocations(pageCtx, depot, cursor)
		cancel()
		for _, item := range items {
			if isSelected(item) {
				ids = append(ids, item.ID)
			}
		}
		if err != nil || nextCursor <= cursor {
			return ids, err
		}
		cursor = nextCursor
	}
}
