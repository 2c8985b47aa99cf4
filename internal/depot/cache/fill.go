package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/fetch"
)

// fill is one call to the fetch engine. It loads blocks as fast as the
// sources send them, so a slow reader does not delay those who share it.
type fill struct {
	cache *Cache
	// depot is the cache's own, as other sites reach it.
	depot   exnode.Depot
	ranges  []*fetch.Range
	claimed []*block
	// queuedAt is the time of the last report that it waits in the queue of a source.
	queuedAt atomic.Pointer[time.Time]
}

// claimItemLocked adds the blocks among parts that are neither cached nor pending.
func (f *fill) claimItemLocked(item wire.CachedLoadItem, parts []part) {
	var last *fetch.Range
	needsHashes := false
	for index := range parts {
		key := parts[index].key
		claimed := f.cache.claimLocked(key)
		if claimed == nil {
			continue
		}
		f.claimed, parts[index].claimed, claimed.fill = append(f.claimed, claimed), claimed, f
		switch offset := int64(key.index) * exnode.BlockSize; {
		case key.index == hashesIndex:
			needsHashes = true
		case last != nil && last.Offset+last.Length == offset:
			last.Length += key.getLength()
		default:
			last = f.addRange(item, key)
		}
	}
	if needsHashes && last == nil { // the list arrives with any block
		f.addRange(item, blockKey{parts[0].key.extentKey, 0})
	}
}

// newRange returns an empty range of the item's extent, for the cache at depot.
func newRange(item wire.CachedLoadItem, depot exnode.Depot) *fetch.Range {
	extent := exnode.Extent{Length: item.AllocationLength, Digest: item.Digest, Replicas: item.Replicas}
	empty := &fetch.Range{Extent: extent, AvoidedSites: item.AvoidedSites}
	if item.UsesPeers {
		empty.AnnouncedCache = depot
	}
	return empty
}

// addRange adds a range of one block.
func (f *fill) addRange(item wire.CachedLoadItem, first blockKey) *fetch.Range {
	var addHashes sync.Once
	added := newRange(item, f.depot)
	added.Offset, added.Length = int64(first.index)*exnode.BlockSize, first.getLength()
	added.OnQueued = func() { f.queuedAt.Store(new(time.Now())) }
	added.OnBlock = func(offset int64, data []byte, hashes exnode.BlockHashes) error {
		addHashes.Do(func() { f.cache.addBlock(blockKey{first.extentKey, hashesIndex}, hashes, item.Replicas) })
		f.cache.missBytes.Add(int64(len(data)))
		f.cache.addBlock(blockKey{first.extentKey, int(offset / exnode.BlockSize)}, data, item.Replicas)
		return nil
	}
	f.ranges = append(f.ranges, added)
	return added
}

// isQueued accepts nil.
func (f *fill) isQueued() bool {
	return f != nil && f.queuedAt.Load() != nil && time.Since(*f.queuedAt.Load()) < wire.QueueReportInterval+wire.QueueRetryDelay
}

// run leaves none of the claimed blocks pending.
func (f *fill) run(ctx context.Context) {
	c := f.cache
	c.config.Fetch(ctx, f.ranges)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, claimed := range f.claimed {
		if claimed.done != nil {
			c.endPendingLocked(claimed)
			delete(c.blocks, claimed.key)
		}
	}
}

// appendSuspects appends the IDs of the replicas that run found absent or damaged.
func (f *fill) appendSuspects(ids []byte) []byte {
	for _, fetched := range f.ranges {
		for _, replica := range fetched.Extent.Replicas {
			if fetch.IsReplicaFault(fetched.Failures[replica.Depot.ID]) {
				id := replica.ReadKey.AllocationID()
				ids = append(ids, id[:]...)
			}
		}
	}
	return ids
}
