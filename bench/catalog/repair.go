package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// runRepair follows the scenario ingest. It kills the depots of the writers' site, and times the count of the damage and its repair.
func (b *benchmark) runRepair(ctx context.Context) error {
	site := b.cluster.Sites()[1]
	time.Sleep(3 * time.Second) // for the heartbeats to report every allocation
	lostCount, otherCount, err := b.countAllocations(ctx, site)
	lostAt := time.Now()
	lost := b.cluster.SelectNodes(func(node localcluster.Node) bool { return node.Site == site && node.Role == identity.RoleDepot })
	if err := cmp.Or(err, b.cluster.Kill(lost...)); err != nil {
		return err
	}
	if err := b.waitForDamageCount(ctx, lostCount); err != nil {
		return err
	}
	fmt.Printf("status counts all %d lost replicas after %.1f s\n", lostCount, time.Since(lostAt).Seconds())
	time.Sleep(time.Until(lostAt.Add(b.repairWindow / 8)))
	err = b.timeManagers(ctx, "repair", int(lostCount), func() error {
		// The depots' counts cost the managers nothing, unlike a status. They include the few copies that wait for their commit.
		err := waitUntil(ctx, func() (bool, error) {
			_, count, err := b.countAllocations(ctx, site)
			return count >= otherCount+lostCount, err
		})
		return cmp.Or(err, b.waitForDamageCount(ctx, 0))
	})
	return cmp.Or(err, b.newCommand(ctx, "verify", "-q", "/ingest").Run())
}

func (b *benchmark) countAllocations(ctx context.Context, site exnode.Site) (siteCount, otherCount int64, err error) {
	depots, err := b.client.ListDepots(ctx)
	for _, depot := range depots {
		if depot.Site == site {
			siteCount += depot.Allocations
		} else {
			otherCount += depot.Allocations
		}
	}
	return siteCount, otherCount, err
}

func (b *benchmark) waitForDamageCount(ctx context.Context, expectedCount int64) error {
	return waitUntil(ctx, func() (bool, error) {
		status, err := b.client.GetStatus(ctx)
		return !status.DamageIsPartial && status.UnderReplicatedExtents == expectedCount, err
	})
}
