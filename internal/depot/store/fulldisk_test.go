package store

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/platform/platformtest"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/disk"
)

const (
	smallDiskSize    = 4 << 20
	smallDiskReserve = smallDiskSize / diskReserveDivisor
)

func runOnSmallFileSystem(t *testing.T, test func(t *testing.T, directory string)) {
	directory := platformtest.MountFileSystem(t, smallDiskSize)
	synctest.Test(t, func(t *testing.T) { test(t, directory) })
}

func readFreeBytes(t *testing.T, directory string) int {
	freeBytes, _, err := platform.GetDiskSpace(directory)
	require.NoError(t, err)
	return int(freeBytes)
}

func TestFullDiskStillReadsRefreshesRestartsAndFrees(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		small, large := s.storeAllocations(2000, 100, 0), s.storeAllocations(4, largeLength, 0)
		all := slices.Concat(small, large)
		platformtest.FillFileSystem(t, directory)
		require.Zero(t, s.GetUsage().FreeBytes)

		results, _ := s.buildBatch(slices.Concat(s.generateAllocations(1, largeLength), s.generateAllocations(1, 10_000))...).Commit(0)
		for _, err := range results {
			require.ErrorIs(t, err, depoterr.ErrNoSpace)
		}
		for range 10_000 { // enough to fill both journal files
			time.Sleep(time.Millisecond)
			_, err := s.Refresh(collectIDs(large), 0, nil)
			require.NoError(t, err)
		}
		s.restart(func() {})
		s.requireReadable(all...)
		require.Equal(t, testMaxLease, time.Until(s.Describe(collectIDs(large))[0].Deadline))

		require.NoError(t, s.Free(collectIDs(large)))
		time.Sleep(time.Second)
		s.requireReadable(s.storeAllocations(1, largeLength, 0)...)
	})
}

func TestAllocationsLeaveDiskSpaceForOtherPrograms(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		allocations := slices.Concat(s.generateAllocations(4<<20/largeLength, largeLength), s.generateAllocations(100, 10_000))
		var results []error
		for _, allocation := range allocations {
			batchResults, _ := s.buildBatch(allocation).Commit(0)
			results = append(results, batchResults...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, "other"), make([]byte, 256<<10), 0o600))

		require.NoError(t, results[0])
		require.ErrorIs(t, results[len(results)-1], depoterr.ErrNoSpace)
		for index, err := range results {
			if err == nil {
				s.requireReadable(allocations[index])
			} else {
				s.requireReadError(depoterr.ErrAbsent, allocations[index])
			}
		}
	})
}

func TestConcurrentAndLargeBatchesLeaveTheDiskReserve(t *testing.T) {
	for name, load := range map[string]struct{ batchCount, itemCount, length int }{
		"one batch":          {1, 500, 10_000},
		"buffered batches":   {24, 20, 10_000},
		"large items":        {8, 3, largeLength},
		"hashes and journal": {4, maxBatchItems, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSmallFileSystem(t, func(t *testing.T, directory string) {
				s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
				s.stopBackground() // so that an overshoot is not reclaimed before it is measured
				var batches []*Batch
				for range load.batchCount {
					batches = append(batches, s.buildBatch(s.generateAllocations(load.itemCount, load.length)...))
				}
				results := make([][]error, len(batches))
				var commits sync.WaitGroup
				for index, batch := range batches {
					commits.Go(func() { results[index], _ = batch.Commit(0) })
				}
				commits.Wait()

				require.ErrorIs(t, cmp.Or(slices.Concat(results...)...), depoterr.ErrNoSpace)
				// The file system rounds up the last write to each batch's segment and to both journal files.
				roundingBytes := (load.batchCount + 2) * os.Getpagesize()
				require.GreaterOrEqual(t, readFreeBytes(t, directory), smallDiskReserve-roundingBytes)
			})
		})
	}
}

func TestRefusedBatchReturnsItsDiskSpace(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		earlier := s.storeAllocations(250, 10_000, 0) // too many for their segment to become sparse
		results, _ := s.buildBatch(s.generateAllocations(200, 10_000)...).Commit(0)
		require.ErrorIs(t, results[0], depoterr.ErrNoSpace)
		s.requireReadable(slices.Concat(earlier, s.storeAllocations(100, 10_000, 0))...)
	})
}

func TestDiskReserveCountsWritesInProgress(t *testing.T) {
	reserve := &diskReserve{directory: &dataDirectory{FileSystem: disk.OS, path: platformtest.MountFileSystem(t, smallDiskSize)}, fraction: 1}
	writeNothing := func() error { return nil }
	require.NoError(t, reserve.runWrite(smallDiskSize/2, func() error {
		require.ErrorIs(t, reserve.runWrite(smallDiskSize/2, writeNothing), depoterr.ErrNoSpace)
		return nil
	}))
	require.NoError(t, reserve.runWrite(smallDiskSize/2, writeNothing))
}

func TestOnlyCompactionUsesTheDiskReserve(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		allocations := s.storeAllocations(100, 10_000, 0)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, s.GetUsage().FreeBytes), 0o600))
		items := slices.Repeat([]AllocateItem{{Length: 1}}, 2*minEntryLimit)
		require.ErrorIs(t, s.Allocate(items, 0)[0].Err, depoterr.ErrNoSpace)

		require.NoError(t, s.Free(collectIDs(allocations[10:])))
		time.Sleep(time.Second)
		s.requireReadable(allocations[:10]...)
		s.requireReadable(s.storeAllocations(50, 10_000, 0)...)
	})
}
