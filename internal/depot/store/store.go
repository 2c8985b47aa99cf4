// Package store keeps a depot's allocations on disk.
//
// The index of allocations lives in memory and is made durable by a journal.
// A large allocation is a file; small ones share append-only segments. Three
// ordering rules make a crash at any point safe:
//
//  1. Bytes and their file's name are synced before the record that lists them.
//  2. A result that reports an allocation or a lease waits for the journal to be synced.
//  3. A file is deleted only after the record that stops listing it is synced.
//
// So a crash leaves at worst unlisted files, which the next Open deletes. That
// includes the file of a [Fill], which has no record until it is sealed.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/journal"
)

const (
	// maxLeaseLimit keeps deadline arithmetic far from overflow.
	maxLeaseLimit = 100 * 365 * 24 * time.Hour
	// maxAllocations bounds the memory that tiny allocations can take, at about 3.5 GiB.
	maxAllocations = 1 << 25
	// freedIDCount is how many freed IDs are remembered, to refuse stores that were overtaken by their Free.
	freedIDCount = 4096
	// fencedTagCount is how many fenced tags are remembered, for the same purpose.
	fencedTagCount = 4096
)

// Config describes a store.
type Config struct {
	Directory  string
	Capacity   int64 // limit on the sum of the allocations' lengths
	MaxLease   time.Duration
	Logger     *slog.Logger     // defaults to slog.Default()
	FileSystem disk.FileSystem  // defaults to disk.OS
	Cache      Cache            // optional
	Queue      *diskqueue.Queue // of the disk; defaults to a new one
}

// Cache is data on the same disk whose space counts as free.
type Cache interface {
	GetSize() int64
	// Evict returns at least byteCount bytes of that space to the file system, or all of it.
	Evict(byteCount int64)
}

// Store is safe for concurrent use.
type Store struct {
	config          Config
	directory       *dataDirectory
	directoryID     disk.FileID
	metadataIDs     atomic.Pointer[metadataIDs]
	clock           leaseClock
	readMachineTime func() machineTime
	expiries        expiryLog

	reserve, compactionReserve diskReserve
	writeCheck                 writeCheck
	commits                    commitGroups
	stalledReadCount           atomic.Int64

	// journalMutex serialises journal I/O. It is taken before mutex.
	journalMutex ioMutex
	journal      *journal.Journal
	isClosed     bool
	syncedCount  atomic.Uint64 // value of recordCount up to which records are durable

	// mutex guards the fields below and is never held during I/O.
	mutex          sync.Mutex
	index          *index
	segments       segmentTable
	unwritten      []byte // records of changes to the index, in the order they were made
	recordCount    uint64
	entryLimit     int                          // entries that the journal has room for
	usedBytes      int64                        // by listed allocations
	reservedBytes  int64                        // by stores in progress
	claimed        map[exnode.AllocationID]bool // listed allocations whose space a store in progress uses
	fills          map[exnode.AllocationID]*Fill
	freed          *simplelru.LRU[exnode.AllocationID, struct{}]
	fencedTags     *simplelru.LRU[uint64, struct{}]
	lastFileNumber uint32
	nextExpiry     leaseTime             // no deadline is earlier
	garbage        []string              // paths to delete after the next sync
	garbageBytes   int64                 // of the files in garbage, and of those that are being deleted
	unloggedIDs    []exnode.AllocationID // expired since the last maintenance pass
	expiredCount   int64
	damage         Damage

	wakeMaintenance chan struct{}
	wakeCompaction  chan struct{}
	wakeFileScan    chan struct{}
	stopBackground  context.CancelFunc
	background      sync.WaitGroup
}

// Open opens the store in a directory, or creates one with a new ID if the directory has none.
func Open(config Config) (*Store, error) { return openWithClock(config, readMachineTime) }

func openWithClock(config Config, readMachineTime func() machineTime) (*Store, error) {
	if config.Capacity <= 0 {
		return nil, fmt.Errorf("capacity is %d bytes, expected a positive size", config.Capacity)
	}
	if config.MaxLease <= 0 || config.MaxLease > maxLeaseLimit {
		return nil, fmt.Errorf("maximum lease is %v, expected a positive duration of at most %v", config.MaxLease, maxLeaseLimit)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.FileSystem = cmp.Or(config.FileSystem, disk.OS)
	queue := cmp.Or(config.Queue, diskqueue.New(config.FileSystem))
	directory := &dataDirectory{FileSystem: config.FileSystem, path: config.Directory, queue: queue}
	s := &Store{
		config: config, directory: directory, readMachineTime: readMachineTime,
		expiries:          expiryLog{fileSystem: config.FileSystem, path: directory.getPath(expiryLogName)},
		reserve:           diskReserve{directory: directory, fraction: 1, cache: config.Cache},
		compactionReserve: diskReserve{directory: directory, fraction: compactionReserveFraction, cache: config.Cache},
		index:             newIndex(), segments: newSegmentTable(), claimed: make(map[exnode.AllocationID]bool), fills: make(map[exnode.AllocationID]*Fill),
		journalMutex:    make(ioMutex, 1),
		writeCheck:      writeCheck{requests: make(chan int64, 1)},
		wakeMaintenance: make(chan struct{}, 1), wakeCompaction: make(chan struct{}, 1), wakeFileScan: make(chan struct{}, 1),
	}
	s.freed, _ = simplelru.NewLRU[exnode.AllocationID, struct{}](freedIDCount, nil) // fails only for a size below 1
	s.fencedTags, _ = simplelru.NewLRU[uint64, struct{}](fencedTagCount, nil)
	if err := s.recoverState(); err != nil {
		s.closeFiles()
		return nil, fmt.Errorf("open depot directory %s: %w", config.Directory, err)
	}
	if _, totalBytes, err := directory.GetSpace(directory.path); err == nil {
		s.segments.fullSize = computeFullSegmentSize(computeReserveBytes(totalBytes))
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.stopBackground = cancel
	s.background.Go(func() { s.runMaintenance(ctx) })
	s.background.Go(func() { s.runCompaction(ctx) })
	s.background.Go(func() { s.runClockStamps(ctx) })
	s.background.Go(func() { s.runFileScans(ctx) })
	s.background.Go(func() { s.runWriteChecks(ctx) })
	return s, nil
}

// Close releases the directory. Operations that are still running fail.
func (s *Store) Close() {
	s.stopBackground()
	s.background.Wait()
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	s.closeFiles()
}

func (s *Store) closeFiles() {
	if s.journal != nil {
		s.journal.Close()
	}
	s.directory.unlock()
	s.isClosed = true
}

// GetSecret returns the secret, and so the depot ID, that was created with the directory.
func (s *Store) GetSecret() exnode.DepotSecret { return s.directory.secret }

// Usage is a snapshot of a store's counters.
type Usage struct {
	UsedBytes       int64 // including stores in progress
	FreeBytes       int64 // also limited by the free space of the disk, less its reserve; zero while the disk refuses or blocks writes
	AllocationCount int64
	ExpiredCount    int64 // since Open
	Damage          Damage
	// DeficitBytes of the allocations would have to be freed before FreeBytes rises.
	DeficitBytes int64
	// ReclaimableBytes is the rise of FreeBytes less DeficitBytes once the disk space of freed allocations is reclaimed.
	ReclaimableBytes int64
	HasStalledRead   bool
	// The stores with the same [Store.ReadFileSystemID] share FileSystemFreeBytes, the free space beyond the reserve.
	FileSystemFreeBytes int64
}

// GetUsage returns the current counters.
func (s *Store) GetUsage() Usage {
	usableBytes := s.reserve.readUsableBytes()
	diskFreeBytes := usableBytes + s.reserve.getCacheSize()
	switch fault := s.writeCheck.fault.Load(); {
	case s.directory.stalledWriteCount.Load() > 0:
		diskFreeBytes = -math.MaxInt64
	case fault == nil:
	case errors.Is(classifyWriteError(*fault), depoterr.ErrNoSpace):
		diskFreeBytes = min(diskFreeBytes, 0) // a free returns quota and inodes
	default:
		diskFreeBytes = -math.MaxInt64
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDiskShortLocked(diskFreeBytes) { // nothing else notices that stores or other programs have taken the space
		wait.Notify(s.wakeCompaction)
	}
	var reclaimableBytes int64
	if diskLimitedBytes := s.getFreeCapacityLocked() - max(diskFreeBytes, -s.usedBytes); diskLimitedBytes > 0 && diskFreeBytes > -math.MaxInt64 {
		reclaimableBytes = min(diskLimitedBytes, s.garbageBytes+s.segments.sumFreedBytes())
	}
	return Usage{
		UsedBytes:       s.usedBytes + s.reservedBytes,
		FreeBytes:       max(0, min(s.getFreeCapacityLocked(), diskFreeBytes)),
		AllocationCount: int64(len(s.index.slots)),
		ExpiredCount:    s.expiredCount,
		Damage:          s.damage.getRecent(),
		DeficitBytes:    min(max(0, -diskFreeBytes, s.usedBytes-s.config.Capacity), s.usedBytes),
		HasStalledRead:  s.stalledReadCount.Load() > 0,

		ReclaimableBytes: reclaimableBytes, FileSystemFreeBytes: usableBytes,
	}
}

func (s *Store) getFreeCapacityLocked() int64 {
	return s.config.Capacity - s.usedBytes - s.reservedBytes
}
