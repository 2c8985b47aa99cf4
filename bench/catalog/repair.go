package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

func init() { scenarios["repair"] = scenario{run: (*benchmark).runRepair} }

// runRepair follows the scenario ingest. It kills the depots of the writers' site, and times the count of the damage and its repair.
func (b *benchmark) runRepair(ctx context.Context) error {
	site, lostCount := b.cluster.Sites()[1], int64(0)
	time.Sleep(3 * time.Second) // for the heartbeats to report every allocation
	depots, err := b.client.ListDepots(ctx)
	for _, depot := range depots {
		if depot.Site == site {
			lostCount += depot.Allocations
		}
	}
	lostAt := time.Now()
	lost := b.cluster.SelectNodes(func(node localcluster.Node) bool { return node.Site == site && node.Role == identity.RoleDepot })
	if err := cmp.Or(err, b.cluster.Kill(lost...)); err != nil {
		return err
	}
	status, err := b.waitForDamageCount(ctx, lostCount)
	description, describeErr := b.describeManagers()
	if err := cmp.Or(err, describeErr); err != nil {
		return err
	}
	fmt.Printf("status counts all %d lost replicas after %.1f s; %s\n", lostCount, time.Since(lostAt).Seconds(), description)

	drainCtx, stopDrain := context.WithCancel(ctx)
	defer stopDrain()
	drain := b.newCommand(drainCtx, "drain", "-q", string(site)) // it ends the wait for the depots
	if err := drain.Start(); err != nil {
		return err
	}
	err = b.timeManagers(ctx, "repair", int(lostCount), func() error { return b.waitForNewReplicas(ctx, status.Allocations, lostCount) })
	if err == nil {
		err = b.timeManagers(ctx, "removal of the lost replicas", int(lostCount), drain.Wait)
	}
	if err == nil {
		_, err = b.waitForDamageCount(ctx, 0)
	}
	return cmp.Or(err, b.newCommand(ctx, "verify", "-q", "/ingest").Run())
}

func (b *benchmark) waitForDamageCount(ctx context.Context, expectedCount int64) (status client.ClusterStatus, err error) {
	err = waitUntil(ctx, func() (bool, error) {
		status, err = b.client.GetStatus(ctx)
		return !status.DamageIsPartial && status.UnderReplicatedExtents == expectedCount, err
	})
	return status, err
}

// waitForNewReplicas counts a removal from its proposal on, so it may return early by those in flight.
func (b *benchmark) waitForNewReplicas(ctx context.Context, initialCount, expectedCount int64) error {
	loggedAt := time.Now()
	return waitUntil(ctx, func() (bool, error) {
		time.Sleep(time.Second)
		allocations, allocationsErr := measure.SumManagerMetric(ctx, b.cluster, "depotfs_catalog_allocations")
		removed, err := measure.SumManagerMetric(ctx, b.cluster, "depotfs_reconcile_removed_replicas_total")
		listedCount := int64(allocations)/int64(len(b.cluster.Managers())) + int64(removed) - initialCount
		if time.Since(loggedAt) > 10*time.Second {
			loggedAt = time.Now()
			fmt.Printf("  listed %d of %d\n", listedCount, expectedCount)
		}
		return listedCount >= expectedCount, cmp.Or(allocationsErr, err)
	})
}
