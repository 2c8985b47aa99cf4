// Package cache is a depot's part of its site's cache: it loads blocks from other sites once, for all
// the readers that ask for them, and keeps them in space that is free. Other sites' caches read from it too.
//
// A block is first pending, while a fill runs for it. It is then served from memory until it is written to
// its extent's file, so no reader waits for the disk, and concurrent readers share a fill even when there
// is no space, or the disk has other work. Files are deleted oldest first, or once a replica of their extent is freed. Nothing is
// synced, and nothing survives a restart. docs/architecture.md describes the design.
package cache

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/fetch"
)

// DiskQueue is the part of [diskqueue.Queue] that a cache uses.
type DiskQueue interface {
	GetLoad() diskqueue.Load
	Prefetch(diskqueue.Requester, ...diskqueue.Range) error
	WriteBack(requester diskqueue.Requester, file disk.File, offset, length int64) error
}

// Config describes a cache.
type Config struct {
	// Directory is created when it is first needed, if its parent exists.
	Directory  string
	FileSystem disk.FileSystem
	DiskQueue  DiskQueue
	// Lease is the longest time for which a block is served after it was loaded. Reading does not extend it.
	Lease time.Duration
	// GetFreeBytes returns the space that allocations could still take, which includes that of the cache.
	GetFreeBytes func() int64
	// Fetch and IsWidelyRead are those of [fetch.Fetcher], and Probe is [depotclient.Client.Probe].
	IsWidelyRead func(context.Context, *fetch.Range) bool
	Fetch        func(context.Context, []*fetch.Range)
	Probe        func(context.Context, exnode.Depot, []exnode.ReadKey) ([]depotclient.Allocation, error)
	Logger       *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	config              Config
	wakeWriter          chan struct{}
	hitBytes, missBytes atomic.Int64
	sharing             sharing
	// declined has the first block of each range that was recently left to its reader.
	declined *lru.Cache[blockKey, struct{}]
	// evictionMutex is held until evicted files are deleted, so that Evict also waits for those. It is taken before mutex.
	evictionMutex sync.Mutex

	// mutex guards the fields below, and the blocks and files. It is never held during I/O.
	mutex sync.Mutex
	// blocks has only those that are pending or in backlog.
	blocks                     map[blockKey]*block
	backlog                    []*block // loaded and not yet written, oldest first
	pendingBytes, backlogBytes int64
	isBlocked                  bool // the writer's last pass could not write
	// files is in the order of creation, since lookups use Peek.
	files          *simplelru.LRU[extentKey, *extentFile]
	sizeBytes      int64 // of files
	lastFileNumber uint64
}

// New returns an empty cache without touching the disk. It writes blocks only while Run runs.
func New(config Config) *Cache {
	files, _ := simplelru.NewLRU[extentKey, *extentFile](math.MaxInt, nil) // fails only for a size below 1
	declined, _ := lru.New[blockKey, struct{}](declinedRangeCount)
	return &Cache{config: config, declined: declined, wakeWriter: make(chan struct{}, 1), blocks: map[blockKey]*block{}, files: files}
}

// Status is a snapshot of a cache's counters.
type Status struct {
	SizeBytes int64 // on disk
	// MissBytes were loaded from other sites, and HitBytes were served to a request that did not load them.
	HitBytes, MissBytes int64
}

// GetStatus returns the current counters.
func (c *Cache) GetStatus() Status {
	return Status{SizeBytes: c.GetSize(), HitBytes: c.hitBytes.Load(), MissBytes: c.missBytes.Load()}
}

// GetSize returns the bytes that Evict can free on the disk.
func (c *Cache) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}

// findLocked returns the block if it is pending or in memory, or else the file that has it. Both may be nil.
func (c *Cache) findLocked(key blockKey) (*block, *extentFile) {
	if found := c.blocks[key]; found != nil {
		return found, nil
	}
	if file, exists := c.files.Peek(key.extentKey); exists && file.hasBlock(key.index) && time.Now().Before(file.expiresAt) {
		return nil, file
	}
	return nil, nil
}
