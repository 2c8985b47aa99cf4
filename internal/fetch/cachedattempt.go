package fetch

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

// minSharedLength is the least length of an extent for which caches look for each other.
const minSharedLength = 1 << 20

// isBulk reports whether the task is part of a read of a whole large extent, or of a long part of one.
// A cache sets AnnouncedCache if that was true for its reader.
func (t *task) isBulk() bool {
	return t.AnnouncedCache != exnode.Depot{} || t.origin.getLength() >= max(minSharedLength, min(t.Extent.Length, MaxRequestBytes))
}

// getCacheSources lets only bulk reads use peers, since a short read must not wait for a tracker.
// It omits the replicas at the reader's site, which the reader has found slow or unusable.
func (t *task) getCacheSources(site exnode.Site) wire.CacheSources {
	replicas := slices.DeleteFunc(slices.Clone(t.listEligibleReplicas(site)), func(replica exnode.Replica) bool { return replica.Depot.Site == site })
	return wire.CacheSources{Replicas: replicas, AvoidedSites: t.AvoidedSites, UsesPeers: t.isBulk()}
}

// loadFromCache runs without the job's mutex.
func (a *attempt) loadFromCache(ctx context.Context, items []depotclient.LoadItem) ([]depotclient.LoadResult, error) {
	load := depotclient.CachedLoad{Cache: a.source.Depot, OnKeepalive: a.recordReply, OnSuspect: a.reportSuspect}
	return a.job.config.CacheLoader.LoadThroughCache(ctx, load, items, a.receiveBlock)
}

// recordReply notes a block or a keepalive.
func (a *attempt) recordReply() {
	if a.source.kind == kindSiteCache {
		a.job.config.Cache.recordReply(a.source.Depot.ID)
	}
}

func (a *attempt) reportSuspect(id exnode.AllocationID) {
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	for _, request := range a.requests {
		if slices.ContainsFunc(request.task.Extent.Replicas, func(replica exnode.Replica) bool { return replica.ReadKey.AllocationID() == id }) {
			a.job.reportReplica(request.task, id)
		}
	}
}

// assessSiteCacheDelay does not compare its requests with each other: the cache replaces its own slow sources, and a reader
// that left it on a congested link would add load. It is late only if it has stopped, gets nothing, or is slower than the link.
func (a *attempt) assessSiteCacheDelay() link.Delay {
	if min(time.Since(a.startedAt), a.job.config.Cache.getSilence(a.source.Depot.ID)) >= a.job.health.ExtendTimeout(link.BaseStallTimeout) {
		if !a.isSilent {
			a.job.health.RequireProbe(a.source.Depot)
		}
		return link.Delay{Lateness: math.Inf(1), IsSilent: true}
	}
	if j := a.job; j.idleTime >= j.config.Timeout/2 || j.startedAfterTimeout && j.idleTime >= maxSilenceAfterTimeout/2 {
		for _, request := range a.requests {
			request.task.skipsSiteCache = true
		}
		return link.Delay{Lateness: math.Inf(1), IsSilent: true}
	}
	if a.stream.IsRelaySlow() {
		return link.Delay{Lateness: 1}
	}
	return link.Delay{}
}

// applyCacheFailure has a task read directly what the site's cache could not load. A cache passes on
// only what it has verified, so one that sends a corrupt block is avoided, as is one that refuses.
func (a *attempt) applyCacheFailure(failed *task, err error) {
	if a.err != nil || errors.Is(err, depotclient.ErrCorrupt) {
		a.job.health.Avoid(a.source.Depot.ID, link.MinAvoidance)
	} else if a.source.kind == kindSiteCache {
		failed.skipsSiteCache = true
		if silence := time.Since(a.lastBlockAt); silence > link.MinAvoidance { // it may be unable to reach other sites
			a.job.health.Avoid(a.source.Depot.ID, silence)
		}
	}
}
