package store

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func TestDiskThatFailsReadsAcceptsNoAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRepaired atomic.Bool
		s := openOnFaultyDisk(t, func(operation disktest.Operation) error {
			if operation == disktest.Read && !isRepaired.Load() {
				return syscall.EIO
			}
			return nil
		})
		s.requireReadError(syscall.EIO, s.storeAllocations(1, largeLength, 0)...)

		results, _ := s.buildBatch(s.generateAllocations(1, largeLength)...).Commit(0)
		require.ErrorIs(t, results[0], syscall.EIO)
		time.Sleep(time.Minute)
		require.Zero(t, s.GetUsage().FreeBytes)

		isRepaired.Store(true)
		time.Sleep(2 * retryInterval)
		require.Positive(t, s.GetUsage().FreeBytes)
		s.requireReadable(slices.Concat(s.storeAllocations(1, largeLength, 0), s.storeAllocations(3, 100, 0))...)
	})
}
