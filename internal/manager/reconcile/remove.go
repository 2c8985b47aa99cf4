package reconcile

import (
	"context"
	"errors"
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

// removalClass has its own batches and jobs, so that the removals of one class delay no other.
type removalClass int

const (
	removalNormal removalClass = iota
	removalUrgent              // it makes room for a repair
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
	survivors     catalog.Extent // with only the replicas to re-read, which stay
	surplus       []catalog.Replica
	policyVersion exnode.Version
	// isBelowK means that the surplus is corrupt and blocks a repair. The catalog removes nothing below k, so it is marked absent.
	isBelowK    bool
	isDisplaced bool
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
	removal, marks := &pb.RemoveReplicasCommand{}, &pb.MarkReplicasCommand{}
	for index, observed := range survivors {
		item := batch.items[index]
		if !exnode.AssessHealth(observed.Replicas, 0).Satisfies(len(item.survivors.Replicas)) {
			continue
		}
		r.removedReplicas.Add(float64(len(item.surplus)))
		if !item.isBelowK {
			removal.Removals = append(removal.Removals, &pb.RemoveReplicasCommand_Removal{
				Extent:        item.survivors.EncodeReference(),
				PolicyVersion: uint64(item.policyVersion),
				RemovedKeys:   encodeKeys(item.surplus),
				SurvivorKeys:  encodeKeys(item.survivors.Replicas),
			})
			continue
		}
		for _, replica := range item.surplus {
			marks.Marks = append(marks.Marks,
				&pb.MarkReplicasCommand_Mark{Replica: item.survivors.EncodeReplicaReference(replica.Depot, replica.Key), State: pb.ReplicaState_REPLICA_STATE_ABSENT})
		}
	}
	var removalErr, markErr error
	if len(removal.Removals) > 0 {
		_, removalErr = r.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_RemoveReplicas{RemoveReplicas: removal}})
	}
	if len(marks.Marks) > 0 {
		_, markErr = r.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: marks}})
	}
	return errors.Join(removalErr, markErr)
}

func encodeKeys(replicas []catalog.Replica) [][]byte {
	keys := make([][]byte, len(replicas))
	for index := range replicas {
		keys[index] = replicas[index].Key[:]
	}
	return keys
}
