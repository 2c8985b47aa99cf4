package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// multiPageFileCount empty files take more than one page of a task.
const multiPageFileCount = 5000

var taskSites = []string{"site-01", "site-02", "site-03", "site-04", "site-05"}

func (s session) tryStartAugment(path string, change *pb.PolicyChange) (uint64, error) {
	request := &pb.StartTaskRequest{Kind: pb.TaskKind_TASK_KIND_AUGMENT, Path: []byte(path), Change: change}
	result, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_StartTask{StartTask: request}})
	return result.GetTaskId(), err
}

func (s session) startAugment(path string, change *pb.PolicyChange) uint64 {
	id, err := s.tryStartAugment(path, change)
	require.NoError(s.t, err)
	return id
}

// advanceTask proposes one page, as the leader does.
func (s session) advanceTask(id uint64) error {
	command := &pb.AdvanceTaskCommand{Id: id, OnlineSites: taskSites}
	_, err := s.Propose(s.t.Context(), &pb.Command{Space: s.NewSpace(1 << 30), Operation: &pb.Command_AdvanceTask{AdvanceTask: command}})
	return err
}

func (s session) getTask(id uint64) *pb.TaskRecord {
	task, err := s.GetView().RequireTask(id)
	require.NoError(s.t, err)
	return task
}

func (s session) advanceTaskTo(id uint64, state pb.TaskState) {
	for pageCount := 0; s.getTask(id).GetState() != state; pageCount++ {
		require.NoError(s.t, s.advanceTask(id))
		require.Less(s.t, pageCount, 100)
	}
}

func (s session) cancelTask(id uint64) error {
	return s.propose(&pb.Command{Operation: &pb.Command_CancelTask{CancelTask: &pb.CancelTaskRequest{Id: id}}})
}

// countPlacements counts the files below path by their target and pinned sites.
func (s session) countPlacements(path string) map[string]int {
	counts := map[string]int{}
	for file, err := range s.GetView().NewAccess(nil).ScanFiles(s.getEntry(path), "") {
		require.NoError(s.t, err)
		counts[fmt.Sprint(file.Policy.TargetReplicas, file.Policy.PinnedSites)]++
	}
	return counts
}

func TestTaskChangesEachFileOnceWhileEntriesMove(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/run/m/%04d", multiPageFileCount)
	s.completeUpload()
	id := s.startAugment("/run", &pb.PolicyChange{})
	require.NoError(t, s.advanceTask(id))
	require.Len(t, s.countPlacements("/run"), 2)

	require.NoError(t, s.moveTree("/run/m/0000", "/run/z-ahead-of-the-cursor"))
	require.NoError(t, s.moveTree("/run/m/4999", "/run/a-behind-the-cursor"))
	require.NoError(t, s.moveTree("/run", "/renamed"))
	s.switchUser("alice").mustSaveFile(catalogtest.NewFile("/run/new", 0))
	s.advanceTaskTo(id, pb.TaskState_TASK_STATE_RUNNING)

	require.Equal(t, map[string]int{"4 []": multiPageFileCount}, s.countPlacements("/renamed"))
	require.Equal(t, map[string]int{"3 []": 1}, s.countPlacements("/run"))
	require.EqualValues(t, multiPageFileCount, s.getTask(id).GetApplied().GetFiles())
}

func TestTaskEndsWhileDirectoriesOfItsTreeKeepBeingMovedAndRemoved(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/run/m/%04d", multiPageFileCount)
	s.saveEmptyFiles("/run/z/%02d/deep/file", 64)
	s.saveEmptyFiles("/run/removed/%02d/file", 64)
	s.completeUpload()
	id := s.startAugment("/run", &pb.PolicyChange{})
	for index := 0; s.getTask(id).GetState() != pb.TaskState_TASK_STATE_RUNNING; index++ {
		require.NoError(t, s.moveTree(fmt.Sprintf("/run/z/%02d", index), fmt.Sprintf("/run/a/%02d", index)))
		require.NoError(t, s.removeTree(fmt.Sprintf("/run/removed/%02d", index)))
		require.NoError(t, s.advanceTask(id))
	}
	require.Equal(t, map[string]int{"4 []": s.countPlacements("/run")["4 []"]}, s.countPlacements("/run"))
}

func TestTaskIsRejectedOnceItsTreeIsGoneOrKeepsMoving(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/run/m/%04d", 2*multiPageFileCount)
	s.completeUpload()
	id := s.startAugment("/run/m", &pb.PolicyChange{})
	var err error
	for index := 0; err == nil; index++ {
		require.NoError(t, s.moveTree(fmt.Sprintf("/run/m/%04d", index), fmt.Sprint("/run/m/moved-", index)))
		err = s.advanceTask(id)
	}
	require.Equal(t, connect.CodeAborted, connect.CodeOf(err))

	require.NoError(t, s.purgeTree("/run"))
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(s.advanceTask(id)))
	collectAllGarbage(t, s.Fixture)
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(s.advanceTask(id)))
	require.NoError(t, s.cancelTask(id))
	s.advanceTaskTo(id, pb.TaskState_TASK_STATE_CANCELLED)
}

func TestCancellationWithdrawsOnlyWhatTheTaskAdded(t *testing.T) {
	alice := startSession(t)
	alice.saveEmptyFiles("/run/%04d", multiPageFileCount)
	alice.mustSaveFile(catalogtest.NewFile("/run/earlier", 1))
	alice.mustSaveFile(catalogtest.NewFile("/run/shared", 1))
	alice.mustSaveFile(catalogtest.NewFile("/run/trashed", 1))
	alice.completeUpload()
	bob, carol := alice.switchUser("bob"), alice.switchUser("carol")
	pin := &pb.PolicyChange{Sites: []string{"site-05"}}
	bob.advanceTaskTo(bob.startAugment("/run/earlier", pin), pb.TaskState_TASK_STATE_RUNNING)
	usageBefore := bob.getUsage("bob")
	id := bob.startAugment("/run", pin)
	bob.advanceTaskTo(id, pb.TaskState_TASK_STATE_RUNNING)
	carol.advanceTaskTo(carol.startAugment("/run/shared", pin), pb.TaskState_TASK_STATE_RUNNING)
	require.NoError(t, alice.removeTree("/run/trashed"))

	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(alice.cancelTask(id)))
	require.NoError(t, bob.cancelTask(id))
	require.Equal(t, pb.TaskState_TASK_STATE_CANCELLING, bob.getTask(id).GetState())
	bob.advanceTaskTo(id, pb.TaskState_TASK_STATE_CANCELLED)

	require.NoError(t, alice.restore("/run/trashed", ""))
	require.Equal(t, map[string]int{"3 []": multiPageFileCount + 1, "4 [site-05]": 1, "3 [site-05]": 1}, bob.countPlacements("/run"))
	require.Equal(t, usageBefore, bob.getUsage("bob"))
	for _, err := range bob.GetView().ScanTaskContents(bob.getTask(id), exnode.ContentID(0)) {
		require.Fail(t, "the task still has a row for a file", err)
	}
}

func TestOpenAndEndedTasksAreBounded(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/file", 0))
	countTasks := func() int {
		tasks, _, err := catalog.Collect(s.GetView().ScanTasks(0, false), 2*catalog.MaxUserTasks)
		require.NoError(t, err)
		return len(tasks)
	}
	var ids []uint64
	for range catalog.MaxUserTasks {
		ids = append(ids, s.startAugment("/file", nil))
	}
	_, err := s.tryStartAugment("/file", nil)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	openID := s.switchUser("bob").startAugment("/file", nil)

	for _, id := range ids {
		require.NoError(t, s.cancelTask(id))
	}
	require.NoError(t, s.cancelTask(s.startAugment("/file", nil)))
	_, err = s.GetView().RequireTask(ids[0])
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	s.AdvanceTime(catalog.TaskRetention - time.Second)
	require.Equal(t, catalog.MaxUserTasks+1, countTasks())

	s.AdvanceTime(2 * time.Second)
	require.Equal(t, 1, countTasks())
	require.Equal(t, "bob", s.getTask(openID).GetOwner())
}

func TestFilesOfOneUsersOpenTasksAreBounded(t *testing.T) {
	catalog.SetMinUserTaskFiles(t, 0)
	s := startSession(t)
	s.saveEmptyFiles("/run/%04d", multiPageFileCount)
	change := &pb.PolicyChange{Replicas: 4}
	checkTask := func(id uint64) (err error) {
		command := &pb.AdvanceTaskCommand{OnlineSites: taskSites}
		for cursor := []byte(nil); err == nil && (command.GetChecked() == nil || len(cursor) > 0); {
			cursor, err = s.GetView().CheckTaskPage(s.getTask(id), command, cursor, s.NewSpace(1<<30))
		}
		return err
	}
	for range 2 {
		id := s.startAugment("/run", change)
		require.NoError(t, checkTask(id))
		s.advanceTaskTo(id, pb.TaskState_TASK_STATE_RUNNING)
	}
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(checkTask(s.startAugment("/run", change))))
	require.NoError(t, checkTask(s.switchUser("bob").startAugment("/run", change)))
}

func TestCancelWithdrawsTheAdditionThatAnOverwrittenFileHasPassedOn(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/run/%d", 4)
	s.advanceTaskTo(s.startAugment("/run", &pb.PolicyChange{}), pb.TaskState_TASK_STATE_RUNNING)
	id := s.startAugment("/run", &pb.PolicyChange{})
	s.advanceTaskTo(id, pb.TaskState_TASK_STATE_RUNNING)
	s.saveEmptyFiles("/run/%d", 2)
	s.saveEmptyFiles("/run/%d", 1)
	require.NoError(t, s.moveTree("/run/3", "/run/2"), "both files have a row")
	require.Equal(t, map[string]int{"5 []": 3}, s.countPlacements("/run"))

	require.NoError(t, s.cancelTask(id))
	s.advanceTaskTo(id, pb.TaskState_TASK_STATE_CANCELLED)

	require.Equal(t, map[string]int{"4 []": 3}, s.countPlacements("/run"), "the addition of the first task stays")
}
