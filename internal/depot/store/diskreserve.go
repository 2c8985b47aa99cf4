package store

import (
	"fmt"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/platform"
)

const (
	// A store leaves a tenth of its file system free, up to maxDiskReserve. A manager stops if its disk is full.
	diskReserveDivisor = 10
	maxDiskReserve     = 512 << 20
	// One reading of the free space covers only a share of it, and briefly, because other depots may use the same disk.
	allowanceDivisor  = 64
	allowanceValidity = 10 * time.Millisecond
)

// diskReserve keeps allocations from filling the file system. It is safe for concurrent use.
type diskReserve struct {
	directory string

	mutex          sync.Mutex
	allowanceBytes int64 // may be written before the next reading
	readAt         time.Time
}

// readUsableBytes returns the free space beyond the reserve. A disk that cannot be queried has none.
func (r *diskReserve) readUsableBytes() int64 {
	freeBytes, totalBytes, _ := platform.GetDiskSpace(r.directory)
	return max(0, freeBytes-min(totalBytes/diskReserveDivisor, maxDiskReserve))
}

// admitWrite returns depoterr.ErrNoSpace if byteCount more bytes would use the reserve.
func (r *diskReserve) admitWrite(byteCount int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.allowanceBytes < byteCount || time.Since(r.readAt) > allowanceValidity {
		usableBytes := r.readUsableBytes()
		if usableBytes < byteCount {
			return fmt.Errorf("%w: the disk has %d usable bytes", depoterr.ErrNoSpace, usableBytes)
		}
		r.allowanceBytes, r.readAt = max(byteCount, usableBytes/allowanceDivisor), time.Now()
	}
	r.allowanceBytes -= byteCount
	return nil
}
