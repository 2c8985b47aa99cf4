package store

import (
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

// readStallTimeout is how long one open or read of a data file may block before the store reports that its reads have stalled.
const readStallTimeout = 30 * time.Second

// writeStallTimeout is how long one write or sync may block before the store reports no free space.
const writeStallTimeout = 30 * time.Second

// watchRead counts a read in stalledReadCount from readStallTimeout until the caller calls finish.
// A blocked system call cannot be cancelled, and returns no error that would mark its allocation.
func (s *Store) watchRead() (finish func()) {
	return watchCall(&s.stalledReadCount, readStallTimeout)
}

// watchWrite does the same for an open, write or sync, in stalledWriteCount.
func (d *dataDirectory) watchWrite() (finish func()) {
	return watchCall(&d.stalledWriteCount, writeStallTimeout)
}

func watchCall(stalledCount *atomic.Int64, timeout time.Duration) (finish func()) {
	var isDecided atomic.Bool // by the timeout or by finish, whichever is first
	timer := wait.AfterRunning(timeout, func() {
		if !isDecided.Swap(true) {
			stalledCount.Add(1)
		}
	})
	return func() {
		timer.Stop()
		if isDecided.Swap(true) {
			stalledCount.Add(-1)
		}
	}
}
