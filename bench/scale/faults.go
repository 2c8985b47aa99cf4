package main

import (
	"context"
	"log"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// pauseGroupSize is the number of depots of which one is paused at any time.
const pauseGroupSize = 10

// pauseDepots keeps a tenth of the depots stopped, each for up to L/4 at a time.
func (s scenario) pauseDepots(ctx context.Context, cluster *localcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	var pauseCount atomic.Int64
	var group errgroup.Group
	for depots := range slices.Chunk(cluster.Depots(), pauseGroupSize) {
		if len(depots) < pauseGroupSize {
			break
		}
		group.Go(func() error {
			// The step is never zero, which would join two pauses into a longer one.
			for index := 0; ctx.Err() == nil; index += 1 + rand.N(pauseGroupSize-1) {
				depot := depots[index%pauseGroupSize]
				if err := cluster.Pause(depot); err != nil {
					return err
				}
				pauseCount.Add(1)
				_ = wait.Sleep(ctx, s.maxLease/8+rand.N(s.maxLease/8))
				if err := cluster.Resume(depot); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	log.Printf("  %d depot pauses", pauseCount.Load())
	return err
}

// killManagers kills one or two managers in every lease period, each time for half of it.
// With losesQuorum it kills all but one, for longer than a lease.
func (s scenario) killManagers(ctx context.Context, cluster *localcluster.Cluster) error {
	faultCtx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	killCount := 0
	for managers := cluster.Managers(); wait.Sleep(faultCtx, s.maxLease/2) == nil; {
		rand.Shuffle(len(managers), func(i, j int) { managers[i], managers[j] = managers[j], managers[i] })
		targets, downtime := managers[:1+rand.N(2)], s.maxLease/2
		if s.losesQuorum {
			targets, downtime = managers[1:], s.maxLease*3/2
		}
		if err := cluster.Kill(targets...); err != nil {
			return err
		}
		killCount += len(targets)
		_ = wait.Sleep(faultCtx, downtime)
		if err := cluster.Start(ctx, targets...); err != nil {
			return err
		}
	}
	log.Printf("  %d manager kills", killCount)
	return cluster.WaitUntilReady(ctx)
}
