package fetch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/link"
)

type cacheLoaderFunc func(context.Context, depotclient.CachedLoad, []depotclient.LoadItem, depotclient.DeliverFunc) ([]depotclient.LoadResult, error)

func (f cacheLoaderFunc) LoadThroughCache(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	return f(ctx, load, items, deliver)
}

// useCacheLoader moves the extent to sources, and returns the number of requests to caches.
func (f *fixture) useCacheLoader(sources []exnode.Depot, loadThroughCache cacheLoaderFunc) *atomic.Int64 {
	var requestCount atomic.Int64
	f.extent = f.StoreExtent(0, f.data, sources...)
	f.fetcher.config.CacheLoader = cacheLoaderFunc(func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
		requestCount.Add(1)
		return loadThroughCache(ctx, load, items, deliver)
	})
	return &requestCount
}

// useCache is useCacheLoader with the local depot as the site's cache.
func (f *fixture) useCache(sources []exnode.Depot, loadThroughCache cacheLoaderFunc) *atomic.Int64 {
	f.fetcher.config.Cache = NewSiteCache(func(context.Context) ([]exnode.Depot, error) { return f.Depots[:1], nil })
	return f.useCacheLoader(sources, loadThroughCache)
}

// newWorkingCache serves the extent from a network of its own, so that the fixture counts only direct reads.
func (f *fixture) newWorkingCache(behavior fetchtest.Behavior) cacheLoaderFunc {
	network := fetchtest.NewNetwork(1)
	replica := network.StoreExtent(0, f.data, network.Depots...).Replicas[0]
	network.SetBehavior(behavior, replica.Depot)
	return func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
		defer wait.RunPeriodically(wire.ProgressInterval, load.OnKeepalive)()
		for index := range items {
			items[index].Key = replica.ReadKey
		}
		return network.Load(ctx, replica.Depot, items, deliver)
	}
}

func (f *fixture) countReports() (count int) {
	for range f.reported.Range {
		count++
	}
	return count
}

// newFailingCache fails every item with itemErr. If that is nil, it sends no block.
func newFailingCache(itemErr, callErr error) cacheLoaderFunc {
	return func(ctx context.Context, _ depotclient.CachedLoad, items []depotclient.LoadItem, _ depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
		itemErr, callErr := itemErr, callErr
		if itemErr == nil {
			<-ctx.Done()
			itemErr, callErr = context.Cause(ctx), context.Cause(ctx)
		}
		results := make([]depotclient.LoadResult, len(items))
		for index := range results {
			results[index].Err = itemErr
		}
		return results, callErr
	}
}

var failingCaches = map[string]cacheLoaderFunc{
	"killed or released": newFailingCache(depotclient.ErrUnreachable, depotclient.ErrUnreachable),
	"corrupt":            newFailingCache(depotclient.ErrCorrupt, nil),
	"claims absence":     newFailingCache(depotclient.ErrAbsent, nil),
	"cannot load":        newFailingCache(depotclient.ErrIO, nil),
	"paused":             newFailingCache(nil, nil),
}

func TestFailedCacheCostsLittleAndIsNotReported(t *testing.T) {
	for name, cache := range failingCaches {
		for _, replicaCount := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					requestCount := f.useCache(f.Depots[1:1+replicaCount], cache)
					f.requireFetchWithin(4, 2*time.Second)
					require.Positive(t, requestCount.Load())
					f.requireFetchWithin(4, time.Second)
					require.Zero(t, f.countReports())
				})
			})
		}
	}
}

func TestCacheThatSendsOnlyKeepalivesIsLeftWithinTheTimeout(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.useCache(f.Depots[1:], f.newWorkingCache(fetchtest.Behavior{IsPaused: true}))
		f.requireFetchWithin(4, testTimeout/2+time.Second)
		f.requireFetchWithin(4, time.Second)
	})
}

func TestCacheIsUsedAgainAfterItWasAvoided(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requestCount := f.useCache(f.Depots[1:], failingCaches["corrupt"])
		f.requireFetchWithin(1, time.Second)
		requestCount.Store(0)
		f.requireFetchWithin(1, time.Second)
		require.Zero(t, requestCount.Load())
		time.Sleep(link.MinAvoidance)
		f.requireFetchWithin(1, time.Second)
		require.Positive(t, requestCount.Load())
	})
}

func isAnyDepot(exnode.Depot) bool { return true }

func TestReadContinuesThroughAnotherCacheWhenOneFails(t *testing.T) {
	for _, name := range []string{"killed or released", "paused"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				caches, working := &SiteCache{depots: []exnode.Depot{f.Depots[0], f.Depots[3]}}, f.newWorkingCache(wideArea)
				failedCache, _ := caches.chooseDepot(&Range{Extent: f.extent}, isAnyDepot)
				f.useCache(f.Depots[1:3], func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
					if load.Cache == failedCache {
						return failingCaches[name](ctx, load, items, deliver)
					}
					return working(ctx, load, items, deliver)
				})
				f.fetcher.config.Cache.listDepots = func(context.Context) ([]exnode.Depot, error) { return caches.depots, nil }
				f.requireFetchWithin(4, 2*time.Second)
				require.Zero(t, f.GetTraffic(f.Depots...))
			})
		})
	}
}

func TestCongestionCausesNoDirectReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useCache(f.Depots[1:], f.newWorkingCache(fetchtest.Behavior{Latency: 8 * time.Second}))
		f.requireFetchWithin(4, 10*time.Second)
		require.Zero(t, f.GetTraffic(f.Depots...))
	})
}

func TestCacheThatServesOneRequestAtATimeCausesNoDirectReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		working, semaphore := f.newWorkingCache(fetchtest.Behavior{BlockTime: 20 * time.Millisecond}), make(chan struct{}, 1)
		f.useCache(f.Depots[1:], func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			return working(ctx, load, items, deliver)
		})
		f.requireFetchWithin(4, 6*time.Second)
		require.Zero(t, f.GetTraffic(f.Depots...))
	})
}

func TestLocalReplicaIsReadDirectly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requestCount := f.useCache(f.Depots[:3], f.newWorkingCache(wideArea))
		f.requireFetchWithin(4, time.Second)
		require.Zero(t, requestCount.Load())
	})
}

func TestBadSourceBehindACacheIsReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		working := f.newWorkingCache(wideArea)
		f.useCache(f.Depots[1:], func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
			load.OnSuspect(items[0].Sources.Replicas[1].ReadKey.AllocationID())
			load.OnSuspect(exnode.AllocationID{1})
			return working(ctx, load, items, deliver)
		})
		f.requireFetchWithin(1, time.Second)
		_, isReported := f.reported.Load(f.extent.Replicas[1].ReadKey.AllocationID())
		require.True(t, isReported)
		require.Equal(t, 1, f.countReports())
	})
}

func TestReadsDoNotWaitLongForTheListOfCaches(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.useCache(f.Depots[1:], f.newWorkingCache(wideArea))
		defer f.fetcher.config.Cache.Close()
		f.fetcher.config.Cache.listDepots = func(ctx context.Context) ([]exnode.Depot, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		f.requireFetchWithin(4, maxCacheListWait+time.Second)
		f.requireFetchWithin(4, time.Second)
	})
}

func TestStripesAreSpreadAndOnlyThoseOfALostCacheMove(t *testing.T) {
	caches := &SiteCache{depots: fetchtest.NewNetwork(5).Depots}
	counts := map[exnode.Depot]int{}
	for index := range int64(5000) {
		stripe := &Range{Content: exnode.ContentID(index / 50), Extent: exnode.Extent{Offset: index % 50 * stripeBytes, Length: groupBytes}}
		chosen, _ := caches.chooseDepot(stripe, isAnyDepot)
		counts[chosen]++
		stripe.Extent.Offset += stripeBytes - 1
		if next, _ := caches.chooseDepot(stripe, func(depot exnode.Depot) bool { return depot != caches.depots[0] }); chosen != caches.depots[0] {
			require.Equal(t, chosen, next)
		}
	}
	for _, depot := range caches.depots {
		require.InDelta(t, 1000, counts[depot], 250)
	}
}

// fillAsCache loads the extent as the cache at site-0 would, to which the tracker names the cache at site-3.
func (f *fixture) fillAsCache() *Range {
	f.fetcher.config.Announce = func(_ context.Context, tracker exnode.Replica, cache exnode.Depot) ([]exnode.Depot, error) {
		assert.Equal(f.t, []exnode.Depot{f.Depots[2], f.Depots[0]}, []exnode.Depot{tracker.Depot, cache})
		return f.Depots[3:], nil
	}
	filled := &Range{Extent: f.extent, Buffer: make([]byte, len(f.data)), AnnouncedCache: f.Depots[0], AvoidedSites: []exnode.Site{"site-1"}}
	f.fetcher.Fetch(f.t.Context(), []*Range{filled})
	require.NoError(f.t, filled.Err)
	require.Equal(f.t, f.extent.Digest, exnode.ComputeDigest(filled.Buffer))
	return filled
}

func TestPeerIsPreferredToTheWritersSite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useCacheLoader(f.Depots[1:3], f.newWorkingCache(wideArea))
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[2])
		f.fillAsCache()
		require.Zero(t, f.GetTraffic(f.Depots[1]))
	})
}

func TestEveryPartOfASplitRangePrefersThePeer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The rate limit splits the range, and starts its parts one after another.
		f.fetcher = New(Config{Loader: f.Network, Timeout: testTimeout, Network: link.NewNetwork(t.Context(), link.Config{MaxRate: 4e6})})
		f.useCacheLoader(f.Depots[1:3], f.newWorkingCache(wideArea))
		f.fillAsCache()
		require.Zero(t, f.GetTraffic(f.Depots...))
	})
}

func TestFailedPeerFailsNoFillAndIsNotReported(t *testing.T) {
	for name, peer := range failingCaches {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				requestCount := f.useCacheLoader(f.Depots[1:3], peer)
				f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[2])
				require.Empty(t, f.fillAsCache().Failures)
				require.EqualValues(t, 1, requestCount.Load())
				require.Zero(t, f.countReports())
			})
		})
	}
}
