package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// referenceDuration is the length of each measurement on the empty cluster.
	referenceDuration = 10 * time.Second
	// settleDuration precedes it, so that it excludes the last connections and first heartbeats of the start.
	settleDuration = 10 * time.Second
)

func (s scenario) runPhases(ctx context.Context, cluster *testbed.Target, sourceDirectory string) error {
	_, err := cluster.Admin.Stat(ctx, loadRoot)
	if errors.Is(err, client.ErrNotFound) {
		_ = wait.Sleep(ctx, settleDuration) // the next call checks ctx
		log.Print("empty cluster:")
		if err := errors.Join(s.runWorkload(ctx, cluster, referenceDuration), reportMemory(cluster.Local)); err != nil || s.fileCount == 0 {
			return err
		}
		err = errors.Join(s.loadFiles(ctx, cluster, sourceDirectory), reportTotalUsage(ctx, cluster.Local))
	}
	if err != nil || s.duration == 0 {
		return err
	}
	return s.observeLoadedCluster(ctx, cluster)
}

func (s scenario) observeLoadedCluster(ctx context.Context, cluster *testbed.Target) error {
	monitor, err := newLeaseMonitor(ctx, cluster)
	if err != nil {
		return err
	}
	log.Print("loaded cluster:")
	var group errgroup.Group
	group.Go(func() error { return s.runWorkload(ctx, cluster, s.duration) })
	group.Go(func() error { return monitor.watchLeases(ctx, s.duration) })
	if s.hasFaults && cluster.Local != nil {
		group.Go(func() error { return s.pauseDepots(ctx, cluster.Local) })
		group.Go(func() error { return s.killManagers(ctx, cluster.Local) })
	}
	if err = group.Wait(); err == nil && !s.hasUsers && !s.hasFaults {
		log.Print("loaded cluster, without the probes of this benchmark:")
		err = s.runWorkload(ctx, cluster, s.duration)
	}
	return errors.Join(err, reportMemory(cluster.Local), checkAllocations(ctx, cluster.Admin))
}

func (s scenario) runWorkload(ctx context.Context, cluster *testbed.Target, duration time.Duration) error {
	switch {
	case s.hasUsers:
		return runUsers(ctx, cluster, duration)
	case s.hasFaults || cluster.Local == nil: // the CPU time of a killed or remote process cannot be read
		return nil
	default:
		return reportCPU(ctx, cluster.Local, duration)
	}
}

// checkAllocations asks the depots about every loaded replica, and the catalog about lapses.
func checkAllocations(ctx context.Context, admin *client.Client) error {
	result, err := admin.Refresh(ctx, loadRoot, nil)
	if _, missing := errors.AsType[*client.MissingExtentsError](err); err != nil && !missing {
		return err
	}
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	log.Printf("  %d files, %d allocations, %d lapsed leases; the depots lack replicas of %d of %d extents",
		status.Files, status.Allocations, status.LapsedLeases, result.UnderReplicatedExtents, result.Extents)
	if status.LapsedLeases > 0 || result.UnderReplicatedExtents > 0 {
		return fmt.Errorf("%d leases lapsed and %d extents are under-replicated", status.LapsedLeases, result.UnderReplicatedExtents)
	}
	return nil
}
