package taskservice

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// pollInterval is how often state that sends no notification is read, and a failed step is repeated.
	pollInterval = 100 * time.Millisecond
	// refusalInterval is how often a task that lacks space or quota tries again.
	refusalInterval = 2 * time.Second
	// maxPageReaders bounds the cores that tasks take from requests.
	maxPageReaders = 2
)

// Reconciler is the part of [reconcile.Reconciler] that a Runner uses.
type Reconciler interface {
	IsRepairing() bool
	ExpediteExtents([]catalog.ExtentID)
}

// Runner advances the open tasks while this manager leads. Each has a goroutine, and its commands take their turns as its
// owner's. The catalog has all that the next leader needs: that only repeats a check or a count that was under way.
type Runner struct {
	Catalog    *catalog.Catalog
	Resolver   *renewal.Resolver
	Logger     *slog.Logger
	Reconciler Reconciler

	pageReaders *semaphore.Weighted
	ruleSurvey  atomic.Pointer[ruleSurvey] // the latest of this leadership, or nil
	mutex       sync.Mutex
	runs        []*taskRun // in order of ID
}

// taskRun is the leader's memory of one open task.
type taskRun struct {
	*Runner
	initial *pb.TaskRecord
	// applied is closed once the task has changed its files, or cannot continue with that.
	applied      chan struct{}
	closeApplied func()

	check       *pb.AdvanceTaskCommand // the totals of the pages before checkCursor
	checkCursor []byte
	progressTracker
}

// Run advances tasks whenever this manager leads, until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	r.pageReaders = semaphore.NewWeighted(maxPageReaders)
	for wait.Sleep(ctx, pollInterval) == nil {
		r.runWhileLeader(ctx)
	}
}

func (r *Runner) runWhileLeader(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { r.surveyRules(ctx) })
	for lastID := uint64(0); r.Catalog.IsLeader() && ctx.Err() == nil; {
		view := r.Catalog.OpenLocalView()
		for task, err := range view.ScanTasks(lastID, true) {
			if err != nil {
				r.Logger.Error("cannot list the open tasks", "error", err)
				break
			}
			lastID = task.GetId()
			run, predecessors := r.addRun(task)
			workers.Go(func() { run.runTask(ctx, predecessors) })
		}
		view.Close()
		waitForChange(ctx, view, pollInterval)
	}
}

func waitForChange(ctx context.Context, view *catalog.View, timeout time.Duration) {
	select {
	case <-view.Outdated():
	case <-ctx.Done():
	case <-time.After(timeout):
	}
}

// editsPolicies is false for the tasks of rules, because their pins are independent of the files' own policies.
func editsPolicies(task *pb.TaskRecord) bool {
	return task.GetKind() != pb.TaskKind_TASK_KIND_DRAIN && !catalog.IsRuleTask(task) && !task.GetDryRun()
}

// addRun also returns what the task must wait for, so that one user's changes reach each file in the order of their start.
func (r *Runner) addRun(task *pb.TaskRecord) (run *taskRun, predecessors []chan struct{}) {
	run = &taskRun{Runner: r, initial: task, applied: make(chan struct{}), progressTracker: progressTracker{startedAt: time.Now()}}
	run.closeApplied = sync.OnceFunc(func() { close(run.applied) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, earlier := range r.runs {
		path, earlierPath := string(task.GetPath()), string(earlier.initial.GetPath())
		if earlier.initial.GetOwner() == task.GetOwner() && editsPolicies(task) && editsPolicies(earlier.initial) &&
			(exnode.IsWithin(path, earlierPath) || exnode.IsWithin(earlierPath, path)) {
			predecessors = append(predecessors, earlier.applied)
		}
	}
	r.runs = append(r.runs, run)
	return run, predecessors
}

func (r *taskRun) runTask(ctx context.Context, predecessors []chan struct{}) {
	defer func() {
		r.closeApplied()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.runs = slices.DeleteFunc(r.runs, func(run *taskRun) bool { return run == r })
	}()
	for _, applied := range predecessors {
		<-applied // each of them ends with ctx
	}
	for isOpen := true; isOpen && ctx.Err() == nil; {
		view := r.Catalog.OpenLocalView()
		task, err := view.RequireTask(r.initial.GetId())
		isOpen, _ = view.IsTaskOpen(r.initial.GetId())
		view.Close()
		if isOpen && err == nil {
			err = r.recordRejection(ctx, task, r.runStep(ctx, task))
		}
		if isOpen && err != nil && wait.Sleep(ctx, pollInterval) == nil && connect.CodeOf(err) != connect.CodeUnavailable {
			r.Logger.Warn("cannot advance a task", "task", r.initial.GetId(), "error", err)
		}
	}
}

// runStep does the next bounded part of what the task's state requires.
func (r *taskRun) runStep(ctx context.Context, task *pb.TaskRecord) error {
	command := &pb.AdvanceTaskCommand{}
	switch task.GetState() {
	case pb.TaskState_TASK_STATE_RUNNING:
		r.closeApplied()
		return r.trackProgress(ctx, task)
	case pb.TaskState_TASK_STATE_CHECKING:
		if err := r.checkPage(ctx, task); err != nil || len(r.checkCursor) > 0 {
			return err
		}
		if command, r.check = r.check, nil; task.GetDryRun() {
			return r.updateTask(ctx, task, &pb.UpdateTaskCommand{State: pb.TaskState_TASK_STATE_DONE, Checked: command.GetChecked()})
		}
	default:
	}
	view := r.Catalog.OpenLocalView()
	space, err := r.estimateSpace(view, command)
	view.Close()
	if command.Id, command.Owner = task.GetId(), task.GetOwner(); err == nil {
		_, err = r.Catalog.Propose(ctx, &pb.Command{Space: space, Operation: &pb.Command_AdvanceTask{AdvanceTask: command}})
	}
	return err
}

// estimateSpace also sets the online sites of command.
func (r *Runner) estimateSpace(view *catalog.View, command *pb.AdvanceTaskCommand) (*pb.ClusterSpace, error) {
	space := r.Resolver.EstimateSpace(view)
	command.OnlineSites = nil
	for _, site := range space.GetSites() {
		command.OnlineSites = append(command.OnlineSites, site.GetSite())
	}
	return space, r.Resolver.CheckDirectoryKnown(view)
}

// readPage calls read with the latest view, once it is the task's turn.
func (r *Runner) readPage(ctx context.Context, read func(*catalog.View) error) error {
	if err := r.pageReaders.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.pageReaders.Release(1)
	view := r.Catalog.OpenLocalView()
	defer view.Close()
	return read(view)
}

// checkPage continues a dry run, which keeps a tree from being changed in part when a later page would be refused.
func (r *taskRun) checkPage(ctx context.Context, task *pb.TaskRecord) error {
	if len(r.checkCursor) == 0 {
		r.check = &pb.AdvanceTaskCommand{}
	}
	cursor := r.checkCursor
	r.checkCursor = nil // a failure restarts the check
	return r.readPage(ctx, func(view *catalog.View) error {
		space, err := r.estimateSpace(view, r.check)
		if err == nil {
			r.checkCursor, err = view.CheckTaskPage(task, r.check, cursor, space)
		}
		return err
	})
}

// recordRejection fails the task if stepErr is a rejection, and otherwise returns stepErr.
// A task that has been accepted waits for space or quota.
func (r *taskRun) recordRejection(ctx context.Context, task *pb.TaskRecord, stepErr error) error {
	rejection, isRejection := errors.AsType[*connect.Error](stepErr)
	if !isRejection || rejection.Code() == connect.CodeUnavailable || task.GetState() >= pb.TaskState_TASK_STATE_CANCELLING {
		return stepErr
	}
	update, message := &pb.UpdateTaskCommand{Progress: proto.CloneOf(task.GetProgress())}, strings.ToValidUTF8(rejection.Message(), "?")
	if rejection.Code() != connect.CodeResourceExhausted || task.GetState() == pb.TaskState_TASK_STATE_CHECKING {
		update.State, update.Progress.ErrorCode, update.Progress.ErrorMessage = pb.TaskState_TASK_STATE_FAILED, uint32(rejection.Code()), message
		return r.updateTask(ctx, task, update)
	}
	r.closeApplied() // a later trim may be what makes room
	if update.Progress.WaitReason = message; message != task.GetProgress().GetWaitReason() {
		if err := r.updateTask(ctx, task, update); err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, refusalInterval)
}

func (r *Runner) updateTask(ctx context.Context, task *pb.TaskRecord, command *pb.UpdateTaskCommand) error {
	command.Id, command.ExpectedState = task.GetId(), task.GetState()
	_, err := r.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_UpdateTask{UpdateTask: command}})
	return err
}
