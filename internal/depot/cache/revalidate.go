package cache

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	// The wait between two revalidations is minRevalidationInterval and revalidationTimePerKey for each
	// cached extent, which keeps their traffic below 1 Mbit/s.
	minRevalidationInterval = 30 * time.Second
	revalidationTimePerKey  = time.Millisecond
	probeTimeout            = 2 * time.Minute
)

// ProbeFunc is [depotclient.Client.Probe].
type ProbeFunc func(context.Context, exnode.Depot, []exnode.ReadKey) ([]depotclient.Allocation, error)

// origin is the replica from which a block was fetched.
type origin struct {
	source exnode.Depot
	key    exnode.ReadKey
}

// segmentsByKey has the segments with blocks of each replica on one source.
type segmentsByKey map[exnode.ReadKey][]*segment

// revalidateSegments deletes the segments that have a block of a freed replica, so that a purged file does not
// outlive its replicas. A source that does not answer still has its replica, or will expire it. It runs until ctx ends.
func (c *Cache) revalidateSegments(ctx context.Context) {
	for keyCount := 0; wait.Sleep(ctx, minRevalidationInterval+time.Duration(keyCount)*revalidationTimePerKey) == nil; {
		var probes sync.WaitGroup
		keyCount = 0
		for source, holders := range c.indexSegmentsByOrigin() {
			keyCount += len(holders)
			probes.Go(func() { c.evictFreedReplicas(ctx, source, holders) })
		}
		probes.Wait()
	}
}

// indexSegmentsByOrigin holds the mutex for one segment at a time.
func (c *Cache) indexSegmentsByOrigin() map[exnode.Depot]segmentsByKey {
	c.mutex.Lock()
	segments := slices.Clone(c.segments)
	c.mutex.Unlock()
	index := map[exnode.Depot]segmentsByKey{}
	for _, holder := range segments {
		origins := map[*origin]struct{}{}
		c.mutex.Lock()
		for _, cached := range holder.blocks {
			origins[cached.origin] = struct{}{}
		}
		c.mutex.Unlock()
		for replica := range origins {
			if index[replica.source] == nil {
				index[replica.source] = segmentsByKey{}
			}
			index[replica.source][replica.key] = append(index[replica.source][replica.key], holder)
		}
	}
	return index
}

func (c *Cache) evictFreedReplicas(ctx context.Context, source exnode.Depot, holders segmentsByKey) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	keys, isStale := slices.Collect(maps.Keys(holders)), map[*segment]bool{}
	allocations, _ := c.config.Probe(ctx, source, keys) // the next revalidation is the retry
	for index, allocation := range allocations {
		if errors.Is(allocation.Err, depotclient.ErrAbsent) {
			for _, holder := range holders[keys[index]] {
				isStale[holder] = true
			}
		}
	}
	c.evictSegments(func(candidate *segment) bool { return isStale[candidate] })
}
