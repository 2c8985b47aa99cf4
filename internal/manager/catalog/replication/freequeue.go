package replication

import (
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
