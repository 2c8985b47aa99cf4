package replication

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// An orphan is an allocation that an upload stored, and that is not listed after
// the upload's generation has ended. Freeing one is safe:
//
//   - A client tags its allocations with its generation, and derives their keys from it.
//     Only a SaveFiles command with that generation can therefore list them.
//   - The command that puts a generation in the orphan queue also ends it, and generations are
//     never reused. A request with an unknown outcome has either taken effect before
//     that command, or is rejected.
//
// So a view that has the queue's row has every listing of the generation that there will ever be.

func encodeOrphanKey(depot core.DepotNumber, generation uint64) core.Key {
	return core.NewKey(core.TableOrphanQueue).WithDepot(depot).WithUint64(generation)
}

// EnqueueOrphans has every depot searched for the orphans of a generation that the current command ends. A user's command
// that ends too many leaves the rest to their leases, which nothing renews, and to the reclaimer.
func (t *Transaction) EnqueueOrphans(generation uint64) {
	if !t.Budget.CanAffordRows(2 * len(t.depots.List())) { // SetRow reads and writes
		return
	}
	for _, depot := range t.depots.List() {
		t.SetRow(encodeOrphanKey(depot.Number, generation), nil)
	}
}

// EnqueueOrphansOn is EnqueueOrphans for the depots that a client names. It ignores unknown ones.
func (t *Transaction) EnqueueOrphansOn(depotNumbers []uint32, generation uint64) {
	for _, number := range slices.Compact(slices.Sorted(slices.Values(depotNumbers))) {
		if depot, isKnown := t.depots.Get(core.DepotNumber(number)); isKnown {
			t.SetRow(encodeOrphanKey(depot.Number, generation), nil)
		}
	}
}

// ListDepotsWithOrphans returns the depots whose orphan queue is not empty, or none while IsHeld.
func (r *Reader) ListDepotsWithOrphans() ([]core.DepotNumber, error) {
	return r.listQueuedDepots(core.TableOrphanQueue)
}

// ScanOrphanQueue iterates over the ended generations that may have left orphans on a depot.
func (r *Reader) ScanOrphanQueue(depot core.DepotNumber) core.Scan[uint64] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableOrphanQueue).WithDepot(depot)), func(suffix, _ []byte) (uint64, error) {
		return uint64(core.DecodeInt64(suffix[core.DepotNumberSize:])), nil
	})
}

// FindOrphans returns the unlisted allocations among tagged, which a depot holds with
// one of generations as their tag. It returns none unless this view proves that they can
// never be listed: it has all the generations in the depot's queue, and is not held.
func (r *Reader) FindOrphans(depot core.DepotNumber, generations []uint64, tagged []exnode.AllocationID) ([]exnode.AllocationID, error) {
	if isHeld, err := r.IsHeld(); isHeld || err != nil {
		return nil, err
	}
	for _, generation := range generations {
		if _, isQueued, err := rowstore.Get(&r.Rows, encodeOrphanKey(depot, generation), rowstore.DecodeKeySuffix); !isQueued {
			return nil, err
		}
	}
	return r.SubtractListed(depot, tagged)
}

// SubtractListed returns those of ids that the catalog does not list on a depot.
func (r *Reader) SubtractListed(depot core.DepotNumber, ids []exnode.AllocationID) ([]exnode.AllocationID, error) {
	orphans := make(map[exnode.AllocationID]struct{}, len(ids))
	for _, id := range ids {
		orphans[id] = struct{}{}
	}
	for row, err := range r.ScanDepotIndex(depot, IndexRow{}) {
		if err != nil {
			return nil, err
		}
		delete(orphans, row.Key.AllocationID())
	}
	return slices.Collect(maps.Keys(orphans)), nil
}
