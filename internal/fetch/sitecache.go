package fetch

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	cacheListInterval = 15 * time.Second
	// A read of at least minWaitingBytes waits for the first list, but only until maxCacheListWait after the first that did.
	// That allows for retransmissions on a full link, where a reader without the list would fetch a copy of its own.
	minWaitingBytes  = 256 << 10
	maxCacheListWait = 2 * time.Second
	// The range of the time for which a depot is not used as a cache after it has failed as one.
	minCacheSuspension, maxCacheSuspension = 2 * time.Second, time.Minute
	// A cache that has delivered a block within deliveryRetention can reach other sites, so it is not the cause of a late attempt.
	deliveryRetention = 10 * time.Second
	// Extents below minSpreadLength are assigned by their depots, so that those stored together share a request.
	minSpreadLength = 1 << 20
)

// CacheLoader is the part of [depotclient.Client] that reads through a cache.
type CacheLoader interface {
	LoadThroughCache(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error)
}

// SiteCache assigns extents to the depots at the reader's site, in the same way for every reader.
// It is safe for concurrent use. A nil SiteCache has no depots.
type SiteCache struct {
	loader     CacheLoader
	listDepots func(context.Context) ([]exnode.Depot, error)
	ctx        context.Context
	cancel     context.CancelFunc
	// firstList is closed when the first listing has ended, or is no longer waited for.
	firstList      chan struct{}
	endFirstList   func()
	limitFirstWait func()

	mutex       sync.Mutex
	depots      []exnode.Depot
	listedAt    time.Time
	suspensions map[exnode.DepotID]suspension
	lastBlockAt map[exnode.DepotID]time.Time
}

// suspension is kept apart from link.Health, since a depot that fails as a cache may still serve its replicas.
type suspension struct {
	failureCount int
	until        time.Time
}

// NewSiteCache returns a SiteCache, which the caller must close. listDepots returns the site's usable caches.
func NewSiteCache(loader CacheLoader, listDepots func(context.Context) ([]exnode.Depot, error)) *SiteCache {
	c := &SiteCache{loader: loader, listDepots: listDepots, firstList: make(chan struct{}), suspensions: map[exnode.DepotID]suspension{}}
	c.lastBlockAt = map[exnode.DepotID]time.Time{}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.endFirstList = sync.OnceFunc(func() { close(c.firstList) })
	c.limitFirstWait = sync.OnceFunc(func() { time.AfterFunc(maxCacheListWait, c.endFirstList) })
	return c
}

// Close cancels a listing in progress.
func (c *SiteCache) Close() {
	if c != nil {
		c.cancel()
	}
}

// RefreshDepots starts a listing unless there has been a recent one. It does not block.
func (c *SiteCache) RefreshDepots() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.listedAt) < cacheListInterval {
		return
	}
	c.listedAt = time.Now()
	go func() {
		defer c.endFirstList()
		ctx, cancel := context.WithTimeout(c.ctx, cacheListInterval)
		defer cancel()
		if depots, err := c.listDepots(ctx); err == nil { // the last list serves while no manager answers
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.depots = depots
		}
	}()
}

// prepareFor is called before a job. It does nothing if all its ranges have a replica at site.
func (c *SiteCache) prepareFor(ranges []*Range, site exnode.Site) {
	var remoteBytes int
	for _, requested := range ranges {
		if !slices.ContainsFunc(requested.Extent.Replicas, func(replica exnode.Replica) bool { return replica.Depot.Site == site }) {
			remoteBytes += len(requested.Buffer)
		}
	}
	if c == nil || remoteBytes == 0 {
		return
	}
	if c.RefreshDepots(); remoteBytes >= minWaitingBytes {
		c.limitFirstWait()
		<-c.firstList
	}
}

// chooseDepot uses rendezvous hashing, so the loss of a depot moves only its own extents. It returns zero if there is none.
func (c *SiteCache) chooseDepot(extent exnode.Extent, now time.Time) (chosen exnode.Depot) {
	if c == nil {
		return chosen
	}
	seed := binary.BigEndian.Uint64(extent.Digest[:])
	if extent.Length < minSpreadLength {
		first := slices.MinFunc(extent.Replicas, func(a, b exnode.Replica) int { return bytes.Compare(a.Depot.ID[:], b.Depot.ID[:]) })
		seed = binary.BigEndian.Uint64(first.Depot.ID[:])
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var greatestWeight uint64
	for _, depot := range c.depots {
		weight := rand.NewPCG(seed, binary.BigEndian.Uint64(depot.ID[:])).Uint64()
		if weight >= greatestWeight && !now.Before(c.suspensions[depot.ID].until) {
			chosen, greatestWeight = depot, weight
		}
	}
	return chosen
}

func (c *SiteCache) recordBlock(id exnode.DepotID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastBlockAt[id] = time.Now()
}

func (c *SiteCache) isDelivering(id exnode.DepotID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastBlockAt[id]) < deliveryRetention
}

func (c *SiteCache) isSuspended(id exnode.DepotID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Now().Before(c.suspensions[id].until)
}

// suspendDepot doubles the time if the depot fails again soon after its last suspension.
func (c *SiteCache) suspendDepot(id exnode.DepotID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, now := c.suspensions[id], time.Now()
	if now.Before(previous.until) {
		return
	} else if now.Sub(previous.until) > maxCacheSuspension {
		previous.failureCount = 0
	}
	c.suspensions[id] = suspension{previous.failureCount + 1, now.Add(wait.ComputeBackoff(minCacheSuspension, previous.failureCount, maxCacheSuspension))}
}

// getCacheKey returns the least read key of an extent.
func getCacheKey(extent exnode.Extent) exnode.ReadKey {
	return slices.MinFunc(extent.Replicas, func(a, b exnode.Replica) int { return bytes.Compare(a.ReadKey[:], b.ReadKey[:]) }).ReadKey
}
