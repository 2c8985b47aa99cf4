package renewal

import (
	"context"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// replicaFailure is a listed replica that its depot reported as absent or corrupt.
type replicaFailure struct {
	catalog.IndexRow
	state  exnode.ReplicaState
	lapsed bool // it is absent because its lease ended
}

// queueAbsences classifies and queues the failures that a sweep found, unless the catalog has them already.
func (r *Renewer) queueAbsences(ctx context.Context, depot catalog.Depot, failures []replicaFailure) error {
	// The current view omits most replicas that were delisted and freed during the sweep.
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	var absent, corrupt []replicaFailure
	var absentReplicas []catalog.Replica
	for _, failure := range failures {
		_, extent, _, err := view.GetLiveExtent(failure.ExtentID)
		if err != nil {
			return fmt.Errorf("read the extent of a replica that is %s: %w", failure.state, err)
		}
		switch index := extent.FindReplica(depot.Number, failure.Key); {
		case index < 0:
		case failure.state == exnode.StateAbsent:
			absent, absentReplicas = append(absent, failure), append(absentReplicas, extent.Replicas[index])
		case extent.Replicas[index].State != exnode.StateCorrupt:
			corrupt = append(corrupt, failure)
		}
	}
	if len(absent) > 0 {
		for index, lapsed := range r.config.Resolver.FindLapses(ctx, depot.Depot, absentReplicas) {
			absent[index].lapsed = lapsed
		}
	}
	if queued := slices.Concat(absent, corrupt); len(queued) > 0 {
		r.absences.Store(depot.Number, &queued)
	}
	return nil
}

// proposeAbsences records the queued absences in the catalog. It runs apart
// from the sweeps, because it is the only part of renewal that needs a quorum.
func (r *Renewer) proposeAbsences(ctx context.Context) {
	for depot, absences := range r.absences.Range {
		for batch := range slices.Chunk(*absences.(*[]replicaFailure), catalog.BatchLimit) {
			if err := r.proposeBatch(ctx, depot.(catalog.DepotNumber), batch); err != nil {
				r.config.Logger.Debug("recording absent replicas failed", "depot_number", depot, "error", err)
				return
			}
		}
		r.absences.CompareAndDelete(depot, absences)
	}
}

// proposeBatch records the absences that are still listed. A sweep from a
// stale catalog copy also finds the replicas that were freed on purpose since.
func (r *Renewer) proposeBatch(ctx context.Context, number catalog.DepotNumber, absences []replicaFailure) error {
	view, err := r.config.Catalog.OpenView(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	command := &pb.MarkReplicasCommand{}
	for _, absent := range absences {
		if _, extent, _, err := view.GetLiveExtent(absent.ExtentID); err != nil || extent.FindReplica(number, absent.Key) >= 0 {
			command.Marks = append(command.Marks, &pb.MarkReplicasCommand_Mark{
				Replica: absent.EncodeReplicaReference(number, absent.Key), State: pbconv.EncodeReplicaState(absent.state), Lapsed: absent.lapsed,
			})
		}
	}
	if len(command.Marks) == 0 {
		return nil
	}
	if _, err := r.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: command}}); err != nil {
		return err
	}
	depot, _ := view.Depots().Get(number)
	r.config.Logger.Warn("listed replicas are absent or corrupt", "depot", depot.ID, "replica_count", len(command.Marks),
		"lapsed", slices.ContainsFunc(command.Marks, (*pb.MarkReplicasCommand_Mark).GetLapsed))
	return nil
}
