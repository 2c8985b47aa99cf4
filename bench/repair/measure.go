package main

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	warmUpTime     = 10 * time.Second
	baselineTime   = 20 * time.Second
	statusInterval = 200 * time.Millisecond
)

// recovery is the course of one outage. Times count from the kill.
type recovery struct {
	lostBytes        int64
	lastReplicaBytes int64
	lastReplicasAt   time.Duration // when no extent was on its last replica any more
	finishedAt       time.Duration
}

func (o options) measureRepair(ctx context.Context, cluster *localcluster.Cluster) error {
	admin, err := cluster.NewClient(cluster.Sites()[0])
	if err != nil {
		return err
	}
	defer admin.Close()
	var result recovery
	if o.hasUsers {
		result, err = o.loseSitesUnderLoad(ctx, cluster, admin)
	} else {
		result, err = o.loseSites(ctx, cluster, admin)
	}
	if err != nil {
		return err
	}
	verified, err := admin.Verify(ctx, "/run", nil)
	if err != nil || verified.UnderReplicatedExtents > 0 {
		return cmp.Or(err, fmt.Errorf("%d extents are under-replicated after the repair", verified.UnderReplicatedExtents))
	}
	copiedBytes, err := measure.SumManagerMetric(ctx, cluster, "depotfs_reconcile_copied_bytes_total")
	o.printRecovery(result, copiedBytes)
	return err
}

func (o options) printRecovery(result recovery, copiedBytes float64) {
	lostBytes := float64(result.lostBytes)
	fmt.Printf("lost %.0f MB; all at k after %.1f s (W = %v); copied %.3fx the lost bytes\n", lostBytes/1e6, result.finishedAt.Seconds(), o.repairWindow, copiedBytes/lostBytes)
	if result.lastReplicaBytes > 0 {
		fmt.Printf("%.0f MB on a last replica had a second one after %.1f s\n", float64(result.lastReplicaBytes)/1e6, result.lastReplicasAt.Seconds())
	} else if copyTime := result.finishedAt - o.repairWindow/8; copyTime > 0 {
		rate, capacity := lostBytes/copyTime.Seconds(), float64(o.siteCount-o.lostSiteCount)*o.megabits*1e6/8
		fmt.Printf("after the W/8 wait: %.1f MB/s, %.0f%% of the surviving links\n", rate/1e6, 100*rate/capacity)
	}
}

func (o options) loseSitesUnderLoad(ctx context.Context, cluster *localcluster.Cluster, admin *client.Client) (recovery, error) {
	ctx, stopUsers := context.WithCancel(ctx)
	defer stopUsers()
	users, ctx := errgroup.WithContext(ctx)
	var transferredBytes atomic.Int64
	for _, site := range cluster.Sites()[:o.siteCount-o.lostSiteCount] {
		c, err := cluster.NewClient(site)
		if err != nil {
			return recovery{}, err
		}
		defer c.Close()
		for range usersPerSite {
			users.Go(func() error { return o.runUser(ctx, c, &transferredBytes) })
		}
	}
	time.Sleep(warmUpTime)
	transferredBytes.Store(0)
	time.Sleep(baselineTime)
	healthyRate := float64(transferredBytes.Load()) / baselineTime.Seconds()

	// Goodput is compared only while copies run, not during the wait before them.
	time.AfterFunc(o.repairWindow/8, func() { transferredBytes.Store(0) })
	result, err := o.loseSites(ctx, cluster, admin)
	rate := float64(transferredBytes.Load()) / (result.finishedAt - o.repairWindow/8).Seconds()
	stopUsers()
	if err = cmp.Or(users.Wait(), err); err == nil && rate > 0 {
		fmt.Printf("users: %.1f MB/s healthy, %.1f MB/s during repair (%.0f%%)\n", healthyRate/1e6, rate/1e6, 100*rate/healthyRate)
	}
	return result, err
}

// loseSites kills the large sites and polls the status until every extent is at k again.
func (o options) loseSites(ctx context.Context, cluster *localcluster.Cluster, admin *client.Client) (result recovery, err error) {
	nodes, killedAt := cluster.NodesAt(cluster.Sites()[o.siteCount-o.lostSiteCount:]...), time.Now()
	err = cluster.Kill(nodes...)
	for needsRestart := o.outage > 0; err == nil; time.Sleep(statusInterval) {
		var status client.ClusterStatus
		if status, err = admin.GetStatus(ctx); err != nil {
			break
		}
		result.lostBytes, result.finishedAt = max(result.lostBytes, status.RepairBacklogBytes), time.Since(killedAt)
		// With k = 3, the extents that lack two replicas are on their last one.
		if byteCount := status.RepairBacklogBytes - status.UnderReplicatedExtents*int64(o.extentSize); byteCount > 0 {
			result.lastReplicaBytes, result.lastReplicasAt = max(result.lastReplicaBytes, byteCount), result.finishedAt+statusInterval
		}
		switch {
		case status.LostExtents > 0 || result.finishedAt > 2*o.repairWindow:
			err = fmt.Errorf("after %v, %d extents are under-replicated and %d lost", result.finishedAt, status.UnderReplicatedExtents, status.LostExtents)
		case result.lostBytes > 0 && status.UnderReplicatedExtents == 0:
			return result, nil
		case needsRestart && result.finishedAt > o.outage:
			needsRestart, err = false, cluster.Start(ctx, nodes...)
		}
	}
	return result, err
}
