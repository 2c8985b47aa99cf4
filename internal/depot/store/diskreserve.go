package store

import (
	"fmt"
	"hash/fnv"
	"math"
	"os"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

const (
	// A store leaves a tenth of its file system free, up to maxDiskReserve. A manager on the same disk needs that space.
	diskReserveDivisor = 10
	maxDiskReserve     = 512 << 20
	// compactionReserveFraction is the part of the reserve that compaction leaves. It must write before it can free.
	compactionReserveFraction = 0.5
	// One reading of the free space covers only a share of it, and briefly, because other depots may use the same disk.
	allowanceDivisor  = 64
	allowanceValidity = 10 * time.Millisecond
)

// diskReserve makes writes fail as on a full disk while the file system still has free space. It is safe for concurrent use.
type diskReserve struct {
	directory *dataDirectory
	fraction  float64 // of the reserve that the writes must leave free
	cache     Cache   // may be nil

	mutex          sync.Mutex
	pendingBytes   int64 // of writes in progress, which a reading may not show yet
	allowanceBytes int64 // may be written before the next reading
	readAt         time.Time
}

// readUsableBytes returns the free space beyond the reserve, which is negative
// if other programs have used the reserve. A disk that cannot be queried has none, whatever is freed.
func (r *diskReserve) readUsableBytes() int64 {
	freeBytes, totalBytes, err := r.directory.GetSpace(r.directory.path)
	if err != nil {
		return math.MinInt64 / 2 // leaves room for sums
	}
	return freeBytes - int64(r.fraction*float64(computeReserveBytes(totalBytes)))
}

func computeReserveBytes(totalBytes int64) int64 {
	return min(totalBytes/diskReserveDivisor, maxDiskReserve)
}

func (r *diskReserve) getCacheSize() int64 {
	if r.cache == nil {
		return 0
	}
	return r.cache.GetSize()
}

// runWrite calls write, or returns depoterr.ErrNoSpace if byteCount more bytes would use the
// reserve. write must not buffer: once it returns, only the file system accounts for its bytes.
func (r *diskReserve) runWrite(byteCount int64, write func() error) error {
	if err := r.beginWrite(byteCount); err != nil {
		return err
	}
	defer r.endWrite(byteCount)
	defer r.directory.watchWrite()()
	return write()
}

func (r *diskReserve) beginWrite(byteCount int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.allowanceBytes < byteCount || time.Since(r.readAt) > allowanceValidity {
		usableBytes := max(0, r.readUsableBytes()-r.pendingBytes)
		for evictedBytes := byteCount; usableBytes < byteCount && r.getCacheSize() > 0; evictedBytes += min(evictedBytes, r.getCacheSize()) {
			r.cache.Evict(evictedBytes)
			usableBytes = max(0, r.readUsableBytes()-r.pendingBytes)
		}
		if usableBytes < byteCount {
			return fmt.Errorf("%w: a write needs %d bytes, and the disk has %d beyond its reserve", depoterr.ErrNoSpace, byteCount, usableBytes)
		}
		r.allowanceBytes, r.readAt = max(byteCount, usableBytes/allowanceDivisor), time.Now()
	}
	r.allowanceBytes -= byteCount
	r.pendingBytes += byteCount
	return nil
}

func (r *diskReserve) endWrite(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingBytes -= byteCount
}

// computeFileSystemID tells a device from those of other kernels with the same number. The containers of one kernel have
// different host names, so hostname counts only if boot or wallClockOffset is unknown. Virtual machines that were
// cloned while running have the same boot ID, and differ in wallClockOffset once either has set its clock.
func computeFileSystemID(boot platform.BootID, wallClockOffset time.Duration, hostname string, device uint64) uint64 {
	if boot != (platform.BootID{}) && wallClockOffset != 0 {
		hostname = ""
	}
	hash := fnv.New64a()
	_, _ = fmt.Fprintln(hash, hostname, boot, int64(wallClockOffset), device)
	return hash.Sum64()
}

// ReadFileSystemID is not cached, because a clock step changes the result for every store of the kernel.
func (s *Store) ReadFileSystemID() uint64 {
	if id := platform.IdentifyNetworkFileSystem(s.reserve.directory.path); id != 0 {
		return id
	}
	boot, _ := platform.ReadBootClock()
	hostname, _ := os.Hostname()
	return computeFileSystemID(boot, platform.ReadWallClockOffset(), hostname, s.directoryID.Device)
}
