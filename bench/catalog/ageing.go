package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

// runAgeing searches the seeded files, sets their retention twice, and lets them expire. The first
// change loses its leader. Another user sends requests meanwhile.
func (b *benchmark) runAgeing(ctx context.Context) error {
	b.count = (b.seedFileCount + runFileCount - 1) / runFileCount * runFileCount
	var retention time.Duration // outlasts a change, so that the expiry is measured by itself
	waitForFileCount := func(maxCount int) error {
		return waitUntil(ctx, func() (bool, error) {
			usage, err := b.client.Usage(ctx, seedRoot)
			return usage.Files <= int64(maxCount), err
		})
	}
	fmt.Println(stepHeader)
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"idle", func() error { return wait.Sleep(ctx, 10*time.Second) }},
		{"find", b.newCommand(ctx, "find", seedRoot, "--unread-for", "30d").Run},
		{"dry run", b.newCommand(ctx, "policy", "set", seedRoot, "--retention", "30d", "--dry-run").Run},
		{"policy set, with a kill of the leader", func() error {
			defer func(start time.Time) { retention = time.Since(start) }(time.Now())
			return b.setRetentionAcrossElection(ctx)
		}},
		{"catch-up", func() error { return b.waitForManagers(ctx) }},
		{"policy set", func() error {
			return b.newCommand(ctx, "policy", "set", seedRoot, "--retention", retention.String()).Run()
		}},
		{"until the first expiry", func() error { return waitForFileCount(b.count - 1) }},
		{"expiry", func() error { return waitForFileCount(0) }},
	} {
		if err := b.timeStep(ctx, phase.name, phase.run); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) setRetentionAcrossElection(ctx context.Context) error {
	admin, err := b.cluster.NewClient(b.cluster.Sites()[0])
	if err != nil {
		return err
	}
	defer admin.Close()
	leader, killErr := b.findManager(ctx, client.RoleLeader)
	isKilled := false
	task, err := admin.SetPolicy(ctx, seedRoot, client.SetPolicyOptions{
		Retention: new(30 * 24 * time.Hour),
		OnProgress: func(progress client.PolicyProgress) {
			if !isKilled && killErr == nil && progress.Files >= int64(b.count/2) {
				isKilled, killErr = true, b.cluster.Kill(leader)
			}
		},
	})
	if err == nil && task.ChangedFiles != int64(b.count) {
		err = fmt.Errorf("the task has changed %d of %d files", task.ChangedFiles, b.count)
	}
	return cmp.Or(killErr, err, b.cluster.Start(ctx, leader))
}
