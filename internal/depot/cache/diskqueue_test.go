package cache

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// fakeDiskQueue is that of a hard disk, and counts its turns.
type fakeDiskQueue struct{ backlogBytes, prefetchCount, writeBackCount atomic.Int64 }

func (q *fakeDiskQueue) GetLoad() diskqueue.Load {
	return diskqueue.Load{BacklogBytes: q.backlogBytes.Load(), IsSlow: true}
}

func (q *fakeDiskQueue) Prefetch(diskqueue.Requester, ...diskqueue.Range) error {
	q.prefetchCount.Add(1)
	return nil
}

func (q *fakeDiskQueue) WriteBack(diskqueue.Requester, disk.File, int64, int64) error {
	q.writeBackCount.Add(1)
	return nil
}

func TestBusyDiskIsNotWrittenAndReadersStillShareAFill(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		f.diskQueue.backlogBytes.Store(1)
		require.Positive(t, f.checkRead(0, blockCount))
		time.Sleep(minDiskIdleTime)
		require.Zero(t, f.checkRead(0, blockCount))

		f.diskQueue.backlogBytes.Store(0)
		time.Sleep(minDiskIdleTime / 2)
		require.Empty(t, f.listFilePaths(), "a short gap is not used")

		time.Sleep(minDiskIdleTime)
		require.Len(t, f.listFilePaths(), 1)
		require.EqualValues(t, 1, f.diskQueue.writeBackCount.Load())
		require.Zero(t, f.checkRead(0, blockCount))
		require.EqualValues(t, 1, f.diskQueue.prefetchCount.Load())
	})
}
