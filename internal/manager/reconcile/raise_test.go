package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// raiseMinReplicas starts the task of "policy set --replicas" for /file, and applies its one page.
func (f *fixture) raiseMinReplicas(count uint32) (taskID uint64) {
	request := &pb.StartTaskRequest{Kind: pb.TaskKind_TASK_KIND_POLICY, Path: []byte("/file"), Change: &pb.PolicyChange{MinReplicas: count}}
	taskID = f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_StartTask{StartTask: request}}).GetTaskId()
	advance := &pb.AdvanceTaskCommand{Id: taskID}
	for _, depot := range f.Depots {
		advance.OnlineSites = append(advance.OnlineSites, string(depot.Site))
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_AdvanceTask{AdvanceTask: advance}})
	return taskID
}

func TestCopiesForARaisedMinimumAreNoRepairWhileTheirTaskIsOpen(t *testing.T) {
	f := newFixture(t, 6)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.raiseMinReplicas(4)
	taskID := f.raiseMinReplicas(5)
	require.Zero(t, f.surveyDamage().UnderReplicatedExtents)
	require.Equal(t, plan.PriorityPolicy, f.planRound(newDispatcher(f.reconciler)).copies[0].items[0].task.priority)

	cancel := &pb.Command_CancelTask{CancelTask: &pb.CancelTaskRequest{Id: taskID}}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: cancel})
	require.EqualValues(t, 1, f.surveyDamage().UnderReplicatedExtents)
}

func TestLossDuringARaiseOfTheMinimumIsDamage(t *testing.T) {
	f := newFixture(t, 6)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.raiseMinReplicas(5)
	f.StopDepot(3)
	require.EqualValues(t, 1, f.surveyDamage().UnderReplicatedExtents)
}

func TestLostHolderDoesNotMakeTheCopiesForARaisedMinimumARepair(t *testing.T) {
	f := newFixture(t, 6)
	f.ReportListedSpace([]int64{8, 8, 8, 8, 0, 0})
	f.SaveFile("/file", 1, 1, 2, 3)
	f.raiseMinReplicas(5)
	f.StopDepot(3)

	f.runRoundsUntilReplicaCount(newDispatcher(f.reconciler), 4)

	require.Zero(t, f.surveyDamage().UnderReplicatedExtents)
}
