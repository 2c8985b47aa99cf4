package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Select returns the depots that selection names, or CodeNotFound if there are none.
func (t *DepotTable) Select(selection *pb.DepotSelection) ([]Depot, error) {
	depots := slices.DeleteFunc(slices.Clone(t.rows), func(depot Depot) bool {
		isNamed := depot.NodeName != "" && depot.NodeName == selection.GetNodeName()
		return !isNamed && string(depot.Site) != selection.GetSite() && !bytes.Equal(depot.ID[:], selection.GetDepotId())
	})
	switch {
	case len(depots) > 0:
		return depots, nil
	case len(selection.GetDepotId()) > 0:
		return nil, reject(connect.CodeNotFound, "no depot has the ID %x", selection.GetDepotId())
	case selection.GetNodeName() != "":
		return nil, reject(connect.CodeNotFound, "node %q has never run a depot", selection.GetNodeName())
	default:
		return nil, reject(connect.CodeNotFound, "no depot is at site %q", selection.GetSite())
	}
}

// CountUndrainedBySite counts the depots of each site that are neither draining nor in omitted.
func (t *DepotTable) CountUndrainedBySite(omitted ...Depot) map[exnode.Site]int64 {
	counts := map[exnode.Site]int64{}
	for _, depot := range t.List() {
		if !depot.Draining && !slices.Contains(omitted, depot) {
			counts[depot.Site]++
		}
	}
	return counts
}

// SumDepotUsage counts the replicas that are listed on depots.
func (r *reader) SumDepotUsage(depots []Depot) (replicaCount, byteCount int64) {
	for _, depot := range depots {
		usage := r.GetDepotUsage(depot.Number)
		replicaCount, byteCount = replicaCount+usage.Replicas, byteCount+usage.Bytes
	}
	return replicaCount, byteCount
}

// CheckDrainVerifiable refuses to report a listedCount of zero while the depots may hold needed copies that are unlisted.
func (r *reader) CheckDrainVerifiable(listedCount int64) error {
	isHeld, err := r.IsHeld()
	if isHeld && listedCount == 0 && err == nil {
		return reject(connect.CodeFailedPrecondition, `keep the disk for now: the catalog was restored or recovered, and may not list `+
			`all copies that files need; repeat this command after an admin has run "depotfs catalog release"`)
	}
	return err
}

// setDraining lets an admin drain any depot, and a depot itself. If the command has an estimate
// of the space without the depots, the admitted data must fit into it. It returns the ID of the drain's task.
func (t *transaction) setDraining(request *pb.SetDrainingRequest) (taskID uint64, _ error) {
	isOwnDepot := t.caller != nil && proto.Equal(request.GetDepots(), &pb.DepotSelection{NodeName: t.caller.GetName()})
	if !t.caller.GetAdmin() && !isOwnDepot {
		return 0, reject(connect.CodePermissionDenied, "%s is not an admin and cannot drain depots", t.caller.GetName())
	}
	depots, err := t.depots.Select(request.GetDepots())
	if err != nil {
		return 0, err
	}
	var sites []exnode.Site
	for _, depot := range depots {
		sites = append(sites, depot.Site)
		depot.Draining = request.GetDraining()
		t.writeDepot(depot)
	}
	err = t.checkSpace(t.space, func(pool admission.Pool) error {
		if err := pool.CheckSites(); err != nil {
			return fmt.Errorf("the other depots cannot take over: %w", err)
		}
		if err := pool.CheckAddedReplicas(sites...); err != nil && !t.predatesFormat(4) {
			return fmt.Errorf("the other depots cannot take over the replicas above k, so trim some first: %w", err)
		}
		return nil
	})
	if err != nil || t.predatesFormat(5) {
		return 0, err
	}
	return t.updateDrainTasks(request, depots)
}

// updateDrainTasks gives a drain of depots a task, unless it has one, or cancels the tasks of those that the request has ended.
func (t *transaction) updateDrainTasks(request *pb.SetDrainingRequest, depots []Depot) (taskID uint64, _ error) {
	for task, err := range t.ScanTasks(0, true) {
		if err == nil && task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN {
			if request.GetDraining() && proto.Equal(task.GetDepots(), request.GetDepots()) {
				return task.GetId(), nil
			}
			drained, _ := t.depots.Select(task.GetDepots())
			if !request.GetDraining() && slices.ContainsFunc(drained, func(depot Depot) bool { return !depot.Draining }) {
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
		Kind: pb.TaskKind_TASK_KIND_DRAIN, State: pb.TaskState_TASK_STATE_RUNNING, Owner: t.caller.GetName(), Depots: request.GetDepots(),
		Progress: &pb.TaskProgress{TotalBytes: byteCount, RemainingBytes: byteCount, RemainingReplicas: replicaCount},
	})
}

// refusesNewReplicas reports whether a depot is draining. A drain ends when its depots list
// no replica, so one that was still in transit must not be listed afterwards.
func (t *transaction) refusesNewReplicas(number DepotNumber) bool {
	depot, _ := t.depots.Get(number)
	return depot.Draining && !t.predatesFormat(4)
}
