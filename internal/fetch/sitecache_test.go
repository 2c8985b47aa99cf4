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
)

type cacheLoaderFunc func(context.Context, depotclient.CachedLoad, []depotclient.LoadItem, depotclient.DeliverFunc) ([]depotclient.LoadResult, error)

func (f cacheLoaderFunc) LoadThroughCache(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	return f(ctx, load, items, deliver)
}

// useCache moves the extent to sources, and makes the local depot a cache. It returns the number of requests to that.
func (f *fixture) useCache(sources []exnode.Depot, loadThroughCache cacheLoaderFunc) *atomic.Int64 {
	var requestCount atomic.Int64
	f.extent = f.StoreExtent(0, f.data, sources...)
	f.fetcher.config.Cache = NewSiteCache(
		cacheLoaderFunc(func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
			requestCount.Add(1)
			return loadThroughCache(ctx, load, items, deliver)
		}),
		func(context.Context) ([]exnode.Depot, error) { return f.Depots[:1], nil })
	return &requestCount
}

func (f *fixture) passThrough(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	load.OnAccepted(wire.CacheMiss)
	return f.Load(ctx, load.Source, items, deliver)
}

func (f *fixture) countReports() (count int) {
	for range f.reported.Range {
		count++
	}
	return count
}

// newFailingCache answers with result unless that is empty. It then fails every item with itemErr, or is silent if that is nil.
func newFailingCache(result wire.CacheResult, itemErr, callErr error) cacheLoaderFunc {
	return func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, _ depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
		if result != "" {
			load.OnAccepted(result)
		}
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

func TestFailedCacheCostsLittleAndIsNotReported(t *testing.T) {
	for name, test := range map[string]struct {
		cache cacheLoaderFunc
		limit time.Duration
	}{
		"killed or released":   {newFailingCache("", depotclient.ErrUnreachable, depotclient.ErrUnreachable), time.Second},
		"killed in a response": {newFailingCache(wire.CacheMiss, depotclient.ErrUnreachable, depotclient.ErrUnreachable), time.Second},
		"corrupt":              {newFailingCache(wire.CacheHit, depotclient.ErrCorrupt, nil), time.Second},
		"claims absence":       {newFailingCache(wire.CacheMiss, depotclient.ErrAbsent, nil), time.Second},
		"cannot connect":       {newFailingCache(wire.CacheMiss, depotclient.ErrIO, nil), time.Second},
		"paused":               {newFailingCache("", nil, nil), 2 * time.Second},
		"silent on a miss":     {newFailingCache(wire.CacheMiss, nil, nil), 4 * time.Second},
		"silent on a hit":      {newFailingCache(wire.CacheHit, nil, nil), 3 * time.Second},
		"silent while shared":  {newFailingCache(wire.CacheShared, nil, nil), 6 * time.Second},
	} {
		for _, replicaCount := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					requestCount := f.useCache(f.Depots[1:1+replicaCount], test.cache)
					f.requireFetchWithin(4, test.limit)
					require.Positive(t, requestCount.Load())
					f.requireFetchWithin(4, time.Second)
					require.Zero(t, f.countReports())
				})
			})
		}
	}
}

func TestCacheIsUsedAgainAfterItsSuspension(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requestCount := f.useCache(f.Depots[1:], newFailingCache("", depotclient.ErrUnreachable, depotclient.ErrUnreachable))
		f.requireFetchWithin(1, time.Second)
		requestCount.Store(0)
		f.requireFetchWithin(1, time.Second)
		require.Zero(t, requestCount.Load())
		time.Sleep(2 * minCacheSuspension)
		f.requireFetchWithin(1, time.Second)
		require.Positive(t, requestCount.Load())
	})
}

func TestReadContinuesThroughAnotherCacheWhenOneFails(t *testing.T) {
	for name, itemErr := range map[string]error{"killed": depotclient.ErrUnreachable, "paused": nil} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var failedCache exnode.Depot
				var sourceRequestCount atomic.Int64
				var hasAnswered atomic.Bool
				f.useCache(f.Depots[1:], func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
					switch {
					case load.Cache != failedCache:
						assert.Zero(t, load.Attempt, "a first request must not take over the fetch of another reader")
						sourceRequestCount.Add(1)
						return f.passThrough(ctx, load, items, deliver)
					case hasAnswered.Swap(true):
						return newFailingCache("", itemErr, itemErr)(ctx, load, items, deliver)
					default:
						return newFailingCache(wire.CacheMiss, itemErr, itemErr)(ctx, load, items, deliver)
					}
				})
				caches := &SiteCache{depots: []exnode.Depot{f.Depots[0], {ID: exnode.DepotID{0xff}, Site: "site-0"}}}
				failedCache = caches.chooseDepot(f.extent, time.Now())
				f.fetcher.config.Cache.listDepots = func(context.Context) ([]exnode.Depot, error) { return caches.depots, nil }
				f.requireFetchWithin(4, 5*time.Second)
				require.EqualValues(t, f.GetTraffic(f.Depots...).RequestCount, sourceRequestCount.Load(), "every request goes through a cache")
			})
		})
	}
}

func TestCongestionCausesNoDirectReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var resumeAt time.Time
		f.useCache(f.Depots[1:], func(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
			load.OnAccepted(wire.CacheMiss)
			_ = wait.Sleep(ctx, time.Until(resumeAt))
			return f.Load(ctx, load.Source, items, deliver)
		})
		f.requireFetchWithin(4, time.Second)
		resumeAt = time.Now().Add(8 * time.Second)
		f.requireFetchWithin(4, 10*time.Second)
		require.False(t, time.Now().Before(resumeAt), "a direct read has ended the fetch early")
	})
}

func TestLocalReplicaIsReadDirectly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requestCount := f.useCache(f.Depots[:3], f.passThrough)
		f.requireFetchWithin(4, time.Second)
		require.Zero(t, requestCount.Load())
	})
}

func TestPausedSourceIsReplacedThroughTheCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requestCount := f.useCache(f.Depots[1:], f.passThrough)
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[1])
		f.requireFetchWithin(9, 2*time.Second)
		require.EqualValues(t, f.GetTraffic(f.Depots...).RequestCount, requestCount.Load(), "every request goes through the cache")
	})
}

func TestBadSourceBehindACacheIsReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useCache(f.Depots[1:], f.passThrough)
		f.FreeReplicas(f.extent.Replicas[0])
		f.requireFetchWithin(9, 2*time.Second)
		_, isReported := f.reported.Load(f.extent.Replicas[0].ReadKey.AllocationID())
		require.True(t, isReported)
		require.Equal(t, 1, f.countReports())
	})
}

func TestReadsDoNotWaitLongForTheListOfCaches(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.useCache(f.Depots[1:], f.passThrough)
		defer f.fetcher.config.Cache.Close()
		f.fetcher.config.Cache.listDepots = func(ctx context.Context) ([]exnode.Depot, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		f.requireFetchWithin(4, maxCacheListWait+time.Second)
		f.requireFetchWithin(4, time.Second)
	})
}

func TestExtentsAreSpreadAndOnlyThoseOfALostCacheMove(t *testing.T) {
	depots := fetchtest.NewNetwork(5).Depots
	all, remaining := &SiteCache{depots: depots}, &SiteCache{depots: []exnode.Depot{depots[4], depots[3], depots[2], depots[1]}}
	counts := map[exnode.Depot]int{}
	for index := range 5000 {
		extent := exnode.Extent{Length: minSpreadLength, Digest: exnode.ComputeDigest(fetchtest.GenerateData(index, 16))}
		chosen := all.chooseDepot(extent, time.Now())
		if counts[chosen]++; chosen != depots[0] {
			require.Equal(t, chosen, remaining.chooseDepot(extent, time.Now()))
		}
	}
	for _, depot := range depots {
		require.InDelta(t, 1000, counts[depot], 250)
	}
}
