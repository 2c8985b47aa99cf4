package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// SetPolicyOptions must have Retention, Replicas or both.
type SetPolicyOptions struct {
	// Retention, if not nil, is the time from now after which the files move to the trash. Zero means never.
	Retention *time.Duration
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
		Change: &pb.PolicyChange{MinReplicas: uint32(options.Replicas), RetentionNanos: (*int64)(options.Retention)},
	})
}
