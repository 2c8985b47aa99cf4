package store

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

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
