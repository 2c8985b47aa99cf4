package taskservice

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (f fixture) addRule(path, site string) *pb.RuleInfo {
	request := &pb.AddRuleRequest{Scope: &pb.RuleScope{Path: []byte(path), Site: site}}
	command := &pb.Command{Operation: &pb.Command_AddRule{AddRule: request}}
	rule := f.Catalog.MustPropose(catalogtest.WithUser(f.t.Context(), "alice"), command).GetAddRule()
	f.waitForTask(rule.GetTaskId(), "the rule has pinned its files", func(task *pb.TaskRecord) bool {
		return task.GetState() >= pb.TaskState_TASK_STATE_RUNNING
	})
	return rule
}

// addReplicas commits a copy of each extent of a file at site-05, as the reconciler would.
func (f fixture) addReplicas(path string) {
	command := &pb.AddReplicasCommand{Time: int64(f.Catalog.GetView().Time()), ValidityNanos: int64(time.Hour)}
	for _, extent := range f.ListExtents(path) {
		addition := &pb.AddReplicasCommand_Addition{Replica: extent.EncodeReplicaReference(5, exnode.NewManageKey()), Digest: extent.Digest[:]}
		command.Additions = append(command.Additions, addition)
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: command}})
}

// waitForDelivery returns the open delivery task once its progress has the given numbers of extents.
func (f fixture) waitForDelivery(doneCount, remainingCount int64) (delivery *pb.TaskRecord) {
	f.t.Helper()
	f.WaitUntil("the delivery task has the expected progress", func() bool {
		listed, err := f.service.ListTasks(f.t.Context(), &pb.ListTasksRequest{})
		require.NoError(f.t, err)
		for _, task := range listed.GetTasks() {
			if task.GetKind() == pb.TaskKind_TASK_KIND_RULE_DELIVERY {
				delivery = task
			}
		}
		return getDoneBytes(delivery.GetProgress()) == doneCount*audittest.ExtentLength &&
			delivery.GetProgress().GetRemainingBytes() == remainingCount*audittest.ExtentLength
	})
	return delivery
}

func TestCopiesOfARulesNewFilesAreOneTaskWithoutHistory(t *testing.T) {
	f := startFixture(t, 1<<20)
	stopRunner := f.startRunner(true)
	f.addRule("/run", "site-05") // its first task counts /run/a and /run/b
	f.SaveFile("/other", 1, 1, 2, 3)
	f.SaveFile("/run/c", 4, 1, 2, 3)
	id := f.waitForDelivery(0, 4).GetId()
	f.waitForReason(id, "the repair of extents below k comes first")

	f.SaveFile("/run/d", 7, 1, 2, 3)
	f.waitForDelivery(0, 11)
	f.addReplicas("/run/c")
	f.waitForDelivery(4, 7)

	stopRunner()
	f.SaveFile("/run/e", 2, 1, 2, 5) // the rule's site has it already
	f.SaveFile("/run/f", 1, 1, 2, 3)
	f.startRunner(false)
	require.Equal(t, id, f.waitForDelivery(4, 8).GetId())

	f.addReplicas("/run/d")
	f.addReplicas("/run/f")
	require.Equal(t, pb.TaskState_TASK_STATE_DONE, f.waitForTask(id, "the task has ended", catalog.HasTaskEnded).GetState())
	f.Catalog.AdvanceTime(2 * time.Minute)
	_, err := f.Catalog.GetView().RequireTask(id)
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestDeliveryTaskNamesASiteThatIsDownAndEndsWithItsRule(t *testing.T) {
	f := startFixture(t, 1<<20)
	f.startRunner(false)
	rule := f.addRule("/new", "site-05")
	f.SaveFile("/new/a", 2, 1, 2, 3)
	id := f.waitForDelivery(0, 2).GetId()
	f.StopDepot(5)
	f.waitForReason(id, `site "site-05" is down: it has no reachable depot that takes replicas`)

	removal := &pb.Command{Operation: &pb.Command_RemoveRule{RemoveRule: &pb.RemoveRuleRequest{Id: rule.GetId()}}}
	f.Catalog.MustPropose(catalogtest.WithUser(t.Context(), "alice"), removal)
	require.Equal(t, pb.TaskState_TASK_STATE_CANCELLED, f.waitForTask(id, "the task has ended", catalog.HasTaskEnded).GetState())
}

func TestNewFilesDoNotHideTheCopiesThatHaveEnded(t *testing.T) {
	f := startFixture(t, 1<<20)
	stopRunner := f.startRunner(false)
	rule := f.addRule("/new", "site-05")
	f.SaveFile("/new/a", 2, 1, 2, 3)
	f.waitForDelivery(0, 2)
	stopRunner()
	runSurvey := func(previous *ruleSurvey) *ruleSurvey {
		survey, view := &ruleSurvey{backlogs: map[uint64]ruleBacklog{}}, f.Catalog.GetView()
		require.NoError(t, survey.countPage(view, f.Resolver, previous))
		starts, err := survey.addDoneBytes(view, previous)
		require.NoError(t, err)
		require.Empty(t, starts)
		return survey
	}
	previous := runSurvey(&ruleSurvey{})

	f.addReplicas("/new/a")
	// The rule's site lacks only the second extent, so the added replica of the first goes to another site.
	ctx := catalogtest.WithUser(t.Context(), "alice")
	update := &pb.FileUpdate{Path: []byte("/new/b"), Commit: catalogtest.NewCommit(2 * catalogtest.ExtentLength)}
	update.Extents = []*pb.StoredExtent{catalogtest.NewExtent(0, 5), catalogtest.NewExtent(1, 1)}
	save := f.Catalog.NewSaveCommand(ctx, f.Catalog.MustOpenUpload(ctx, &pb.Policy{MinReplicas: 1}), update)
	save.Space = f.Catalog.NewSpace(1 << 40)
	f.Catalog.MustPropose(ctx, save)

	backlog := runSurvey(previous).backlogs[rule.GetId()]
	require.EqualValues(t, 2*audittest.ExtentLength, backlog.doneBytes)
	require.EqualValues(t, 2*catalogtest.ExtentLength, backlog.remainingBytes)
}
