// Package cache is a depot's part of its site's cache: it loads blocks from depots at other
// sites once, for all the readers that ask for them, and keeps them in space that is free.
//
// A block is first pending, while a fetch runs for it. It is then served from memory until it is
// appended to a segment file, so no reader waits for the disk, and concurrent readers share a fetch
// even when there is no space. Segments are deleted whole, oldest first, or once a source has freed one of their extents. Nothing is synced, and
// nothing survives a restart. docs/architecture.md describes the design.
package cache

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk"
)

const (
	// maxPinnedBytes bounds what the requests in progress can keep in memory. A block counts once, however many share it.
	maxPinnedBytes = 512 << 20
	// partOverhead is about the memory that a request needs for each of its blocks.
	partOverhead = 128
	// hashesIndex is the block index under which an extent's hash list is cached.
	hashesIndex = -1
)

// LoadFunc is [depotclient.Client.Load].
type LoadFunc func(context.Context, exnode.Depot, []depotclient.LoadItem, depotclient.DeliverFunc) ([]depotclient.LoadResult, error)

// Config describes a cache.
type Config struct {
	// Directory is created when it is first needed, if its parent exists.
	Directory  string
	FileSystem disk.FileSystem
	// Lease is the longest time for which a block is served after its fetch. Reading does not extend it.
	Lease time.Duration
	// GetFreeBytes returns the space that allocations could still take, which includes that of the cache.
	GetFreeBytes func() int64
	Load         LoadFunc
	Probe        ProbeFunc
	Logger       *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	config              Config
	wakeWriter          chan struct{}
	hitBytes, missBytes atomic.Int64
	// evictionMutex is held until evicted files are deleted, so that Clear also waits for those. It is taken before mutex.
	evictionMutex sync.Mutex

	// mutex guards the fields below, and the blocks and segments. It is never held during I/O.
	mutex             sync.Mutex
	blocks            map[blockKey]*block
	backlog           []*block // fetched and not yet written, oldest first
	backlogBytes      int64
	segments          []*segment // oldest first
	sizeBytes         int64      // of the segments
	lastSegmentNumber uint64
	pinnedBytes       int64
}

// extentKey includes a read key, so that a digest alone finds nothing.
type extentKey struct {
	key    exnode.ReadKey
	digest exnode.Digest
	length int64
}

type blockKey struct {
	extentKey
	index int
}

// block is pending while it has a fetch. After that it has data or a segment, or else its fetch failed.
type block struct {
	key       blockKey
	fetch     *fetch
	done      chan struct{} // closed, and set to nil, when the block stops being pending
	data      []byte
	origin    *origin // set with data
	expiresAt time.Time
	segment   *segment
	location
	// pinnedBytes count toward maxPinnedBytes while any request refers to the block.
	referenceCount, pinnedBytes int32
}

// getLength returns the size of the block or hash list.
func (k blockKey) getLength() int64 {
	if k.index == hashesIndex {
		return int64(exnode.CountBlocks(k.length) * exnode.HashSize)
	}
	return min(exnode.BlockSize, k.length-int64(k.index)*exnode.BlockSize)
}

// getPinCost returns what one more reference adds to the pinned bytes. It requires the cache's mutex.
func (b *block) getPinCost() int64 {
	if b.referenceCount > 0 || b.segment != nil {
		return 0
	}
	return b.key.getLength()
}

func (c *Cache) pinLocked(pinned *block) {
	cost := pinned.getPinCost()
	pinned.referenceCount, pinned.pinnedBytes, c.pinnedBytes = pinned.referenceCount+1, pinned.pinnedBytes+int32(cost), c.pinnedBytes+cost
}

// unpinLocked accepts nil.
func (c *Cache) unpinLocked(pinned *block) {
	if pinned == nil {
		return
	}
	pinned.referenceCount--
	if pinned.referenceCount == 0 {
		pinned.pinnedBytes, c.pinnedBytes = 0, c.pinnedBytes-int64(pinned.pinnedBytes)
	}
}

// New returns an empty cache without touching the disk. It writes blocks only while Run runs.
func New(config Config) *Cache {
	return &Cache{config: config, wakeWriter: make(chan struct{}, 1), blocks: map[blockKey]*block{}}
}

// Status is a snapshot of a cache's counters.
type Status struct {
	SizeBytes int64 // on disk
	// MissBytes were fetched from other sites, and HitBytes were served to a request that did not fetch them.
	HitBytes, MissBytes int64
}

// GetStatus returns the current counters.
func (c *Cache) GetStatus() Status {
	return Status{SizeBytes: c.GetSize(), HitBytes: c.hitBytes.Load(), MissBytes: c.missBytes.Load()}
}

// GetSize returns the bytes that Clear would free on the disk.
func (c *Cache) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}

// findLocked returns nil unless the block is pending or may be served.
func (c *Cache) findLocked(key blockKey, now time.Time) *block {
	if found := c.blocks[key]; found != nil && (found.fetch != nil || now.Before(found.expiresAt)) {
		return found
	}
	return nil
}

// removeLocked keeps further requests from finding a block. Those that have found it may still read it.
func (c *Cache) removeLocked(removed *block) {
	if c.blocks[removed.key] == removed {
		delete(c.blocks, removed.key)
	}
}
