package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/localcluster"
)

// referenceDuration is the length of each measurement on the empty cluster.
const referenceDuration = 10 * time.Second

func (s scenario) runPhases(ctx context.Context, cluster *localcluster.Cluster, sourceDirectory string) error {
	admin, err := cluster.NewClient(cluster.Sites()[0])
	if err != nil {
		return err
	}
	defer admin.Close()
	if !s.hasFaults {
		log.Print("empty cluster:")
		if err := s.runWorkload(ctx, cluster, referenceDuration); err != nil {
			return err
		}
	}
	if err := reportMemory(cluster); err != nil || s.fileCount == 0 {
		return err
	}
	if err := s.loadFiles(ctx, cluster, sourceDirectory); err != nil {
		return err
	}
	monitor, err := newLeaseMonitor(ctx, cluster, admin)
	if err != nil {
		return err
	}
	log.Print("loaded cluster:")
	var group errgroup.Group
	group.Go(func() error { return s.runWorkload(ctx, cluster, s.duration) })
	group.Go(func() error { return monitor.watchLeases(ctx, s.duration) })
	if s.hasFaults {
		group.Go(func() error { return s.pauseDepots(ctx, cluster) })
		group.Go(func() error { return s.killManagers(ctx, cluster) })
	}
	return errors.Join(group.Wait(), reportMemory(cluster), checkAllocations(ctx, admin))
}

func (s scenario) runWorkload(ctx context.Context, cluster *localcluster.Cluster, duration time.Duration) error {
	switch {
	case s.hasUsers:
		return runUsers(ctx, cluster, duration)
	case s.hasFaults: // a killed process takes its CPU time with it
		return nil
	default:
		return reportCPU(ctx, cluster, duration)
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

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
