package tasks

import (
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// SetDraining lets an admin drain any depot, and a depot itself. If the command has an estimate
// of the space without the depots, the admitted data must fit into it. It returns the ID of the drain's task.
func (t *Transaction) SetDraining(request *pb.SetDrainingRequest) (taskID uint64, _ error) {
	isOwnDepot := t.Caller != nil && proto.Equal(request.GetDepots(), &pb.DepotSelection{NodeName: t.Caller.GetName()})
	if !t.Caller.GetAdmin() && !isOwnDepot {
		return 0, core.Reject(connect.CodePermissionDenied, "%s is not an admin and cannot drain depots", t.Caller.GetName())
	}
	depots, err := t.Depots().Select(request.GetDepots())
	if err != nil {
		return 0, err
	}
	var sites []exnode.Site
	for _, depot := range depots {
		sites = append(sites, depot.Site)
		depot.Draining = request.GetDraining()
		t.WriteDepot(depot)
	}
	err = t.CheckSpace(t.Space, func(pool admission.Pool) error {
		if err := pool.CheckSites(); err != nil {
			return fmt.Errorf("the other depots cannot take over: %w", err)
		}
		if err := pool.CheckAddedReplicas(sites...); err != nil && !t.PredatesFormat(4) {
			return fmt.Errorf("the other depots cannot take over the replicas above k, so trim some first: %w", err)
		}
		return nil
	})
	if err != nil || t.PredatesFormat(5) {
		return 0, err
	}
	return t.updateDrainTasks(request, depots)
}

// updateDrainTasks gives a drain of depots a task, unless it has one, or cancels the tasks of those that the request has ended.
func (t *Transaction) updateDrainTasks(request *pb.SetDrainingRequest, depots []replication.Depot) (taskID uint64, _ error) {
	for task, err := range t.ScanTasks(0, true) {
		if err == nil && task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN {
			if request.GetDraining() && proto.Equal(task.GetDepots(), request.GetDepots()) {
				return task.GetId(), nil
			}
			drained, _ := t.Depots().Select(task.GetDepots())
			if !request.GetDraining() && slices.ContainsFunc(drained, func(depot replication.Depot) bool { return !depot.Draining }) {
				err = t.endTask(task, pb.TaskState_TASK_STATE_CANCELLED)
			}
		}
		if err != nil {
			return 0, err
		}
	}
	if !request.GetDraining() {
		return 0, nil
	}
	replicaCount, byteCount := t.SumDepotUsage(depots)
	return t.startTask(&pb.TaskRecord{
		Kind: pb.TaskKind_TASK_KIND_DRAIN, State: pb.TaskState_TASK_STATE_RUNNING, Owner: t.Caller.GetName(), Depots: request.GetDepots(),
		Progress: &pb.TaskProgress{TotalBytes: byteCount, RemainingBytes: byteCount, RemainingReplicas: replicaCount},
	})
}
