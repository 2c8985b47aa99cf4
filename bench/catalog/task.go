package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// runTask augments a large tree twice while another user works on small files. Halfway through the pages, it cancels the first
// augment, and kills the leader of the second.
func (b *benchmark) runTask(ctx context.Context) error {
	admin, err := b.cluster.NewClient(b.cluster.Sites()[1])
	if err != nil {
		return err
	}
	defer admin.Close()
	root, err := b.selectTree(ctx)
	if err != nil {
		return err
	}
	var taskID uint64
	augmentHalf := step{"augment, first half", func() error {
		result, err := admin.Augment(ctx, root, client.PolicyOptions{NoWait: true})
		taskID = result.TaskID
		return cmp.Or(err, waitForTaskFiles(ctx, admin, taskID, b.count/2))
	}}
	cancelAugment := step{"cancel", func() error {
		_, err := admin.CancelTask(ctx, taskID)
		return err
	}}
	augmentRest := step{"augment, second half", func() error {
		return cmp.Or(waitForTaskFiles(ctx, admin, taskID, b.count), b.waitForReplicas(ctx, admin, taskID))
	}}
	if err := b.timeSteps(ctx, newIdleStep(ctx), augmentHalf, cancelAugment, augmentHalf, b.newElectionStep(ctx), augmentRest); err != nil {
		return err
	}
	// Any other target means that the cancellation missed a file, or that a page was skipped or applied twice.
	for entry, err := range admin.List(ctx, root, client.ListOptions{Recursive: true}) {
		if err != nil {
			return err
		} else if entry.Type == exnode.TypeFile && entry.Policy.TargetReplicas != replicaCount+1 {
			return fmt.Errorf("%s has a target of %d replicas, expected %d", entry.Path, entry.Policy.TargetReplicas, replicaCount+1)
		}
	}
	return nil
}
