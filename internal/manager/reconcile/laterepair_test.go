//go:build !race

// These simulations move hundreds of megabytes, which takes the race detector a minute for each.

package reconcile

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

const (
	// userTimeout is far below the time for which users wait while repair is late.
	userTimeout = 20 * time.Second
	userCount   = 24
)

// userCommand is one get or put.
type userCommand func(*depotclient.Client, *link.Network, exnode.Site) error

// startUsers has count users at site repeat command. stop waits for the commands that are running.
func (c *shapedCluster) startUsers(site exnode.Site, count int, command userCommand) (completedCount *atomic.Int64, stop func()) {
	var users sync.WaitGroup
	ctx, cancel := context.WithCancel(c.ctx)
	completedCount = &atomic.Int64{}
	for range count {
		_, dialer := c.addHost(identity.RoleUser, site)
		client := depotclient.New(dialer)
		network := link.NewNetwork(c.ctx, link.Config{
			Site: site, MeasureRoundTrip: dialer.MeasureRoundTrip, ProbeDepot: client.Ping, MaxProbeBackoff: time.Second,
		})
		users.Go(func() {
			for ctx.Err() == nil && assert.NoError(c.t, command(client, network, site)) {
				completedCount.Add(1)
			}
		})
	}
	return completedCount, func() {
		cancel()
		users.Wait()
	}
}

// newGet reads an extent from each of sources in turn.
func (c *shapedCluster) newGet(sources []*shapedDepot, length int64) userCommand {
	data, extent := newRandomBytes(length), exnode.Extent{Length: length}
	for _, source := range sources {
		key := exnode.NewManageKey()
		extent.Digest = c.store(source, key, data)
		extent.Replicas = append(extent.Replicas, exnode.Replica{Depot: source.Depot, ReadKey: key.ReadKey(), State: exnode.StateVerified})
	}
	var next atomic.Int64
	return func(client *depotclient.Client, network *link.Network, site exnode.Site) error {
		requested := &fetch.Range{Extent: extent, Buffer: make([]byte, length)}
		requested.Extent.Replicas = extent.Replicas[next.Add(1)%int64(len(sources)):][:1]
		fetch.New(fetch.Config{Loader: client, Site: site, Timeout: userTimeout, Network: network}).Fetch(c.ctx, []*fetch.Range{requested})
		assert.True(c.t, requested.Err != nil || bytes.Equal(data, requested.Buffer))
		return requested.Err
	}
}

// newPut saves an extent at one of targets and, unless relay is nil, at relay, from which the target then pulls it.
func (c *shapedCluster) newPut(targets []*shapedDepot, relay *shapedDepot, length int64) userCommand {
	data := bytes.NewReader(newRandomBytes(length))
	var next atomic.Int64
	return func(client *depotclient.Client, network *link.Network, site exnode.Site) error {
		var candidates []placement.Candidate
		for _, target := range []*shapedDepot{targets[next.Add(1)%int64(len(targets))], relay} {
			if target != nil {
				candidates = append(candidates, placement.Candidate{
					Depot: target.Depot, Number: uint32(target.number),
					CapacityBytes: shapedCapacity, FreeBytes: shapedCapacity, MaxLease: time.Hour,
				})
			}
		}
		scheduler := replicate.Start(c.ctx, replicate.Config{
			Depots: client, Network: network, Candidates: candidates, WriterSite: site, Timeout: userTimeout,
			Policy:            exnode.Policy{MinReplicas: len(candidates), TargetReplicas: len(candidates)},
			GetRemainingBytes: func() int64 { return length }, OnSent: func(int64, int64) {},
		})
		defer scheduler.Close()
		job := &replicate.Job{Path: "/upload", Extents: []*replicate.Extent{{Length: length, Data: data}}}
		scheduler.Submit(job)
		err := scheduler.Wait(c.ctx, job)
		if err == nil {
			scheduler.Discard(job)
		}
		return err
	}
}

// Repair needs over two fifths of the link, and TCP would give it under a fifth.
func TestRepairMeetsItsWindowOnALinkThatUsersSaturate(t *testing.T) {
	const linkRate, extentCount, extentLength = 2e6, 18, 4 << 20
	hostCounts := map[string][]int{
		"downloads from the sources": {15}, "downloads to the target site": {1, 15}, "stores": {15}, "writes": {1}, "pulls": {15},
	}
	type layout struct{ sources, targets []*shapedDepot }
	for name, startUsers := range map[string]func(*shapedCluster, layout) (*atomic.Int64, func()){
		"downloads from the sources": func(c *shapedCluster, depots layout) (*atomic.Int64, func()) {
			c.getSite("source-1").Outbound.SetRate(linkRate / 2)
			c.getSite("source-2").Outbound.SetRate(linkRate / 2)
			return c.startUsers("other", userCount, c.newGet(depots.sources, 512<<10))
		},
		"downloads to the target site": func(c *shapedCluster, depots layout) (*atomic.Int64, func()) {
			c.getSite("target").Inbound.SetRate(linkRate)
			return c.startUsers("target", userCount, c.newGet(depots.sources, 512<<10))
		},
		"stores": func(c *shapedCluster, depots layout) (*atomic.Int64, func()) {
			c.getSite("target").Inbound.SetRate(linkRate)
			return c.startUsers("other", userCount, c.newPut(depots.targets, nil, 128<<10))
		},
		"writes": func(c *shapedCluster, depots layout) (*atomic.Int64, func()) {
			c.getSite("target").Inbound.SetRate(linkRate)
			return c.startUsers("other", userCount/4, c.newPut(depots.targets, nil, 3<<20))
		},
		"pulls": func(c *shapedCluster, depots layout) (*atomic.Int64, func()) {
			c.getSite("target").Inbound.SetRate(linkRate)
			return c.startUsers("source-1", userCount, c.newPut(depots.targets, depots.sources[0], 512<<10))
		},
	} {
		for _, hostCount := range hostCounts[name] {
			t.Run(fmt.Sprintf("%s with %d hosts at a site", name, hostCount), func(t *testing.T) {
				runShapedCluster(t, 100*time.Second, func(c *shapedCluster) {
					lost := c.addDepots("lost", 1, 0)[0]
					first, second := c.addDepots("source-1", hostCount, 0), c.addDepots("source-2", hostCount, 0)
					c.saveFile(extentCount, extentLength, lost, first, second)
					depots := layout{sources: append(first, second...), targets: c.addDepots("target", hostCount, 0)}
					completedCount, stopUsers := startUsers(c, depots)
					defer stopUsers()

					duration := c.repairLoss(lost, nil)

					t.Logf("users completed %d commands", completedCount.Load())
					require.Less(t, duration, c.repairWindow)
				})
			})
		}
	}
}

func TestReaderStaysWithASiteCacheThatWaitsInAQueue(t *testing.T) {
	runShapedCluster(t, time.Hour, func(c *shapedCluster) {
		source, cacheDepot := c.addDepots("source", 1, 0)[0], c.addDepots("reader", 1, 0)[0]
		limit := &pb.LinkLimit{Link: &pb.SiteLink{Site: "source"}, TransferCount: 1e-9, ValidityNanos: int64(5 * userTimeout)}
		source.server.SetLinkLimits([]*pb.LinkLimit{limit})
		_, dialer := c.addHost(identity.RoleUser, "reader")
		client := depotclient.New(dialer)
		network := link.NewNetwork(c.ctx, link.Config{Site: "reader", ProbeDepot: client.Ping})
		c.getSite("source").Outbound.SetRate(1e6)
		require.NoError(t, c.newGet([]*shapedDepot{source}, 64<<10)(client, network, "reader")) // the pause after it lasts until the expiry
		key, data := exnode.NewManageKey(), newRandomBytes(64<<10)
		replicas := []exnode.Replica{{Depot: source.Depot, ReadKey: key.ReadKey(), State: exnode.StateVerified}}
		extent := exnode.Extent{Length: int64(len(data)), Digest: c.store(source, key, data), Replicas: replicas}
		cache := fetch.NewSiteCache(func(context.Context) ([]exnode.Depot, error) { return []exnode.Depot{cacheDepot.Depot}, nil })
		defer cache.Close()
		cache.RefreshDepots()
		time.Sleep(time.Second)
		requested, startedAt := &fetch.Range{Extent: extent, Buffer: make([]byte, len(data))}, time.Now()

		// It has no Loader, so it cannot read the replica itself.
		config := fetch.Config{CacheLoader: client, Cache: cache, Site: "reader", Timeout: userTimeout, Network: network}
		fetch.New(config).Fetch(c.ctx, []*fetch.Range{requested})

		require.NoError(t, requested.Err)
		require.Greater(t, time.Since(startedAt), 4*userTimeout)
	})
}

func (c *shapedCluster) listLimits() (limits []float64) {
	for _, limit := range c.reconciler.config.LateRepair.ExchangeLinkLimits(exnode.DepotID{}, nil, 0) {
		limits = append(limits, limit.GetTransferCount())
	}
	return limits
}

func TestUsersAreNotLimitedWhileRepairIsOnTime(t *testing.T) {
	runShapedCluster(t, 100*time.Second, func(c *shapedCluster) {
		lost, targets := c.saveAtThreeSites(60, 1<<20), c.addDepots("target", 2, 0)
		c.getSite("target").Inbound.SetRate(2e6)
		c.getSite("other").Outbound.SetRate(5e5)
		_, stopUsers := c.startUsers("other", 2, c.newPut(targets, nil, 128<<10))
		defer stopUsers()

		duration := c.repairLoss(lost, func() {
			require.Empty(t, c.listLimits())
			require.Zero(t, c.reconciler.config.LateRepair.getProjectedMiss())
		})

		require.Less(t, duration, c.repairWindow)
	})
}

func TestRepairThatUsersDoNotDelayIsReportedAndSoonLeavesThemAlone(t *testing.T) {
	runShapedCluster(t, 6*time.Minute, func(c *shapedCluster) {
		lost := c.saveAtThreeSites(40, 2<<20)
		c.addDepots("target", 1, 2e5)
		var limitedSeconds, reportedSeconds float64

		duration := c.repairLoss(lost, func() {
			limitedSeconds += float64(min(1, len(c.listLimits())))
			reportedSeconds += float64(min(1, c.reconciler.config.LateRepair.getProjectedMiss().ExtentCount))
		})

		require.Greater(t, duration, c.repairWindow)
		require.Greater(t, reportedSeconds, 0.8*duration.Seconds())
		require.Less(t, limitedSeconds, 0.3*duration.Seconds())
	})
}
