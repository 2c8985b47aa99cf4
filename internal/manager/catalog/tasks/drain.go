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
	return t.setDraining(request, getDrainReason(request.GetDepots(), t.Caller.GetName()), false)
}

// setDraining adds or withdraws reason. A depot drains while it has any.
// An admin who names a depot to cancel withdraws all, unless that isTaskCancellation.
func (t *Transaction) setDraining(request *pb.SetDrainingRequest, reason replication.DrainReasons, isTaskCancellation bool) (taskID uint64, _ error) {
	isOwnDepot := t.Caller != nil && proto.Equal(request.GetDepots(), &pb.DepotSelection{NodeName: t.Caller.GetName()})
	if !t.Caller.GetAdmin() && !isOwnDepot {
		return 0, core.Reject(connect.CodePermissionDenied, "%s is not an admin and cannot drain depots", t.Caller.GetName())
	}
	depots, err := t.Depots().Select(request.GetDepots())
	if err != nil {
		return 0, err
	}
	var sites []exnode.Site
	wereAllDraining := !slices.ContainsFunc(depots, isUndrained)
	for index, depot := range depots {
		switch {
		case t.PredatesFormat(6):
			depot.Draining = request.GetDraining()
		case request.GetDraining():
			depot = addDrainReason(depot, reason, wereAllDraining)
		case reason == replication.DrainOfDepot && !isTaskCancellation:
			depot.Draining, depot.DrainReasons = false, 0
		default:
			depot.DrainReasons &^= reason
			depot.Draining = depot.DrainReasons != 0
		}
		sites, depots[index] = append(sites, depot.Site), depot
		t.WriteDepot(depot)
	}
	if !request.GetDraining() && !isTaskCancellation && !slices.ContainsFunc(depots, isUndrained) {
		return 0, core.Reject(connect.CodeFailedPrecondition, `another drain or retirement covers %s; an admin can end all with "depotfs drain --cancel %[1]s"`, depots[0].ID)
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
	return t.updateDrainTasks(request, reason, depots)
}

func isUndrained(depot replication.Depot) bool { return !depot.Draining }

// getDrainReason takes a drain for a retirement only if its requester is the selected depot.
func getDrainReason(selection *pb.DepotSelection, requester string) replication.DrainReasons {
	switch {
	case selection.GetSite() != "":
		return replication.DrainOfSite
	case selection.GetNodeName() != "" && selection.GetNodeName() == requester:
		return replication.DrainForRetirement
	default:
		return replication.DrainOfDepot
	}
}

func getTaskDrainReason(task *pb.TaskRecord) replication.DrainReasons {
	return getDrainReason(task.GetDepots(), task.GetOwner())
}

// addDrainReason takes a drain without a recorded reason for one of the depot, unless isRepeated: all selected depots were draining.
func addDrainReason(depot replication.Depot, reason replication.DrainReasons, isRepeated bool) replication.Depot {
	if depot.Draining && depot.DrainReasons == 0 && !isRepeated {
		reason |= replication.DrainOfDepot
	}
	depot.Draining, depot.DrainReasons = true, depot.DrainReasons|reason
	return depot
}

// lacksDrainReason reports whether the drain of task has ended for depot, or has never covered it.
func lacksDrainReason(depot replication.Depot, task *pb.TaskRecord) bool {
	return !depot.Draining || depot.DrainReasons != 0 && depot.DrainReasons&getTaskDrainReason(task) == 0
}

// ExtendOpenDrains drains the depots that have joined the site or the node of an open drain, which could otherwise never end.
func (t *Transaction) ExtendOpenDrains() error {
	if t.PredatesFormat(6) || !slices.ContainsFunc(t.Depots().List(), func(depot replication.Depot) bool { return depot.Draining }) {
		return nil
	}
	for task, err := range t.ScanTasks(0, true) {
		if err != nil {
			return err
		} else if task.GetKind() != pb.TaskKind_TASK_KIND_DRAIN {
			continue
		}
		depots, _ := t.Depots().Select(task.GetDepots()) // all may have moved to another site
		for _, depot := range depots {
			if lacksDrainReason(depot, task) {
				t.WriteDepot(addDrainReason(depot, getTaskDrainReason(task), false))
			}
		}
	}
	return nil
}

// updateDrainTasks gives a drain of depots a task, unless it has one, or cancels the tasks of those that the request has ended.
func (t *Transaction) updateDrainTasks(request *pb.SetDrainingRequest, reason replication.DrainReasons, depots []replication.Depot) (taskID uint64, _ error) {
	for task, err := range t.ScanTasks(0, true) {
		if err == nil && task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN {
			if request.GetDraining() && proto.Equal(task.GetDepots(), request.GetDepots()) && (t.PredatesFormat(6) || getTaskDrainReason(task) == reason) {
				return task.GetId(), nil
			}
			drained, _ := t.Depots().Select(task.GetDepots())
			if !request.GetDraining() && slices.ContainsFunc(drained, func(depot replication.Depot) bool { return lacksDrainReason(depot, task) }) {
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
