package reconcile

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Removals use no site link, but re-read the survivors from disk.
const (
	maxRemovalJobs    = 8 // of each removalClass
	maxRemovalExtents = 1024
	maxRemovalBytes   = 1 << 30
	// rereadStallTimeout is how long one depot may delay a batch before it gets a penalty. Each stall doubles that depot's
	// timeout. So a slow survivor is read in the end, and one that hangs gives way to a substitute that has only stalled before.
	rereadStallTimeout, maxRereadStallTimeout = 5 * time.Second, 160 * time.Second
	// removalValidity bounds the time from the last probe of the survivors to the removal.
	removalValidity = 2 * rereadStallTimeout
)

// removalClass has its own batches and jobs, so that the removals of one class delay no other.
type removalClass int

const (
	removalNormal removalClass = iota
	removalUrgent              // it makes room for a repair
	removalSlow                // a survivor has a penalty, and so has any substitute
	removalIdle                // it only delists replicas on offline depots, so it takes the audit's share of the disks
	removalClassCount
)

// removalBatch is the removals of one command.
type removalBatch struct {
	class     removalClass
	items     []removalItem
	byteCount int64
	// stallTimeout is the longest of the survivors' depots.
	stallTimeout time.Duration
}

type removalItem struct {
	survivors     catalog.Extent // with only the replicas to re-read, which stay
	surplus       []catalog.Replica
	policyVersion exnode.Version
	// isBelowK means that the surplus is corrupt and blocks a repair. The catalog removes nothing below k, so it is marked absent.
	isBelowK    bool
	isDisplaced bool
}

// hasAllSurvivors reports whether observed shows every survivor as verified.
func (i removalItem) hasAllSurvivors(observed exnode.Extent) bool {
	return exnode.AssessHealth(observed.Replicas, 0).Satisfies(len(i.survivors.Replicas))
}

func (b *removalBatch) isFull() bool {
	return len(b.items) >= maxRemovalExtents || b.byteCount >= maxRemovalBytes
}

// isOnlyDelisting reports whether work removes only replicas on offline depots, which frees no space.
func isOnlyDelisting(extent *plan.Extent, work plan.Work) bool {
	return !extent.IsDisplaced() && !slices.ContainsFunc(work.Surplus, func(index int) bool {
		condition := extent.Conditions[extent.Replicas[index].Depot]
		return condition != plan.ConditionFailed && condition != plan.ConditionAwaited
	})
}

// postponesRemoval reports whether work waits for the end of a repair, whose work on the disks its re-reads would more than double.
func (d *dispatcher) postponesRemoval(extent *plan.Extent, work plan.Work) bool {
	return d.IsRepairing() && d.backlogBytes.Load() > 0 && isOnlyDelisting(extent, work)
}

// rereadSurvivors returns, for each item, the survivors as their depots report them.
func (r *Reconciler) rereadSurvivors(ctx context.Context, batch *removalBatch, depots *catalog.DepotTable) []exnode.Extent {
	extents := make([]catalog.Extent, len(batch.items))
	for index, item := range batch.items {
		extents[index] = item.survivors
	}
	return r.config.Auditor.VerifyUnlessStalled(ctx, depots, extents, batch.stallTimeout, batch.class == removalIdle)
}

// confirmSurvivors updates the re-read survivors with a probe and the directory, because a
// depot may have failed while a slower one was being read. It returns the time at which the result expires.
func (r *Reconciler) confirmSurvivors(ctx context.Context, batch *removalBatch, survivors []exnode.Extent) catalog.Time {
	view := r.config.Catalog.OpenLocalView()
	depots, expiry := view.Depots(), view.Time().Add(removalValidity)
	view.Close()
	var indexes []int
	var extents []catalog.Extent
	for index, item := range batch.items {
		if item.hasAllSurvivors(survivors[index]) {
			indexes, extents = append(indexes, index), append(extents, item.survivors)
		}
	}
	for position, probed := range r.config.Auditor.ProbeExtents(ctx, depots, extents, rereadStallTimeout) {
		for index, replica := range probed.Replicas {
			if r.config.Resolver.Directory.Get(replica.Depot.ID).IsOffline() {
				probed.Replicas[index].State = exnode.StateUnreachable
			}
		}
		survivors[indexes[position]] = probed
	}
	return expiry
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

// removeSurplus proposes each removal whose re-read survivors are all still good. The
// catalog frees the allocations that it delists.
func (r *Reconciler) removeSurplus(ctx context.Context, batch *removalBatch, survivors []exnode.Extent) error {
	ctx, cancel := context.WithTimeout(ctx, removalValidity) // catalog time stands still without a quorum
	defer cancel()
	if batch.class == removalUrgent {
		ctx = catalog.WithoutPacing(ctx)
	}
	expiryTime, marks := int64(r.confirmSurvivors(ctx, batch, survivors)), &pb.MarkReplicasCommand{}
	var removals []*pb.RemoveReplicasCommand_Removal
	for index, observed := range survivors {
		item := batch.items[index]
		if !item.hasAllSurvivors(observed) {
			continue
		}
		r.removedReplicas.Add(float64(len(item.surplus)))
		if !item.isBelowK {
			removals = append(removals, &pb.RemoveReplicasCommand_Removal{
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
	newCommand := func(part []*pb.RemoveReplicasCommand_Removal) *pb.Command {
		command := &pb.RemoveReplicasCommand{ExpiryTime: expiryTime, Removals: part}
		return &pb.Command{Operation: &pb.Command_RemoveReplicas{RemoveReplicas: command}}
	}
	_, removalErr := catalog.ProposeInBatches(ctx, r.config.Catalog, removals, maxRemovalExtents, newCommand)
	var markErr error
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
