package fetch

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/link"
)

const (
	cacheListInterval = 15 * time.Second
	// A read of at least minWaitingBytes waits for the first list, but only until maxCacheListWait after the first that did.
	// That allows for retransmissions on a full link, where a reader without the list would fetch a copy of its own.
	minWaitingBytes  = 256 << 10
	maxCacheListWait = 2 * time.Second
	// One depot caches the extents that start in each stripeBytes of a file, so that one reader keeps many depots busy.
	// It also caches consecutive small files with about groupBytes in all, so that they share requests.
	stripeBytes, groupBytes = MaxRequestBytes, 16 << 20
	// A depot that declines is asked for the start of one in sampledExtentDivisor extents.
	sampledExtentDivisor = 2
)

// SiteCache assigns extents to the depots at the reader's site, in the same way for every reader.
// It is safe for concurrent use. A nil SiteCache has no depots.
type SiteCache struct {
	listDepots func(context.Context) ([]exnode.Depot, error)
	ctx        context.Context
	cancel     context.CancelFunc
	// firstList is closed when the first listing has ended.
	firstList         chan struct{}
	endFirstList      func()
	getFirstWaitStart func() time.Time

	mutex     sync.Mutex
	depots    []exnode.Depot
	listedAt  time.Time
	repliedAt map[exnode.DepotID]time.Time
	// isDeclining has the depots that left their last bulk range to the reader.
	isDeclining map[exnode.DepotID]bool
}

// NewSiteCache returns a SiteCache, which the caller must close. listDepots returns the site's usable caches.
func NewSiteCache(listDepots func(context.Context) ([]exnode.Depot, error)) *SiteCache {
	c := &SiteCache{
		listDepots: listDepots, firstList: make(chan struct{}), getFirstWaitStart: sync.OnceValue(time.Now),
		repliedAt: map[exnode.DepotID]time.Time{}, isDeclining: map[exnode.DepotID]bool{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.endFirstList = sync.OnceFunc(func() { close(c.firstList) })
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
func (c *SiteCache) prepareFor(ctx context.Context, ranges []*Range, site exnode.Site, health *link.Health) {
	var remoteBytes int64
	for _, requested := range ranges {
		if !slices.ContainsFunc(requested.Extent.Replicas, func(replica exnode.Replica) bool { return replica.Depot.Site == site }) {
			remoteBytes += requested.getLength()
		}
	}
	if c == nil || remoteBytes == 0 {
		return
	}
	if c.RefreshDepots(); remoteBytes >= minWaitingBytes {
		health.WaitForReply(ctx, c.firstList, c.getFirstWaitStart(), maxCacheListWait)
	}
}

func (c *SiteCache) recordReply(id exnode.DepotID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.repliedAt[id] = time.Now()
}

func (c *SiteCache) setDeclining(id exnode.DepotID, isDeclining bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDeclining[id] = isDeclining
}

// isWorthAsking limits the bulk requests to a depot that declines them.
// All readers ask for the same few ranges, so it still finds those that they share.
func (c *SiteCache) isWorthAsking(id exnode.DepotID, t *task) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isDeclining[id] || !t.isBulk() || t.Offset == t.Extent.Offset && t.Extent.Digest[0]%sampledExtentDivisor == 0
}

// getSilence returns the time since a depot replied to any request. One with busy cores serves its requests unevenly.
func (c *SiteCache) getSilence(id exnode.DepotID) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.repliedAt[id])
}

// chooseDepot uses rendezvous hashing, so the loss of a depot moves only its own extents.
func (c *SiteCache) chooseDepot(requested *Range, isUsable func(exnode.Depot) bool) (chosen exnode.Depot, exists bool) {
	if c == nil {
		return chosen, false
	}
	group := uint64(requested.Content)
	if length := requested.Extent.Length; length < minSharedLength {
		group -= group % uint64(groupBytes/units.RoundDownToPowerOfTwo(max(length, groupBytes/MaxRequestRanges)))
	}
	seed := rand.NewPCG(group, uint64(requested.Extent.Offset/stripeBytes)).Uint64()
	c.mutex.Lock()
	depots := c.depots
	c.mutex.Unlock()
	var greatestWeight uint64
	for _, depot := range depots {
		if weight := rand.NewPCG(seed, binary.BigEndian.Uint64(depot.ID[:])).Uint64(); weight >= greatestWeight && isUsable(depot) {
			chosen, greatestWeight, exists = depot, weight, true
		}
	}
	return chosen, exists
}
