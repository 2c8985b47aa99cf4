// Package taskservice implements TaskService, and the runner with which the leader advances the catalog's tasks.
package taskservice

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// pollTimeout bounds one GetTask request.
	pollTimeout = 500 * time.Millisecond
	// maxListedTasks bounds the tasks that one ListTasks request reads.
	maxListedTasks = 2048
	// maxChangeSites bounds the size of a task's row.
	maxChangeSites = 256
)

// Service handles the requests of users. The caller must authenticate them.
type Service struct {
	Catalog *catalog.Catalog
}

// StartTask records a task, which the leader then checks.
func (s Service) StartTask(ctx context.Context, request *pb.StartTaskRequest) (*pb.StartTaskResponse, error) {
	if err := s.Catalog.CheckManagerSites(int(request.GetChange().GetMinReplicas())); err != nil {
		return nil, err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	err = checkSites(view.Depots(), request.GetChange())
	if view.Close(); err != nil {
		return nil, err
	}
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_StartTask{StartTask: request}})
	return &pb.StartTaskResponse{Id: result.GetTaskId()}, err
}

// checkSites rejects a site that never had a depot, so that the trim of a misspelled name is not reported as a success.
func checkSites(depots *catalog.DepotTable, change *pb.PolicyChange) error {
	if count := len(change.GetSites()); count > maxChangeSites {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%d sites are named, and the limit is %d", count, maxChangeSites))
	}
	for _, site := range change.GetSites() {
		if depots.HasHadSite(exnode.Site(site)) {
			continue
		} else if change.GetTrim() {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("site %q has no depot", site))
		}
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("site %q has no online depot", site))
	}
	return nil
}

// CancelTask starts the cancellation of a task.
func (s Service) CancelTask(ctx context.Context, request *pb.CancelTaskRequest) (*pb.CancelTaskResponse, error) {
	_, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_CancelTask{CancelTask: request}})
	return &pb.CancelTaskResponse{}, err
}

// GetTask returns a task once it differs from the known one, or after pollTimeout.
func (s Service) GetTask(ctx context.Context, request *pb.GetTaskRequest) (*pb.GetTaskResponse, error) {
	pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	view, err := s.Catalog.OpenView(catalog.WithoutPacing(ctx))
	for ; err == nil; view, err = s.Catalog.OpenStaleView(ctx) {
		task, err := view.RequireTask(request.GetId())
		if err != nil || task.GetRevision() != request.GetKnownRevision() || pollCtx.Err() != nil {
			defer view.Close()
			return &pb.GetTaskResponse{Task: task}, cmp.Or(err, redactTask(view.NewAccess(catalog.GetCaller(ctx)), task))
		}
		view.Close()
		select {
		case <-view.Outdated():
		case <-pollCtx.Done():
		}
	}
	return nil, err
}

// ListTasks returns one page of tasks.
func (s Service) ListTasks(ctx context.Context, request *pb.ListTasksRequest) (*pb.ListTasksResponse, error) {
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	owner, access, response := request.GetOwner(), view.NewAccess(catalog.GetCaller(ctx)), &pb.ListTasksResponse{}
	if _, found, err := view.GetPrincipal(owner); owner != "" && !found {
		return nil, cmp.Or[error](err, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no user named %q", owner)))
	}
	tasks, hasMore, err := catalog.Collect(view.ScanTasks(request.GetAfterId(), !request.GetIncludeEnded()), maxListedTasks)
	if hasMore {
		response.NextAfterId = tasks[len(tasks)-1].GetId()
	}
	for _, task := range tasks {
		if (owner == "" || task.GetOwner() == owner) && (request.GetIncludeEnded() || !catalog.HasTaskEnded(task)) {
			response.Tasks, err = append(response.Tasks, task), cmp.Or(err, redactTask(access, task))
		}
	}
	return response, err
}

// redactTask clears the names and sizes in a task that the caller of access may not see. The owner has supplied or may list all of them.
func redactTask(access *catalog.Access, task *pb.TaskRecord) error {
	if task == nil {
		return nil
	} else if task.Cursor = nil; access.IsOwner(task.GetOwner()) || task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN {
		return nil
	}
	progress := task.GetProgress()
	if progress.LostExtents = nil; progress.GetErrorMessage() != "" {
		progress.ErrorMessage = fmt.Sprintf("the task has failed; only %s and admins see why", task.GetOwner())
	}
	if progress.GetWaitReason() != "" && task.GetState() < pb.TaskState_TASK_STATE_RUNNING { // a refusal, which may name any file
		progress.WaitReason = "waiting for space, sites or quota"
	}
	isVisible, err := access.MaySeePath(string(task.GetPath()), "/")
	isListable, listErr := access.MayListTree(string(task.GetPath()))
	if entry, found, _ := access.GetEntry(string(task.GetPath())); !isVisible || !found || !access.MayRead(entry) {
		task.Path = nil
	}
	if !isVisible || !isListable {
		task.Checked, task.Applied = nil, nil
		progress.TotalBytes, progress.RemainingBytes, progress.BytesPerSecond = 0, 0, 0
	}
	return cmp.Or(err, listErr)
}
