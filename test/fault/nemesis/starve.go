package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// A node on starved cores alternates between running and waiting, for random times up to these.
	maxStarvedRunTime, maxStarvedWaitTime = 100 * time.Millisecond, 300 * time.Millisecond
	// Each sync on a starved disk takes a random time up to maxSyncDelay longer.
	maxSyncDelay = 300 * time.Millisecond
)

// starveCores deschedules each node independently, as other programs on its machine would. Unlike
// a busy loop, that takes no core from the clients, the observer or anything else on this machine.
func (i Injector) starveCores(ctx context.Context, step Step) error {
	var group errgroup.Group
	for index, node := range step.Nodes {
		random := rand.New(rand.NewPCG(uint64(step.Duration), uint64(index)))
		sleepUpTo := func(limit time.Duration) error { return wait.Sleep(ctx, time.Duration(random.Int64N(int64(limit)))) }
		group.Go(func() (err error) {
			for end := time.Now().Add(step.Duration); err == nil && time.Now().Before(end); {
				err = errors.Join(i.Cluster.Pause(node), sleepUpTo(maxStarvedWaitTime), i.Cluster.Resume(node), sleepUpTo(maxStarvedRunTime))
			}
			return err
		})
	}
	return group.Wait()
}
