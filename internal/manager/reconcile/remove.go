package reconcile

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Removals use no site link, but re-read the survivors from disk.
const (
	maxRemovalJobs    = 8 // of each removalClass
	maxRemovalExtents = 1024
	maxRemovalBytes   = 1 << 30
	// rereadStallTimeout is how long one depot may delay a batch before it gets a penalty.
	rereadStallTimeout = 5 * time.Second
)

// removalClass keeps the removals that depend on a slow depot from delaying the others.
type removalClass int

const (
	removalNormal removalClass = iota
	removalSlow                // a survivor has a penalty and no substitute, so the batch waits for it
	removalClassCount
)

// removalBatch is the removals of one command.
type removalBatch struct {
	class     removalClass
	items     []removalItem
	byteCount int64
}

type removalItem struct {
	survivors     catalog.Extent // with only the replicas that stay
	surplus       []catalog.Replica
	policyVersion exnode.Version
	isDisplaced   bool
}

func (b *removalBatch) isFull() bool {
	return len(b.items) >= maxRemovalExtents || b.byteCount >= maxRemovalBytes
}

// rereadSurvivors returns, for each item, the survivors as their depots report them.
func (r *Reconciler) rereadSurvivors(ctx context.Context, batch *removalBatch, depots *catalog.DepotTable) []exnode.Extent {
	extents := make([]catalog.Extent, len(batch.items))
	for index, item := range batch.items {
		extents[index] = item.survivors
	}
	if batch.class == removalSlow {
		return r.config.Auditor.VerifyExtents(ctx, depots, extents, true)
	}
	return r.config.Auditor.VerifyUnlessStalled(ctx, depots, extents, rereadStallTimeout)
}

func findUnreachableDepots(extents []exnode.Extent) map[exnode.DepotID]bool {
	depots := map[exnode.DepotID]bool{}
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			if replica.State == exnode.StateUnreachable {
				depots[replica.Depot.ID] = true
			}
		}
	}
	return depots
}

// removeSurplus proposes each removal whose re-read survivors are all good. The
// catalog frees the allocations that it delists.
func (r *Reconciler) removeSurplus(ctx context.Context, batch *removalBatch, survivors []exnode.Extent) error {
	command := &pb.RemoveReplicasCommand{}
	for index, observed := range survivors {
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
