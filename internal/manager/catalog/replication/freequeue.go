package replication

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FreeBatch is the allocations on one depot that one command delisted. They
// can never be listed again, so any manager may free them, however stale its view.
type FreeBatch struct {
	Depot    core.DepotNumber
	Revision core.Revision
	Keys     []exnode.ManageKey
}

func encodeFreeBatchKey(depot core.DepotNumber, revision core.Revision) core.Key {
	return core.NewKey(core.TableFreeQueue).WithDepot(depot).WithUint64(uint64(revision))
}

func decodeFreeBatch(suffix, value []byte) (FreeBatch, error) {
	batch := FreeBatch{Depot: core.DecodeDepotNumber(suffix), Revision: core.Revision(core.DecodeInt64(suffix[core.DepotNumberSize:]))}
	for manageKey := range slices.Chunk(value, exnode.KeySize) {
		batch.Keys = append(batch.Keys, exnode.ManageKey(manageKey))
	}
	return batch, nil
}

// ScanFreeQueue iterates over the batches that wait to be freed on a depot, oldest first.
func (r *Reader) ScanFreeQueue(depot core.DepotNumber) core.Scan[FreeBatch] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableFreeQueue).WithDepot(depot)), decodeFreeBatch)
}

// ListDepotsWithFrees returns the depots whose free queue is not empty, or none while IsHeld.
func (r *Reader) ListDepotsWithFrees() ([]core.DepotNumber, error) {
	return r.listQueuedDepots(core.TableFreeQueue)
}

func (r *Reader) listQueuedDepots(table byte) ([]core.DepotNumber, error) {
	if isHeld, err := r.IsHeld(); isHeld || err != nil {
		return nil, err
	}
	var depots []core.DepotNumber
	for next := core.DepotNumber(0); ; {
		keys := rowstore.WithPrefix(core.NewKey(table)).StartAt(core.NewKey(table).WithDepot(next))
		depot, found, err := rowstore.GetFirst(&r.Rows, keys, func(suffix, _ []byte) (core.DepotNumber, error) { return core.DecodeDepotNumber(suffix), nil })
		if !found {
			return depots, err
		}
		depots, next = append(depots, depot), depot+1
	}
}

// enqueueFree queues a delisted replica's allocation to be freed.
func (t *Transaction) enqueueFree(replica Replica) {
	t.frees[replica.Depot] = append(t.frees[replica.Depot], replica.Key[:]...)
}

func (t *Transaction) flushFrees() {
	for depot, manageKeys := range t.frees {
		t.SetRow(encodeFreeBatchKey(depot, t.Revision()), manageKeys)
	}
}

// DequeueFrees executes the command that deletes finished batches of the free queue and the orphan queue.
func (t *Transaction) DequeueFrees(command *pb.DequeueFreesCommand) {
	for _, batch := range command.GetBatches() {
		t.DeleteRow(encodeFreeBatchKey(core.DepotNumber(batch.GetDepotNumber()), core.Revision(batch.GetRevision())))
	}
	for _, batch := range command.GetOrphanBatches() {
		t.DeleteRow(encodeOrphanKey(core.DepotNumber(batch.GetDepotNumber()), batch.GetRevision()))
	}
}

// ScanGarbage iterates over the removed contents that still have extents.
func (r *Reader) ScanGarbage() core.Scan[exnode.ContentID] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableGarbage)), func(suffix, _ []byte) (exnode.ContentID, error) { return core.DecodeContentID(suffix), nil })
}

// CollectGarbage executes the command that deletes one batch of the extents of removed contents.
func (t *Transaction) CollectGarbage(command *pb.CollectGarbageCommand) (*pb.CollectGarbageResult, error) {
	result, extentBudget := &pb.CollectGarbageResult{}, t.ShrinkBatch(core.BatchLimit)
	for _, id := range command.GetContents() {
		extentCount, more, err := t.collectContent(exnode.ContentID(id), extentBudget)
		if more || err != nil {
			return result, err
		}
		extentBudget -= extentCount
		result.CompletedContents++
	}
	return result, nil
}

// collectContent deletes up to limit extents of a content, if it is garbage, and queues their allocations to be freed.
func (t *Transaction) collectContent(id exnode.ContentID, limit int) (extentCount int, more bool, err error) {
	garbageKey := core.NewKey(core.TableGarbage).WithContent(id)
	offset, isGarbage, err := rowstore.Get(&t.Rows, garbageKey, core.DecodeInt64Value)
	if !isGarbage {
		return 0, false, err
	}
	extents, more, err := core.Collect(t.ScanExtents(id, offset), limit)
	if err != nil {
		return 0, false, err
	}
	for _, extent := range extents {
		t.DeleteExtent(extent)
		for _, replica := range extent.Replicas {
			t.enqueueFree(replica)
		}
		offset = extent.End()
	}
	if more {
		t.SetRow(garbageKey, core.AppendInt64(nil, offset)) // so that the next batch does not scan these tombstones
	} else {
		t.DeleteRow(garbageKey)
	}
	return len(extents), more, nil
}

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
		if isQueued, err := r.Rows.HasRow(encodeOrphanKey(depot, generation)); !isQueued {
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
