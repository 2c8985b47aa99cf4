package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// Task is work that the managers continue without a client. They keep it for 30 days after its end, and at most 4,096 for each user.
type Task struct {
	ID uint64 `json:"id"`
	// Kind is "augment", "trim", "policy", "rule", "rule_delivery", "rule_withdrawal" or "drain". A rule_delivery is open while
	// a rule has copies left of files that arrived after it was added, and is kept for only a minute after its end.
	Kind string `json:"kind"`
	// State is "checking", "applying", "running" or "cancelling", and at the end "done", "failed" or "cancelled".
	State string `json:"state"`
	Owner string `json:"owner"`
	// Path is as at the start. It is empty for a drain, and if it belongs to another user's task and the caller may not read it.
	Path     string        `json:"path,omitempty"`
	Sites    []exnode.Site `json:"sites,omitempty"`
	Replicas int           `json:"replicas,omitempty"`
	// Depots is the site, or the name or ID of the depot, that is drained.
	Depots    string    `json:"depots,omitempty"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at,omitzero"`

	// Files of TotalFiles have been given the policy, and Bytes is their size. In a dry run, they would have been.
	Files      int64 `json:"files"`
	TotalFiles int64 `json:"total_files"`
	Bytes      int64 `json:"bytes"`
	// ChangedFiles are those of Files that did not have it already.
	ChangedFiles int64 `json:"changed_files"`
	ChangedBytes int64 `json:"changed_bytes"`
	// DoneBytes and RemainingBytes count the replicas to copy or to remove. Only a drain has RemainingReplicas.
	DoneBytes         int64 `json:"done_bytes"`
	RemainingBytes    int64 `json:"remaining_bytes"`
	RemainingReplicas int64 `json:"remaining_replicas,omitempty"`
	// BytesPerSecond is that of the last seconds, or the average of a task that is done.
	BytesPerSecond int64  `json:"bytes_per_second"`
	WaitReason     string `json:"wait_reason,omitempty"`
	Error          string `json:"error,omitempty"`
	// Version is the highest version of the files, once the task is done.
	Version exnode.Version `json:"version,omitempty"`

	lostExtents []*pb.LostExtent // set if nothing else is left
}

// HasEnded reports whether the task is done, has failed or is cancelled.
func (t Task) HasEnded() bool { return !t.EndedAt.IsZero() }

// GetProgress returns the task's progress as [PolicyOptions.OnProgress] receives it.
func (t Task) GetProgress() PolicyProgress {
	return PolicyProgress{Files: t.Files, TotalFiles: t.TotalFiles, Bytes: t.DoneBytes, TotalBytes: t.DoneBytes + t.RemainingBytes}
}

func decodeTask(record *pb.TaskRecord) Task {
	progress, totals, depots := record.GetProgress(), record.GetApplied(), record.GetDepots()
	if record.GetDryRun() {
		totals = record.GetChecked()
	}
	task := Task{
		ID: record.GetId(), Owner: record.GetOwner(), Path: string(record.GetPath()), StartedAt: time.Unix(0, record.GetStartTimeUnixNanos()),
		Kind:  strings.ToLower(strings.TrimPrefix(record.GetKind().String(), "TASK_KIND_")),
		State: strings.ToLower(strings.TrimPrefix(record.GetState().String(), "TASK_STATE_")),
		Sites: pbconv.ConvertStrings[exnode.Site](record.GetChange().GetSites()), Replicas: int(record.GetChange().GetReplicas()),
		Depots: cmp.Or(depots.GetSite(), depots.GetNodeName(), fmt.Sprintf("%x", depots.GetDepotId())),
		Files:  totals.GetFiles(), TotalFiles: max(totals.GetFiles(), record.GetChecked().GetFiles()), Bytes: totals.GetBytes(),
		ChangedFiles: totals.GetChangedFiles(), ChangedBytes: totals.GetChangedBytes(),
		DoneBytes: progress.GetTotalBytes() - progress.GetRemainingBytes(), RemainingBytes: progress.GetRemainingBytes(),
		RemainingReplicas: progress.GetRemainingReplicas(), BytesPerSecond: progress.GetBytesPerSecond(),
		WaitReason: progress.GetWaitReason(), Error: progress.GetErrorMessage(), Version: exnode.Version(progress.GetVersion()),
		lostExtents: progress.GetLostExtents(),
	}
	if record.GetState() >= pb.TaskState_TASK_STATE_DONE {
		task.EndedAt = time.Unix(0, record.GetEndTimeUnixNanos())
	}
	if duration := task.EndedAt.Sub(task.StartedAt); record.GetState() == pb.TaskState_TASK_STATE_DONE && duration > 0 {
		task.BytesPerSecond = int64(float64(task.DoneBytes) / duration.Seconds())
	}
	return task
}

// ListTasksOptions select tasks. The zero value selects the open tasks of all users.
type ListTasksOptions struct {
	Owner        string
	IncludeEnded bool
}

// ListTasks returns tasks in the order of their start.
func (c *Client) ListTasks(ctx context.Context, options ListTasksOptions) (tasks []Task, _ error) {
	for request := (&pb.ListTasksRequest{Owner: options.Owner, IncludeEnded: options.IncludeEnded}); ; {
		page, err := c.tasks.ListTasks(ctx, request)
		if err != nil {
			return nil, classifyError(err)
		}
		for _, record := range page.GetTasks() {
			tasks = append(tasks, decodeTask(record))
		}
		if request.AfterId = page.GetNextAfterId(); request.GetAfterId() == 0 {
			return tasks, nil
		}
	}
}

// WaitForTask returns once a task has ended, however long that takes. onProgress, if set, is called about twice a second. The error
// of a task that has failed is that of the call which would have waited for it, and that of a cancelled one is [ErrConflict].
func (c *Client) WaitForTask(ctx context.Context, id uint64, onProgress func(Task)) (Task, error) {
	return c.waitForTaskState(ctx, id, pb.TaskState_TASK_STATE_DONE, func(task Task) error {
		if onProgress != nil {
			onProgress(task)
		}
		return nil
	})
}

// CancelTask ends a task of the caller, or any for an admin, and waits until it has. An augment withdraws the replicas and pins that
// it has added, and a drain lets its depots take replicas again. Other changes that have been made stay.
func (c *Client) CancelTask(ctx context.Context, id uint64) (Task, error) {
	if _, err := c.tasks.CancelTask(ctx, &pb.CancelTaskRequest{RequestId: managerclient.NewRequestID(), Id: id}); err != nil {
		return Task{}, classifyError(err)
	}
	task, err := c.WaitForTask(ctx, id, nil)
	if task.HasEnded() {
		return task, nil
	}
	return task, err
}

// waitForTaskState returns once a task has reached state or a later one, or onProgress has failed.
func (c *Client) waitForTaskState(ctx context.Context, id uint64, state pb.TaskState, onProgress func(Task) error) (task Task, _ error) {
	for request := (&pb.GetTaskRequest{Id: id}); ; {
		response, err := c.tasks.GetTask(managerclient.WithServerTime(ctx, time.Second), request)
		if err != nil {
			return task, classifyError(err)
		}
		record := response.GetTask()
		task, request.KnownRevision = decodeTask(record), record.GetRevision()
		if err := onProgress(task); record.GetState() >= state || err != nil {
			return task, cmp.Or(getTaskError(record), err)
		}
	}
}

func getTaskError(record *pb.TaskRecord) error {
	progress := record.GetProgress()
	switch {
	case record.GetState() == pb.TaskState_TASK_STATE_CANCELLED:
		return classifyError(connect.NewError(connect.CodeAborted, fmt.Errorf("task %d was cancelled", record.GetId())))
	case record.GetState() != pb.TaskState_TASK_STATE_FAILED:
		return nil
	}
	err := errors.New(progress.GetErrorMessage())
	if applied, total := record.GetApplied().GetFiles(), record.GetChecked().GetFiles(); applied > 0 && applied < total {
		err = fmt.Errorf("only %d of %d files have the new policy: %w", applied, total, err)
	}
	return classifyError(connect.NewError(connect.Code(progress.GetErrorCode()), err))
}

// waitWhileAdvancing is WaitForTask, but fails once the task has been stalled for the client's timeout, or has only lost extents left.
func (c *Client) waitWhileAdvancing(ctx context.Context, id uint64, onProgress func(Task)) (Task, error) {
	progressAt := time.Now()
	return c.waitForTaskState(ctx, id, pb.TaskState_TASK_STATE_DONE, func(task Task) error {
		switch onProgress(task); {
		case len(task.lostExtents) > 0:
			return fmt.Errorf("%s; task %d waits for their depots: %w", task.WaitReason, id, reportLostExtents(task.lostExtents))
		case task.WaitReason == "" || task.BytesPerSecond > 0:
			progressAt = time.Now()
		case time.Since(progressAt) >= c.config.Timeout:
			return fmt.Errorf(`%s: no replica changed for %v; the task continues, and "depotfs tasks wait %d" waits for it`,
				task.WaitReason, c.config.Timeout, id)
		}
		return nil
	})
}
