package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

// step is one phase of a scenario.
type step struct {
	name string
	run  func() error
}

func newIdleStep(ctx context.Context) step {
	return step{"idle", func() error { return wait.Sleep(ctx, 15*time.Second) }}
}

// timeSteps prints the duration of each step, and the latency of another user's requests during it. That user's
// pauses let its requests arrive at any moment. Without them, they would crowd into the idle ones.
func (b *benchmark) timeSteps(ctx context.Context, steps ...step) error {
	fmt.Println("| Step | Seconds | µs per extent | Other user's stat: median, p99 ms | put | Worst, ms | Peak manager MiB |")
	fmt.Println("|---|---|---|---|---|---|---|")
	for _, next := range steps {
		var elapsed time.Duration
		other, err := measureUsers(ctx, []*client.Client{b.client}, userPause, func() error {
			defer func(start time.Time) { elapsed = time.Since(start) }(time.Now())
			return next.run()
		})
		peakBytes, memoryErr := measure.ReadProcesses(b.cluster.Managers(), measure.ReadPeakMemory)
		if err := cmp.Or(err, memoryErr); err != nil {
			return fmt.Errorf("%s: %w", next.name, err)
		}
		fmt.Printf("| %s | %.2f | %.1f | %.1f, %.1f | %.1f, %.1f | %.0f | %d |\n",
			next.name, elapsed.Seconds(), float64(elapsed.Microseconds())/float64(b.count),
			other.GetPercentile(50, "stat"), other.GetPercentile(99, "stat"), other.GetPercentile(50, "put"), other.GetPercentile(99, "put"),
			other.GetPercentile(100, operations...), slices.Max(peakBytes)>>20)
	}
	return nil
}

// newElectionStep kills the leader and starts it again. As a step of its own, the stall is reported apart.
func (b *benchmark) newElectionStep(ctx context.Context) step {
	return step{"leader killed", func() error {
		leader, err := b.findManager(ctx, client.RoleLeader)
		if err != nil {
			return err
		}
		return cmp.Or(b.cluster.Kill(leader), b.startManagers(ctx, leader))
	}}
}

// waitForTaskFiles waits until a task has applied its change to fileCount files.
func waitForTaskFiles(ctx context.Context, owner *client.Client, taskID uint64, fileCount int) error {
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var appliedCount int64
	_, err := owner.WaitForTask(waitCtx, taskID, func(task client.Task) {
		if appliedCount = task.Files; appliedCount >= int64(fileCount) {
			cancel()
		}
	})
	if appliedCount >= int64(fileCount) {
		return nil
	}
	return err
}

// waitForReplicas waits until a task has copied or removed its replicas, unless those are on stub depots.
func (b *benchmark) waitForReplicas(ctx context.Context, owner *client.Client, taskID uint64) (err error) {
	if b.seedFileCount == 0 {
		_, err = owner.WaitForTask(ctx, taskID, nil)
	}
	return err
}

// selectTree returns the seeded tree, which stub depots cannot copy, or else that of the scenario ingest. It sets b.count to its files.
func (b *benchmark) selectTree(ctx context.Context) (root string, _ error) {
	if root = "/ingest"; b.seedFileCount > 0 {
		root = seedRoot
	}
	usage, err := b.client.Usage(ctx, root)
	b.count = int(usage.Files)
	return root, err
}
