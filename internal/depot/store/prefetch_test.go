package store

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func TestReadsJoinTheQueueWhenAFastDiskBecomesSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hardDisk := disktest.NewHardDisk(disktest.New())
		hardDisk.SetSpeed(2)
		s := openStoreOn(t, hardDisk)
		const length, readSize = 2 << 20, exnode.BlockSize
		allocations := s.storeAllocations(20, length, 0)
		require.False(t, s.directory.queue.IsSlow())
		hardDisk.DropCaches()
		hardDisk.SetSpeed(0.2)
		earlierSeekCount := hardDisk.GetUsage().SeekCount

		var readers sync.WaitGroup
		for _, allocation := range allocations {
			readers.Go(func() {
				reader := s.NewReader()
				defer reader.Close()
				assert.NoError(t, reader.Prefetch(Range{ID: allocation.id, Length: length}))
				content, err := reader.Open(allocation.id)
				for offset := int64(0); offset < length && assert.NoError(t, err); offset += readSize {
					_, err = content.GetData(0, length).ReadAt(make([]byte, readSize), offset)
				}
			})
		}
		readers.Wait()

		require.Less(t, hardDisk.GetUsage().SeekCount-earlierSeekCount, int64(5*len(allocations))) // and 32 for each without the queue
	})
}

func TestNeighboursInASegmentArePrefetchedOnlyForALoadOfSeveral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hardDisk := disktest.NewHardDisk(disktest.New())
		s := openStoreOn(t, hardDisk)
		var ranges []Range
		for _, allocation := range s.storeAllocations(40, exnode.BlockSize, 0) {
			ranges = append(ranges, Range{ID: allocation.id, Length: exnode.BlockSize})
		}
		for itemCount, expectedSeekCount := range map[int]int64{1: 4, 2: 1} {
			hardDisk.DropCaches()
			earlierSeekCount, reader := hardDisk.GetUsage().SeekCount, s.NewReader()

			for group := range slices.Chunk(ranges, 10) {
				require.NoError(t, reader.Prefetch(group[:itemCount]...))
			}

			require.Equal(t, expectedSeekCount, hardDisk.GetUsage().SeekCount-earlierSeekCount, "%d items", itemCount)
		}
	})
}
