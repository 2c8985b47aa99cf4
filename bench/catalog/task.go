package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

// runTask augments a large tree twice while another user works on small files. Halfway through the pages, it cancels the first
// augment, and kills the leader of the second. The tree is the seeded one, which stub depots cannot copy, or else that of ingest.
func (b *benchmark) runTask(ctx context.Context) error {
	admin, err := b.cluster.NewClient(b.cluster.Sites()[1])
	if err != nil {
		return err
	}
	defer admin.Close()
	root := "/ingest"
	if b.seedFileCount > 0 {
		root = seedRoot
	}
	usage, err := admin.Usage(ctx, root)
	if err != nil {
		return err
	}
	b.count = int(usage.Files)
	var task client.Task
	startAugment := func() error {
		result, err := admin.Augment(ctx, root, client.PolicyOptions{NoWait: true})
		task = client.Task{ID: result.TaskID}
		return err
	}
	waitForFiles := func(fileCount int64) error {
		waitCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		_, err := admin.WaitForTask(waitCtx, task.ID, func(latest client.Task) {
			if task = latest; task.Files >= fileCount {
				cancel()
			}
		})
		if task.Files >= fileCount {
			return nil
		}
		return err
	}
	cancelAugment := func() (err error) {
		task, err = admin.CancelTask(ctx, task.ID)
		return err
	}
	type step struct {
		name string
		run  func() error
	}
	steps := []step{
		{"idle", func() error { return wait.Sleep(ctx, 5*time.Second) }},
		{"check", startAugment},
		{"apply half", func() error { return waitForFiles(usage.Files / 2) }},
		{"cancel", cancelAugment},
		{"check and apply, leader killed", func() error {
			err := cmp.Or(startAugment(), waitForFiles(usage.Files/2))
			leader, findErr := b.findManager(ctx, client.RoleLeader)
			if err = cmp.Or(err, findErr); err != nil {
				return err
			}
			return cmp.Or(b.cluster.Kill(leader), b.cluster.Start(ctx, leader), waitForFiles(usage.Files))
		}},
	}
	if b.seedFileCount == 0 {
		steps = append(steps, step{"copy", func() error {
			_, err := admin.WaitForTask(ctx, task.ID, nil)
			return err
		}})
	}
	fmt.Println(stepHeader)
	for _, next := range steps {
		if err := b.timeStep(ctx, next.name, next.run); err != nil {
			return err
		}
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
