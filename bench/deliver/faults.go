package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// pauseDelay is how long a transfer runs before its busiest depot is paused.
const pauseDelay = 200 * time.Millisecond

// lostSiteIndex selects a site that has a manager, but neither the writer nor one of three readers.
const lostSiteIndex = 4

// startOutages applies -dead-depots and -lose-site-after until endOutages is called. Nodes are
// paused, not killed, so they time out as a lost machine does instead of refusing connections.
func (c *depotCluster) startOutages(ctx context.Context) (endOutages func() error, err error) {
	depots := slices.Clone(c.Depots())
	if c.deadDepotCount > len(depots) {
		return nil, fmt.Errorf("-dead-depots is %d, but the cluster has %d depots", c.deadDepotCount, len(depots))
	}
	rand.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	waitForSiteLoss := func() error { return nil }
	if c.siteLossDelay > 0 {
		waitForSiteLoss = scheduleFault(c.siteLossDelay, func() error { return c.Pause(c.NodesAt(localcluster.FormatSiteName(lostSiteIndex))...) })
	}
	return func() error {
		return errors.Join(waitForSiteLoss(), c.Resume(c.Nodes()...), c.WaitUntilReady(ctx))
	}, c.Pause(depots[:c.deadDepotCount]...)
}

// scheduleFault calls inject after delay. finish returns its error, or one if the delay has not passed.
func scheduleFault(delay time.Duration, inject func() error) (finish func() error) {
	injected := make(chan error, 1)
	timer := time.AfterFunc(delay, func() { injected <- inject() })
	return func() error {
		if timer.Stop() {
			return errors.New("the transfer ended before the fault was injected; use a larger -size")
		}
		return <-injected
	}
}

// pauseBusiestDepot pauses the depot that uses the most CPU in the next pauseDelay, until resume is called.
func (c *depotCluster) pauseBusiestDepot() (resume func() error) {
	depots := c.Depots()
	before, beforeErr := readCPUTimes(depots)
	finish := scheduleFault(pauseDelay, func() error {
		used, err := readCPUTimes(depots)
		for index := range used {
			used[index] -= before[index]
		}
		return errors.Join(beforeErr, err, c.Pause(depots[slices.Index(used, slices.Max(used))]))
	})
	return func() error { return errors.Join(finish(), c.Resume(depots...)) }
}

func readCPUTimes(nodes []localcluster.Node) ([]time.Duration, error) {
	times := make([]time.Duration, len(nodes))
	pids, err := measure.ListPIDs(nodes...)
	for index := 0; index < len(pids) && err == nil; index++ {
		times[index], err = measure.SumCPUTime(pids[index : index+1])
	}
	return times, err
}
