package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

// An attempt through a cache proves nothing about its replicas. They stay untried, and whatever it
// fails to deliver is read directly, so a cache can cost time but cannot cause an error or a report.

const (
	// A late or broken attempt is replaced through a cache, so that the site's readers still share one fetch. A task makes
	// at most maxCachedAttempts, and at most maxUnprovenAttempts through a cache that has delivered nothing lately.
	maxCachedAttempts, maxUnprovenAttempts = 6, 2
	// cachedLateFactor applies to an attempt that shares a fetch, since that may be longer and its own reader
	// replaces a slow source. Each replacement adds it once more: on a congested link, further ones only add load.
	cachedLateFactor = 4
)

// route is the way to a replica. The zero value is direct.
type route struct {
	cache exnode.Depot
	// attemptIndex counts the task's earlier attempts through this cache.
	attemptIndex int
}

func (r route) isCached() bool { return r != route{} }

func (r route) isReplacement() bool { return r.attemptIndex > 0 }

func (j *job) chooseRoute(t *task, source exnode.Depot, now time.Time) route {
	if source.Site == j.config.Site || source == t.failedSource || len(t.usedCaches) >= maxCachedAttempts {
		return route{}
	}
	chosen := route{cache: j.config.Cache.chooseDepot(t.Extent, now)}
	for _, id := range t.usedCaches {
		if id == chosen.cache.ID {
			chosen.attemptIndex++
		}
	}
	if chosen.attemptIndex >= maxUnprovenAttempts && !j.config.Cache.isDelivering(chosen.cache.ID) {
		return route{}
	}
	return chosen
}

// omitLateSources prefers the replicas that no running attempt is reading through a cache.
func (t *task) omitLateSources(replicas []exnode.Replica) []exnode.Replica {
	if len(t.requests) == 0 {
		return replicas
	}
	others := slices.DeleteFunc(slices.Clone(replicas), func(replica exnode.Replica) bool {
		return t.hasRunningAttempt(func(a *attempt) bool { return a.depot == replica.Depot })
	})
	if len(others) == 0 {
		return replicas
	}
	return others
}

// preferFailedSource has a replica that failed through a cache read directly, which finds out whether it must be reported.
func (t *task) preferFailedSource(best []exnode.Replica) []exnode.Replica {
	if index := slices.IndexFunc(best, func(replica exnode.Replica) bool { return replica.Depot == t.failedSource }); index >= 0 {
		return best[index : index+1]
	}
	return best
}

// prepareCachedLoad returns the function that runs the attempt's request, without the job's mutex.
func (a *attempt) prepareCachedLoad(items []depotclient.LoadItem) loadFunc {
	for index, request := range a.requests {
		items[index].CacheKey = getCacheKey(request.task.Extent)
		request.task.usedCaches = append(request.task.usedCaches, a.route.cache.ID)
	}
	return func(ctx context.Context, source exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
		return a.job.config.Cache.loader.LoadThroughCache(ctx, depotclient.CachedLoad{
			Cache: a.route.cache, CachedLoadOptions: wire.CachedLoadOptions{Source: source, Attempt: a.route.attemptIndex}, OnAccepted: a.recordCacheResult,
		}, items, func(itemIndex int, offset int64, block []byte) error {
			a.job.config.Cache.recordBlock(a.route.cache.ID)
			return deliver(itemIndex, offset, block)
		})
	}
}

// recordCacheResult makes a hit a local stream. Any other counts on the source's path, which sets its rate.
func (a *attempt) recordCacheResult(result wire.CacheResult) {
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	a.cacheResult = result
	if result == wire.CacheHit {
		a.stream.Finish(false)
		a.stream = a.job.flow.StartStream([]exnode.Depot{a.route.cache}, a.expectedBytes)
	}
}

// assessCachedDelay adjusts the delay of a running attempt, and suspends its cache if that is the likely cause.
func (a *attempt) assessCachedDelay(delay link.Delay) link.Delay {
	caches, hasAnswered := a.job.config.Cache, a.cacheResult != ""
	if hasAnswered && (a.cacheResult != wire.CacheMiss || a.route.isReplacement()) && !caches.isSuspended(a.route.cache.ID) {
		delay.Lateness /= float64(cachedLateFactor * max(1, a.route.attemptIndex))
	}
	if delay.Lateness >= 1 && (a.cacheResult == wire.CacheHit || delay.IsSilent && !hasAnswered) {
		caches.suspendDepot(a.route.cache.ID)
	}
	return delay
}

// applyCachedResults removes the attempt's requests from their tasks.
func (a *attempt) applyCachedResults(ctx context.Context) {
	isComplete := a.err == nil && a.receivedBytes == a.expectedBytes
	// A shared request may have joined a fetch at its end, so its duration says nothing of the path.
	a.stream.Finish(isComplete && a.cacheResult != wire.CacheShared)
	switch health := a.job.health; {
	case ctx.Err() != nil:
	case a.cacheResult == "" && !a.isCancelled,
		a.route.isReplacement() && a.isCancelled && a.isSilent && a.isLate && a.receivedBytes == 0 && !a.job.config.Cache.isDelivering(a.route.cache.ID):
		// The cache refused the request, or got nothing from two sources while a direct read worked.
		a.job.config.Cache.suspendDepot(a.route.cache.ID)
	case a.cacheResult != wire.CacheMiss:
	case isComplete:
		health.RecordSuccess(a.depot.ID, a.stream.IsPrompt())
	case a.isSilent:
		health.RequireProbe(a.depot)
	case a.isLate:
		health.RecordLate(a.depot.ID)
	}
	for index, request := range a.requests {
		task, result := request.task, a.results[index]
		a.job.hashes.add(task.Extent, result.Hashes)
		task.requests = slices.DeleteFunc(task.requests, func(other *replicaRequest) bool { return other == request })
		if a.isCancelled {
			task.replacedCount++
		} else if result.Err != nil && a.err == nil {
			task.failedSource = a.depot
		}
		if errors.Is(result.Err, depotclient.ErrCorrupt) { // a cache passes on only what it has verified
			a.job.config.Cache.suspendDepot(a.route.cache.ID)
		}
	}
}
