package inventory

import (
	"context"
	"math"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
)

// A depot may lack the space for a second copy of all that it has to adopt. Each of those allocations
// is then freed as soon as its copy on the same depot is listed, so the depot keeps the same bytes.

// adoptionTag makes a copy replaceable in turn, if another restore follows. It is the copy tag of a lease
// that no renewal exceeds, so the reclaimer never frees such a copy.
const adoptionTag = math.MaxUint64

// markReplaceable sets isReplaceable on the adoptions whose allocation serves no other extent, and
// was stored by repair, by an adoption or by an upload that has ended. Any other may belong to a running client.
func (s survey) markReplaceable(adoptions []adoption) {
	useCounts := map[exnode.AllocationID]int{}
	for _, adopted := range adoptions {
		useCounts[adopted.ID]++
	}
	for index, adopted := range adoptions {
		adoptions[index].isReplaceable = useCounts[adopted.ID] == 1 && (reclaim.IsCopyTag(adopted.Tag) || s.hasUploadEnded(adopted.Tag))
	}
}

// freeReplaced frees the replaceable allocations that are still unlisted, and whose copies are listed on depot.
func (r Recoverer) freeReplaced(ctx context.Context, depot catalog.Depot, adoptions []adoption) error {
	var ids, freedIDs []exnode.AllocationID
	for _, adopted := range adoptions {
		if adopted.isReplaceable {
			ids = append(ids, adopted.ID, adopted.copyKey.AllocationID())
		}
	}
	if len(ids) == 0 {
		return nil
	}
	view, err := r.Catalog.OpenView(ctx)
	if err != nil {
		return err
	}
	unlistedIDs, err := view.SubtractListed(depot.Number, ids)
	view.Close()
	for pair := range slices.Chunk(ids, 2) {
		if sourceID, copyID := pair[0], pair[1]; slices.Contains(unlistedIDs, sourceID) && !slices.Contains(unlistedIDs, copyID) {
			freedIDs = append(freedIDs, sourceID)
		}
	}
	if err != nil || len(freedIDs) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, depotTimeout)
	defer cancel()
	return r.Depots.FreeAllocations(ctx, depot.Depot, freedIDs)
}
