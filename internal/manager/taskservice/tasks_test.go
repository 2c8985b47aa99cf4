package taskservice

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// fixture has five sites, with /run/a and /run/b on three of them. No reconciler runs, so no copy is made.
type fixture struct {
	*audittest.Cluster
	t       *testing.T
	service Service
}

func startFixture(t *testing.T, capacity int64) fixture {
	t.Parallel()
	c := audittest.Start(t, 5, capacity)
	c.SaveFile("/run/a", 3, 1, 2, 3)
	c.SaveFile("/run/b", 2, 2, 3, 4)
	return fixture{c, t, Service{Catalog: c.Catalog.Catalog}}
}

type stubReconciler struct{ isRepairing bool }

func (r stubReconciler) IsRepairing() bool                { return r.isRepairing }
func (stubReconciler) ExpediteExtents([]catalog.ExtentID) {}

func (f fixture) startRunner(isRepairing bool) (stop func()) {
	runner := &Runner{Catalog: f.service.Catalog, Resolver: f.Resolver, Logger: slog.Default(), Reconciler: stubReconciler{isRepairing}}
	return f.RunInBackground(runner.Run)
}

func (f fixture) startTask(ctx context.Context, path string, change *pb.PolicyChange) uint64 {
	kind := pb.TaskKind_TASK_KIND_AUGMENT
	if change.GetTrim() {
		kind = pb.TaskKind_TASK_KIND_TRIM
	}
	started, err := f.service.StartTask(ctx, &pb.StartTaskRequest{Kind: kind, Path: []byte(path), Change: change})
	require.NoError(f.t, err)
	return started.GetId()
}

func (f fixture) waitForTask(id uint64, description string, condition func(*pb.TaskRecord) bool) (task *pb.TaskRecord) {
	f.WaitUntil(description, func() bool {
		response, err := f.service.GetTask(f.t.Context(), &pb.GetTaskRequest{Id: id})
		require.NoError(f.t, err)
		task = response.GetTask()
		return condition(task)
	})
	return task
}

func (f fixture) waitForReason(id uint64, expected string) *pb.TaskRecord {
	return f.waitForTask(id, expected, func(task *pb.TaskRecord) bool { return task.GetProgress().GetWaitReason() == expected })
}

func (f fixture) requireFailure(id uint64, expected connect.Code) {
	task := f.waitForTask(id, "the task has ended", catalog.HasTaskEnded)
	require.Equal(f.t, expected, connect.Code(task.GetProgress().GetErrorCode()), task)
}

func TestTaskSaysWhyItWaitsAndEndsWhenItsChangeIsOverridden(t *testing.T) {
	f := startFixture(t, 1<<20)
	stopRunner := f.startRunner(true)
	augment := &pb.PolicyChange{Sites: []string{"site-05"}}
	id := f.startTask(t.Context(), "/run", augment)
	task := f.waitForReason(id, "the repair of extents below k comes first")
	require.EqualValues(t, 5*audittest.ExtentLength, task.GetProgress().GetRemainingBytes())

	stopRunner()
	f.SaveFile("/run/0-added-later", 1, 1, 2, 3)
	f.StopDepot(5)
	f.startRunner(false)
	task = f.waitForReason(id, `site "site-05" is down: it has no reachable depot that takes replicas`)
	require.EqualValues(t, 5*audittest.ExtentLength, task.GetProgress().GetRemainingBytes())

	f.startTask(t.Context(), "/run/a", &pb.PolicyChange{Trim: true, Sites: augment.GetSites()})
	f.requireFailure(id, connect.CodeAborted)
}

func TestTaskNamesTheUsersWhoShareItsSite(t *testing.T) {
	f := startFixture(t, 1<<20)
	f.startRunner(false)
	f.startTask(catalogtest.WithUser(t.Context(), "mira"), "/run/a", &pb.PolicyChange{Sites: []string{"site-05"}})
	f.startTask(catalogtest.WithUser(t.Context(), "noor"), "/run/a", &pb.PolicyChange{Sites: []string{"site-04"}})
	id := f.startTask(catalogtest.WithUser(t.Context(), "omar"), "/run/b", &pb.PolicyChange{Sites: []string{"site-05"}})
	f.waitForReason(id, "sharing links with the tasks of mira")
}

func TestAugmentThatCannotFitChangesNothing(t *testing.T) {
	f := startFixture(t, 5*audittest.ExtentLength)
	f.SaveFile("/filler", 1, 5)
	for number := range f.Depots {
		f.SendHeartbeat(number)
	}
	f.startRunner(false)

	f.requireFailure(f.startTask(t.Context(), "/run", &pb.PolicyChange{Replicas: 5}), connect.CodeResourceExhausted)

	content, err := f.Catalog.GetView().RequireContent(f.ListExtents("/run/a")[0].Content)
	require.NoError(t, err)
	require.Equal(t, 3, content.Policy.TargetReplicas)
}

func TestTaskWaitsForLostExtentsUntilTheirFileIsRemoved(t *testing.T) {
	f := startFixture(t, 1<<20)
	f.SaveFile("/single/lost", 2, 5)
	f.StopDepot(5)
	f.startRunner(false)
	id := f.startTask(t.Context(), "/single", &pb.PolicyChange{Replicas: 1})
	task := f.waitForReason(id, "2 extents have no reachable replica, and the others are done")
	require.EqualValues(t, "/single/lost", task.GetProgress().GetLostExtents()[0].GetPath())

	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/single/lost")}}})
	require.Equal(t, pb.TaskState_TASK_STATE_DONE, f.waitForTask(id, "the task has ended", catalog.HasTaskEnded).GetState())
}

func TestTaskFailsOnceItsTreeIsRemoved(t *testing.T) {
	f := startFixture(t, 1<<20)
	f.startRunner(true)
	id := f.startTask(t.Context(), "/run", &pb.PolicyChange{})
	f.waitForReason(id, "the repair of extents below k comes first")
	removal := &pb.RemoveRequest{Path: []byte("/run"), Recursive: true}
	f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: removal}})
	f.requireFailure(id, connect.CodeNotFound)
}

func TestDrainDoesNotEndDuringTheHold(t *testing.T) {
	f := startFixture(t, 1<<20)
	f.startRunner(false)
	startDrain := func() uint64 {
		request := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{DepotId: f.Depots[5].ID[:]}, Draining: true}
		command := &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: request}}
		return f.Catalog.MustPropose(t.Context(), command).GetTaskId()
	}
	require.Equal(t, pb.TaskState_TASK_STATE_DONE, f.waitForTask(startDrain(), "the drain has ended", catalog.HasTaskEnded).GetState())
	f.Catalog.StartEpoch()
	f.requireFailure(startDrain(), connect.CodeFailedPrecondition)
}

func TestRefusalOfAWaitingTaskNamesNoFileToOthers(t *testing.T) {
	view := startFixture(t, 1<<20).Catalog.GetView()
	for user, isPathShown := range map[string]bool{"mira": true, "noor": false} {
		task := &pb.TaskRecord{
			Owner: "mira", Path: []byte("/run"), State: pb.TaskState_TASK_STATE_APPLYING,
			Progress: &pb.TaskProgress{WaitReason: `only 3 are online and not excluded from "/run/private/file" by a trim`},
		}
		require.NoError(t, redactTask(view.NewAccess(&pb.Caller{Name: user}), task))
		require.Equal(t, isPathShown, strings.Contains(task.GetProgress().GetWaitReason(), "/run/private"), user)
	}
}

func TestSizesOfATaskNeedTheRightToListItsTree(t *testing.T) {
	f := startFixture(t, 1<<20)
	isSizeShown := func(user string) bool {
		task := &pb.TaskRecord{Owner: "mira", Path: []byte("/public"), Checked: &pb.TaskTotals{Bytes: 1}, Progress: &pb.TaskProgress{TotalBytes: 1}}
		require.NoError(t, redactTask(f.Catalog.GetView().NewAccess(&pb.Caller{Name: user}), task))
		require.Equal(t, task.GetChecked().GetBytes(), task.GetProgress().GetTotalBytes())
		return task.GetChecked() != nil
	}
	makeDirectory := func(path string, mode uint32) {
		request := &pb.MakeDirectoryRequest{Path: []byte(path), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}}
		f.Catalog.MustPropose(catalogtest.WithUser(t.Context(), "mira"), &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	}
	makeDirectory("/public", 0o755)
	require.True(t, isSizeShown("noor"))
	makeDirectory("/public/private", 0o700)
	makeDirectory("/public/private/data", 0o755)
	require.Equal(t, []bool{true, false}, []bool{isSizeShown("mira"), isSizeShown("noor")})
}
