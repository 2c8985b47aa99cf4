package reconcile

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/catalog"
	"github.com/suvela/depotfs/internal/pb"
)

// Removals use no site link, but re-read the survivors from disk.
const (
	maxRemovalJobs    = 8
	maxRemovalExtents = 1024
	maxRemovalBytes   = 1 << 30
)

// removalBatch is the removals of one command.
type removalBatch struct {
	items     []removalItem
	byteCount int64
}

type removalItem struct {
	survivors     catalog.Extent // with only the replicas that stay
	surplus       []catalog.Replica
	policyVersion exnode.Version
}

func (b *removalBatch) isFull() bool {
	return len(b.items) >= maxRemovalExtents || b.byteCount >= maxRemovalBytes
}

// removeSurplus re-reads the survivors, and proposes each removal whose
// survivors are all good. The catalog frees the allocations that it delists.
func (r *Reconciler) removeSurplus(ctx context.Context, batch *removalBatch, depots *catalog.DepotTable) error {
	extents := make([]catalog.Extent, len(batch.items))
	for index, item := range batch.items {
		extents[index] = item.survivors
	}
	command := &pb.RemoveReplicasCommand{}
	for index, observed := range r.config.Auditor.VerifyExtents(ctx, depots, extents, true) {
		if item := batch.items[index]; exnode.AssessHealth(observed.Replicas, 0).Satisfies(len(item.survivors.Replicas)) {
			command.Removals = append(command.Removals, &pb.RemoveReplicasCommand_Removal{
				Extent:        item.survivors.EncodeReference(),
				PolicyVersion: uint64(item.policyVersion),
				RemovedKeys:   encodeKeys(item.surplus),
				SurvivorKeys:  encodeKeys(item.survivors.Replicas),
			})
			r.removedReplicas.Add(float64(len(item.surplus)))
		}
	}
	if len(command.Removals) == 0 {
		return nil
	}
	_, err := r.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_RemoveReplicas{RemoveReplicas: command}})
	return err
}

func encodeKeys(replicas []catalog.Replica) [][]byte {
	keys := make([][]byte, len(replicas))
	for index := range replicas {
		keys[index] = replicas[index].Key[:]
	}
	return keys
}
