package renewal

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// absence is a listed replica that its depot no longer holds.
type absence struct {
	catalog.IndexRow
	lapsed bool // the cause is the end of its lease
}

// absenceQueue holds the absences that the catalog has not recorded yet. A later
// sweep replaces its depot's list, so the queue stays bounded without a quorum.
type absenceQueue struct {
	byDepot sync.Map // catalog.DepotNumber to *[]absence
}

// queueAbsences classifies and queues the rows that a sweep found absent.
func (r *Renewer) queueAbsences(ctx context.Context, depot catalog.Depot, rows []catalog.IndexRow) error {
	// The current view omits most replicas that were delisted and freed during the sweep.
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	var absences []absence
	var replicas []catalog.Replica
	for _, row := range rows {
		_, extent, _, err := view.GetLiveExtent(row.ExtentID)
		if err != nil {
			return fmt.Errorf("read the extent of an absent replica: %w", err)
		}
		if index := extent.FindReplica(depot.Number, row.Key); index >= 0 {
			absences, replicas = append(absences, absence{IndexRow: row}), append(replicas, extent.Replicas[index])
		}
	}
	if len(absences) == 0 {
		return nil
	}
	for index, lapsed := range r.config.Resolver.FindLapses(ctx, depot.Depot, replicas) {
		absences[index].lapsed = lapsed
	}
	r.absences.byDepot.Store(depot.Number, &absences)
	return nil
}

// proposeAbsences records the queued absences in the catalog. It runs apart
// from the sweeps, because it is the only part of renewal that needs a quorum.
func (r *Renewer) proposeAbsences(ctx context.Context) {
	for depot, absences := range r.absences.byDepot.Range {
		for batch := range slices.Chunk(*absences.(*[]absence), catalog.BatchLimit) {
			if err := r.proposeBatch(ctx, depot.(catalog.DepotNumber), batch); err != nil {
				r.config.Logger.Debug("recording absent replicas failed", "depot_number", depot, "error", err)
				return
			}
		}
		r.absences.byDepot.CompareAndDelete(depot, absences)
	}
}

// proposeBatch records the absences that are still listed. A sweep from a
// stale catalog copy also finds the replicas that were freed on purpose since.
func (r *Renewer) proposeBatch(ctx context.Context, number catalog.DepotNumber, absences []absence) error {
	view, err := r.config.Catalog.OpenView(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	absences = slices.DeleteFunc(slices.Clone(absences), func(absent absence) bool {
		_, extent, _, err := view.GetLiveExtent(absent.ExtentID)
		return err == nil && extent.FindReplica(number, absent.Key) < 0
	})
	if len(absences) == 0 {
		return nil
	}
	if _, err := r.config.Catalog.Propose(ctx, encodeAbsences(number, absences)); err != nil {
		return err
	}
	depot, _ := view.Depots().Get(number)
	r.config.Logger.Warn("listed replicas are absent", "depot", depot.ID, "replica_count", len(absences),
		"lapsed", slices.ContainsFunc(absences, func(absent absence) bool { return absent.lapsed }))
	return nil
}

func encodeAbsences(depot catalog.DepotNumber, absences []absence) *pb.Command {
	command := &pb.MarkReplicasCommand{}
	for _, absent := range absences {
		command.Marks = append(command.Marks, &pb.MarkReplicasCommand_Mark{
			Replica: absent.EncodeReplicaReference(depot, absent.Key),
			State:   pb.ReplicaState_REPLICA_STATE_ABSENT,
			Lapsed:  absent.lapsed,
		})
	}
	return &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: command}}
}
