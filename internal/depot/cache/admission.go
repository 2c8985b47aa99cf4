package cache

import (
	"context"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
)

const (
	// Above maxDiskUtilization by other work, a hard disk is not written, so that replicas and reads do not wait for the cache.
	maxDiskUtilization = 0.15
	// sharingRetention is how long one shared block makes a cache with a busy disk load for every reader.
	sharingRetention = 30 * time.Second
	// After that long without bulk reads, it does so for trialTime, in which readers that start together meet.
	trialTime = 5 * time.Second
	// declinedRangeCount is a few seconds of requests at any rate.
	declinedRangeCount = 1 << 12
)

func (c *Cache) isDiskBusy() bool {
	load := c.config.DiskQueue.GetLoad()
	return load.IsSlow && load.Utilization > maxDiskUtilization
}

// isDiskBehind reports whether a hard disk could not keep more blocks, even if it has no other work.
func (c *Cache) isDiskBehind() bool {
	isSlow := c.config.DiskQueue.GetLoad().IsSlow
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return isSlow && c.backlogBytes > maxBacklogBytes/2
}

// sharing decides until when bulk ranges are presumed to be shared. It is safe for concurrent use.
type sharing struct {
	mutex                      sync.Mutex
	requestedAt, presumedUntil time.Time
}

func (s *sharing) recordHit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.presumedUntil = time.Now().Add(sharingRetention)
}

func (s *sharing) recordRequest() (isPresumed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Sub(s.requestedAt) > sharingRetention {
		s.presumedUntil = now.Add(trialTime)
	}
	s.requestedAt = now
	return now.Before(s.presumedUntil)
}

// shouldDecline reports whether the reader should load a bulk item itself. Bytes that nobody shares and that the disk
// cannot keep would only take this depot's link from its replicas. A second request for a declined range shows sharing.
func (c *Cache) shouldDecline(ctx context.Context, item wire.CachedLoadItem, depot exnode.Depot) bool {
	if !item.UsesPeers || c.sharing.recordRequest() || !c.isDiskBusy() && !c.isDiskBehind() {
		return false
	}
	first := blockKey{extentKey{item.Key, item.Digest, item.AllocationLength}, int(item.Offset / exnode.BlockSize)}
	if wasDeclined, _ := c.declined.ContainsOrAdd(first, struct{}{}); wasDeclined {
		c.sharing.recordHit()
		return false
	}
	return !c.config.IsWidelyRead(ctx, newRange(item, depot))
}
