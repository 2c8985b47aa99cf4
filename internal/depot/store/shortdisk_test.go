package store

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
)

func TestFreedSmallAllocationsReturnTheirSpaceOnceTheDiskIsShort(t *testing.T) {
	const diskSize, length, batchSize, batchCount = 64 << 20, 50_000, 20, 40
	directory := platformtest.MountFileSystem(t, diskSize)
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		var kept, freed []testAllocation
		for range batchCount {
			allocations := s.storeAllocations(batchSize, length, 0)
			kept, freed = append(kept, allocations[1:]...), append(freed, allocations[0])
		}
		require.NoError(t, s.Free(collectIDs(freed)))
		time.Sleep(time.Second)
		s.GetUsage()
		require.GreaterOrEqual(t, s.measureDiskUse(), int64(batchCount*batchSize*length), "the disk has ample space")

		s.storeAllocations(1, int(s.GetUsage().FreeBytes)-largeLength, 0)
		s.GetUsage() // as for a heartbeat
		time.Sleep(time.Minute)

		require.Greater(t, s.GetUsage().FreeBytes, int64(len(freed)*length*3/4))
		s.restart(func() {})
		s.requireReadable(kept...)
	})
}

func TestCompactionOnASmallDiskWritesSegmentsThatItCanCompactAgain(t *testing.T) {
	const diskSize, length, batchSize, batchCount = 64 << 20, 50_000, 5, 120
	directory := platformtest.MountFileSystem(t, diskSize)
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		var kept, freed []testAllocation
		for range batchCount {
			allocations := s.storeAllocations(batchSize, length, 0)
			kept, freed = append(kept, allocations[:2]...), append(freed, allocations[2:]...)
		}
		require.NoError(t, s.Free(collectIDs(freed)))
		time.Sleep(time.Minute)
		require.Less(t, s.measureDiskUse(), int64(len(freed)*length), "the segments were compacted")

		s.mutex.Lock()
		var maxSize int64
		for _, compacted := range s.segments.byNumber {
			maxSize = max(maxSize, compacted.size)
		}
		s.mutex.Unlock()
		require.LessOrEqual(t, maxSize, 2*s.segments.fullSize, "the copy of a larger segment does not fit into the reserve")
		s.restart(func() {})
		s.requireReadable(kept...)
	})
}

func TestFreedBytesAreFreeOrReclaimable(t *testing.T) {
	const diskSize, tolerance = 64 << 20, 64 << 10
	directory := platformtest.MountFileSystem(t, diskSize)
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		freed := s.storeAllocations(40, 50_000, 0)[:10]
		freed = append(freed, s.storeAllocations(1, 1<<20, 0)...)
		sumUsableBytes := func() int64 {
			usage := s.GetUsage()
			return usage.UsedBytes + usage.FreeBytes + usage.ReclaimableBytes
		}
		expected := sumUsableBytes()

		require.NoError(t, s.Free(collectIDs(freed)))
		time.Sleep(time.Minute)

		require.InDelta(t, 500_000, s.GetUsage().ReclaimableBytes, tolerance, "too little of the segment is free for a compaction")
		require.InDelta(t, expected, sumUsableBytes(), tolerance)
	})
}
