package catalog

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FreeBatch is the allocations on one depot that one command delisted. They
// can never be listed again, so any manager may free them, however stale its view.
type FreeBatch struct {
	Depot    DepotNumber
	Revision Revision
	Keys     []exnode.ManageKey
}

func encodeFreeBatchKey(depot DepotNumber, revision Revision) key {
	return newKey(tableFreeQueue).withDepot(depot).withUint64(uint64(revision))
}

func decodeFreeBatch(suffix, value []byte) (FreeBatch, error) {
	batch := FreeBatch{Depot: decodeDepotNumber(suffix), Revision: Revision(decodeInt64(suffix[depotNumberSize:]))}
	for manageKey := range slices.Chunk(value, exnode.KeySize) {
		batch.Keys = append(batch.Keys, exnode.ManageKey(manageKey))
	}
	return batch, nil
}

// ScanFreeQueue iterates over the batches that wait to be freed on a depot, oldest first.
func (r *reader) ScanFreeQueue(depot DepotNumber) Scan[FreeBatch] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableFreeQueue).withDepot(depot)), decodeFreeBatch)
}

// ListDepotsWithFrees returns the depots whose free queue is not empty, or none while IsHeld.
func (r *reader) ListDepotsWithFrees() ([]DepotNumber, error) {
	return r.listQueuedDepots(tableFreeQueue)
}

func (r *reader) listQueuedDepots(table byte) ([]DepotNumber, error) {
	if isHeld, err := r.IsHeld(); isHeld || err != nil {
		return nil, err
	}
	var depots []DepotNumber
	for next := DepotNumber(0); ; {
		keys := rowstore.WithPrefix(newKey(table)).StartAt(newKey(table).withDepot(next))
		depot, found, err := rowstore.GetFirst(&r.rows, keys, func(suffix, _ []byte) (DepotNumber, error) { return decodeDepotNumber(suffix), nil })
		if !found {
			return depots, err
		}
		depots, next = append(depots, depot), depot+1
	}
}

// enqueueFree queues a delisted replica's allocation to be freed.
func (t *transaction) enqueueFree(replica Replica) {
	t.frees[replica.Depot] = append(t.frees[replica.Depot], replica.Key[:]...)
}

func (t *transaction) flushFrees() {
	for depot, manageKeys := range t.frees {
		t.setRow(encodeFreeBatchKey(depot, t.revision), manageKeys)
	}
}

func (t *transaction) dequeueFrees(command *pb.DequeueFreesCommand) {
	for _, batch := range command.GetBatches() {
		t.deleteRow(encodeFreeBatchKey(DepotNumber(batch.GetDepotNumber()), Revision(batch.GetRevision())))
	}
	for _, batch := range command.GetOrphanBatches() {
		t.deleteRow(encodeOrphanKey(DepotNumber(batch.GetDepotNumber()), batch.GetRevision()))
	}
}
