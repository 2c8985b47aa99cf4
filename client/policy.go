package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// PolicyOptions describe an augment or a trim.
type PolicyOptions struct {
	// Replicas is the target count. If it is zero, each of Sites adds or removes
	// one replica; with no Sites either, Augment adds one and Trim returns to k.
	Replicas int
	// Sites must hold a replica after Augment, and none after Trim.
	Sites []exnode.Site
	// Lifetime, if set, makes Augment pin Sites only for that long, as a [Rule] that omits future files.
	Lifetime time.Duration
	// IfVersion is a condition; see the package documentation.
	IfVersion *exnode.Version
	// NoWait returns once the change has been checked and accepted. [Client.WaitForTask] waits for the rest.
	NoWait bool
	// OnProgress, if set, is called after each step.
	OnProgress func(PolicyProgress)
}

// PolicyResult describes an augment or trim. With NoWait, only TaskID is final.
type PolicyResult struct {
	TaskID uint64 `json:"task"`
	Files  int64  `json:"files"`
	Bytes  int64  `json:"bytes"`
	// Version is the highest version of the files, once their replicas had followed the change.
	Version exnode.Version `json:"version,omitempty"`
}

// Augment adds replicas to a file or tree by depot-to-depot copy, and waits for them. It fails with [ErrRefused] if there are too
// few sites or too little space, and with [ErrConflict] if a concurrent change overrides it. It runs as a [Task], which continues
// even if the call stops waiting. A [*MissingExtentsError] names the first extents with no readable replica, after the others are done.
func (c *Client) Augment(ctx context.Context, remotePath string, options PolicyOptions) (PolicyResult, error) {
	if options.Lifetime != 0 {
		return c.augmentForLifetime(ctx, remotePath, options)
	}
	return c.changeReplicas(ctx, pb.TaskKind_TASK_KIND_AUGMENT, remotePath, options)
}

// Trim removes replicas from a file or tree, and waits until they are gone. A replica that is needed for k is moved to
// another site instead. It fails with [ErrConflict] if the target is below k or a concurrent change overrides it.
func (c *Client) Trim(ctx context.Context, remotePath string, options PolicyOptions) (PolicyResult, error) {
	return c.changeReplicas(ctx, pb.TaskKind_TASK_KIND_TRIM, remotePath, options)
}

func (c *Client) changeReplicas(ctx context.Context, kind pb.TaskKind, remotePath string, options PolicyOptions) (PolicyResult, error) {
	if options.Replicas < 0 || options.Replicas > math.MaxInt32 {
		return PolicyResult{}, fmt.Errorf("%w: replica count %d is out of range", ErrInvalid, options.Replicas)
	} else if options.Lifetime != 0 {
		return PolicyResult{}, fmt.Errorf("%w: a trim has no lifetime", ErrInvalid)
	}
	task, err := c.runPolicyTask(ctx, remotePath, options, &pb.StartTaskRequest{Kind: kind, Change: &pb.PolicyChange{
		Trim: kind == pb.TaskKind_TASK_KIND_TRIM, Replicas: uint32(options.Replicas),
		Sites: pbconv.ConvertStrings[string](options.Sites), IfVersion: (*uint64)(options.IfVersion),
	}})
	return PolicyResult{Files: task.Files, Bytes: task.Bytes, Version: task.Version, TaskID: task.ID}, err
}

// runPolicyTask starts a task on remotePath, and waits as the NoWait and OnProgress of options say.
func (c *Client) runPolicyTask(ctx context.Context, remotePath string, options PolicyOptions, request *pb.StartTaskRequest) (Task, error) {
	root, err := c.ResolvePath(ctx, remotePath)
	if err != nil {
		return Task{}, err
	}
	request.RequestId, request.Path = managerclient.NewRequestID(), []byte(root)
	started, err := c.tasks.StartTask(ctx, request)
	if err != nil {
		return Task{}, classifyError(err)
	} else if options.NoWait {
		return c.waitForTaskState(ctx, started.GetId(), pb.TaskState_TASK_STATE_APPLYING, func(Task) error { return nil })
	}
	return c.waitWhileAdvancing(ctx, started.GetId(), options.reportTask)
}

func (o PolicyOptions) reportTask(task Task) {
	if o.OnProgress != nil {
		o.OnProgress(task.GetProgress())
	}
}

// SetPolicyOptions must have Retention, Replicas or both.
type SetPolicyOptions struct {
	// Retention, if not nil, is the time from now after which the files move to the trash. Zero means never.
	Retention *time.Duration
	// IfUnset applies Retention only to the files that have none, and that no earlier call has made permanent.
	IfUnset bool
	// Replicas, if positive, is the new k. Replicas that were added above k stay, and count toward a higher one.
	Replicas int
	// DryRun checks and counts the change, and makes none.
	DryRun bool
	// NoWait and OnProgress are as in [PolicyOptions].
	NoWait     bool
	OnProgress func(PolicyProgress)
}

// SetPolicy changes the retention or k of the files at and below remotePath, and waits until their replicas follow. It runs
// as a [Task]. It changes nothing unless the caller may write all of them, and a higher k fits: see [ErrPermission] and [ErrRefused].
func (c *Client) SetPolicy(ctx context.Context, remotePath string, options SetPolicyOptions) (Task, error) {
	if options.Replicas < 0 || options.Replicas > math.MaxInt32 {
		return Task{}, fmt.Errorf("%w: replica count %d is out of range", ErrInvalid, options.Replicas)
	}
	return c.runPolicyTask(ctx, remotePath, PolicyOptions{NoWait: options.NoWait, OnProgress: options.OnProgress}, &pb.StartTaskRequest{
		Kind: pb.TaskKind_TASK_KIND_POLICY, DryRun: options.DryRun,
		Change: &pb.PolicyChange{MinReplicas: uint32(options.Replicas), RetentionNanos: (*int64)(options.Retention), KeepsChosenRetention: options.IfUnset},
	})
}
