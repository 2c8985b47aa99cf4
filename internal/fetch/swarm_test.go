package fetch

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

var broadcastCount = flag.Int("broadcasts", 0, "number of seeds that TestSimulatedBroadcasts measures")

const swarmExtentLength = 16 << 20

var zeroBlock, zeroHashes = make([]byte, exnode.BlockSize), make(exnode.BlockHashes, exnode.HashSize)

// swarm runs the real engine in followers and caches on a tcpNetwork. Blocks have no content.
type swarm struct {
	tcpNetwork
	t       *testing.T
	hosts   map[exnode.Depot]*swarmHost
	depots  [][]exnode.Depot // by site index
	tracker *Tracker
}

// swarmHost is a client, or a depot with a cache that never evicts.
type swarmHost struct {
	*swarm
	depot   exnode.Depot
	fetcher *Fetcher
	blocks  sync.Map // from cachedBlockKey to *cachedBlock
}

type cachedBlockKey struct {
	digest exnode.Digest
	index  int
}

type cachedBlock struct{ done chan struct{} }

// newSwarm returns the forty sites of docs/performance.md.
func newSwarm(t *testing.T, seed uint64) *swarm {
	s := &swarm{t: t, hosts: map[exnode.Depot]*swarmHost{}, tracker: NewTracker()}
	s.random, s.sites, s.idle = rand.New(rand.NewPCG(seed, 0)), map[exnode.Site]*siteLink{}, map[[2]exnode.Depot][]*tcpConnection{}
	for _, group := range []struct{ count, megabits, nearDelay, farDelay int }{{6, 800, 10, 50}, {14, 300, 15, 60}, {14, 100, 20, 80}, {6, 30, 50, 50}} {
		for index := range group.count {
			site, queue := exnode.Site(fmt.Sprint(len(s.depots))), linkQueue{rate: float64(group.megabits) * 1e6 / 8}
			s.sites[site] = &siteLink{time.Duration([]int{group.nearDelay, group.farDelay}[index%2]) * time.Millisecond, queue, queue}
			var depots []exnode.Depot
			for range 15 {
				depots = append(depots, s.addHost(site, nil).depot)
			}
			s.depots = append(s.depots, depots)
		}
	}
	return s
}

func (s *swarm) addHost(site exnode.Site, cache *SiteCache) *swarmHost {
	h := &swarmHost{swarm: s, depot: exnode.Depot{ID: exnode.NewDepotID(), Site: site, Address: string(site)}}
	network := link.NewNetwork(s.t.Context(), link.Config{
		Site: site, MaxProbeBackoff: time.Second, ProbeDepot: h.callDepot,
		MeasureRoundTrip: func(ctx context.Context, address string) (time.Duration, error) {
			return s.waitRoundTrips(ctx, site, exnode.Site(address), 1)
		},
	})
	h.fetcher = New(Config{Loader: h, CacheLoader: h, Announce: h.announce, Cache: cache, Site: site, Timeout: testTimeout, Network: network})
	s.hosts[h.depot] = h
	return h
}

func (h *swarmHost) callDepot(ctx context.Context, depot exnode.Depot) error {
	return h.runRequest(ctx, h.depot, depot, func(func() error) error { return nil })
}

func (h *swarmHost) announce(ctx context.Context, tracker exnode.Replica, cache exnode.Depot) ([]exnode.Depot, error) {
	err := h.callDepot(ctx, tracker.Depot)
	if err != nil {
		return nil, err
	}
	return h.tracker.Announce(tracker.ReadKey.AllocationID(), cache), nil
}

// sendItems fails an item at the first block for which waitForBlock returns false.
func (h *swarmHost) sendItems(ctx context.Context, source exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc, waitForBlock func(cachedBlockKey) bool) ([]depotclient.LoadResult, error) {
	results := make([]depotclient.LoadResult, len(items))
	err := h.runRequest(ctx, h.depot, source, func(sendBlock func() error) error {
		for itemIndex, item := range items {
			item.OnHashes(zeroHashes)
			for index := item.FirstBlock; index < item.FirstBlock+item.BlockCount; index++ {
				if !waitForBlock(cachedBlockKey{item.Digest, index}) {
					results[itemIndex].Err = depotclient.ErrIO
					break
				} else if err := sendBlock(); err != nil {
					return err
				}
				_ = deliver(itemIndex, int64(index)*exnode.BlockSize, zeroBlock)
			}
		}
		return ctx.Err()
	})
	for index := 0; err != nil && index < len(items); index++ {
		results[index].Err = err
	}
	return results, err
}

func (h *swarmHost) Load(ctx context.Context, source exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	return h.sendItems(ctx, source, items, deliver, func(cachedBlockKey) bool { return true })
}

func (h *swarmHost) LoadThroughCache(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	cache := h.hosts[load.Cache]
	if len(items[0].Sources.Replicas) > 0 {
		defer wait.RunPeriodically(time.Second/2, load.OnKeepalive)()
		for _, item := range items {
			cache.startFill(item)
		}
	}
	return h.sendItems(ctx, load.Cache, items, deliver, func(key cachedBlockKey) bool {
		found, exists := cache.blocks.Load(key)
		if exists {
			select {
			case <-found.(*cachedBlock).done:
			case <-ctx.Done():
			}
		}
		return exists && ctx.Err() == nil
	})
}

func (h *swarmHost) startFill(item depotclient.LoadItem) {
	filled := &Range{
		Extent: exnode.Extent{Length: item.Length, Digest: item.Digest, Replicas: item.Sources.Replicas}, AvoidedSites: item.Sources.AvoidedSites,
		Offset: int64(item.FirstBlock) * exnode.BlockSize, Length: int64(item.BlockCount) * exnode.BlockSize,
	}
	if item.Sources.UsesPeers {
		filled.AnnouncedCache = h.depot
	}
	claimed := map[int64]*cachedBlock{}
	for index := item.FirstBlock; index < item.FirstBlock+item.BlockCount; index++ {
		added := &cachedBlock{done: make(chan struct{})}
		if _, exists := h.blocks.LoadOrStore(cachedBlockKey{item.Digest, index}, added); !exists {
			claimed[int64(index)*exnode.BlockSize] = added
		}
	}
	filled.OnBlock = func(offset int64, _ []byte, _ exnode.BlockHashes) error {
		if block := claimed[offset]; block != nil {
			close(block.done)
		}
		return nil
	}
	if len(claimed) > 0 {
		go h.fetcher.Fetch(h.t.Context(), []*Range{filled})
	}
}

// followRun reads each extent from its time on, with as many jobs as a download runs.
func (h *swarmHost) followRun(extents []exnode.Extent, listedAt []time.Time, writerSite exnode.Site) {
	var jobs sync.WaitGroup
	var runningCount atomic.Int64
	for index, extent := range extents {
		time.Sleep(time.Until(listedAt[index]) + h.sites[h.depot.Site].delay)
		for offset := extent.Offset; offset < extent.End(); offset += MaxRequestBytes {
			for int(runningCount.Load()) >= h.fetcher.flow.GetLimit() {
				time.Sleep(networkStep)
			}
			runningCount.Add(1)
			jobs.Go(func() {
				requested := &Range{
					Content: exnode.ContentID(index / 16), Extent: extent, Offset: offset, Length: MaxRequestBytes, AvoidedSites: []exnode.Site{writerSite},
					OnBlock: func(int64, []byte, exnode.BlockHashes) error { return nil },
				}
				h.fetcher.Fetch(h.t.Context(), []*Range{requested})
				assert.NoError(h.t, requested.Err)
				runningCount.Add(-1)
			})
		}
	}
	jobs.Wait()
}

// simulateBroadcast has 19 sites follow a run that a site of 300 Mbit/s saves on the first replicaSiteCount
// sites, in proportion to the square root of their links. It returns how long after the last extent is listed they finish.
func simulateBroadcast(t *testing.T, seed uint64, extentCount, replicaSiteCount int) (lag time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const writerIndex = 19
		s, extents, listedAt := newSwarm(t, seed), make([]exnode.Extent, extentCount), make([]time.Time, extentCount)
		for index := range extents {
			extents[index] = exnode.Extent{Offset: int64(index%16) * swarmExtentLength, Length: swarmExtentLength, Digest: exnode.Digest{byte(index)}}
			listedAt[index] = time.Now().Add(time.Duration(index) * 460 * time.Millisecond)
			siteIndexes := []int{writerIndex}
			for len(siteIndexes) < 3 {
				siteIndex, draw := s.random.IntN(replicaSiteCount), s.random.Float64()
				if !slices.Contains(siteIndexes, siteIndex) && draw*draw*1e8 < s.sites[s.depots[siteIndex][0].Site].up.rate {
					siteIndexes = append(siteIndexes, siteIndex)
				}
			}
			for _, siteIndex := range siteIndexes {
				extents[index].Replicas = append(extents[index].Replicas, exnode.Replica{Depot: s.depots[siteIndex][0], ReadKey: exnode.NewManageKey().ReadKey()})
			}
		}
		var followers []*swarmHost
		for _, depots := range s.depots[:writerIndex] {
			followers = append(followers, s.addHost(depots[0].Site, NewSiteCache(func(context.Context) ([]exnode.Depot, error) { return depots, nil })))
		}
		defer wait.RunPeriodically(networkStep, s.advanceTime)()
		var downloads sync.WaitGroup
		for _, follower := range followers {
			downloads.Go(func() { follower.followRun(extents, listedAt, s.depots[writerIndex][0].Site) })
		}
		downloads.Wait()
		lag = time.Since(listedAt[extentCount-1])
		time.Sleep(testTimeout) // for the fills that no reader awaits
	})
	return lag
}

func TestSimulatedBroadcasts(t *testing.T) {
	if *broadcastCount == 0 {
		t.Skip("a benchmark; set -broadcasts")
	}
	for seed := range uint64(*broadcastCount) {
		t.Logf("lag with replicas at all sites %.1f s, at the followers %.1f s", simulateBroadcast(t, seed, 64, 40).Seconds(), simulateBroadcast(t, seed, 64, 20).Seconds())
	}
}

func TestFollowersKeepUpWithAWriterWhoseReplicasAreAtSlowSites(t *testing.T) {
	assert.Less(t, simulateBroadcast(t, 0, 16, 40), 6*time.Second) // on the fake clock
}
