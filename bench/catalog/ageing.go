package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
)

// runAgeing searches a large tree, and sets its retention three times: with the leader killed
// halfway, with no other user, and so that the files expire meanwhile.
func (b *benchmark) runAgeing(ctx context.Context) error {
	admin, err := b.cluster.NewClient(b.cluster.Sites()[1])
	if err != nil {
		return err
	}
	defer admin.Close()
	root, err := b.selectTree(ctx)
	if err != nil {
		return err
	}
	var task client.Task
	err = b.timeSteps(ctx,
		newIdleStep(ctx),
		step{"find", b.newCommand(ctx, "find", root, "--unread-for", "30d").Run},
		step{"policy set, first half", func() (err error) {
			task, err = admin.SetPolicy(ctx, root, client.SetPolicyOptions{Retention: new(30 * 24 * time.Hour), NoWait: true})
			return cmp.Or(err, waitForTaskFiles(ctx, admin, task.ID, b.count/2))
		}},
		b.newElectionStep(ctx),
		step{"policy set, second half", func() (err error) {
			if task, err = admin.WaitForTask(ctx, task.ID, nil); err == nil && task.ChangedFiles != int64(b.count) {
				err = fmt.Errorf("the task has changed %d of %d files", task.ChangedFiles, b.count)
			}
			return err
		}},
	)
	if err != nil {
		return err
	}
	setRetention := func(retention string) error {
		return b.newCommand(ctx, "policy", "set", "-q", root, "--retention", retention).Run()
	}
	if err := b.timeManagers(ctx, "policy set, alone", b.count, func() error { return setRetention("60d") }); err != nil {
		return err
	}
	return b.timeSteps(ctx, step{"policy set and expiry", func() error {
		if err := setRetention("1s"); err != nil {
			return err
		}
		return waitUntil(ctx, func() (bool, error) {
			usage, err := admin.Usage(ctx, root)
			return usage.Files == 0, err
		})
	}})
}
