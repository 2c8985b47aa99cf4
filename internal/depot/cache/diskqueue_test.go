package cache

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// fakeDiskQueue is that of a hard disk unless isFast, and counts its turns.
type fakeDiskQueue struct {
	isBusy, isFast                atomic.Bool
	prefetchCount, writeBackCount atomic.Int64
	writeBackTime                 atomic.Int64
}

func (q *fakeDiskQueue) GetLoad() diskqueue.Load {
	return diskqueue.Load{Utilization: map[bool]float64{true: 1}[q.isBusy.Load()], IsSlow: !q.isFast.Load()}
}

func (q *fakeDiskQueue) Prefetch(diskqueue.Requester, ...diskqueue.Range) error {
	q.prefetchCount.Add(1)
	return nil
}

func (q *fakeDiskQueue) WriteBack(diskqueue.Requester, disk.File, int64, int64) error {
	q.writeBackCount.Add(1)
	time.Sleep(time.Duration(q.writeBackTime.Load()))
	return nil
}

func TestBusyDiskIsNotWrittenAndReadersStillShareAFill(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		f.diskQueue.isBusy.Store(true)
		require.Positive(t, f.checkRead(0, blockCount))
		time.Sleep(maxBacklogAge / 2)
		require.Zero(t, f.checkRead(0, blockCount))
		require.Empty(t, f.listFilePaths())

		f.diskQueue.isBusy.Store(false)
		time.Sleep(time.Second)
		require.Len(t, f.listFilePaths(), 1)
		require.EqualValues(t, 1, f.diskQueue.writeBackCount.Load())
		require.Zero(t, f.checkRead(0, blockCount))
		require.EqualValues(t, 1, f.diskQueue.prefetchCount.Load())
	})
}

func TestCacheWhoseIdleDiskFallsBehindDeclinesBulkRanges(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		f.diskQueue.writeBackTime.Store(int64(sharingRetention / 2))
		servedCount := 0
		for servedCount < 20 && f.isBulkItemServed(servedCount) {
			servedCount++
		}
		require.InDelta(t, maxBacklogBytes/2/extentLength, servedCount, 2)
		f.diskQueue.writeBackTime.Store(0)
		time.Sleep(sharingRetention / 2)
		require.True(t, f.isBulkItemServed(servedCount+1))
	})
}

func (f *fixture) isBulkItemServed(number int) bool {
	item := newNumberedItem(number)
	item.UsesPeers = true
	return !bytes.Equal([]byte{byte(pb.ItemOutcome_ITEM_OUTCOME_NO_SPACE)}, f.serveItems(item).Bytes())
}

func TestWriteBackToAFastDiskIsLeftToTheKernel(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		f.diskQueue.isFast.Store(true)
		require.Positive(t, f.checkRead(0, blockCount))
		time.Sleep(2 * maxBacklogAge)
		require.Len(t, f.listFilePaths(), 1)
		require.Zero(t, f.checkRead(0, blockCount))
		require.Zero(t, f.diskQueue.writeBackCount.Load())
	})
}

func TestCacheWithABusyDiskLoadsBulkRangesOnlyWhileTheyAreShared(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		isServed := f.isBulkItemServed
		f.diskQueue.isBusy.Store(true)
		require.True(t, isServed(7), "other readers may be starting")
		time.Sleep(trialTime + maxBacklogAge)
		f.diskQueue.isBusy.Store(false)
		require.True(t, isServed(0), "the disk is idle")
		f.diskQueue.isBusy.Store(true)
		require.False(t, isServed(1))
		require.True(t, isServed(1), "a second reader asks")
		require.True(t, isServed(2))
		time.Sleep(sharingRetention / 2)
		require.True(t, isServed(3))
		require.True(t, isServed(3))
		time.Sleep(sharingRetention - 2*time.Second)
		require.True(t, isServed(4), "the hit has renewed the sharing")
		time.Sleep(2 * time.Second)
		require.False(t, isServed(5))
		require.True(t, isServed(0), "the cache has it")
		f.isWidelyRead.Store(true)
		require.True(t, isServed(6))
	})
}
